//go:build !purego

package aesgcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	nonceSize = 12
	tagSize   = 16
	// powerCount is the number of blocks that share one reduction.
	powerCount = 16
)

var (
	hasVectorInstructions = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasBMI2

	errAuthentication = errors.New("aesgcm: authentication failed")
)

type (
	block = [16]byte
	// fieldElement is in the little-endian form of POLYVAL, which RFC 8452 appendix A relates to GHASH.
	fieldElement struct{ low, high uint64 }
)

type vectorGCM struct {
	// powers is H^16 down to H^1. hashBlocks loads up to 3 more elements, and multiplies them by zero.
	powers    [powerCount + 3]fieldElement
	roundKeys [11]block
}

//go:noescape
func expandKey(key *[KeySize]byte, roundKeys *[11]block)

// xorKeyStream encrypts source from counter firstCounter+1, and writes the key stream block of
// firstCounter to firstBlock.
//
//go:noescape
func xorKeyStream(roundKeys *[11]block, nonce *[nonceSize]byte, firstCounter uint32, firstBlock *block, destination, source []byte)

// hashBlocks adds data, padded with zeros to whole blocks, to the hash in state.
//
//go:noescape
func hashBlocks(powers *[powerCount + 3]fieldElement, state *fieldElement, data []byte)

// New returns AES-128-GCM with a 12-byte nonce and a 16-byte tag.
func New(key *[KeySize]byte) (cipher.AEAD, error) {
	if !hasVectorInstructions {
		return newStandard(key)
	}
	g := &vectorGCM{}
	expandKey(key, &g.roundKeys)
	var hashKey, zero block
	xorKeyStream(&g.roundKeys, &[nonceSize]byte{}, 0, &hashKey, nil, nil)
	// POLYVAL's key is the byte-reversed GHASH key times x. The mask keeps this constant-time.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carryMask := -(high >> 63)
	power := fieldElement{low: low<<1 ^ carryMask&1, high: (high<<1 | low>>63) ^ carryMask&0xC200000000000000}
	for index := powerCount - 1; index >= 0; index-- {
		g.powers[index] = power
		hashBlocks(&g.powers, &power, zero[:])
	}
	return g, nil
}

func (*vectorGCM) NonceSize() int { return nonceSize }

func (*vectorGCM) Overhead() int { return tagSize }

func (g *vectorGCM) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	result, output := extendSlice(destination, len(plaintext)+tagSize)
	ciphertext, tag := output[:len(plaintext)], (*block)(output[len(plaintext):])
	xorKeyStream(&g.roundKeys, (*[nonceSize]byte)(nonce), 1, tag, ciphertext, plaintext)
	g.xorHash(tag, additionalData, ciphertext)
	return result
}

func (g *vectorGCM) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	size := len(sealed) - tagSize
	if size < 0 {
		return nil, errAuthentication
	}
	// The received tag without the hash must equal the first key stream block.
	received, expected := block(sealed[size:]), block{}
	g.xorHash(&received, additionalData, sealed[:size])
	result, plaintext := extendSlice(destination, size)
	xorKeyStream(&g.roundKeys, (*[nonceSize]byte)(nonce), 1, &expected, plaintext, sealed[:size])
	if subtle.ConstantTimeCompare(received[:], expected[:]) != 1 {
		clear(plaintext)
		return nil, errAuthentication
	}
	return result, nil
}

func (g *vectorGCM) xorHash(tag *block, additionalData, ciphertext []byte) {
	var state fieldElement
	var lengths block
	binary.BigEndian.PutUint64(lengths[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(lengths[8:], 8*uint64(len(ciphertext)))
	hashBlocks(&g.powers, &state, additionalData)
	hashBlocks(&g.powers, &state, ciphertext)
	hashBlocks(&g.powers, &state, lengths[:])
	binary.BigEndian.PutUint64(tag[:], binary.BigEndian.Uint64(tag[:])^state.high)
	binary.BigEndian.PutUint64(tag[8:], binary.BigEndian.Uint64(tag[8:])^state.low)
}

// extendSlice returns slice with size more bytes, and those bytes.
func extendSlice(slice []byte, size int) (extended, added []byte) {
	extended = slices.Grow(slice, size)[:len(slice)+size]
	return extended, extended[len(slice):]
}
