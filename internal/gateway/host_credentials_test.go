package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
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
	valid := auth.VerifiedToken{Identity: auth.Identity{TokenHash: [32]byte{1}}, Expiry: time.Now().Add(time.Hour)}
	compact := g.Keyring.SignCompactToken(valid, "demo")
	expiredCompact := g.Keyring.SignCompactToken(auth.VerifiedToken{Expiry: recentTime.Add(time.Hour)}, "demo")
	for name, test := range map[string]struct {
		token, admission string
		expectedStatus   int
	}{
		"expired":                       {expired, "", 401},
		"admitted":                      {expired, g.Keyring.SignAdmission(expired, recentTime), 201},
		"admitted in another region":    {expired, g.GetKeyring("other").SignAdmission(expired, recentTime), 201},
		"admitted too long ago":         {old, g.Keyring.SignAdmission(old, oldTime), 401},
		"another token's admission":     {expired, g.Keyring.SignAdmission(signToken(recentTime), recentTime), 401},
		"foreign admission":             {expired, foreignKeyring.SignAdmission(expired, recentTime), 401},
		"valid with malformed header":   {signToken(time.Now()), "lra1_x", 201},
		"compact":                       {compact, "", 201},
		"compact, truncated":            {compact[:len(compact)-4], "", 401},
		"compact for another show":      {g.Keyring.SignCompactToken(valid, "other"), "", 401},
		"compact, foreign":              {foreignKeyring.SignCompactToken(valid, "demo"), "", 401},
		"compact, expired":              {expiredCompact, "", 401},
		"compact, expired and admitted": {expiredCompact, g.Keyring.SignAdmission(expiredCompact, recentTime), 201},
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
