package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

func TestRevocationByTextNamesTheTokenUntilItsExpiry(t *testing.T) {
	deployment, now := authtest.New(t), time.Now()
	token := deployment.SignToken("demo", auth.RolePublisher)
	verified, err := deployment.Verifier.VerifyClaims(token, "demo", auth.RolePublisher, now)
	if err != nil {
		t.Fatal(err)
	}
	tokenExpiry, defaultExpiry := verified.Expiry, now.Add(revocation.DefaultLifetime)
	verified.Expiry = now.Add(time.Hour)
	compact := deployment.Keyring.SignCompactToken(verified, "demo")
	for name, test := range map[string]struct {
		text, otherFields string
		expectedExpiry    time.Time
	}{
		"JWT":                 {token, "", tokenExpiry},
		"JWT and ttl_seconds": {token, `,"ttl_seconds":5`, now.Add(5 * time.Second)},
		"compact token":       {compact, "", defaultExpiry},
		"stream key":          {"demo?token=" + compact, "", defaultExpiry},
		"truncated":           {compact[:len(compact)-4], "", time.Time{}},
	} {
		var entry revocation.Entry
		region := &Region{
			GetTime: func() time.Time { return now },
			Revoke:  func(_ context.Context, revoked revocation.Entry) error { entry = revoked; return nil },
		}
		body := strings.NewReader(fmt.Sprintf(`{"token":%q%s}`, test.text, test.otherFields))
		_, err := region.createRevocation(httptest.NewRequest(http.MethodPost, "/v1/revocations", body))
		if (err != nil) != test.expectedExpiry.IsZero() {
			t.Errorf("%s: the error is %v", name, err)
		}
		if err == nil && ([16]byte(entry.Hash) != verified.Identity.TokenIDHash || entry.Expiry != test.expectedExpiry.Unix()) {
			t.Errorf("%s: the entry is %+v, expected the JWT's ID until %d", name, entry, test.expectedExpiry.Unix())
		}
	}
}
