package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/liverelay/liverelay/internal/crypto/mac"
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

func (k *ticketKey) computeBindingMask(nonce, plaintext []byte) [sha256.Size]byte {
	input := append(append(make([]byte, 0, 4*sha256.BlockSize), nonce[:ticketBindingOffset]...), plaintext...)
	return mac.SumSHA256([mac.KeySize]byte(k.bindingKey), input)
}

func (k *ticketKey) writeBinding(nonce, plaintext []byte, identity Identity) {
	binding := binary.BigEndian.AppendUint32([]byte(ticketBindingMarker), uint32(min(identity.ExpiresAt, math.MaxUint32)))
	mask := k.computeBindingMask(nonce, plaintext)
	subtle.XORBytes(nonce[ticketBindingOffset:], append(binding, identity.SigningKey[:]...), mask[:])
}

// readBinding returns zero values for the ticket of an older release.
func (k *ticketKey) readBinding(nonce, plaintext []byte) (expiresAt int64, signingKey KeyFingerprint) {
	var binding [ticketBindingSize]byte
	mask := k.computeBindingMask(nonce, plaintext)
	subtle.XORBytes(binding[:], nonce[ticketBindingOffset:], mask[:])
	if string(binding[:4]) != ticketBindingMarker {
		return 0, KeyFingerprint{}
	}
	return int64(binary.BigEndian.Uint32(binding[4:])), KeyFingerprint(binding[8:])
}
