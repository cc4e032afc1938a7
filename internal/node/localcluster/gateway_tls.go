package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
)

// EnableGatewayTLS gives the gateways a self-signed certificate for their address, and returns the path of
// its PEM file. Call it before Start. With Hosts, the certificate also authenticates the gateways of the other machines.
func (c *Cluster) EnableGatewayTLS() (path string, err error) {
	// All machines have the admin token, so they derive the same key.
	seed := sha256.Sum256([]byte("gateway TLS key " + c.AdminToken))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return "", err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{loopback.AsSlice()}, NotAfter: time.Now().AddDate(0, 1, 0)}
	if hosts := c.options.Hosts; hosts != nil {
		template.IPAddresses[0] = hosts.Addresses[hosts.OwnIndex].AsSlice()
		template.Subject.CommonName, template.IsCA, template.BasicConstraintsValid = "liverelay gateways", true, true
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	path = filepath.Join(c.options.Directory, "gateway-tls.pem")
	for _, node := range c.Nodes {
		if gateway := &node.Config.Gateway; node.Role == config.RoleGateway {
			gateway.PlainHTTP, gateway.TLSCertificateFile, gateway.TLSKeyFile = false, path, path
		}
	}
	return path, errors.Join(certificateErr, keyErr, os.WriteFile(path, text, 0o600))
}
