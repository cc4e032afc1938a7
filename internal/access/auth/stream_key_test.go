package auth_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/shows"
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

func TestStreamKeyStartsWithItsHash(t *testing.T) {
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

func TestStreamKeyCarriesSettingsAndSubject(t *testing.T) {
	keyring, settings := authtest.New(t).Keyring, shows.Settings{PresentationDelayMillis: 400, Record: true}
	for _, test := range []struct {
		subject, expectedSubject string
		settings                 shows.Settings
		expectedSize             int
	}{
		{"", "", shows.Settings{}, 133}, // Version 2, as in stored keys.
		{"José", "José", settings, 145},
		{strings.Repeat("s", 200), strings.Repeat("s", 200), settings, 405},
		{strings.Repeat("s", 201), "", settings, 139},
	} {
		key := keyring.SignCompactToken(auth.VerifiedToken{
			SigningKey: auth.KeyFingerprint{1}, Expiry: time.Now().Add(time.Hour), Subject: test.subject, Settings: test.settings,
		}, "demo")
		verified, err := keyring.VerifyCompactToken(key, "demo", time.Now())
		admitted, isAdmitted := auth.ParseAdmittedToken(key, "demo")
		if err != nil || !isAdmitted || admitted != verified || verified.Subject != test.expectedSubject ||
			verified.Settings != test.settings || len(key) != test.expectedSize || !keyring.HasCurrentTag(key, "demo") {
			t.Errorf("%+v: a key of %d characters gives %+v, %+v, %v", test, len(key), verified, admitted, err)
		}
		for size := range len(key) {
			if _, _, err := auth.ParseCredential(key[:size]); err == nil {
				t.Errorf("%+v: the first %d characters are accepted", test, size)
			}
		}
		// The tag's input stays the same if the show's first letter moves to the end of the payload.
		data, _ := base64.RawURLEncoding.DecodeString(key[5:])
		shifted := key[:5] + base64.RawURLEncoding.EncodeToString(slices.Insert(data, len(data)-16, 'd'))
		if _, err := keyring.VerifyCompactToken(shifted, "emo", time.Now()); err == nil {
			t.Errorf("%+v: the key is valid for another show", test)
		}
	}
}
