package pass

import (
	"crypto/subtle"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// Phones store passes, so Open also reads versions 1 and 2. Their plaintext is the expiry in Unix seconds, and then
// the claims. They have no token fingerprint.
const (
	// The last maskedSize bytes of this version's nonce are its binding. Under a mask, that is keyMarker and 4 bytes of
	// the signing key's fingerprint, or remainderMarker, 2 such bytes and the remainder. Other values bind no key.
	version1 = 1
	// This version has a zero byte and the signing key before the show name in its associated data.
	version2 = 2

	keyMarker              = "lr\x05"
	remainderMarker        = "l\x06"
	bindingRemainderOffset = 4
	earlierClaimsOffset    = 4
)

func openVersion1(regionKey, sealed []byte, show string, signingKeys []auth.KeyFingerprint) (Pass, error) {
	plaintext, err := decrypt(nil, regionKey, sealed, []byte(show))
	if err != nil {
		return Pass{}, errNotAuthentic
	}
	opened := parseEarlierPlaintext(plaintext)
	binding := deriveKey(regionKey, slices.Concat([]byte("binding"), sealed[:maskedOffset], plaintext, []byte(show)))
	subtle.XORBytes(binding[:], binding[:], sealed[maskedOffset:headerSize])
	var keyPrefix []byte
	switch {
	case string(binding[:len(keyMarker)]) == keyMarker:
		keyPrefix = binding[len(keyMarker):maskedSize]
	case string(binding[:len(remainderMarker)]) == remainderMarker:
		keyPrefix = binding[len(remainderMarker):bindingRemainderOffset]
		opened.remainder = parseRemainder(binding[bindingRemainderOffset:])
	default:
		return opened, nil
	}
	for _, opened.SigningKey = range signingKeys {
		if slices.Equal(opened.SigningKey[:len(keyPrefix)], keyPrefix) {
			return opened, nil
		}
	}
	return Pass{}, errSigningKey
}

func openVersion2(regionKey, sealed []byte, show string, signingKeys []auth.KeyFingerprint) (Pass, error) {
	for _, signingKey := range signingKeys {
		if plaintext, err := decrypt(nil, regionKey, sealed, slices.Concat([]byte{0}, signingKey[:], []byte(show))); err == nil {
			opened := parseEarlierPlaintext(plaintext)
			opened.SigningKey = signingKey
			return opened, nil
		}
	}
	return Pass{}, errNotAuthentic
}

func parseEarlierPlaintext(plaintext []byte) Pass {
	opened := Pass{Expiry: parseTime(plaintext), lacksTokenFingerprint: true}
	opened.parseClaims(plaintext[earlierClaimsOffset:])
	return opened
}
