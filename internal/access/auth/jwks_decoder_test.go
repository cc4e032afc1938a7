package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var badJWKSEntries = []string{
	`null`, `7`, `"key"`, `[]`, `{}`, `{"kty": 1}`, `{"kty": "oct", "k": "c2VjcmV0"}`,
	`{"kty": "OKP", "crv": "Ed25519", "x": 5}`, `{"kty": "OKP", "crv": "Ed25519", "x": "AAAA"}`,
	`{"kty": "OKP", "crv": "Ed25519", "x": "!"}`, `{"kty": "RSA", "n": "AQAB", "e": 65537}`,
	`{"kty": "EC", "crv": "P-256", "x": ["AQ"], "y": null}`, `{"kty": "EC", "crv": "P-999", "x": "AQ", "y": "AQ"}`,
	`{"kty": "EC", "crv": "P-256", "x": "AQ", "y": "AQ"}`,
}

func TestJWKSKeepsItsValidKeyBesideAnyMistake(t *testing.T) {
	expectedKey := must(GenerateTokenSigner()).GetPublicKey().(ed25519.PublicKey)
	members := fmt.Sprintf(`"kty": "OKP", "crv": "Ed25519", "x": %q`, base64.RawURLEncoding.EncodeToString(expectedKey))
	cleanSet := `{"keys": [{"kid": "a", ` + members + `}]}`
	expectedIDs := map[string]string{
		"\ufeff" + cleanSet: "a",
		must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanSet)): "a",
		`{"keys": [{"kid": 1, ` + members + `}]}`:                                               "unnamed-0",
	}
	for _, entry := range slices.Concat(badJWKSEntries, []string{`{"use": "enc", ` + members + `}`, `{"use": ["enc"], ` + members + `}`}) {
		expectedIDs[`{"keys": [`+entry+`, {"kid": "a", `+members+`}, `+entry+`]}`] = "a"
		if _, err := decodeJWKS(strings.NewReader(`{"keys": [` + entry + `]}`)); err == nil || !strings.Contains(err.Error(), "entry 1") {
			t.Errorf("%s alone: err = %v, expected one that names entry 1", entry, err)
		}
	}
	for _, member := range []string{`"x5c": "MIIB"`, `"x5c": ["MIIB"]`, `"key_ops": "verify"`, `"alg": 7`, `"x5t": {}`, `"use": null`} {
		expectedIDs[`{"keys": [{"kid": "a", `+member+`, `+members+`}]}`] = "a"
	}
	for set, keyID := range expectedIDs {
		keys, err := decodeJWKS(strings.NewReader(set))
		if err != nil || len(keys) != 1 || len(keys[keyID]) != 1 || !expectedKey.Equal(keys[keyID][0]) {
			t.Errorf("%q: keys = %v, err = %v, expected the valid key as %q", set, keys, err, keyID)
		}
	}
}
