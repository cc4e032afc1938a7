package peer

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	_ "crypto/sha512" // Registers SHA-384 and SHA-512 for fingerprints.
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"
)

// GenerateCertificate returns a new self-signed ECDSA P-256 certificate.
func GenerateCertificate() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate WebRTC key: %w", err)
	}
	return signCertificate(key)
}

// DeriveCertificate returns a self-signed ECDSA P-256 certificate whose bytes depend only on the secret seed.
func DeriveCertificate(seed [sha256.Size]byte) (*tls.Certificate, error) {
	for {
		// One seed in 2^32 exceeds the order of the curve.
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]); err == nil {
			return signCertificate(key)
		}
		seed = sha256.Sum256(seed[:])
	}
}

// signCertificate is deterministic (RFC 6979). The validity is constant, because peers trust only the fingerprint.
func signCertificate(key *ecdsa.PrivateKey) (*tls.Certificate, error) {
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode WebRTC key: %w", err)
	}
	const serialNumberSize = 16
	template := &x509.Certificate{
		// NSS rejects two different certificates with the same issuer and serial number.
		SerialNumber: new(big.Int).SetBytes(publicKey[:serialNumberSize]),
		Subject:      pkix.Name{CommonName: "liverelay"},
		NotBefore:    time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:     time.Date(2120, time.January, 1, 0, 0, 0, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create WebRTC certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// Fingerprint is the value of an SDP fingerprint attribute, such as "sha-256 4A:AD:..." (RFC 8122).
type Fingerprint string

var fingerprintHashes = map[string]crypto.Hash{"sha-256": crypto.SHA256, "sha-384": crypto.SHA384, "sha-512": crypto.SHA512}

// GetFingerprint returns the SHA-256 fingerprint of certificate.
func GetFingerprint(certificate *tls.Certificate) Fingerprint {
	return FormatFingerprint(sha256.Sum256(certificate.Certificate[0]))
}

// FormatFingerprint returns the fingerprint that has the SHA-256 digest.
func FormatFingerprint(digest [sha256.Size]byte) Fingerprint {
	return Fingerprint("sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", digest), " ", ":"))
}

// Parse returns the fingerprint's hash function and digest.
func (f Fingerprint) Parse() (crypto.Hash, []byte, error) {
	name, value, _ := strings.Cut(string(f), " ")
	hash, isKnown := fingerprintHashes[strings.ToLower(name)]
	digest, err := hex.DecodeString(strings.ReplaceAll(strings.TrimSpace(value), ":", ""))
	if !isKnown || err != nil || len(digest) != hash.Size() {
		return 0, nil, fmt.Errorf("fingerprint %.40q is not a sha-256, sha-384 or sha-512 digest", string(f))
	}
	return hash, digest, nil
}

func (f Fingerprint) verifyChain(chain [][]byte) error {
	hash, expected, err := f.Parse()
	if err != nil {
		return err
	}
	if len(chain) == 0 {
		return errors.New("the remote peer sent no certificate")
	}
	hasher := hash.New()
	hasher.Write(chain[0])
	if !bytes.Equal(hasher.Sum(nil), expected) {
		return errors.New("the remote certificate does not match the fingerprint in the SDP")
	}
	return nil
}
