// Package p256sign makes the deterministic ECDSA signatures of RFC 6979 for P-256 and SHA-256. They equal those of
// crypto/ecdsa and take two thirds of its time, mostly because a batch of nonces shares one inversion under a blinding factor.
// nistec and bigmod are the standard library's own constant-time code. See journal/join-cost.md.
package p256sign

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"math/big"
	"slices"

	"filippo.io/bigmod"
	"filippo.io/nistec"

	"github.com/liverelay/liverelay/internal/crypto/mac"
)

const (
	scalarSize = 32

	tagInteger, tagSequence = 0x02, 0x30
)

var (
	orderInt = elliptic.P256().Params().N
	order, _ = bigmod.NewModulus(orderInt.Bytes()) // It fails only for a modulus below 2.

	errCurve = errors.New("p256sign: the key's curve is not P-256")
)

// Signer holds a private key. It is not safe for concurrent use.
type Signer struct {
	scalar  *bigmod.Nat
	encoded []byte
	// terms is reused for each batch.
	terms []signatureTerms
}

// signatureTerms are the parts of s = numerator / nonce.
type signatureTerms struct {
	r                [scalarSize]byte
	numerator, nonce bigmod.Nat
}

// Message is a SHA-256 hash with its signature.
type Message struct {
	Hash [scalarSize]byte
	// Signature is in ASN.1. Sign reuses its memory.
	Signature []byte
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

// Sign sets the Signature of each of messages.
func (s *Signer) Sign(messages []Message) {
	if len(messages) == 0 {
		return
	}
	s.terms = slices.Grow(s.terms[:0], len(messages))[:len(messages)]
	// This is Montgomery's batch inversion. product has a random factor and the nonces so far. The variable-time
	// inversion sees only its final value, which is reduced modulo the order, and so independent of the nonces.
	var buffer [scalarSize]byte
	product := bigmod.NewNat()
	for isValid := false; !isValid; isValid = setNonzeroScalar(product, buffer[:]) {
		_, _ = rand.Read(buffer[:]) // crypto/rand.Read never returns an error.
	}
	for index := range messages {
		terms := &s.terms[index]
		s.computeTerms(terms, &messages[index].Hash)
		terms.numerator.Mul(product, order)
		product.Mul(&terms.nonce, order)
	}
	blinded := new(big.Int).SetBytes(product.Bytes(order))
	inverse := bigmod.NewNat()
	setNonzeroScalar(inverse, blinded.ModInverse(blinded, orderInt).FillBytes(buffer[:]))
	for index := len(messages) - 1; index >= 0; index-- {
		terms := &s.terms[index]
		signature := appendInteger(append(messages[index].Signature[:0], tagSequence, 0), terms.r[:])
		signature = appendInteger(signature, terms.numerator.Mul(inverse, order).Bytes(order))
		signature[1] = byte(len(signature) - 2)
		messages[index].Signature = signature
		inverse.Mul(&terms.nonce, order)
	}
}

// computeTerms takes the first nonce for which neither r nor s is zero.
func (s *Signer) computeTerms(terms *signatureTerms, hash *[scalarSize]byte) {
	// SetOverflowingBytes and ScalarBaseMult fail only for another size, and BytesX only for a zero nonce.
	message, _ := bigmod.NewNat().SetOverflowingBytes(hash[:], order)
	for generator := newNonceGenerator(s.encoded, message.Bytes(order)); ; generator.updateKey(0, nil, nil) {
		if generator.updateValue(); !setNonzeroScalar(&terms.nonce, generator.value[:]) {
			continue
		}
		point, _ := nistec.NewP256Point().ScalarBaseMult(generator.value[:])
		x, _ := point.BytesX()
		r, _ := terms.numerator.SetOverflowingBytes(x, order)
		terms.r = [scalarSize]byte(r.Bytes(order))
		if r.IsZero() == 0 && terms.numerator.Mul(s.scalar, order).Add(message, order).IsZero() == 0 {
			return
		}
	}
}

// setNonzeroScalar reports whether encoded is positive and below the order.
func setNonzeroScalar(scalar *bigmod.Nat, encoded []byte) bool {
	_, err := scalar.SetBytes(encoded, order)
	return err == nil && scalar.IsZero() == 0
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
