package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// certificateChain is a gateway's HTTPS certificate, or an ingest server's.
type certificateChain struct {
	tls.Certificate
	// expiry is the earlier of those of the leaf and its issuer. Clients may not need the later
	// certificates, such as a cross-signed root.
	expiry time.Time
	// settingName is that of the file, for errors.
	settingName string
	// refusedChain is a string with the DER of the last chain that failed to replace this one. An expiry does not admit it.
	refusedChain atomic.Value
}

type certificateFiles struct{ chainPath, keyPath, chainSetting, keySetting string }

func (c *Credentials) loadGatewayCertificate(gateway config.Gateway) error {
	c.certificateFiles = certificateFiles{
		gateway.TLSCertificateFile, gateway.TLSKeyFile, "gateway.tls_certificate_file", "gateway.tls_key_file",
	}
	return c.certificateFiles.loadChain(&c.gatewayCertificate)
}

func (f certificateFiles) loadChain(target *atomic.Pointer[certificateChain]) error {
	certificatePEM, err := fileio.ReadText(f.chainPath)
	if err != nil {
		return fmt.Errorf("%s: %w", f.chainSetting, err)
	}
	if err := checkChainBlocks(certificatePEM); err != nil {
		return fmt.Errorf("%s: %s has %w", f.chainSetting, f.chainPath, err)
	}
	keyPEM, err := fileio.ReadText(f.keyPath)
	if err != nil {
		return fmt.Errorf("%s: %w", f.keySetting, err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return fmt.Errorf("%s and %s: %w", f.chainSetting, f.keySetting, err)
	}
	chain := &certificateChain{Certificate: certificate, expiry: certificate.Leaf.NotAfter, settingName: f.chainSetting}
	if len(certificate.Certificate) > 1 {
		issuer, err := x509.ParseCertificate(certificate.Certificate[1])
		if err != nil {
			return fmt.Errorf("%s: certificate 2: %w", f.chainSetting, err)
		}
		if issuer.NotAfter.Before(chain.expiry) {
			chain.expiry = issuer.NotAfter
		}
	}
	// A reload must not replace a certificate that works by one that does not.
	now, current := time.Now(), target.Load()
	if err := chain.checkValidity(now); err != nil && current != nil && current.checkValidity(now) == nil {
		return err
	}
	needsIssuer := chain.isLonePublicLeaf() || current != nil && chain.isLoneSuccessorOf(current)
	if current != nil && chain.lacksIntermediateOf(current) || needsIssuer && chain.verifyChain(now) != nil {
		return fmt.Errorf("%s: %s has only the leaf, expected the certificate of its issuer too", f.chainSetting, f.chainPath)
	}
	isChanged := current != nil && !slices.EqualFunc(current.Certificate.Certificate, certificate.Certificate, bytes.Equal)
	encoded := string(slices.Concat(certificate.Certificate...))
	if isChanged && (current.verifyChain(now) == nil || current.refusedChain.Load() == encoded) {
		if err := chain.verifyChain(now); err != nil {
			current.refusedChain.Store(encoded)
			return fmt.Errorf("%s: %s is incomplete or untrusted, unlike the chain in use: %w", f.chainSetting, f.chainPath, err)
		}
	}
	target.Store(chain)
	return nil
}

// checkChainBlocks describes a certificate that tls.X509KeyPair would skip, or would serve although it is damaged.
func checkChainBlocks(text []byte) error {
	if auth.HasMalformedPEM(text) {
		return errors.New("a truncated or malformed PEM block")
	}
	var certificateCount int
	var typeErr error
	var served, skipped []*x509.Certificate
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificateCount++
			served = append(served, findCertificates(block.Bytes)...)
			// crypto/x509 refuses some old roots that clients accept, so only the length is checked.
			if excess, err := asn1.Unmarshal(block.Bytes, &asn1.RawValue{}); err != nil || len(excess) > 0 {
				return errors.New("a certificate with missing or excess bytes")
			}
		} else if strings.HasSuffix(block.Type, "CERTIFICATE") || block.Type == "PKCS7" {
			skipped = append(skipped, findCertificates(block.Bytes)...)
			typeErr = fmt.Errorf("a PEM block of type %q, expected CERTIFICATE", block.Type)
		}
	}
	if certificateCount > 1 && !isIntermediateSkipped(served, skipped) {
		return nil
	}
	return typeErr
}

// findCertificates returns the DER certificates at any offset of data, whatever format contains them.
func findCertificates(data []byte) (certificates []*x509.Certificate) {
	for offset := range data {
		var value asn1.RawValue
		if _, err := asn1.Unmarshal(data[offset:], &value); err == nil && value.Tag == asn1.TagSequence {
			if certificate, err := x509.ParseCertificate(value.FullBytes); err == nil {
				certificates = append(certificates, certificate)
			}
		}
	}
	return certificates
}

// isIntermediateSkipped reports whether the issuer of served[0] is only in skipped, and is no root.
func isIntermediateSkipped(served, skipped []*x509.Certificate) bool {
	isIssuer := func(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, served[0].RawIssuer) }
	isRootIssuer := func(c *x509.Certificate) bool { return isIssuer(c) && bytes.Equal(c.RawSubject, c.RawIssuer) }
	return len(served) > 0 && !slices.ContainsFunc(served, isIssuer) &&
		slices.ContainsFunc(skipped, isIssuer) && !slices.ContainsFunc(skipped, isRootIssuer)
}

// signedTimestampsID is the extension of Certificate Transparency (RFC 6962, section 3.3).
var signedTimestampsID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11129, 2, 4, 2}

// isLonePublicLeaf reports whether c is only a leaf of a public CA. The root of such a CA never signs a leaf.
func (c *certificateChain) isLonePublicLeaf() bool {
	return len(c.Certificate.Certificate) == 1 &&
		slices.ContainsFunc(c.Leaf.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(signedTimestampsID) })
}

// isLoneSuccessorOf reports whether c is only a leaf with another issuer than itself, whereas previous has more
// certificates and verifies as of its expiry.
func (c *certificateChain) isLoneSuccessorOf(previous *certificateChain) bool {
	return len(c.Certificate.Certificate) == 1 && !bytes.Equal(c.Leaf.RawIssuer, c.Leaf.RawSubject) &&
		len(previous.Certificate.Certificate) > 1 && previous.verifyChain(previous.expiry) == nil
}

// trustedRoots is nil for those of the host. Only tests set it.
var trustedRoots *x509.CertPool

// verifyChain returns nil if a client with the trustedRoots, or with the host's present roots, accepts c.
func (c *certificateChain) verifyChain(now time.Time) error {
	intermediates, err := x509.ParseCertificates(slices.Concat(c.Certificate.Certificate[1:]...))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: trustedRoots, Intermediates: x509.NewCertPool(), CurrentTime: now}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err = c.Leaf.Verify(options); errors.As(err, &x509.UnknownAuthorityError{}) {
		options.Roots = readHostRoots(append(intermediates, c.Leaf))
		_, err = c.Leaf.Verify(options)
	}
	return err
}

// lacksIntermediateOf reports whether c is a lone leaf whose issuer is the intermediate certificate of previous. It
// covers a private root that the host does not trust.
func (c *certificateChain) lacksIntermediateOf(previous *certificateChain) bool {
	if len(c.Certificate.Certificate) > 1 || len(previous.Certificate.Certificate) < 2 {
		return false
	}
	issuer, err := x509.ParseCertificate(previous.Certificate.Certificate[1])
	return err == nil && issuer.CheckSignatureFrom(issuer) != nil && c.Leaf.CheckSignatureFrom(issuer) == nil
}

func (c *certificateChain) checkValidity(now time.Time) error {
	subject := c.settingName + ": the certificate"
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

// HasGatewayChain reports whether certificates are the HTTPS chain.
func (c *Credentials) HasGatewayChain(certificates []*x509.Certificate) bool {
	chain := c.gatewayCertificate.Load()
	return chain != nil && slices.EqualFunc(certificates, chain.Certificate.Certificate,
		func(certificate *x509.Certificate, der []byte) bool { return bytes.Equal(certificate.Raw, der) })
}

// gatewayCertificateExpiry returns Unix seconds, or infinity for a gateway without TLS.
func (c *Credentials) gatewayCertificateExpiry() float64 {
	if chain := c.gatewayCertificate.Load(); chain != nil {
		return float64(chain.expiry.Unix())
	}
	return math.Inf(1)
}
