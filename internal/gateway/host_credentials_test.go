package gateway

import (
	"cmp"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestHostCredentials(t *testing.T) {
	g, foreignKeyring := newTestGateway(t), authtest.New(t).Keyring
	g.addRelay("first", admitSession)
	signToken := func(issueTime time.Time) string {
		token, err := g.Signer.SignToken(auth.Claims{Show: "demo", Role: auth.RolePublisher, IssuedAt: issueTime})
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	recentTime, oldTime := time.Now().Add(-2*time.Hour), time.Now().Add(-maxHostCredentialLifetime-time.Minute)
	expired, old := signToken(recentTime), signToken(oldTime)
	recent := auth.Admission{FirstTime: recentTime, RenewalTime: time.Now()}
	overaged := auth.Admission{FirstTime: oldTime, RenewalTime: time.Now()}
	valid := auth.VerifiedToken{Identity: auth.Identity{TokenHash: [32]byte{1}}, Expiry: time.Now().Add(time.Hour)}
	compact := g.Keyring.SignCompactToken(valid, "demo")
	expiredCompact := g.Keyring.SignCompactToken(auth.VerifiedToken{Expiry: recentTime.Add(time.Hour)}, "demo")
	for name, test := range map[string]struct {
		token, admission string
		expectedStatus   int
	}{
		"expired":                       {expired, "", 401},
		"admitted":                      {expired, g.Keyring.SignAdmission(expired, recent), 201},
		"admitted in another region":    {expired, g.GetKeyring("other").SignAdmission(expired, recent), 201},
		"admitted too long ago":         {old, g.Keyring.SignAdmission(old, overaged), 401},
		"another token's admission":     {expired, g.Keyring.SignAdmission(signToken(recentTime), recent), 401},
		"foreign admission":             {expired, foreignKeyring.SignAdmission(expired, recent), 401},
		"valid with malformed header":   {signToken(time.Now()), "lra2_x", 201},
		"compact":                       {compact, "", 201},
		"compact, truncated":            {compact[:len(compact)-4], "", 401},
		"compact for another show":      {g.Keyring.SignCompactToken(valid, "other"), "", 401},
		"compact, foreign":              {foreignKeyring.SignCompactToken(valid, "demo"), "", 401},
		"compact, expired":              {expiredCompact, "", 401},
		"compact, expired and admitted": {expiredCompact, g.Keyring.SignAdmission(expiredCompact, recent), 201},
	} {
		response := g.sendRequest("POST", whipPath, testOffer,
			"Authorization", "Bearer "+test.token, signaling.AdmissionHeader, test.admission)
		hasAdmission := response.Header().Get(signaling.AdmissionHeader) != ""
		if response.Code != test.expectedStatus || hasAdmission != (response.Code == http.StatusCreated) {
			t.Errorf("%s: status %d, hasAdmission = %v, expected %d",
				name, response.Code, hasAdmission, test.expectedStatus)
		}
	}
	response := g.sendRequest("POST", "/v1/shows/demo/whep", testOffer, "Authorization", "Bearer "+compact)
	if response.Code != http.StatusUnauthorized {
		t.Errorf("WHEP with a compact token: status %d, expected 401", response.Code)
	}
	viewerToken := g.SignToken("demo", auth.RoleViewer)
	response = g.sendRequest("POST", "/v1/shows/demo/stream-keys", "", "Authorization", "Bearer "+viewerToken)
	if response.Code != http.StatusForbidden {
		t.Errorf("stream key for a viewer: status %d, expected 403", response.Code)
	}
	if g.Keyring.HashToken(compact[:len(compact)-4]+"AAAA", "demo") == valid.Identity.TokenHash {
		t.Error("a compact token with a wrong tag stands for the JWT")
	}
	if hash := g.Keyring.HashToken(compact, "demo"); hash != valid.Identity.TokenHash {
		t.Errorf("HashToken = %x, expected the JWT's hash", hash)
	}
}

func TestAdmissionLastsWhileRenewedAndExpiresBeforeAnyRevocation(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("first", admitSession)
	token, err := g.Signer.SignToken(auth.Claims{Show: "demo", Role: auth.RolePublisher, IssuedAt: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	sessionPath, admission := g.requireSessionAt("", "first"), ""
	requireStatus := func(path string, expected int) {
		t.Helper()
		response := g.sendRequest("POST", path, testOffer,
			"Authorization", "Bearer "+token, signaling.AdmissionHeader, admission)
		renewed := response.Header().Get(signaling.AdmissionHeader)
		if response.Code != expected || (renewed != "") != (expected/100 == 2) {
			t.Fatalf("POST %s after %v: status %d and admission %q, expected %d",
				path, g.clockOffset, response.Code, renewed, expected)
		}
		admission = cmp.Or(renewed, admission)
	}
	requireStatus(whipPath, http.StatusCreated)
	for g.clockOffset < 48*time.Hour {
		g.clockOffset += signaling.AdmissionLifetime - time.Minute
		requireStatus(sessionPath, http.StatusNoContent)
	}
	requireStatus(whipPath, http.StatusCreated)

	shortest := revocation.NewEntry(revocation.KindSubject, [16]byte{1}, g.getWallTime(), time.Second)
	g.accessStatus = control.StatusRevoked
	requireStatus(sessionPath, http.StatusForbidden)
	for !shortest.IsRemovable(g.getWallTime()) {
		g.clockOffset += time.Minute
	}
	g.accessStatus = control.StatusOK
	requireStatus(sessionPath, http.StatusUnauthorized)
	requireStatus(whipPath, http.StatusUnauthorized)
}
