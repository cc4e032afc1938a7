package pass

import (
	"crypto/subtle"
	"math"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// The binding names the token's signing key in the last 6 bytes of the nonce, the only field that a relay of an older
// release does not interpret. It is bindingMarker and the start of the key's fingerprint, masked with a MAC of all
// other content. So two different passes share a nonce no more often than with random bytes.
const (
	// bindingMarker includes the version. A random nonce has either marker once in 2^23 passes, which are then invalid.
	bindingMarker = "lr\x03"
	// After remainderMarker, the last byte is instead the lifetimeClass of the time by which the token outlasts the pass.
	remainderMarker = "lr\x04"
	keyPrefixSize   = 3
	bindingOffset   = headerSize - len(bindingMarker) - keyPrefixSize
)

type binding [headerSize - bindingOffset]byte

// lifetimeClass is a duration on a logarithmic scale, rounded down by up to 9%.
type lifetimeClass uint8

const classesPerDoubling = 8

func classifyLifetime(seconds int64) lifetimeClass {
	return lifetimeClass(min(classesPerDoubling*math.Log2(float64(max(0, seconds))+1), math.MaxUint8))
}

func (c lifetimeClass) getMinSeconds() int64 {
	return int64(math.Exp2(float64(c)/classesPerDoubling)) - 1
}

func makeBinding(signingKey auth.KeyFingerprint, remainder lifetimeClass) (result binding) {
	copy(result[copy(result[:], bindingMarker):], signingKey[:])
	if remainder != 0 {
		copy(result[:], remainderMarker)
		result[len(result)-1] = byte(remainder)
	}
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
func (b binding) findSigningKey(
	signingKeys []auth.KeyFingerprint,
) (key auth.KeyFingerprint, remainder lifetimeClass, isAccepted bool) {
	marker := string(b[:len(bindingMarker)])
	if marker == remainderMarker {
		remainder = lifetimeClass(b[len(b)-1])
	}
	for _, key := range signingKeys {
		if b == makeBinding(key, remainder) {
			return key, remainder, true
		}
	}
	return key, 0, marker != bindingMarker && marker != remainderMarker
}
