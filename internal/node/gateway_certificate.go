package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// certificateChain is a gateway's HTTPS certificate.
type certificateChain struct {
	tls.Certificate
	// expiry is the earlier of those of the leaf and its issuer. Clients may not need the later
	// certificates, such as a cross-signed root.
	expiry time.Time
}

func (c *Credentials) loadGatewayCertificate(gateway config.Gateway) error {
	certificatePEM, err := fileio.ReadText(gateway.TLSCertificateFile)
	if err != nil {
		return fmt.Errorf("gateway.tls_certificate_file: %w", err)
	}
	keyPEM, err := fileio.ReadText(gateway.TLSKeyFile)
	if err != nil {
		return fmt.Errorf("gateway.tls_key_file: %w", err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return fmt.Errorf("gateway.tls_certificate_file and gateway.tls_key_file: %w", err)
	}
	chain := &certificateChain{certificate, certificate.Leaf.NotAfter}
	if len(certificate.Certificate) > 1 {
		issuer, err := x509.ParseCertificate(certificate.Certificate[1])
		if err != nil {
			return fmt.Errorf("gateway.tls_certificate_file: certificate 2: %w", err)
		}
		if issuer.NotAfter.Before(chain.expiry) {
			chain.expiry = issuer.NotAfter
		}
	}
	// A reload must not replace a certificate that works by one that does not.
	now, current := time.Now(), c.gatewayCertificate.Load()
	if err := chain.checkValidity(now); err != nil && current != nil && current.checkValidity(now) == nil {
		return err
	}
	c.gatewayCertificate.Store(chain)
	return nil
}

func (c *certificateChain) checkValidity(now time.Time) error {
	const subject = "gateway.tls_certificate_file: the certificate"
	switch {
	case now.After(c.expiry):
		return fmt.Errorf("%s or its issuer expired at %s", subject, c.expiry.Format(time.RFC3339))
	case now.Before(c.Leaf.NotBefore):
		return fmt.Errorf("%s is not valid before %s", subject, c.Leaf.NotBefore.Format(time.RFC3339))
	default:
		return nil
	}
}

// CheckGatewayCertificate returns the expiry of the HTTPS certificate, and an error if clients would
// refuse it at now. Both are zero on a node without one.
func (c *Credentials) CheckGatewayCertificate(now time.Time) (expiry time.Time, err error) {
	chain := c.gatewayCertificate.Load()
	if chain == nil {
		return time.Time{}, nil
	}
	return chain.expiry, chain.checkValidity(now)
}

// gatewayCertificateExpiry returns Unix seconds, or infinity for a gateway without TLS.
func (c *Credentials) gatewayCertificateExpiry() float64 {
	if chain := c.gatewayCertificate.Load(); chain != nil {
		return float64(chain.expiry.Unix())
	}
	return math.Inf(1)
}
