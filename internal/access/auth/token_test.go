package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var testTime = time.Unix(1_800_000_000, 0)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newVerifierFor(signer *TokenSigner) *TokenVerifier {
	return must(NewTokenVerifier(VerifierOptions{PublicKeys: []crypto.PublicKey{signer.GetPublicKey()}}))
}

func signViewerToken(signer *TokenSigner) string {
	return must(signer.SignToken(Claims{Show: "demo", Role: RoleViewer, Subject: "user-1", TokenID: "id-1", IssuedAt: testTime}))
}

func TestTokenRoundTripForEachKeyType(t *testing.T) {
	for _, signer := range []*TokenSigner{
		must(GenerateTokenSigner()),
		must(NewTokenSigner(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))),
		must(NewTokenSigner(must(rsa.GenerateKey(rand.Reader, minRSABits)))),
	} {
		token := signViewerToken(signer)
		identity, err := newVerifierFor(signer).VerifyToken(token, "demo", RoleViewer, testTime)
		expected := Identity{
			sha256.Sum256([]byte(token)), HashClaim("user-1"), HashClaim("id-1"), testTime.Unix(), testTime.Add(time.Hour).Unix(),
			KeyFingerprint{}, false, Link{},
		}
		if err != nil || identity != expected || must(ParseIdentity(token)) != expected {
			t.Errorf("%s: identity = %v, err = %v, expected %v", signer.method.Alg(), identity, err, expected)
		}
	}
}

func TestVerifyToken(t *testing.T) {
	signer, now := must(GenerateTokenSigner()), testTime.Unix()
	verifier := must(NewTokenVerifier(VerifierOptions{PublicKeys: []crypto.PublicKey{signer.GetPublicKey()}, Issuer: "shop", Audience: "video"}))
	validClaims := jwt.MapClaims{"show": "demo", "role": "viewer", "exp": now + 1, "iss": "shop", "aud": "video"}
	signWithClaim := func(name string, value any) string {
		claims := maps.Clone(validClaims)
		claims[name] = value
		return must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(signer.privateKey))
	}
	signWithKey := func(method jwt.SigningMethod, key any) string {
		return must(jwt.NewWithClaims(method, validClaims).SignedString(key))
	}
	for name, test := range map[string]struct {
		token    string
		expected error
	}{
		"unknown claim":          {signWithClaim("plan", "free"), nil},
		"issuer clock is ahead":  {signWithClaim("nbf", now+10), nil},
		"not yet valid":          {signWithClaim("nbf", now+60), ErrTokenInvalid},
		"expires now":            {signWithClaim("exp", now), ErrTokenExpired},
		"no expiry":              {signWithClaim("exp", nil), ErrTokenInvalid},
		"other show":             {signWithClaim("show", "other"), ErrTokenScope},
		"other role":             {signWithClaim("role", "publisher"), ErrTokenScope},
		"other issuer":           {signWithClaim("iss", "other"), ErrTokenInvalid},
		"no audience":            {signWithClaim("aud", nil), ErrTokenInvalid},
		"too large":              {signWithClaim("sub", strings.Repeat("x", MaxTokenSize)), ErrTokenInvalid},
		"other key":              {signWithKey(jwt.SigningMethodEdDSA, must(GenerateTokenSigner()).privateKey), ErrTokenInvalid},
		"unsigned":               {signWithKey(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType), ErrTokenInvalid},
		"public key as HMAC key": {signWithKey(jwt.SigningMethodHS256, []byte(signer.GetPublicKey().(ed25519.PublicKey))), ErrTokenInvalid},
		"empty":                  {"", ErrTokenInvalid},
	} {
		if _, err := verifier.VerifyToken(test.token, "demo", RoleViewer, testTime); !errors.Is(err, test.expected) {
			t.Errorf("%s: err = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestDefaultVerifierRefusesTokensForOtherServices(t *testing.T) {
	signer := must(GenerateTokenSigner())
	for name, test := range map[string]struct {
		audience any
		header   map[string]any
		expected error
	}{
		"no audience":       {},
		"default audience":  {audience: []string{"billing", DefaultAudience}},
		"other audience":    {audience: "billing", expected: ErrTokenInvalid},
		"unknown extension": {header: map[string]any{"crit": []string{"bound"}, "bound": true}, expected: ErrTokenInvalid},
		"malformed crit":    {header: map[string]any{"crit": nil}, expected: ErrTokenInvalid},
	} {
		claims := jwt.MapClaims{"show": "demo", "role": "viewer", "exp": testTime.Unix() + 1, "aud": test.audience}
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
		maps.Copy(token.Header, test.header)
		_, err := newVerifierFor(signer).VerifyToken(must(token.SignedString(signer.privateKey)), "demo", RoleViewer, testTime)
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: err = %v, expected %v", name, err, test.expected)
		}
	}
}

// Every accepted input must have the revocation key of the one token that was signed.
func FuzzVerifyToken(f *testing.F) {
	signer := must(NewTokenSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	claims := jwt.MapClaims{"show": "demo", "role": "viewer", "exp": testTime.Unix() + 1}
	token := must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(signer.privateKey))
	verifier, expected := newVerifierFor(signer), must(ParseIdentity(token)).TokenIDHash
	f.Add(token)
	f.Add(token + "\n") // Base64 decoding skips line breaks.
	f.Add("e30.e30.")
	f.Fuzz(func(t *testing.T, input string) {
		parsed, _ := ParseIdentity(input)
		identity, err := verifier.VerifyToken(input, "demo", RoleViewer, testTime)
		if err == nil && (identity.TokenIDHash != expected || identity != parsed) {
			t.Fatalf("accepted %q with identity %v", input, identity)
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	signer := must(GenerateTokenSigner())
	verifier, token := newVerifierFor(signer), signViewerToken(signer)
	for b.Loop() {
		must(verifier.VerifyToken(token, "demo", RoleViewer, testTime))
	}
}
