package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
)

func TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne(t *testing.T) {
	keys := map[string]ed25519.PrivateKey{}
	issueCertificate := func(name, issuerName string) []byte {
		if keys[name] == nil {
			_, keys[name], _ = ed25519.GenerateKey(rand.Reader)
		}
		der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		}, &x509.Certificate{Subject: pkix.Name{CommonName: issuerName}}, keys[name].Public(), keys[issuerName])
		requireNoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	trustedRoots = x509.NewCertPool()
	t.Cleanup(func() { trustedRoots = nil })
	trustedRoots.AppendCertsFromPEM(issueCertificate("root", "root"))
	crossSigned, first := issueCertificate("new root", "root"), issueCertificate("first", "new root")
	second, leaf := issueCertificate("second", "root"), issueCertificate("leaf", "first")
	renewedLeaf := issueCertificate("leaf", "second")

	keyDER, err := x509.MarshalPKCS8PrivateKey(keys["leaf"])
	requireNoError(t, err)
	gateway := config.Gateway{TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key")}
	requireNoError(t, os.WriteFile(gateway.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	var running Credentials
	for _, step := range []struct {
		name       string
		chain      [][]byte
		isAccepted bool
	}{
		{"complete", [][]byte{leaf, first, crossSigned}, true},
		{"without its last certificate", [][]byte{leaf, first}, false},
		{"only a leaf of another intermediate", [][]byte{renewedLeaf}, false},
		{"shorter and complete", [][]byte{renewedLeaf, second}, true},
	} {
		requireNoError(t, os.WriteFile(gateway.TLSCertificateFile, slices.Concat(step.chain...), 0o600))
		if err := running.loadGatewayCertificate(gateway); (err == nil) != step.isAccepted {
			t.Errorf("%s: err = %v, expected acceptance: %t", step.name, err, step.isAccepted)
		}
	}
}
