package auth

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// KeyFingerprint identifies a token's signing key, whatever its kid. Passes and compact tokens are bound to one, so
// that they end when the key is removed. It is zero for those of older releases, which are bound to none.
type KeyFingerprint [8]byte

// fingerprintList holds the fingerprints of the key sets that its pointers identify.
type fingerprintList struct {
	staticKeys, fetchedKeys any
	// fingerprints[i] is that of keys[i].
	keys         []jwt.VerificationKey
	fingerprints []KeyFingerprint
}

func computeFingerprint(key crypto.PublicKey) KeyFingerprint {
	der, _ := x509.MarshalPKIXPublicKey(key) // It supports every key that getSigningMethod accepts.
	digest := sha256.Sum256(der)
	return KeyFingerprint(digest[:])
}

// findSigningKey returns which of keys has signed token. One of them must have.
func (v *TokenVerifier) findSigningKey(token *jwt.Token, keys []jwt.VerificationKey) KeyFingerprint {
	signedText := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	for len(keys) > 1 && token.Method.Verify(signedText, token.Signature, keys[0]) != nil {
		keys = keys[1:]
	}
	list, signingKey := v.getFingerprintList(), keys[0].(interface{ Equal(crypto.PublicKey) bool })
	for index, key := range list.keys {
		if signingKey.Equal(key) {
			return list.fingerprints[index]
		}
	}
	return computeFingerprint(signingKey) // The key was removed during the verification.
}

// ListSigningKeys returns the keys that the verifier accepts now. The caller must not modify the result.
func (v *TokenVerifier) ListSigningKeys() []KeyFingerprint {
	return v.getFingerprintList().fingerprints
}

func (v *TokenVerifier) getFingerprintList() *fingerprintList {
	current := fingerprintList{staticKeys: v.staticKeys.Load()}
	if v.jwks != nil {
		current.fetchedKeys = v.jwks.keys.Load()
	}
	if cached := v.fingerprints.Load(); cached != nil &&
		cached.staticKeys == current.staticKeys && cached.fetchedKeys == current.fetchedKeys {
		return cached
	}
	return v.cacheFingerprints(current)
}

func (v *TokenVerifier) cacheFingerprints(list fingerprintList) *fingerprintList {
	list.keys, _ = v.selectKeys("")
	for _, key := range list.keys {
		list.fingerprints = append(list.fingerprints, computeFingerprint(key))
	}
	v.fingerprints.Store(&list)
	return &list
}

// RequestKeyRefresh schedules a fetch of the JWKS, if there is one, within the limit of jwksMinInterval.
func (v *TokenVerifier) RequestKeyRefresh() {
	if v.jwks != nil {
		v.jwks.requestRefresh()
	}
}

// CheckSigningKey returns an error unless the verifier still accepts key, or key is zero.
func (v *TokenVerifier) CheckSigningKey(key KeyFingerprint) error {
	searchedKeys := v.jwks.getKeys()
	switch {
	case key == KeyFingerprint{} || slices.Contains(v.ListSigningKeys(), key):
		return nil
	case v.jwks != nil && v.jwks.requestKey(string(key[:]), searchedKeys):
		return ErrKeyPending
	default:
		return fmt.Errorf("%w: the key that signed the stream key's JWT has been removed", ErrTokenInvalid)
	}
}
