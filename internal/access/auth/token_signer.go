package auth

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Claims is the content of a session token.
type Claims struct {
	Show      string
	Role      Role
	Subject   string    // Optional. Names the user, for revocation and the session limit.
	TokenID   string    // Default: random.
	IssuedAt  time.Time // Default: the current time.
	ExpiresAt time.Time // Default: one hour after IssuedAt.
	Issuer    string    // Optional.
	Audience  string    // Optional.
	IP        string    // Optional. The viewer's address, for a pass.
	// Additional holds further claims, which replace those above.
	Additional map[string]json.RawMessage
}

// TokenSigner signs session tokens. It is safe for concurrent use.
type TokenSigner struct {
	privateKey crypto.Signer
	keyID      string
	method     jwt.SigningMethod
}

// GenerateTokenSigner returns a signer with a new Ed25519 key.
func GenerateTokenSigner() (*TokenSigner, error) {
	_, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return NewTokenSigner(privateKey)
}

// NewTokenSigner returns a signer for an Ed25519, ECDSA P-256 or RSA key.
func NewTokenSigner(privateKey crypto.Signer) (*TokenSigner, error) {
	method, err := getSigningMethod(privateKey.Public())
	if err != nil {
		return nil, err
	}
	keyID, err := computeKeyID(privateKey.Public())
	if err != nil {
		return nil, err
	}
	return &TokenSigner{privateKey: privateKey, keyID: keyID, method: method}, nil
}

// LoadTokenSigner reads a PKCS #8 private key from a PEM file.
func LoadTokenSigner(path string) (*TokenSigner, error) {
	blocks, err := readPEMBlocks(path, pemPrivateKey)
	if err != nil {
		return nil, err
	}
	if len(blocks) != 1 {
		return nil, fmt.Errorf("%s contains %d private keys, expected 1", path, len(blocks))
	}
	key, err := x509.ParsePKCS8PrivateKey(blocks[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	privateKey, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s: key type %T cannot sign", path, key)
	}
	return NewTokenSigner(privateKey)
}

// GetPublicKey returns the key that verifies this signer's tokens.
func (s *TokenSigner) GetPublicKey() crypto.PublicKey { return s.privateKey.Public() }

// SignToken returns a JWT with the given claims.
func (s *TokenSigner) SignToken(claims Claims) (string, error) {
	if claims.TokenID == "" {
		claims.TokenID = rand.Text()
	}
	if claims.IssuedAt.IsZero() {
		claims.IssuedAt = time.Now()
	}
	if claims.ExpiresAt.IsZero() {
		claims.ExpiresAt = claims.IssuedAt.Add(time.Hour)
	}
	payload := jwtClaims{Show: claims.Show, Role: claims.Role, RegisteredClaims: jwt.RegisteredClaims{
		Issuer:    claims.Issuer,
		Subject:   claims.Subject,
		ID:        claims.TokenID,
		IssuedAt:  jwt.NewNumericDate(claims.IssuedAt),
		ExpiresAt: jwt.NewNumericDate(claims.ExpiresAt),
	}}
	if claims.Audience != "" {
		payload.Audience = jwt.ClaimStrings{claims.Audience}
	}
	if claims.IP != "" {
		payload.IP = claims.IP
	}
	token := jwt.NewWithClaims(s.method, extendedClaims{payload, claims.Additional})
	token.Header["kid"] = s.keyID
	return token.SignedString(s.privateKey)
}

type extendedClaims struct {
	jwtClaims
	additional map[string]json.RawMessage
}

func (c extendedClaims) MarshalJSON() ([]byte, error) {
	encoded, err := json.Marshal(c.jwtClaims)
	if err != nil || len(c.additional) == 0 {
		return encoded, err
	}
	var merged map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &merged); err != nil {
		return nil, err
	}
	maps.Copy(merged, c.additional)
	return json.Marshal(merged)
}
