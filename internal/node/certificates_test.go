package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTruncatedChainDoesNotReplaceTheWorkingOne(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	_, rootKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	issueCertificate := func(name, issuerName string, issuerKey ed25519.PrivateKey) []byte {
		der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		}, &x509.Certificate{Subject: pkix.Name{CommonName: issuerName}}, publicKey, issuerKey)
		requireNoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	leaf := issueCertificate("leaf", "intermediate", privateKey)
	chain := slices.Concat(leaf, issueCertificate("intermediate", "root", rootKey))
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(t, err)
	gateway := config.Gateway{TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key")}
	requireNoError(t, os.WriteFile(gateway.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	loadText := func(credentials *Credentials, text []byte) error {
		requireNoError(t, os.WriteFile(gateway.TLSCertificateFile, text, 0o600))
		return credentials.loadGatewayCertificate(gateway)
	}

	var running Credentials
	requireNoError(t, loadText(&running, chain))
	for size := range len(chain) - len("\n") {
		if err := loadText(&running, chain[:size]); err == nil || len(running.gatewayCertificate.Load().Certificate.Certificate) != 2 {
			t.Fatalf("%d of %d bytes: err = %v, expected an error and the previous chain", size, len(chain), err)
		}
		if size > len(leaf) && loadText(&Credentials{}, chain[:size]) == nil {
			t.Fatalf("%d of %d bytes are valid at a start", size, len(chain))
		}
	}
	for _, text := range [][]byte{
		bytes.TrimSpace(chain), bytes.ReplaceAll(chain, []byte("\n"), []byte("\r\n")),
		slices.Concat([]byte("subject=leaf\n"), chain, []byte("\n# end")), issueCertificate("leaf", "root", rootKey),
	} {
		requireNoError(t, loadText(&running, text))
	}
}

func TestNodeWithAnExpiredRegionCertificateIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := auth.KeyDirectory(t.TempDir())
		_, generateErr := keys.GenerateKeys([]string{"eu"})
		keyring, err := auth.LoadKeyring(keys.GetRegionPath("eu"))
		requireNoError(t, errors.Join(generateErr, err))
		n := &node{Credentials: &Credentials{Keyring: keyring}, role: config.RoleStore}
		time.Sleep(time.Until(keyring.GetCertificate().Leaf.NotAfter))
		requireNoError(t, n.checkReadiness())
		time.Sleep(time.Second)
		if err := n.checkReadiness(); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("err = %v, expected the expiry", err)
		}
		_, rotateErr := keys.RotateKeys(auth.PhaseStage, auth.RotationScope{})
		_, err = keyring.Reload(keys.GetRegionPath("eu"))
		requireNoError(t, errors.Join(rotateErr, err, n.checkReadiness()))
	})
}
