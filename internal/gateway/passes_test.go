package gateway

import (
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	passesPath       = "/v1/shows/demo/passes"
	testPassLifetime = 10 * time.Minute
	revokedSubject   = "revoked"
)

func getTestAccessStatus(identity auth.Identity, _ string) control.Status {
	if identity.SubjectHash == auth.HashClaim(revokedSubject) {
		return control.StatusRevoked
	}
	return control.StatusOK
}

func newPassGateway(t *testing.T) *testGateway {
	g := newTestGateway(t)
	g.handler = g.newPassHandler()
	return g
}

func (g *testGateway) newPassHandler() http.Handler {
	return NewServer(Options{
		Routes:  route.NewTable(membership.Member{}),
		Keyring: g.Keyring, Tokens: g.Verifier, Placer: g, IsUnreachable: g.isUnreachable, GetWallTime: time.Now,
		GetAccessStatus: getTestAccessStatus, PassLifetime: testPassLifetime, Logger: slog.New(slog.DiscardHandler),
	}).Handler
}

func (g *testGateway) signViewerToken(claims auth.Claims) string {
	claims.Show = "demo"
	claims.Role = auth.RoleViewer
	token, err := g.Signer.SignToken(claims)
	if err != nil {
		g.t.Fatal(err)
	}
	return token
}

func TestPassHoldsTheTokenAndTheViewerAddress(t *testing.T) {
	g := newPassGateway(t)
	g.addRelay("unreachable", admitSession)
	g.addRelay("healthy", admitSession)
	for _, test := range []struct {
		claims            auth.Claims
		expectedAddress   string
		expectedIPVersion int
		maxLifetime       time.Duration
	}{
		{auth.Claims{Subject: "user"}, "192.0.2.1", 4, testPassLifetime},
		{auth.Claims{IP: "2001:db8::7", ExpiresAt: time.Now().Add(time.Minute)}, "2001:db8::", 6, time.Minute},
	} {
		token := g.signViewerToken(test.claims)
		response := g.sendRequest("POST", passesPath+"?ip=198.51.100.9", `{"ip":"198.51.100.9"}`,
			"Authorization", "Bearer "+token, "X-Forwarded-For", "198.51.100.9")
		document, err := control.ParsePassDocument(response.Body.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		content, secret, err := pass.Open(g.Keyring, document.Sealed, "demo", time.Now(), g.Verifier.ListSigningKeys()...)
		if err != nil || secret != control.Key(document.Secret) {
			t.Fatalf("the pass does not open with the document's secret: %v", err)
		}
		expectedIdentity, _ := auth.ParseIdentity(token)
		expectedIdentity.TokenHash, expectedIdentity.ExpiresAt = [32]byte{}, 0
		if content.Identity != expectedIdentity || content.Address != netip.MustParseAddr(test.expectedAddress) {
			t.Errorf("%+v: pass = %+v", test, content)
		}
		if lifetime := time.Until(content.Expiry); lifetime > test.maxLifetime {
			t.Errorf("%+v: lifetime = %v", test, lifetime)
		}
		if document.IPVersion != test.expectedIPVersion || document.Relays[0].ID != ids.DeriveRelayID("healthy") {
			t.Errorf("%+v: IP version %d, relays %v", test, document.IPVersion, document.Relays)
		}
		if value := response.Header().Get("Cache-Control"); value != "no-store" {
			t.Errorf("Cache-Control = %q, expected no-store", value)
		}
	}
}

func TestPassRefusals(t *testing.T) {
	g := newPassGateway(t)
	for _, test := range []struct {
		token          string
		expectedStatus int
		expectedText   string
	}{
		{"x.y.z", http.StatusUnauthorized, "invalid token"},
		{g.signViewerToken(auth.Claims{ExpiresAt: time.Unix(1, 0)}), http.StatusUnauthorized, "expired"},
		{g.SignToken("demo", auth.RolePublisher), http.StatusForbidden, `role "viewer"`},
		{g.SignToken("other", auth.RoleViewer), http.StatusForbidden, `show "demo"`},
		{g.signViewerToken(auth.Claims{Subject: revokedSubject}), http.StatusForbidden, "revoked"},
		{g.signViewerToken(auth.Claims{IP: "192.0.2.7:443"}), http.StatusBadRequest, "ip claim"},
	} {
		response := g.sendRequest("POST", passesPath, "", "Authorization", "Bearer "+test.token)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%d %q, expected %d with %q", response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
	}
}
