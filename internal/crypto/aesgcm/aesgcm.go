// Package aesgcm provides AES-128-GCM for SRTP. On amd64 with AVX-512, VAES and VPCLMULQDQ it processes
// four blocks per instruction, where the standard library processes one. See journal/vector-aes-gcm.md.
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
