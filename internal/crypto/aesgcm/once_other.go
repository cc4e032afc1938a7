//go:build !amd64 || purego

package aesgcm

import "crypto/aes"

// SealOnce is New and Seal, for a key that protects few messages.
func SealOnce(key *[KeySize]byte, nonce Nonce, destination, plaintext, additionalData []byte) []byte {
	return sealStandard(*key, nonce, destination, plaintext, additionalData)
}

// OpenOnce reverses SealOnce.
func OpenOnce(key *[KeySize]byte, nonce Nonce, destination, sealed, additionalData []byte) ([]byte, error) {
	return openStandard(*key, nonce, destination, sealed, additionalData)
}

// EncryptBlock returns the AES-128 encryption of input.
func EncryptBlock(key *[KeySize]byte, input [aes.BlockSize]byte) [aes.BlockSize]byte {
	return encryptStandardBlock(*key, input)
}
