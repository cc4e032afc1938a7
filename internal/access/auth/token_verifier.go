package auth

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/liverelay/liverelay/internal/shows"
)

// Every error of VerifyToken wraps exactly one of these.
var (
	ErrTokenInvalid = errors.New("invalid token")
	ErrTokenExpired = errors.New("token has expired")
	ErrTokenScope   = errors.New("token does not grant this access")
	// ErrKeyPending is temporary: the caller should answer with a retry-after.
	ErrKeyPending = errors.New("token signing key is being fetched")
)

// DefaultAudience is the aud claim that names this service unless VerifierOptions.Audience is set.
const DefaultAudience = "liverelay"

// notBeforeLeeway tolerates an issuer whose clock is ahead. The exp claim has no leeway.
const notBeforeLeeway = 30 * time.Second

// VerifierOptions configures a TokenVerifier. PublicKeys or JWKSURL is required.
type VerifierOptions struct {
	PublicKeys []crypto.PublicKey
	JWKSURL    string
	Issuer     string // If set, the required iss claim.
	Audience   string // The required aud claim. If empty, a token must have none, or DefaultAudience.
	Logger     *slog.Logger
}

// TokenVerifier verifies session tokens. It is safe for concurrent use and never blocks on I/O.
type TokenVerifier struct {
	options    VerifierOptions
	parser     *jwt.Parser
	staticKeys atomic.Pointer[map[string]crypto.PublicKey]
	jwks       *jwksCache // nil without JWKSURL.
	// fingerprints caches the result of ListSigningKeys.
	fingerprints atomic.Pointer[fingerprintList]
	removals     keyRemovals
}

// NewTokenVerifier returns a verifier. With JWKSURL set, the caller must also call Run.
func NewTokenVerifier(options VerifierOptions) (*TokenVerifier, error) {
	if len(options.PublicKeys) == 0 && options.JWKSURL == "" {
		return nil, errors.New("token verification requires a public key or a JWKS URL")
	}
	verifier := &TokenVerifier{
		options: options,
		parser: jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA", "ES256", "RS256"}),
			jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation()),
	}
	if options.JWKSURL != "" {
		verifier.jwks = newJWKSCache(options.JWKSURL, cmp.Or(options.Logger, slog.Default()))
	}
	return verifier, verifier.SetPublicKeys(options.PublicKeys)
}

// SetPublicKeys replaces the keys given in VerifierOptions.PublicKeys.
func (v *TokenVerifier) SetPublicKeys(keys []crypto.PublicKey) error {
	keysByID := map[string]crypto.PublicKey{}
	for _, key := range keys {
		keyID, err := computeKeyID(key)
		if err != nil {
			return err
		}
		keysByID[keyID] = key
	}
	v.staticKeys.Store(&keysByID)
	v.recordKeyLoad()
	v.removals.staticLoadTime.Store(new(time.Now()))
	return nil
}

// Run fetches the JWKS until ctx is cancelled. It returns at once if there is no JWKS URL.
func (v *TokenVerifier) Run(ctx context.Context) {
	if v.jwks != nil {
		v.jwks.run(ctx, v.recordKeyLoad)
	}
}

// HasKeys reports whether the verifier has any key. With only a JWKS URL, it has none before the first fetch.
func (v *TokenVerifier) HasKeys() bool {
	return len(*v.staticKeys.Load()) > 0 || v.jwks != nil && len(*v.jwks.keys.Load()) > 0
}

// VerifiedToken is the content of an authentic token.
type VerifiedToken struct {
	Identity Identity
	Expiry   time.Time
	// IP is the ip claim, or empty. It need not be a valid address.
	IP         string
	SigningKey KeyFingerprint
	// Subject is the sub claim, and Settings are a publisher's claims of those names.
	Subject  string
	Settings shows.Settings
	// HasHiddenClaim is Identity.IsHidden for the token's own show.
	HasHiddenClaim bool
	// Parent is the name of Identity.Link.Parent, or empty.
	Parent string
}

// VerifyToken checks that token grants role on show at the time now.
func (v *TokenVerifier) VerifyToken(token, show string, role Role, now time.Time) (Identity, error) {
	verified, err := v.VerifyClaims(token, show, role, now)
	return verified.Identity, err
}

// VerifyClaims is like VerifyToken, and also returns the claims that a pass needs.
func (v *TokenVerifier) VerifyClaims(token, show string, role Role, now time.Time) (VerifiedToken, error) {
	verified, claims, err := v.verifyAnyScope(token, now)
	if err == nil && (claims.Show != show || claims.Role != role) {
		return VerifiedToken{}, claims.newScopeError(show, role)
	}
	return verified, err
}

func (c *jwtClaims) newScopeError(show string, role Role) error {
	return fmt.Errorf("%w: it has role %q and show %q, expected role %q and show %q", ErrTokenScope, c.Role, c.Show, role, show)
}

// verifyAnyScope checks all but the token's show and role.
func (v *TokenVerifier) verifyAnyScope(token string, now time.Time) (VerifiedToken, *jwtClaims, error) {
	if len(token) > MaxTokenSize {
		return VerifiedToken{}, nil, fmt.Errorf("%w: size %d exceeds the limit of %d bytes",
			ErrTokenInvalid, len(token), MaxTokenSize)
	}
	claims, signingKey, err := v.verifySignature(token)
	if errors.Is(err, ErrKeyPending) { // No key makes an expired token valid.
		if content, _, _ := parseUnverifiedJWT(token); !content.Expiry.IsZero() && !now.Before(content.Expiry) {
			err = ErrTokenExpired
		}
	}
	if err != nil {
		return VerifiedToken{}, nil, err
	}
	if claims.ExpiresAt != nil && !now.Before(claims.ExpiresAt.Time) {
		return VerifiedToken{}, nil, ErrTokenExpired
	}
	checks := []jwt.ParserOption{
		jwt.WithTimeFunc(func() time.Time { return now }), jwt.WithLeeway(notBeforeLeeway),
		jwt.WithExpirationRequired(), jwt.WithIssuer(v.options.Issuer),
	}
	if err := v.checkAudience(claims.Audience); err != nil {
		return VerifiedToken{}, nil, err
	}
	if err := jwt.NewValidator(checks...).Validate(claims); err != nil {
		return VerifiedToken{}, nil, fmt.Errorf("%w: %w", ErrTokenInvalid, err)
	}
	verified := VerifiedToken{
		Identity: computeIdentity(token, claims), Expiry: claims.ExpiresAt.Time, SigningKey: signingKey, Subject: claims.Subject,
	}
	if verified.Settings, err = claims.parseSettings(); err != nil {
		return VerifiedToken{}, nil, err
	}
	parent, err := claims.parseParent()
	if err != nil {
		return VerifiedToken{}, nil, err
	}
	verified.HasHiddenClaim = verified.Identity.IsHidden
	verified.setParent(parent, claims.Show)
	if claims.IP != nil {
		verified.IP = fmt.Sprint(claims.IP)
	}
	return verified, claims, nil
}

// checkAudience follows RFC 7519, section 4.1.3: a token with an aud claim is valid only for the services in it.
func (v *TokenVerifier) checkAudience(audience []string) error {
	expected := cmp.Or(v.options.Audience, DefaultAudience)
	if slices.Contains(audience, expected) || len(audience) == 0 && v.options.Audience == "" {
		return nil
	}
	return fmt.Errorf("%w: aud claim is %.64q, expected %q (tokens.audience)", ErrTokenInvalid, audience, expected)
}

func (v *TokenVerifier) verifySignature(token string) (*jwtClaims, KeyFingerprint, error) {
	var claims jwtClaims
	var unknownKeyID *string
	var candidateKeys []jwt.VerificationKey
	searchedKeys := v.jwks.getKeys()
	authentic, err := v.parser.ParseWithClaims(token, &claims, func(parsed *jwt.Token) (any, error) {
		// RFC 7515, section 4.1.11: an extension in crit must be understood, and this verifier has none.
		if _, hasCritical := parsed.Header["crit"]; hasCritical {
			return nil, errors.New("the crit header is not supported")
		}
		keyID, _ := parsed.Header["kid"].(string)
		keys, isKnown := v.selectKeys(keyID)
		if !isKnown {
			unknownKeyID = &keyID
		}
		candidateKeys = keys
		return jwt.VerificationKeySet{Keys: keys}, nil
	})
	switch {
	case err == nil:
		return &claims, v.findSigningKey(authentic, candidateKeys), nil
	case unknownKeyID == nil && len(candidateKeys) > 0 && v.jwks != nil && v.jwks.requestKey(token, searchedKeys):
		// The issuer may have replaced the key under its kid. Forged tokens must not use up the retries of that kid.
		return nil, KeyFingerprint{}, ErrKeyPending
	case unknownKeyID == nil:
		return nil, KeyFingerprint{}, fmt.Errorf("%w: %w", ErrTokenInvalid, err)
	case v.jwks != nil && v.jwks.requestKey(*unknownKeyID, searchedKeys):
		return nil, KeyFingerprint{}, ErrKeyPending
	default:
		return nil, KeyFingerprint{},
			fmt.Errorf("%w: no configured key verifies the signature (kid %.64q)", ErrTokenInvalid, *unknownKeyID)
	}
}

// selectKeys returns the candidate keys for keyID. An issuer may give a static key any ID, so an
// unknown ID selects all static keys. A token without an ID selects the fetched keys as well.
func (v *TokenVerifier) selectKeys(keyID string) (keys []jwt.VerificationKey, isKnown bool) {
	staticKeys := *v.staticKeys.Load()
	var fetchedKeys map[string][]crypto.PublicKey
	if v.jwks != nil {
		fetchedKeys = *v.jwks.keys.Load()
	}
	if key, ok := staticKeys[keyID]; ok {
		return []jwt.VerificationKey{key}, true
	}
	for _, key := range fetchedKeys[keyID] {
		keys = append(keys, key)
	}
	if len(keys) > 0 {
		return keys, true
	}
	for _, key := range staticKeys {
		keys = append(keys, key)
	}
	if keyID == "" {
		for _, key := range slices.Concat(slices.Collect(maps.Values(fetchedKeys))...) {
			keys = append(keys, key)
		}
	}
	return keys, false
}
