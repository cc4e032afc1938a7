package auth

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// A ticket's binding is the end of its nonce, the only field that an older release does not interpret. It holds
// ticketBindingMarker, and the token's expiry (4) and signing key (8), masked with a MAC of all other content. So two
// different tickets share a nonce no more often than with random bytes.
const (
	// ticketBindingMarker includes the version. A random nonce has it once in 2^32 tickets.
	ticketBindingMarker = "lrt\x01"
	ticketBindingSize   = 16
	ticketBindingOffset = chacha20poly1305.NonceSizeX - ticketBindingSize
)

func (k *ticketKey) computeBindingMask(nonce, plaintext []byte) []byte {
	return computeHMAC(k.bindingKey, slices.Concat(nonce[:ticketBindingOffset], plaintext))
}

func (k *ticketKey) writeBinding(nonce, plaintext []byte, identity Identity) {
	binding := binary.BigEndian.AppendUint32([]byte(ticketBindingMarker), uint32(min(identity.ExpiresAt, math.MaxUint32)))
	subtle.XORBytes(nonce[ticketBindingOffset:], append(binding, identity.SigningKey[:]...), k.computeBindingMask(nonce, plaintext))
}

// readBinding returns zero values for the ticket of an older release.
func (k *ticketKey) readBinding(nonce, plaintext []byte) (expiresAt int64, signingKey KeyFingerprint) {
	var binding [ticketBindingSize]byte
	subtle.XORBytes(binding[:], nonce[ticketBindingOffset:], k.computeBindingMask(nonce, plaintext))
	if string(binding[:4]) != ticketBindingMarker {
		return 0, KeyFingerprint{}
	}
	return int64(binary.BigEndian.Uint32(binding[4:])), KeyFingerprint(binding[8:])
}
