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
	"fmt"
	"math/rand/v2"
	"slices"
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

// checkSignatures returns the sizes of the signatures.
func checkSignatures(t *testing.T, key *ecdsa.PrivateKey, signer *Signer, messages []Message) (sizes []int) {
	t.Helper()
	signer.Sign(messages)
	for index, message := range messages {
		if expected, err := key.Sign(nil, message.Hash[:], crypto.SHA256); err != nil || !bytes.Equal(message.Signature, expected) {
			t.Fatalf("signature %d of %d for %x = %x, expected %x (error %v)",
				index, len(messages), message.Hash, message.Signature, expected, err)
		}
		sizes = append(sizes, len(message.Signature))
	}
	return sizes
}

func TestSignaturesEqualTheStandardLibrary(t *testing.T) {
	random, messages := rand.NewChaCha8([32]byte{1}), make([]Message, 9)
	var sizes []int
	for range 50 {
		var encodedKey [scalarSize]byte
		_, _ = random.Read(encodedKey[:])
		key, signer := parseKey(t, encodedKey[:])
		for _, count := range []int{3, 0, 1, len(messages), 8} {
			for index := range count {
				_, _ = random.Read(messages[index].Hash[:])
			}
			sizes = append(sizes, checkSignatures(t, key, signer, messages[:count])...)
		}
	}
	const usualSize = 2 + 2*(2+scalarSize)
	if slices.Min(sizes) >= usualSize || slices.Max(sizes) <= usualSize {
		t.Error("expected integers with an added and with a removed leading zero")
	}
}

func TestHashesAroundTheOrder(t *testing.T) {
	key, signer := parseKey(t, bytes.Repeat([]byte{7}, scalarSize))
	checkSignatures(t, key, signer, []Message{
		{}, {}, {Hash: [scalarSize]byte(orderInt.Bytes())}, {Hash: [scalarSize]byte(bytes.Repeat([]byte{0xff}, scalarSize))},
	})
}

// The key is that of RFC 6979, appendix A.2.5. The message's first nonce exceeds the order, as one in 2^32 does.
func TestRejectedNonceIsReplaced(t *testing.T) {
	encodedKey, _ := hex.DecodeString("c9afa9d845ba75166b5c215767b1d6934e50c3db36e89b127b8a622b120f6721")
	hash := sha256.Sum256([]byte("wv[vnX"))
	generator := newNonceGenerator(encodedKey, hash[:])
	if generator.updateValue(); bytes.Compare(generator.value[:], orderInt.Bytes()) < 0 {
		t.Fatalf("first nonce = %x, expected at least the order", generator.value)
	}
	key, signer := parseKey(t, encodedKey)
	checkSignatures(t, key, signer, []Message{{Hash: hash}})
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
	for _, count := range []int{1, 8} {
		b.Run(fmt.Sprint("batch of ", count), func(b *testing.B) {
			for messages := make([]Message, count); b.Loop(); messages[0].Hash[0]++ {
				signer.Sign(messages)
			}
		})
	}
	b.Run("ecdsa", func(b *testing.B) {
		for ; b.Loop(); hash[0]++ {
			_, _ = key.Sign(nil, hash[:], crypto.SHA256)
		}
	})
}
