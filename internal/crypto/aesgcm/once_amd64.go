//go:build !purego

package aesgcm

import "encoding/binary"

// SealOnce is New and Seal, for a key that protects few messages. It expands key on the stack.
func SealOnce(key *[KeySize]byte, nonce Nonce, destination, plaintext, additionalData []byte) []byte {
	if !hasAVX2 {
		return sealStandard(*key, nonce, destination, plaintext, additionalData)
	}
	var g vectorGCM
	g.setKey(key)
	return g.Seal(destination, nonce[:], plaintext, additionalData)
}

// OpenOnce reverses SealOnce.
func OpenOnce(key *[KeySize]byte, nonce Nonce, destination, sealed, additionalData []byte) ([]byte, error) {
	if !hasAVX2 {
		return openStandard(*key, nonce, destination, sealed, additionalData)
	}
	var g vectorGCM
	g.setKey(key)
	return g.Open(destination, nonce[:], sealed, additionalData)
}

// EncryptBlock returns the AES-128 encryption of input.
func EncryptBlock(key *[KeySize]byte, input block) (output block) {
	if !hasAVX2 {
		return encryptStandardBlock(*key, input)
	}
	var g vectorGCM
	expandKey(key, &g.roundKeys)
	// The tag of an empty message is the key stream block of its nonce and first counter.
	g.cryptMessage((*Nonce)(input[:]), binary.BigEndian.Uint32(input[nonceSize:]), true, &output, nil, nil, nil)
	return output
}
