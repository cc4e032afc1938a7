package auth_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// findMisreadKey returns an error if a key with one wrong character is revoked under another token ID.
func findMisreadKey(t *testing.T, isBound bool) error {
	deployment := authtest.New(t)
	verified, err := deployment.Verifier.VerifyClaims(
		deployment.SignToken("demo", auth.RolePublisher), "demo", auth.RolePublisher, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	if !isBound {
		verified.SigningKey = auth.KeyFingerprint{}
	}
	key := deployment.Keyring.SignCompactToken(verified, "demo")
	if _, _, err := auth.ParseCredential(key); err != nil {
		t.Fatal(err)
	}
	for index := range key {
		for _, character := range strings.Split("AZg9_", "") {
			identity, _, err := auth.ParseCredential(key[:index] + character + key[index+1:])
			if err == nil && identity.TokenIDHash != verified.Identity.TokenIDHash {
				return errors.New("a key with one wrong character names another token")
			}
		}
	}
	return nil
}

func TestMistypedStreamKeyRevokesNoOtherToken(t *testing.T) {
	if err := findMisreadKey(t, true); err != nil {
		t.Error(err)
	}
}

func TestMistypedUnboundStreamKeyRevokesNoOtherToken(t *testing.T) {
	testtool.ExpectFailure(t, "a stream key of the previous release has no checksum", findMisreadKey(t, false))
}

// A gateway of the previous release takes the first 32 bytes of the payload for the hash that names a session's token.
func TestStreamKeyHasOneHashInBothReleases(t *testing.T) {
	keyring := authtest.New(t).Keyring
	key := keyring.SignCompactToken(auth.VerifiedToken{SigningKey: auth.KeyFingerprint{1}}, "demo")
	payload, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(key, "lrk1_"))
	if err != nil {
		t.Fatal(err)
	}
	if hash := keyring.HashToken(key, "demo"); hash != [32]byte(payload) {
		t.Errorf("HashToken = %x, expected %x", hash, payload[:32])
	}
}

// An origin tells the tokens of a show's hosts apart by the first 8 bytes of their hashes.
func TestStreamKeyCountsAsItsJWTAtTheOrigin(t *testing.T) {
	keyring := authtest.New(t).Keyring
	jwtHash := sha256.Sum256([]byte("JWT"))
	verified := auth.VerifiedToken{Identity: auth.Identity{TokenHash: jwtHash}, SigningKey: auth.KeyFingerprint{1}}
	if hash := keyring.HashToken(keyring.SignCompactToken(verified, "demo"), "demo"); [8]byte(hash[:]) != [8]byte(jwtHash[:]) {
		t.Errorf("the key's hash starts with %x, expected %x", hash[:8], jwtHash[:8])
	}
}

func TestStreamKeyKeepsItsHashWithoutTheKeyOfItsTag(t *testing.T) {
	keyring := authtest.New(t).Keyring
	key := keyring.SignCompactToken(auth.VerifiedToken{SigningKey: auth.KeyFingerprint{1}}, "demo")
	if hash, expected := authtest.New(t).Keyring.HashToken(key, "demo"), keyring.HashToken(key, "demo"); hash != expected {
		t.Errorf("HashToken = %x, expected %x", hash, expected)
	}
}
