//go:build !amd64 || purego

package aesgcm

import "crypto/cipher"

// New returns AES-128-GCM with a 12-byte nonce and a 16-byte tag.
func New(key *[KeySize]byte) (cipher.AEAD, error) { return newStandard(key) }
