// Package p256sign makes the deterministic ECDSA signatures of RFC 6979 for P-256 and SHA-256. They equal those of
// crypto/ecdsa and take two thirds of its time, mostly because the nonce is inverted under a blinding factor and not by an
// exponentiation. nistec and bigmod are the standard library's own constant-time code. See journal/join-cost.md.
package p256sign

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"math/big"

	"filippo.io/bigmod"
	"filippo.io/nistec"

	"github.com/liverelay/liverelay/internal/crypto/mac"
)

const (
	scalarSize = 32
	// MaxSignatureSize is that of a DER sequence of two integers, each with a leading zero.
	MaxSignatureSize = 2 + 2*(3+scalarSize)

	tagInteger, tagSequence = 0x02, 0x30
)

var (
	orderInt = elliptic.P256().Params().N
	order, _ = bigmod.NewModulus(orderInt.Bytes()) // It fails only for a modulus below 2.

	errCurve = errors.New("p256sign: the key's curve is not P-256")
)

// Signer holds a private key. It is safe for concurrent use.
type Signer struct {
	scalar  *bigmod.Nat
	encoded []byte
}

// NewSigner returns the Signer for key.
func NewSigner(key *ecdsa.PrivateKey) (*Signer, error) {
	if key.Curve != elliptic.P256() {
		return nil, errCurve
	}
	encoded, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	scalar, err := bigmod.NewNat().SetBytes(encoded, order)
	return &Signer{scalar: scalar, encoded: encoded}, err
}

// AppendSignature appends the ASN.1 signature of a SHA-256 hash.
func (s *Signer) AppendSignature(dst []byte, hash [scalarSize]byte) []byte {
	// SetOverflowingBytes and ScalarBaseMult fail only for another size, and BytesX only for a zero nonce.
	message, _ := bigmod.NewNat().SetOverflowingBytes(hash[:], order)
	for generator := newNonceGenerator(s.encoded, message.Bytes(order)); ; generator.updateKey(0, nil, nil) {
		generator.updateValue()
		nonce := bigmod.NewNat()
		if !setNonzeroScalar(nonce, generator.value[:]) {
			continue
		}
		point, _ := nistec.NewP256Point().ScalarBaseMult(generator.value[:])
		x, _ := point.BytesX()
		r, _ := bigmod.NewNat().SetOverflowingBytes(x, order)
		encodedR := r.Bytes(order)
		invertScalar(nonce)
		if r.IsZero() == 0 && r.Mul(s.scalar, order).Add(message, order).Mul(nonce, order).IsZero() == 0 {
			integers := appendInteger(appendInteger(make([]byte, 0, MaxSignatureSize), encodedR), r.Bytes(order))
			return append(append(dst, tagSequence, byte(len(integers))), integers...)
		}
	}
}

// setNonzeroScalar reports whether encoded is positive and below the order.
func setNonzeroScalar(scalar *bigmod.Nat, encoded []byte) bool {
	_, err := scalar.SetBytes(encoded, order)
	return err == nil && scalar.IsZero() == 0
}

// invertScalar inverts a nonzero secret. The variable-time step sees only its product with a uniformly random factor,
// reduced modulo the order, which is independent of the secret.
func invertScalar(secret *bigmod.Nat) {
	var buffer [scalarSize]byte
	factor := bigmod.NewNat()
	for isValid := false; !isValid; isValid = setNonzeroScalar(factor, buffer[:]) {
		_, _ = rand.Read(buffer[:]) // crypto/rand.Read never returns an error.
	}
	blinded := new(big.Int).SetBytes(secret.Mul(factor, order).Bytes(order))
	setNonzeroScalar(secret, blinded.ModInverse(blinded, orderInt).FillBytes(buffer[:]))
	secret.Mul(factor, order)
}

// appendInteger appends a positive big-endian number in DER.
func appendInteger(dst, number []byte) []byte {
	number = bytes.TrimLeft(number, "\x00")
	if number[0] >= 0x80 {
		return append(append(dst, tagInteger, byte(1+len(number)), 0), number...)
	}
	return append(append(dst, tagInteger, byte(len(number))), number...)
}

// nonceGenerator holds K and V of RFC 6979, section 3.2.
type nonceGenerator struct{ key, value [scalarSize]byte }

func newNonceGenerator(privateKey, message []byte) (generator nonceGenerator) {
	for index := range generator.value {
		generator.value[index] = 1
	}
	generator.updateKey(0, privateKey, message)
	generator.updateKey(1, privateKey, message)
	return generator
}

func (g *nonceGenerator) updateKey(separator byte, privateKey, message []byte) {
	input := append(append(make([]byte, 0, 1+3*scalarSize), g.value[:]...), separator)
	g.key = mac.SumSHA256(g.key, append(append(input, privateKey...), message...))
	g.updateValue()
}

func (g *nonceGenerator) updateValue() { g.value = mac.SumSHA256(g.key, g.value[:]) }
