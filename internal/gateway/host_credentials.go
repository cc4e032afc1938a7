package gateway

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxHostCredentialLifetime keeps an admission or a stream key from outliving a later revocation of its token.
const maxHostCredentialLifetime = revocation.DefaultLifetime

// verifyHost verifies a publisher's token as of the host's first offer, so that its expiry does not end a running
// show. The origin checks revocations as of now.
func (g *gateway) verifyHost(request *http.Request) (verified auth.VerifiedToken, admission string, err error) {
	token, err := getBearerToken(request)
	if err != nil {
		return verified, "", err
	}
	admissionTime, isValid := g.Keyring.VerifyAdmission(request.Header.Get(signaling.AdmissionHeader), token)
	if now := g.GetWallTime(); !isValid || now.Sub(admissionTime) > maxHostCredentialLifetime {
		admissionTime = now
	}
	if verified, err = g.verifyToken(request, auth.RolePublisher, admissionTime); err != nil {
		return verified, "", err
	}
	return verified, g.Keyring.SignAdmission(token, admissionTime), nil
}

// handleStreamKeyRequest exchanges a publisher's JWT for a stream key that fits SRT's stream ID.
func (g *gateway) handleStreamKeyRequest(writer http.ResponseWriter, request *http.Request) error {
	show, now := request.PathValue("show"), g.GetWallTime()
	token, err := g.verifyToken(request, auth.RolePublisher, now)
	if err != nil {
		return err
	}
	if status := g.GetAccessStatus(token.Identity, show); status != control.StatusOK {
		return rpc.NewError(http.StatusForbidden, "%s", status)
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
