// Package aesgcm provides AES-128-GCM for SRTP and DTLS. On amd64 with VAES and VPCLMULQDQ it processes two blocks per
// instruction, or four with AVX-512, where the standard library processes one. See journal/vector-aes-gcm.md.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
)

// KeySize is the size of a key in bytes.
const KeySize = 16

func newStandard(key *[KeySize]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
