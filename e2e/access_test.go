package e2e

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestRevocationsIgnoreWrongClocks(t *testing.T) {
	t.Parallel()
	const clockStep = 10 * time.Minute
	cluster, _ := startSingleRelay(t, nil)
	playToken := func(subject string, issuerOffset time.Duration) *runningViewer {
		claims := auth.Claims{
			Show:     sdkShow,
			Role:     auth.RoleViewer,
			Subject:  subject,
			IssuedAt: time.Now().Add(issuerOffset),
		}
		token, err := cluster.Signer.SignToken(claims)
		requireNoError(t, err)
		viewer := cluster.runViewer(token)
		viewer.waitForFrames()
		return viewer
	}
	gateway := cluster.GetNode("gateway-1")
	requireNoError(t, gateway.StepClock(t.Context(), clockStep))
	waitForMetricRange(t, gateway, "liverelay_clock_offset_seconds", clockStep.Seconds()-2, clockStep.Seconds()+2)
	waitForMetricRange(t, cluster.GetNode("relay-1"), "liverelay_clock_offset_seconds", -2, 2)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "signs in again"})

	revoked := playToken("revoked", 20*time.Second)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "revoked"})
	revoked.waitForError(client.ErrRevoked)
	time.Sleep(time.Second) // A revocation covers the current second.
	playToken("signs in again", 0)
	ended := playToken("ended", 20*time.Second)
	cluster.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	ended.waitForError(client.ErrShowEnded)

	cluster.restartNodes(nil, nil)
	requireNoError(t, cluster.WaitUntilReady(newContext(t)))
	cluster.runViewer(revoked.token).waitForError(client.ErrRevoked)
	cluster.runViewer(ended.token).waitForError(client.ErrShowEnded)
}

func newMinimalCluster(t *testing.T) *localcluster.Cluster {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	return newCluster(t, localcluster.Options{Regions: regions})
}

func waitUntilUnready(t *testing.T, node *localcluster.Node, reason string) {
	t.Helper()
	waitUntil(t, func() error {
		_, err := node.CallAdmin(t.Context(), http.MethodGet, "/readyz", nil)
		if text := fmt.Sprint(err); !strings.Contains(text, reason) {
			return fmt.Errorf("/readyz gave %s, expected the reason %q", text, reason)
		}
		return nil
	})
}

func TestNodeWithoutATokenKeyIsNotReady(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewServer(http.NotFoundHandler())
	defer issuer.Close()
	cluster := newMinimalCluster(t)
	for _, node := range cluster.Nodes {
		node.Config.Tokens.PublicKeyFile = ""
		node.Config.Tokens.JWKSURL = issuer.URL
		requireNoError(t, node.Start())
	}
	waitUntilUnready(t, cluster.GetNode("relay-1"), "tokens.jwks_url")
	waitUntilUnready(t, cluster.GetNode("gateway-1"), "tokens.jwks_url")
}

func TestExpiredGatewayCertificateIsReported(t *testing.T) {
	t.Parallel()
	const metric = "liverelay_gateway_certificate_expiry_timestamp_seconds"
	cluster := newMinimalCluster(t)
	keyPath, err := cluster.EnableGatewayTLS()
	requireNoError(t, err)
	pair, err := tls.LoadX509KeyPair(keyPath, keyPath)
	requireNoError(t, err)
	gateway, path := cluster.GetNode("gateway-1"), filepath.Join(t.TempDir(), "tls.crt")
	gateway.Config.Gateway.TLSCertificateFile = path
	writeCertificate := func(lifetime time.Duration) (expiry float64) {
		template := &x509.Certificate{NotAfter: time.Now().Add(lifetime)}
		key := pair.PrivateKey.(crypto.Signer)
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		return float64(template.NotAfter.Unix())
	}
	arguments := func(command string) []string {
		return []string{command, "--role", "gateway", "--config", gateway.GetConfigPath()}
	}
	futureExpiry := writeCertificate(time.Hour)
	requireNoError(t, cluster.Start(newContext(t)))
	requireContains(t, requireCommand(t, arguments("doctor")...), "warning  HTTPS certificate")

	pastExpiry := writeCertificate(-time.Hour)
	waitForMetricRange(t, gateway, "liverelay_key_reload_failures_total", 1, math.Inf(1))
	waitForMetricRange(t, gateway, metric, futureExpiry, futureExpiry)
	gateway.Kill()
	requireNoError(t, gateway.Start())
	waitUntilUnready(t, gateway, "expired at")
	waitForMetricRange(t, gateway, metric, pastExpiry, pastExpiry)
	requireContains(t, requireCommandFailure(t, arguments("doctor")...), "error    HTTPS certificate")
	requireContains(t, requireCommandFailure(t, arguments("validate")...), "gateway.tls_certificate_file", "expired at")
}
