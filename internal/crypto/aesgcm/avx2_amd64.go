//go:build !purego

package aesgcm

import "crypto/aes"

// groupSize is the number of bytes that share one reduction.
const groupSize = 8 * aes.BlockSize

// paddedGroup holds a group, whose unused bytes are zero.
type paddedGroup [groupSize]byte

// hasVAES requires AVX2. Package cpu reports VAES only together with AVX-512.
func hasVAES() bool

// cryptAndHashAVX2 is like cryptAndHash.
//
//go:noescape
func cryptAndHashAVX2(gcm *vectorGCM, nonce *[nonceSize]byte, firstCounter uint32, isSealing bool, state *fieldElement, tag *block, destination, source []byte, additionalSize int)

// computePowers fills the elements that precede lowest, back to highest, with its rising powers. It serves AVX-512 too.
//
//go:noescape
func computePowers(lowest, highest *fieldElement)

// hashGroupAVX2 adds the n blocks that cover size bytes to the hash in state. powers starts at H^n, and n is positive.
//
//go:noescape
func hashGroupAVX2(powers, state *fieldElement, group *paddedGroup, size int)

func countBlocks(size int) int { return (size + aes.BlockSize - 1) / aes.BlockSize }

// hashBlocksAVX2 is like hashBlocks.
func (g *vectorGCM) hashBlocksAVX2(state *fieldElement, data []byte) {
	for len(data) > 0 {
		var group paddedGroup
		size := copy(group[:], data)
		hashGroupAVX2(&g.powers[powerCount-countBlocks(size)], state, &group, size)
		data = data[size:]
	}
}
