package pass

import (
	"crypto/subtle"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// The binding names the token's signing key in the last 6 bytes of the nonce, the only field that a relay of an older
// release does not interpret. It is bindingMarker and the start of the key's fingerprint, masked with a MAC of all
// other content. So two different passes share a nonce no more often than with random bytes.
const (
	// bindingMarker includes the version. A random nonce has it once in 2^24 passes, which are then invalid.
	bindingMarker = "lr\x03"
	keyPrefixSize = 3
	bindingOffset = headerSize - len(bindingMarker) - keyPrefixSize
)

type binding [headerSize - bindingOffset]byte

func makeBinding(signingKey auth.KeyFingerprint) (result binding) {
	copy(result[copy(result[:], bindingMarker):], signingKey[:])
	return result
}

// toggleMask masks or unmasks the binding of a pass.
func (b binding) toggleMask(regionKey, header, plaintext []byte, show string) binding {
	// No sealed pass starts with this label, so the mask is not the secret of any.
	mask := deriveKey(regionKey, slices.Concat([]byte("binding"), header[:bindingOffset], plaintext, []byte(show)))
	subtle.XORBytes(b[:], b[:], mask[:])
	return b
}

// findSigningKey returns the one of signingKeys that b names, or zero for the random bytes of an unbound pass.
func (b binding) findSigningKey(signingKeys []auth.KeyFingerprint) (key auth.KeyFingerprint, isAccepted bool) {
	for _, key := range signingKeys {
		if b == makeBinding(key) {
			return key, true
		}
	}
	return key, string(b[:len(bindingMarker)]) != bindingMarker
}
