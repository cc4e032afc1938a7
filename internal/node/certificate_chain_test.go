package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne(t *testing.T) {
	keys := testAuthority{}
	issueCertificate := func(name, issuerName string) []byte { return keys.issueCertificate(t, name, issuerName) }
	trustRoot(t, issueCertificate("root", "root"))
	crossSigned, first := issueCertificate("new root", "root"), issueCertificate("first", "new root")
	second, leaf := issueCertificate("second", "root"), issueCertificate("leaf", "first")
	renewedLeaf := issueCertificate("leaf", "second")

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
		if err := keys.loadChain(t, &running, step.chain...); (err == nil) != step.isAccepted {
			t.Errorf("%s: err = %v, expected acceptance: %t", step.name, err, step.isAccepted)
		}
	}
}

// testAuthority issues certificates, and keeps a key for each name.
type testAuthority map[string]ed25519.PrivateKey

func (keys testAuthority) issueCertificate(t *testing.T, name, issuerName string) []byte {
	if keys[name] == nil {
		_, keys[name], _ = ed25519.GenerateKey(rand.Reader)
	}
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}, &x509.Certificate{Subject: pkix.Name{CommonName: issuerName}}, keys[name].Public(), keys[issuerName])
	requireNoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// loadChain gives target the chain, whose first certificate has the name "leaf".
func (keys testAuthority) loadChain(t *testing.T, target *Credentials, chain ...[]byte) error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(keys["leaf"])
	requireNoError(t, err)
	gateway := config.Gateway{TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key")}
	requireNoError(t, os.WriteFile(gateway.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	requireNoError(t, os.WriteFile(gateway.TLSCertificateFile, slices.Concat(chain...), 0o600))
	return target.loadGatewayCertificate(gateway)
}

// trustRoot sets the roots that the process has read at its start.
func trustRoot(t *testing.T, root []byte) {
	trustedRoots = x509.NewCertPool()
	t.Cleanup(func() { trustedRoots = nil })
	trustedRoots.AppendCertsFromPEM(root)
}

func TestChainUnderARootThatWasAddedAfterTheStartIsLoaded(t *testing.T) {
	for _, variable := range []string{"SSL_CERT_FILE", "SSL_CERT_DIR"} {
		t.Run(variable, func(t *testing.T) {
			directory := t.TempDir()
			bundlePath := filepath.Join(directory, "ca-certificates.crt")
			t.Setenv(variable, map[string]string{"SSL_CERT_FILE": bundlePath, "SSL_CERT_DIR": directory}[variable])
			keys := testAuthority{}
			oldRoot, newRoot := keys.issueCertificate(t, "old root", "old root"), keys.issueCertificate(t, "new root", "new root")
			trustRoot(t, oldRoot)
			var running Credentials
			requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "old root")))

			intermediate, leaf := keys.issueCertificate(t, "intermediate", "new root"), keys.issueCertificate(t, "leaf", "intermediate")
			if keys.loadChain(t, &running, leaf, intermediate) == nil {
				t.Error("the chain was loaded before the host trusted its root")
			}
			requireNoError(t, os.WriteFile(bundlePath, slices.Concat(oldRoot, newRoot), 0o600))
			if keys.loadChain(t, &running, leaf) == nil {
				t.Error("the leaf was loaded without its intermediate")
			}
			requireNoError(t, keys.loadChain(t, &running, leaf, intermediate))
			// The new chain is protected like the first.
			keys.issueCertificate(t, "other", "new root")
			if keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "other")) == nil {
				t.Error("a lone leaf has replaced the chain under the new root")
			}
			requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "new root")))
		})
	}
}

func TestChainThatIsCutBetweenCertificatesIsRefusedAtAStart(t *testing.T) {
	keys := testAuthority{}
	trustRoot(t, keys.issueCertificate(t, "root", "root"))
	intermediate, leaf := keys.issueCertificate(t, "intermediate", "root"), keys.issueCertificate(t, "leaf", "intermediate")
	requireNoError(t, keys.loadChain(t, &Credentials{}, leaf, intermediate))
	var violation error
	if keys.loadChain(t, &Credentials{}, leaf) == nil {
		violation = errors.New("the leaf was loaded without its intermediate")
	}
	testtool.ExpectFailure(t, "a chain that is cut between two certificates passes at a start", violation)
}
