package auth

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestLineBreaksDoNotChangeWhichTokenIsRevoked(t *testing.T) {
	signer := must(GenerateTokenSigner())
	token := must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"show": "demo"}).SignedString(signer.privateKey))
	identity, _, err := ParseCredential(token[:20] + "\r\n" + token[20:] + "\n")
	if expected := must(ParseIdentity(token)); err != nil || identity != expected {
		t.Errorf("the identity is %x with error %v, expected %x", identity.TokenIDHash, err, expected.TokenIDHash)
	}
}
