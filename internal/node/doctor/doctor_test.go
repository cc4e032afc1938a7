package doctor

import (
	"context"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
)

// These checks use no network. e2e/doctor_test.go covers the probes.
func TestLocalChecks(t *testing.T) {
	checkScope := func(key, ip, seed string) error {
		list := checklist{config: &config.Config{Gossip: config.Gossip{Seeds: []string{seed}}}}
		return list.checkScope(key, netip.MustParseAddr(ip))
	}
	for name, test := range map[string]struct {
		err      error
		expected Severity
	}{
		"loopback with local peers":  {checkScope("relay.advertise", "127.0.0.1", "localhost:1"), SeverityOK},
		"loopback with remote peers": {checkScope("rpc.advertise", "127.0.0.1", "10.0.0.1:1"), SeverityError},
		"private media address":      {checkScope("relay.advertise", "10.0.0.2", "10.0.0.1:1"), SeverityWarning},
		"private RPC address":        {checkScope("rpc.advertise", "10.0.0.2", "10.0.0.1:1"), SeverityOK},
		"certificate expires soon":   {checkExpiry(time.Now().AddDate(0, 0, 7)), SeverityWarning},
		"certificate is new":         {checkExpiry(time.Now().AddDate(1, 0, 0)), SeverityOK},
		"GSO is disabled":            {checkGSO(false), SeverityWarning},
		"capacity above file limit":  {checkFileLimit(math.MaxInt), SeverityWarning},
	} {
		if result := newResult(name, test.err); result.Severity != test.expected {
			t.Errorf("result = %+v, expected severity %s", result, test.expected)
		}
	}
}

func TestJWKSCheckOmitsItsURL(t *testing.T) {
	list := checklist{config: config.New()}
	list.config.Tokens.JWKSURL = "https://user:secret@example.test/keys"
	list.addPeerChecks()
	if len(list.checks) != 1 || list.checks[0].subject != "tokens.jwks_url" {
		t.Errorf("checks = %+v, expected only tokens.jwks_url", list.checks)
	}
}

func TestJWKSErrorOmitsItsURL(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := checkJWKS(ctx, "https://example.test/keys?key=secret"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("err = %v, expected an error without the URL", err)
	}
}
