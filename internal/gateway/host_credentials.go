package gateway

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxHostCredentialLifetime limits the renewals of an admission, and keeps a stream key from outliving a later
// revocation of its token.
const maxHostCredentialLifetime = revocation.DefaultLifetime

// verifyHost verifies a publisher's token as of the host's first offer, so that its expiry does not end a running
// show. Nor does a rotation of the node secret. The removal of its signing key does, because that may have leaked.
// The origin checks revocations as of now.
func (g *gateway) verifyHost(request *http.Request) (verified auth.VerifiedToken, renewedAdmission string, err error) {
	token, err := GetBearerToken(request)
	if err != nil {
		return verified, "", err
	}
	show, now := request.PathValue("show"), g.GetWallTime()
	admission, isValid := g.Keyring.VerifyAdmission(request.Header.Get(signaling.AdmissionHeader), token, show)
	if !isValid || now.Sub(admission.RenewalTime) > signaling.AdmissionLifetime ||
		now.Sub(admission.FirstTime) > maxHostCredentialLifetime {
		admission.FirstTime, isValid = now, false
	}
	verified, namesShow := auth.ParseAdmittedToken(token, show)
	if isAdmitted := isValid && (namesShow || admission.Show != ""); isAdmitted && auth.IsCompactToken(token) {
		err = ConvertTokenError(g.Tokens.CheckSigningKey(verified.SigningKey))
	} else {
		verified, err = g.verifyPublisher(request, admission.FirstTime)
	}
	if err != nil {
		return verified, "", err
	}
	admission.RenewalTime = now
	if !namesShow && !g.Keyring.HasCurrentTag(token, show) { // Only its tag binds a stream key of version 1 to its show.
		admission.Show = show
	}
	return verified, g.Keyring.SignAdmission(token, admission), nil
}

// handleAdmissionRenewal does not ask the session's origin, because a host needs its admission when that has failed.
func (g *gateway) handleAdmissionRenewal(writer http.ResponseWriter, request *http.Request) error {
	token, admission, err := g.verifyHost(request)
	if err != nil {
		return err
	}
	if err := g.checkAccess(token, request.PathValue("show")); err != nil {
		return err
	}
	writer.Header().Set(signaling.AdmissionHeader, admission)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// handleStreamKeyRequest exchanges a publisher's JWT for a stream key that fits SRT's stream ID.
func (g *gateway) handleStreamKeyRequest(writer http.ResponseWriter, request *http.Request) error {
	show, now := request.PathValue("show"), g.GetWallTime()
	token, err := g.verifyPublisher(request, now)
	if err != nil {
		return err
	}
	if err := g.checkAccess(token, show); err != nil {
		return err
	}
	if limit := now.Add(maxHostCredentialLifetime); token.Expiry.After(limit) {
		token.Expiry = limit
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	return json.NewEncoder(writer).Encode(map[string]string{
		"stream_key": show + "?token=" + g.Keyring.SignCompactToken(token, show),
		"expires_at": token.Expiry.UTC().Format(time.RFC3339),
	})
}
