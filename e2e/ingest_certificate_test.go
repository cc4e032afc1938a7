package e2e

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestIngestKeepsAWorkingCertificateAndReportsAnExpiredOne(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{newCluster(t, localcluster.Options{}), t}
	keyPath, err := cluster.EnableGatewayTLS()
	requireNoError(t, err)
	pair, err := tls.LoadX509KeyPair(keyPath, keyPath)
	requireNoError(t, err)
	path, key := filepath.Join(t.TempDir(), "tls.crt"), pair.PrivateKey.(crypto.Signer)
	writeCertificate := func(prefix string, lifetime time.Duration) {
		template := &x509.Certificate{NotAfter: time.Now().Add(lifetime)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		requireNoError(t, err)
		text := prefix + string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	writeCertificate("", -time.Hour)
	ingest := cluster.startIngest("--tls-certificate-file", path, "--tls-key-file", keyPath)
	readinessURL := "http://" + ingest.addresses["admin"] + "/readyz"
	_, body := requireResponse(t, http.StatusServiceUnavailable, http.MethodGet, readinessURL, "", "")
	requireContains(t, body, "--tls-certificate-file", "expired at")

	writeCertificate("\ufeff", time.Hour)
	requireResponse(t, http.StatusOK, http.MethodGet, readinessURL, "", "")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	conn, err := tls.Dial("tcp", ingest.addresses["rtmps"], &tls.Config{InsecureSkipVerify: true})
	requireNoError(t, err)
	conn.Close()
}
