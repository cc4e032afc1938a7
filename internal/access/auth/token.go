// Package auth implements session tokens, resume tickets and the keys that nodes share.
package auth

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/liverelay/liverelay/internal/ids"
)

// MaxTokenSize is the size limit of a session token, in bytes.
const MaxTokenSize = ids.MaxTokenSize

// Role is the action that a token permits on its show.
type Role string

// The values of the role claim.
const (
	RoleViewer    Role = "viewer"
	RolePublisher Role = "publisher"
)

// Identity is the fixed-size digest of a token that a session and its tickets retain.
type Identity struct {
	// TokenHash is the SHA-256 of the JWT text. It binds restarts and resumes to that text.
	// Revocation must not use it: a holder can re-encode a signature without the signing key.
	TokenHash [32]byte
	// SubjectHash is HashClaim of the sub claim.
	SubjectHash [16]byte
	// TokenIDHash is HashClaim of the jti claim or, without one, of the signed header and payload.
	TokenIDHash [16]byte
	// IssuedAt is the iat claim in Unix seconds, or 0 if the claim is absent.
	IssuedAt int64
	// ExpiresAt is the exp claim in Unix seconds. A credential that stands for the token may give a lower value, or 0.
	ExpiresAt int64
	// SigningKey is set only in a session's identity. The credentials of older releases omit it.
	SigningKey KeyFingerprint
	// IsHidden is the hidden claim, which keeps a viewer out of its show's count.
	IsHidden bool
	// Link is set for a guest, and for a session that plays one show with the token of another.
	Link Link `json:",omitzero"`
}

// HashClaim returns the truncated SHA-256 of a claim value, or zero for an empty value.
func HashClaim(value string) [16]byte {
	if value == "" {
		return [16]byte{}
	}
	digest := sha256.Sum256([]byte(value))
	return [16]byte(digest[:16])
}

// ParseIdentity returns the identity of a JWT without verifying it.
func ParseIdentity(token string) (Identity, error) {
	content, _, err := parseUnverifiedJWT(token)
	return content.Identity, err
}

// ParseCredential reads a JWT, a compact token or a whole stream key without verifying it, for use in a revocation.
// expiry is zero for a JWT without an exp claim.
func ParseCredential(text string) (identity Identity, expiry time.Time, err error) {
	// Base64 skips line breaks, but they would change the ID of a token without a jti claim.
	text = strings.Join(strings.Fields(text), "")
	if _, token, isStreamKey := strings.Cut(text, "?token="); isStreamKey {
		text = token
	}
	content, _, err := parseHostToken(text)
	return content.Identity, content.Expiry, err
}

func parseUnverifiedJWT(token string) (content VerifiedToken, showHash shortShowHash, err error) {
	var claims jwtClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		return content, showHash, fmt.Errorf("%w: %w", ErrTokenInvalid, err)
	}
	content.Identity, content.Subject = computeIdentity(token, &claims), claims.Subject
	content.Settings, _ = claims.parseSettings() // A token with invalid settings can still be revoked.
	if claims.ExpiresAt != nil {
		content.Expiry = claims.ExpiresAt.Time
	}
	return content, hashShow(claims.Show), nil
}

type jwtClaims struct {
	jwt.RegisteredClaims
	Show string `json:"show"`
	Role Role   `json:"role"`
	// IP may have any JSON type, because only a request for a pass reads it.
	IP any `json:"ip,omitempty"`
	// Hidden may have any JSON type, because tokens may have used the name before. Only true counts.
	Hidden any `json:"hidden,omitempty"`
	// Parent is read only in a publisher's token.
	Parent json.RawMessage `json:"parent,omitempty"`
	settingsClaims
}

func computeIdentity(token string, claims *jwtClaims) Identity {
	tokenID := claims.ID
	if tokenID == "" {
		tokenID = token[:strings.LastIndexByte(token, '.')]
	}
	identity := Identity{
		TokenHash:   sha256.Sum256([]byte(token)),
		SubjectHash: HashClaim(claims.Subject),
		TokenIDHash: HashClaim(tokenID),
		IsHidden:    claims.Hidden == true && claims.Role == RoleViewer,
	}
	if claims.IssuedAt != nil {
		identity.IssuedAt = claims.IssuedAt.Unix()
	}
	if claims.ExpiresAt != nil {
		identity.ExpiresAt = claims.ExpiresAt.Unix()
	}
	return identity
}
