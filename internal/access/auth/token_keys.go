package auth

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"regexp"

	"github.com/golang-jwt/jwt/v5"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	pemPrivateKey = "PRIVATE KEY"
	pemPublicKey  = "PUBLIC KEY"
	minRSABits    = 2048 // RFC 7518, section 3.3.
)

// LoadTokenPublicKeys reads one or more PKIX public keys from a PEM file.
func LoadTokenPublicKeys(path string) ([]crypto.PublicKey, error) {
	blocks, err := readPEMBlocks(path, pemPublicKey)
	if err != nil {
		return nil, err
	}
	keys := make([]crypto.PublicKey, len(blocks))
	for index, block := range blocks {
		if keys[index], err = x509.ParsePKIXPublicKey(block); err == nil {
			_, err = getSigningMethod(keys[index])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: key %d: %w", path, index+1, err)
		}
	}
	return keys, nil
}

func (s *TokenSigner) writePrivateKey(path string) error {
	der, err := x509.MarshalPKCS8PrivateKey(s.privateKey)
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(path, pem.EncodeToMemory(&pem.Block{Type: pemPrivateKey, Bytes: der}), 0o600)
}

func (s *TokenSigner) writePublicKey(path string) error {
	der, err := x509.MarshalPKIXPublicKey(s.GetPublicKey())
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(path, pem.EncodeToMemory(&pem.Block{Type: pemPublicKey, Bytes: der}), 0o644)
}

func readPEMBlocks(path, blockType string) ([][]byte, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	var blocks [][]byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			return nil, fmt.Errorf("%s contains a PEM block of type %q, expected %q", path, block.Type, blockType)
		}
		blocks = append(blocks, block.Bytes)
	}
	if len(blocks) == 0 || HasMalformedPEM(text) {
		return nil, fmt.Errorf("%s: missing or malformed PEM block of type %q", path, blockType)
	}
	return blocks, nil
}

// pemBoundary matches a BEGIN or END line outside a comment, also after an editor has changed its hyphens or spaces.
var pemBoundary = regexp.MustCompile(`(?m)^[^#\n]*(--|[\x{2010}-\x{2015}]-?)(BEGIN|END)\p{Zs}`)

// HasMalformedPEM reports whether text has a damaged or truncated block, which pem.Decode skips without an error.
func HasMalformedPEM(text []byte) bool {
	const beginLine = "-----BEGIN "
	blockCount := 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	lastLine := text[bytes.LastIndexByte(text, '\n')+1:]
	// Without its zero bytes, a block that was appended in UTF-16 counts too.
	boundaryCount := len(pemBoundary.FindAllIndex(bytes.ReplaceAll(text, []byte{0}, nil), -1))
	return boundaryCount != 2*blockCount || len(lastLine) > 0 && bytes.HasPrefix([]byte(beginLine), lastLine)
}

func getSigningMethod(publicKey crypto.PublicKey) (jwt.SigningMethod, error) {
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
		return jwt.SigningMethodEdDSA, nil
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			return jwt.SigningMethodES256, nil
		}
	case *rsa.PublicKey:
		if key.N.BitLen() >= minRSABits {
			return jwt.SigningMethodRS256, nil
		}
	}
	return nil, fmt.Errorf("unsupported token key (%T): expected Ed25519, ECDSA P-256, or RSA of at least %d bits", publicKey, minRSABits)
}

// computeKeyID returns a short key ID, because the token shares a datagram with the DTLS Finished.
func computeKeyID(publicKey crypto.PublicKey) (string, error) {
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256(der)
	return base64.RawURLEncoding.EncodeToString(digest[:9]), nil
}
