package aesgcm

import (
	"bytes"
	"crypto/aes"
	"math/rand/v2"
	"testing"
)

func TestSingleUseFunctionsMatchTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for size := range 600 {
		data := make([]byte, KeySize+aes.BlockSize+size)
		_, _ = random.Read(data)
		key, input, plaintext := (*[KeySize]byte)(data), [aes.BlockSize]byte(data[KeySize:]), data[KeySize+aes.BlockSize:]
		if size%2 == 0 {
			copy(input[len(Nonce{}):], "\xff\xff\xff\xff") // The counter's largest value.
		}
		if output, expected := EncryptBlock(key, input), encryptStandardBlock(*key, input); output != expected {
			t.Fatalf("EncryptBlock(%x, %x) = %x, expected %x", *key, input, output, expected)
		}
		nonce, header := Nonce(input[:]), input[:size%aes.BlockSize]
		sealed := SealOnce(key, nonce, nil, plaintext, header)
		if !bytes.Equal(sealed, sealStandard(*key, nonce, nil, plaintext, header)) {
			t.Fatalf("SealOnce differs for %d bytes", size)
		}
		if opened, err := OpenOnce(key, nonce, nil, sealed, header); err != nil || !bytes.Equal(opened, plaintext) {
			t.Fatalf("OpenOnce differs for %d bytes: %v", size, err)
		}
		sealed[size/2] ^= 1
		if _, err := OpenOnce(key, nonce, nil, sealed, header); err == nil {
			t.Fatalf("OpenOnce accepted a flipped bit in %d bytes", size)
		}
	}
}
