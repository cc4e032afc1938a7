package gateway

import (
	"crypto"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// newHostGateway returns a gateway with one relay, which admits every host.
func newHostGateway(t *testing.T, deployment *authtest.Deployment) *testGateway {
	g := newDeploymentGateway(t, deployment)
	g.addRelay("first", admitSession)
	return g
}

func (g *testGateway) setSigningKeys(keys ...crypto.PublicKey) {
	if err := g.Verifier.SetPublicKeys(keys); err != nil {
		g.t.Fatal(err)
	}
}

func (g *testGateway) verifyNewHostToken(t *testing.T) auth.VerifiedToken {
	jwt, _ := g.signHostTokens(t)
	verified, err := g.Verifier.VerifyClaims(jwt, "demo", auth.RolePublisher, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return verified
}

// signHostTokens returns a publisher's JWT of 10 minutes, and the token of its stream key.
func (g *testGateway) signHostTokens(t *testing.T) (jwt, compact string) {
	jwt, err := g.Signer.SignToken(auth.Claims{
		Show: "demo", Role: auth.RolePublisher, ExpiresAt: time.Now().Add(10 * time.Minute),
	})
	var answer map[string]string
	response := g.sendRequest("POST", "/v1/shows/demo/stream-keys", "", "Authorization", "Bearer "+jwt)
	if err != nil || json.Unmarshal(response.Body.Bytes(), &answer) != nil {
		t.Fatalf("no stream key: %v, %s", err, response.Body)
	}
	compact = strings.TrimPrefix(answer["stream_key"], "demo?token=")
	if len(compact) != 133 {
		t.Errorf("the stream key's token has %d characters, expected 133", len(compact))
	}
	return jwt, compact
}

func (g *testGateway) requireHostStatus(t *testing.T, path, token, admission string, expected int) (renewed string) {
	t.Helper()
	response := g.sendRequest("POST", path, testOffer,
		"Authorization", "Bearer "+token, signaling.AdmissionHeader, admission)
	if response.Code != expected {
		t.Errorf("POST %s with %.5s: status %d, expected %d: %s", path, token, response.Code, expected, response.Body)
	}
	return response.Header().Get(signaling.AdmissionHeader)
}

func TestAdmittedHostLastsAsLongAsItsSigningKey(t *testing.T) {
	for _, isCompact := range []bool{false, true} {
		g := newHostGateway(t, authtest.New(t))
		newKey := authtest.New(t).Signer.GetPublicKey()
		g.setSigningKeys(newKey, g.Signer.GetPublicKey())
		token, compact := g.signHostTokens(t)
		otherShowStatus := http.StatusForbidden
		if isCompact {
			token, otherShowStatus = compact, http.StatusUnauthorized
		}
		admission := g.requireHostStatus(t, whipPath, token, "", http.StatusCreated)
		g.setSigningKeys(newKey)
		g.requireHostStatus(t, whipPath, token, "", http.StatusUnauthorized)
		g.requireHostStatus(t, whipPath, token, admission, http.StatusUnauthorized)
		g.requireHostStatus(t, "/v1/shows/demo/stream-keys", token, "", http.StatusUnauthorized)
		g.clockOffset = 20 * time.Minute
		g.requireHostStatus(t, whipPath, token, admission, http.StatusUnauthorized)
		g.requireHostStatus(t, "/v1/shows/other/whip", token, admission, http.StatusUnauthorized)
		g.setSigningKeys(newKey, g.Signer.GetPublicKey()) // The documented replacement keeps the key while sessions use it.
		g.requireHostStatus(t, whipPath, token, admission, http.StatusCreated)
		g.requireHostStatus(t, whipPath, token, "", http.StatusUnauthorized)
		g.requireHostStatus(t, "/v1/shows/other/whip", token, admission, otherShowStatus)
	}
}

func TestRemovalOfALeakedKeyStopsAHostWhoseTokenHasExpired(t *testing.T) {
	g := newHostGateway(t, authtest.New(t))
	token, _ := g.signHostTokens(t)
	admission := g.requireHostStatus(t, whipPath, token, "", http.StatusCreated)
	g.clockOffset = 20 * time.Minute
	g.setSigningKeys(authtest.New(t).Signer.GetPublicKey())
	g.requireHostStatus(t, whipPath, token, admission, http.StatusUnauthorized)
}

func TestAdmittedStreamKeyOutlastsTheKeyOfItsTag(t *testing.T) {
	g := newHostGateway(t, authtest.New(t))
	// The gateway knows this node secret no better than a retired one. The host has renewed its admission since.
	compact := authtest.New(t).Keyring.SignCompactToken(g.verifyNewHostToken(t), "demo")
	admission := g.Keyring.SignAdmission(compact, auth.Admission{FirstTime: time.Now(), RenewalTime: time.Now()})
	g.requireHostStatus(t, whipPath, compact, admission, http.StatusCreated)
	g.requireHostStatus(t, whipPath, compact, "", http.StatusUnauthorized)
	g.requireHostStatus(t, "/v1/shows/other/whip", compact, admission, http.StatusUnauthorized)
}

func TestAdmittedStreamKeyOfVersion1OutlastsTheKeyOfItsTag(t *testing.T) {
	keyrings, rotateRoot := authtest.NewRotatableKeyrings(t)
	deployment := authtest.New(t)
	deployment.Keyring = keyrings[0]
	g := newHostGateway(t, deployment)
	verified := g.verifyNewHostToken(t)
	verified.SigningKey = auth.KeyFingerprint{}
	compact := g.Keyring.SignCompactToken(verified, "demo")
	admission := g.requireHostStatus(t, whipPath, compact, "", http.StatusCreated)
	if !strings.HasPrefix(admission, "lra2_") {
		t.Errorf("the admission starts with %.5s, which the previous release refuses", admission)
	}
	for _, phase := range []auth.RotationPhase{auth.PhaseStage, auth.PhaseActivate, auth.PhaseRetire} {
		rotateRoot(g.Keyring, phase)
		admission = g.requireHostStatus(t, whipPath, compact, admission, http.StatusCreated)
		g.requireHostStatus(t, "/v1/shows/other/whip", compact, admission, http.StatusUnauthorized)
	}
	g.requireHostStatus(t, whipPath, compact, "", http.StatusUnauthorized)
	g.clockOffset = 20 * time.Minute
	g.requireHostStatus(t, whipPath, compact, admission, http.StatusCreated)
	g.clockOffset = 2 * signaling.AdmissionLifetime
	g.requireHostStatus(t, whipPath, compact, admission, http.StatusUnauthorized)
}
