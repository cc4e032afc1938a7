package aesgcm

import "crypto/aes"

// Nonce is the nonce of one message.
type Nonce = [12]byte

// These are the forms of SealOnce, OpenOnce and EncryptBlock for other processors. They take keys and nonces by value,
// so that only their own copies move to the heap. A key of KeySize causes no error.

func sealStandard(key [KeySize]byte, nonce Nonce, destination, plaintext, additionalData []byte) []byte {
	aead, _ := newStandard(&key)
	return aead.Seal(destination, nonce[:], plaintext, additionalData)
}

func openStandard(key [KeySize]byte, nonce Nonce, destination, sealed, additionalData []byte) ([]byte, error) {
	aead, _ := newStandard(&key)
	return aead.Open(destination, nonce[:], sealed, additionalData)
}

func encryptStandardBlock(key [KeySize]byte, input [aes.BlockSize]byte) [aes.BlockSize]byte {
	blockCipher, _ := aes.NewCipher(key[:])
	blockCipher.Encrypt(input[:], input[:])
	return input
}
