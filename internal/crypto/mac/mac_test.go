package mac

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestSumsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 1500 {
		var key [KeySize]byte
		message, variableKey := make([]byte, size), make([]byte, size%(3*blockSize))
		_, _ = random.Read(variableKey)
		_, _ = random.Read(key[:])
		_, _ = random.Read(message)
		expected256, expected1 := hmac.New(sha256.New, key[:]), hmac.New(sha1.New, variableKey)
		expected256.Write(message)
		expected1.Write(message)
		actual256, actual1 := SumSHA256(key, message), SumSHA1(variableKey, message[:size/3], message[size/3:])
		if !bytes.Equal(actual256[:], expected256.Sum(nil)) || !bytes.Equal(actual1[:], expected1.Sum(nil)) {
			t.Fatalf("a sum of %d bytes differs from that of crypto/hmac", size)
		}
	}
}

func BenchmarkSums(b *testing.B) {
	b.ReportAllocs()
	message := make([]byte, 64)
	for b.Loop() {
		key := SumSHA256([KeySize]byte{}, message)
		SumSHA1(key[:], nil, message)
	}
}
