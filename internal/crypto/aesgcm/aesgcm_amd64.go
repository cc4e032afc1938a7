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
	// shortHeaderSize is the additional data of SRTP without extensions. Its caller has just written it, and a vector
	// load would wait for that and all earlier stores.
	shortHeaderSize = 12
	// powerCount is the number of blocks that share one reduction.
	powerCount = 16
)

var (
	// hasAVX2 and hasAVX512 include VAES and VPCLMULQDQ.
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasAES && cpu.X86.HasVPCLMULQDQ && hasVAES()
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

	errAuthentication = errors.New("aesgcm: authentication failed")
)

type (
	block = [16]byte
	// fieldElement is in the little-endian form of POLYVAL, which RFC 8452 appendix A relates to GHASH.
	fieldElement struct{ low, high uint64 }
)

// vectorGCM has the field order that the assembly requires.
type vectorGCM struct {
	roundKeys [11]block
	// highestPower is H^17, for a last group of 16 blocks and the block of lengths.
	highestPower fieldElement
	// powers is H^16 down to H^1. The assembly loads up to 3 more elements, and multiplies them by zero.
	powers [powerCount + 3]fieldElement
}

//go:noescape
func expandKey(key *[KeySize]byte, roundKeys *[11]block)

// cryptAndHash encrypts or decrypts source from counter firstCounter+1, and writes the tag of the
// ciphertext. state is the hash of additionalSize bytes of additional data, or at shortHeaderSize that data itself.
//
//go:noescape
func cryptAndHash(gcm *vectorGCM, nonce *[nonceSize]byte, firstCounter uint32, isSealing bool, state *fieldElement, tag *block, destination, source []byte, additionalSize int)

// hashBlocks adds data, padded with zeros to whole blocks, to the hash in state.
//
//go:noescape
func hashBlocks(powers *[powerCount + 3]fieldElement, state *fieldElement, data []byte)

// New returns AES-128-GCM with a 12-byte nonce and a 16-byte tag.
func New(key *[KeySize]byte) (cipher.AEAD, error) {
	if !hasAVX2 {
		return newStandard(key)
	}
	g := &vectorGCM{}
	g.setKey(key)
	return g, nil
}

func (g *vectorGCM) setKey(key *[KeySize]byte) {
	expandKey(key, &g.roundKeys)
	var hashKey block
	// The tag of an empty message is the key stream block of firstCounter.
	g.cryptMessage(&[nonceSize]byte{}, 0, true, &hashKey, nil, nil, nil)
	// POLYVAL's key is the byte-reversed GHASH key times x. The mask keeps this constant-time.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carryMask := -(high >> 63)
	g.powers[powerCount-1] = fieldElement{low: low<<1 ^ carryMask&1, high: (high<<1 | low>>63) ^ carryMask&0xC200000000000000}
	computePowers(&g.powers[powerCount-1], &g.highestPower)
}

func (g *vectorGCM) hashData(state *fieldElement, data []byte) {
	if hasAVX512 {
		hashBlocks(&g.powers, state, data)
	} else {
		g.hashBlocksAVX2(state, data)
	}
}

func (g *vectorGCM) cryptMessage(
	nonce *[nonceSize]byte, firstCounter uint32, isSealing bool, tag *block, destination, source, additionalData []byte,
) {
	var state fieldElement
	if len(additionalData) == shortHeaderSize {
		state = fieldElement{high: binary.BigEndian.Uint64(additionalData), low: uint64(binary.BigEndian.Uint32(additionalData[8:])) << 32}
	} else {
		g.hashData(&state, additionalData)
	}
	if hasAVX512 {
		cryptAndHash(g, nonce, firstCounter, isSealing, &state, tag, destination, source, len(additionalData))
	} else {
		cryptAndHashAVX2(g, nonce, firstCounter, isSealing, &state, tag, destination, source, len(additionalData))
	}
}

func (*vectorGCM) NonceSize() int { return nonceSize }

func (*vectorGCM) Overhead() int { return tagSize }

func (g *vectorGCM) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	result, output := extendSlice(destination, len(plaintext)+tagSize)
	tag := (*block)(output[len(plaintext):])
	g.cryptMessage((*[nonceSize]byte)(nonce), 1, true, tag, output, plaintext, additionalData)
	return result
}

func (g *vectorGCM) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	size := len(sealed) - tagSize
	if size < 0 {
		return nil, errAuthentication
	}
	received, expected := block(sealed[size:]), block{}
	result, plaintext := extendSlice(destination, size)
	g.cryptMessage((*[nonceSize]byte)(nonce), 1, false, &expected, plaintext, sealed[:size], additionalData)
	if subtle.ConstantTimeCompare(received[:], expected[:]) != 1 {
		clear(plaintext)
		return nil, errAuthentication
	}
	return result, nil
}

// extendSlice returns slice with size more bytes, and those bytes.
func extendSlice(slice []byte, size int) (extended, added []byte) {
	extended = slices.Grow(slice, size)[:len(slice)+size]
	return extended, extended[len(slice):]
}
