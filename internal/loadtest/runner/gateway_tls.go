package runner

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"

	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// enableGatewayTLS gives the gateways a self-signed certificate for loopback, and makes the clients trust it.
func (e *execution) enableGatewayTLS(cluster *localcluster.Cluster) error {
	path, err := cluster.EnableGatewayTLS()
	if err != nil {
		return err
	}
	return e.trustCertificates(path)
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
