package p256sign

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"
)

func parseKey(t testing.TB, encoded []byte) (*ecdsa.PrivateKey, *Signer) {
	t.Helper()
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), encoded)
	if err != nil {
		t.Fatal(err)
	}
	signer, err := NewSigner(key)
	if err != nil {
		t.Fatal(err)
	}
	return key, signer
}

func checkSignature(t *testing.T, encodedKey []byte, hash [sha256.Size]byte) (signature []byte) {
	t.Helper()
	key, signer := parseKey(t, encodedKey)
	expected, err := key.Sign(nil, hash[:], crypto.SHA256)
	if signature = signer.AppendSignature(nil, hash); err != nil || !bytes.Equal(signature, expected) {
		t.Fatalf("signature of %x under %x = %x, expected %x (error %v)", hash, encodedKey, signature, expected, err)
	}
	return signature
}

func TestSignaturesEqualTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	sizes := map[int]bool{}
	for range 1000 {
		var key, hash [scalarSize]byte
		_, _ = random.Read(key[:])
		_, _ = random.Read(hash[:])
		sizes[len(checkSignature(t, key[:], hash))] = true
	}
	if !sizes[MaxSignatureSize] || !sizes[MaxSignatureSize-3] {
		t.Errorf("signature sizes = %v, expected integers with an added and with a removed leading zero", sizes)
	}
}

func TestHashesAroundTheOrder(t *testing.T) {
	for _, hash := range [][]byte{make([]byte, scalarSize), orderInt.Bytes(), bytes.Repeat([]byte{0xff}, scalarSize)} {
		checkSignature(t, bytes.Repeat([]byte{7}, scalarSize), [scalarSize]byte(hash))
	}
}

// The key is that of RFC 6979, appendix A.2.5. The message's first nonce exceeds the order, as one in 2^32 does.
func TestRejectedNonceIsReplaced(t *testing.T) {
	key, _ := hex.DecodeString("c9afa9d845ba75166b5c215767b1d6934e50c3db36e89b127b8a622b120f6721")
	hash := sha256.Sum256([]byte("wv[vnX"))
	generator := newNonceGenerator(key, hash[:])
	if generator.updateValue(); bytes.Compare(generator.value[:], orderInt.Bytes()) < 0 {
		t.Fatalf("first nonce = %x, expected at least the order", generator.value)
	}
	checkSignature(t, key, hash)
}

func TestOtherCurveIsRefused(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P384(), cryptorand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := NewSigner(key); !errors.Is(err, errCurve) {
		t.Errorf("error = %v, expected %v", err, errCurve)
	}
}

func BenchmarkSign(b *testing.B) {
	key, signer := parseKey(b, bytes.Repeat([]byte{7}, scalarSize))
	var hash [sha256.Size]byte
	b.Run("p256sign", func(b *testing.B) {
		for buffer := make([]byte, 0, MaxSignatureSize); b.Loop(); hash[0]++ {
			signer.AppendSignature(buffer, hash)
		}
	})
	b.Run("ecdsa", func(b *testing.B) {
		for ; b.Loop(); hash[0]++ {
			_, _ = key.Sign(nil, hash[:], crypto.SHA256)
		}
	})
}
