package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"
)

const (
	rootLifetime        = 30 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour // Renewed by each phase of a rotation.
	certificateBackdate = 30 * 24 * time.Hour      // Tolerates a verifier whose clock is behind.
)

// keyPair is an X.509 certificate and its PKCS #8 ECDSA P-256 key, both in DER.
type keyPair struct {
	Certificate []byte `json:"certificate"`
	PrivateKey  []byte `json:"private_key"`
}

func (p keyPair) parse() (*tls.Certificate, error) {
	leaf, err := x509.ParseCertificate(p.Certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	key, err := x509.ParsePKCS8PrivateKey(p.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("private_key: %w", err)
	}
	if privateKey, ok := key.(*ecdsa.PrivateKey); !ok || !privateKey.PublicKey.Equal(leaf.PublicKey) {
		return nil, errors.New("private_key is not the ECDSA key of certificate")
	}
	return &tls.Certificate{Certificate: [][]byte{p.Certificate}, PrivateKey: key, Leaf: leaf}, nil
}

func generateRoot() (keyPair, error) {
	return issueKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "liverelay root"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, rootLifetime, nil)
}

// issueRegionCertificate omits optional extensions: the DTLS server flight must fit one datagram.
func issueRegionCertificate(root keyPair, region string) (keyPair, error) {
	issuer, err := root.parse()
	if err != nil {
		return keyPair{}, fmt.Errorf("root: %w", err)
	}
	return issueKeyPair(&x509.Certificate{
		Subject:  pkix.Name{CommonName: region},
		KeyUsage: x509.KeyUsageDigitalSignature,
	}, certificateLifetime, issuer)
}

// issueKeyPair certifies a new key. A nil issuer produces a self-signed certificate.
func issueKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (keyPair, error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-certificateBackdate), now.Add(lifetime)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey)
	if err != nil {
		return keyPair{}, err
	}
	privateDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	return keyPair{Certificate: certificate, PrivateKey: privateDER}, err
}
