//go:build !purego

package aesgcm

import (
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"
)

// groupSize is the number of bytes that share one reduction.
const groupSize = 8 * aes.BlockSize

// paddedGroup holds a group and the block of lengths, in whole vectors. Its unused bytes are zero.
type paddedGroup [groupSize + 2*aes.BlockSize]byte

// keyStream is what cryptGroupsAVX2 leaves for the last partial group and for the tag.
type keyStream struct {
	group [groupSize]byte
	tag   block
}

// hasVAES requires AVX2. Package cpu reports VAES only together with AVX-512.
func hasVAES() bool

// cryptGroupsAVX2 encrypts or decrypts the whole groups of source from counter firstCounter+1, and adds their
// ciphertext to the hash in state.
//
//go:noescape
func cryptGroupsAVX2(gcm *vectorGCM, nonce *[nonceSize]byte, firstCounter uint32, isSealing bool, state *fieldElement,
	unused *keyStream, destination, source []byte)

// hashGroupAVX2 adds the n blocks that cover size bytes to the hash in state. powers starts at H^n, and n is positive.
//
//go:noescape
func hashGroupAVX2(powers, state *fieldElement, group *paddedGroup, size int)

func countBlocks(size int) int { return (size + aes.BlockSize - 1) / aes.BlockSize }

// hashBlocksAVX2 is like hashBlocks.
func (g *vectorGCM) hashBlocksAVX2(state *fieldElement, data []byte) {
	for len(data) > 0 {
		var group paddedGroup
		size := copy(group[:groupSize], data)
		hashGroupAVX2(&g.powers[powerCount-countBlocks(size)], state, &group, size)
		data = data[size:]
	}
}

// cryptAndHashAVX2 is like cryptAndHash.
func cryptAndHashAVX2(gcm *vectorGCM, nonce *[nonceSize]byte, firstCounter uint32, isSealing bool, state *fieldElement,
	tag *block, destination, source []byte, additionalSize int,
) {
	var unused keyStream
	cryptGroupsAVX2(gcm, nonce, firstCounter, isSealing, state, &unused, destination, source)

	var last paddedGroup
	offset := len(source) - len(source)%groupSize
	if !isSealing {
		copy(last[:], source[offset:])
	}
	subtle.XORBytes(destination[offset:], source[offset:], unused.group[:])
	if isSealing {
		copy(last[:], destination[offset:len(source)])
	}
	size := countBlocks(len(source)-offset) * aes.BlockSize
	binary.BigEndian.PutUint64(last[size:], 8*uint64(additionalSize))
	binary.BigEndian.PutUint64(last[size+8:], 8*uint64(len(source)))
	size += aes.BlockSize
	hashGroupAVX2(&gcm.powers[powerCount-countBlocks(size)], state, &last, size)

	binary.BigEndian.PutUint64(tag[:], state.high^binary.BigEndian.Uint64(unused.tag[:]))
	binary.BigEndian.PutUint64(tag[8:], state.low^binary.BigEndian.Uint64(unused.tag[8:]))
}
