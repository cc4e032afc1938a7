package viewer

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// ErrUntrusted means that a relay's certificate is expired or is signed by none of the root keys.
var ErrUntrusted = errors.New("the relay's certificate is not trusted")

// Trust authenticates relays. It is safe for concurrent use, and verifies each certificate's signature once.
type Trust struct {
	rootKeys []*ecdsa.PublicKey
	verified sync.Map // SHA-256 of the DER to *x509.Certificate.
}

// NewTrust parses ECDSA root keys in PKIX DER.
func NewTrust(rootKeys [][]byte) (*Trust, error) {
	trust := &Trust{}
	for index, der := range rootKeys {
		key, _ := x509.ParsePKIXPublicKey(der)
		ecdsaKey, ok := key.(*ecdsa.PublicKey)
		if !ok {
			return nil, fmt.Errorf("root key %d is not an ECDSA public key in PKIX DER", index)
		}
		trust.rootKeys = append(trust.rootKeys, ecdsaKey)
	}
	return trust, nil
}

// verifyCertificate ignores NotBefore, which would only lock out a phone whose clock is behind.
func (t *Trust) verifyCertificate(now time.Time, der []byte) (*ecdsa.PublicKey, error) {
	fingerprint := sha256.Sum256(der)
	value, ok := t.verified.Load(fingerprint)
	if !ok {
		certificate, err := x509.ParseCertificate(slices.Clone(der))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUntrusted, err)
		}
		digest := sha256.Sum256(certificate.RawTBSCertificate)
		isSigner := func(root *ecdsa.PublicKey) bool { return ecdsa.VerifyASN1(root, digest[:], certificate.Signature) }
		if certificate.PublicKeyAlgorithm != x509.ECDSA || !slices.ContainsFunc(t.rootKeys, isSigner) {
			return nil, fmt.Errorf("%w: no root key of the bootstrap document signed it", ErrUntrusted)
		}
		value, _ = t.verified.LoadOrStore(fingerprint, certificate)
	}
	certificate := value.(*x509.Certificate)
	if now.After(certificate.NotAfter) {
		return nil, fmt.Errorf("%w: it expired at %v, and the local time is %v",
			ErrUntrusted, certificate.NotAfter, now.UTC())
	}
	return certificate.PublicKey.(*ecdsa.PublicKey), nil
}
