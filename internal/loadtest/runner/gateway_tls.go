package runner

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/liverelay/liverelay/internal/config"
)

// enableGatewayTLS gives the gateways a self-signed certificate for loopback, and makes the clients trust it.
func (e *execution) enableGatewayTLS() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(tokenLifetime)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	path := filepath.Join(filepath.Dir(e.nodes[0].process.Directory), "gateway-tls.pem")
	for _, n := range e.nodes {
		if gateway := &n.process.Config.Gateway; n.process.Role == config.RoleGateway {
			gateway.PlainHTTP, gateway.TLSCertificateFile, gateway.TLSKeyFile = false, path, path
		}
	}
	return errors.Join(certificateErr, keyErr, os.WriteFile(path, text, 0o600), e.trustCertificates(path))
}

// trustCertificates makes the clients trust only the certificates in a PEM file.
func (e *execution) trustCertificates(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	e.service.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !e.service.TLSConfig.RootCAs.AppendCertsFromPEM(text) {
		return errors.New(path + " has no PEM certificate")
	}
	return nil
}
