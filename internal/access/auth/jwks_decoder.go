package auth

import (
	"cmp"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/MicahParks/jwkset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// jwksEntry has only the members that verification needs, so that a mistake in another one does not discard the key.
type jwksEntry struct {
	Type  jwkset.KTY `json:"kty"`
	Curve jwkset.CRV `json:"crv"`
	Use   jwkset.USE `json:"use"`
	// ID counts as absent unless it is a string, as does the kid of a token.
	ID any    `json:"kid"`
	X  string `json:"x"`
	Y  string `json:"y"`
	N  string `json:"n"`
	E  string `json:"e"`
}

// decodeJWKS ignores each entry that is no supported signature key (RFC 7517, section 5).
func decodeJWKS(body io.Reader) (map[string][]crypto.PublicKey, error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	text := transform.NewReader(io.LimitReader(body, maxJWKSSize), unicode.BOMOverride(transform.Nop))
	if err := json.NewDecoder(text).Decode(&set); err != nil {
		return nil, fmt.Errorf("decode JWKS (limit %d bytes): %w", maxJWKSSize, err)
	}
	if set.Keys == nil {
		return nil, errors.New(`JWKS response has no "keys" member`)
	}
	keys := map[string][]crypto.PublicKey{}
	var firstErr error
	for index, entry := range set.Keys {
		keyID, key, err := decodeJWKSEntry(entry)
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("entry %d: %w", index+1, err))
			continue
		}
		keyID = cmp.Or(keyID, fmt.Sprintf("unnamed-%d", index))
		keys[keyID] = append(keys[keyID], key) // RFC 7517, section 4.5: a kid need not be unique.
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("JWKS has no Ed25519, ECDSA P-256 or RSA signature key: %w", cmp.Or(firstErr, errors.New("it is empty")))
	}
	return keys, nil
}

func decodeJWKSEntry(text json.RawMessage) (keyID string, _ crypto.PublicKey, _ error) {
	var entry jwksEntry
	if err := json.Unmarshal(text, &entry); err != nil {
		return "", nil, err
	}
	if entry.Use == jwkset.UseEnc {
		return "", nil, errors.New(`use is "enc", expected "sig"`)
	}
	key, err := jwkset.NewJWKFromMarshal(
		jwkset.JWKMarshal{KTY: entry.Type, CRV: entry.Curve, X: entry.X, Y: entry.Y, N: entry.N, E: entry.E},
		jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{SkipAll: true})
	if err != nil {
		return "", nil, err
	}
	if _, err := getSigningMethod(key.Key()); err != nil {
		return "", nil, err
	}
	keyID, _ = entry.ID.(string)
	_, err = computeKeyID(key.Key()) // It fails for a point that is not on its curve.
	return keyID, key.Key(), err
}
