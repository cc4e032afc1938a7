package native

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/liverelay/liverelay/internal/native/control"
)

// BenchmarkRoofline measures alone each operation that the protocol requires. A resume needs both
// X25519 operations, a join also the signature and the verification, and a refusal only the hash.
// See journal/join-cost.md.
func BenchmarkRoofline(b *testing.B) {
	var privateShare, publicShare, sharedSecret x25519.Key
	rand.Read(privateShare[:])
	x25519.KeyGen(&publicShare, &privateShare)
	b.Run("X25519KeyGeneration", func(b *testing.B) {
		for b.Loop() {
			x25519.KeyGen(&publicShare, &privateShare)
		}
	})
	b.Run("X25519Exchange", func(b *testing.B) {
		for b.Loop() {
			if !x25519.Shared(&sharedSecret, &privateShare, &publicShare) {
				b.Fatal("x25519.Shared rejected publicShare")
			}
		}
	})
	b.Run("ECDSASignature", func(b *testing.B) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			b.Fatal(err)
		}
		digest := sha256.Sum256(nil)
		for b.Loop() {
			if _, err := key.Sign(nil, digest[:], crypto.SHA256); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("Ed25519Verification", measureEd25519Verification)
	b.Run("RequestHash", func(b *testing.B) {
		request := make([]byte, control.MinJoinSize)
		for b.Loop() {
			sha1.Sum(request)
		}
	})
}

// measureEd25519Verification uses many signatures, because verification branches on their bits.
func measureEd25519Verification(b *testing.B) {
	const tokenCount, tokenSize = 256, 256
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		b.Fatal(err)
	}
	var tokens [tokenCount][tokenSize]byte
	var signatures [tokenCount][]byte
	for index := range tokens {
		rand.Read(tokens[index][:])
		signatures[index] = ed25519.Sign(privateKey, tokens[index][:])
	}
	for index := 0; b.Loop(); index = (index + 1) % tokenCount {
		if !ed25519.Verify(publicKey, tokens[index][:], signatures[index]) {
			b.Fatalf("signature %d is invalid", index)
		}
	}
}
