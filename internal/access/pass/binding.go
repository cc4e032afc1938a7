package pass

import (
	"crypto/subtle"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// The binding names the token's signing key in the last 7 bytes of the nonce, the only field that a relay of an older
// release does not interpret. It is bindingMarker and the start of the key's fingerprint, masked with a MAC of all
// other content. So two different passes share a nonce no more often than with random bytes.
const (
	// bindingMarker includes the version. A random nonce has either marker once in 2^16 passes, which are then invalid.
	bindingMarker = "lr\x05"
	// After remainderMarker, the bytes from remainderOffset are instead the time by which the token outlasts the pass.
	remainderMarker = "l\x06"
	remainderOffset = 4
	bindingOffset   = headerSize - 7

	// The remainder is a number of seconds with a 2-bit exponent of base 16. It is exact up to 48 days, and
	// rounded down by less than 4 parts per million above.
	mantissaBitCount = 22
	maxMantissa      = 1<<mantissaBitCount - 1
	bitsPerExponent  = 4
	maxRemainder     = maxMantissa << (3 * bitsPerExponent)
)

type binding [headerSize - bindingOffset]byte

func makeBinding(signingKey auth.KeyFingerprint, remainder int64) (result binding) {
	copy(result[copy(result[:], bindingMarker):], signingKey[:])
	if remainder <= 0 {
		return result
	}
	copy(result[copy(result[:], remainderMarker):], signingKey[:])
	mantissa, exponent := min(remainder, maxRemainder), int64(0)
	for ; mantissa > maxMantissa; exponent++ {
		mantissa >>= bitsPerExponent
	}
	encoded := exponent<<mantissaBitCount | mantissa
	copy(result[remainderOffset:], []byte{byte(encoded >> 16), byte(encoded >> 8), byte(encoded)})
	return result
}

func (b binding) hasMarker(marker string) bool { return string(b[:len(marker)]) == marker }

func (b binding) parseRemainder() int64 {
	encoded := int64(b[remainderOffset])<<16 | int64(b[remainderOffset+1])<<8 | int64(b[remainderOffset+2])
	return (encoded & maxMantissa) << (bitsPerExponent * (encoded >> mantissaBitCount))
}

// toggleMask masks or unmasks the binding of a pass.
func (b binding) toggleMask(regionKey, header, plaintext []byte, show string) binding {
	// No sealed pass starts with this label, so the mask is not the secret of any.
	mask := deriveKey(regionKey, slices.Concat([]byte("binding"), header[:bindingOffset], plaintext, []byte(show)))
	subtle.XORBytes(b[:], b[:], mask[:])
	return b
}

// findSigningKey returns the one of signingKeys that b names, or zero for the random bytes of an unbound pass.
func (b binding) findSigningKey(signingKeys []auth.KeyFingerprint) (key auth.KeyFingerprint, remainder int64, isAccepted bool) {
	if b.hasMarker(remainderMarker) {
		remainder = b.parseRemainder()
	}
	for _, key := range signingKeys {
		if b == makeBinding(key, remainder) {
			return key, remainder, true
		}
	}
	return key, 0, !b.hasMarker(bindingMarker) && !b.hasMarker(remainderMarker)
}
