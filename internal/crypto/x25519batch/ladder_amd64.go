//go:build !purego

package x25519batch

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const (
	limbBitCount = 51
	limbMask     = 1<<limbBitCount - 1
	// scalarBitCount leaves out bit 255, which clamping clears.
	scalarBitCount = 255
	vectorSize     = 8 * LaneCount
)

var hasLanes = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// element is one number modulo 2^255 - 19 in each lane. Its limbs are below 2^51 + 2^15, least significant first.
type element [5][LaneCount]uint64

// ladderState has the variables of RFC 7748, section 5. The assembly reuses c and d for CB and DA.
type ladderState struct{ x1, x2, z2, x3, z3, a, b, c, d, aa, bb, e element }

// runLadder runs all steps of the Montgomery ladder. Bit i of swapMasks[t] swaps the points of lane i before step t.
//
//go:noescape
func runLadder(state *ladderState, swapMasks *[scalarBitCount + 1]byte)

//go:noescape
func multiplyElements(result, left, right *element)

// squareElement sets result to value^(2^count), for a positive count.
//
//go:noescape
func squareElement(result, value *element, count int)

// multiplyLanes sets the result of each lane. It requires hasLanes.
func multiplyLanes(lanes *[LaneCount]product) {
	// An unaligned vector would span two cache lines. The code is correct at any alignment.
	var storage [(unsafe.Sizeof(ladderState{}) + vectorSize) / 8]uint64
	state := (*ladderState)(unsafe.Pointer(&storage[-uintptr(unsafe.Pointer(&storage))%vectorSize/8]))
	var swapMasks [scalarBitCount + 1]byte
	for lane := range lanes {
		scalar := lanes[lane].scalar
		scalar[0], scalar[31] = scalar[0]&248, scalar[31]|64
		for bit := range scalarBitCount {
			swapMasks[bit] |= (scalar[bit/8] >> (bit % 8) & 1) << lane
		}
		state.x1.decodeLane(lane, &lanes[lane].point)
		state.x2[0][lane], state.z3[0][lane] = 1, 1
	}
	for bit := range scalarBitCount {
		swapMasks[bit] ^= swapMasks[bit+1]
	}
	state.x3 = state.x1
	runLadder(state, &swapMasks) // Bit 0 of a clamped scalar is 0, so no swap remains.
	state.invertZ2()
	multiplyElements(&state.x2, &state.x2, &state.z2)
	for lane := range lanes {
		state.x2.encodeLane(lane, &lanes[lane].result)
	}
}

// invertZ2 raises z2 to the power 2^255 - 21. onesN is z2^(2^N - 1).
func (s *ladderState) invertZ2() {
	value, shifted, power11, ones5, ones10, ones50, ones := &s.z2, &s.a, &s.b, &s.c, &s.d, &s.aa, &s.bb
	squareAndMultiply := func(result, base *element, count int, factor *element) {
		squareElement(shifted, base, count)
		multiplyElements(result, shifted, factor)
	}
	squareAndMultiply(ones, value, 3, value)
	squareAndMultiply(power11, value, 1, ones)
	squareAndMultiply(ones5, power11, 1, ones)
	squareAndMultiply(ones10, ones5, 5, ones5)
	squareAndMultiply(ones, ones10, 10, ones10)
	squareAndMultiply(ones, ones, 20, ones)
	squareAndMultiply(ones50, ones, 10, ones10)
	squareAndMultiply(ones, ones50, 50, ones50)
	squareAndMultiply(ones, ones, 100, ones)
	squareAndMultiply(ones, ones, 50, ones50)
	squareAndMultiply(value, ones, 5, power11)
}

// decodeLane ignores bit 255 of key.
func (e *element) decodeLane(lane int, key *Key) {
	for index := range e {
		offset := min(index*limbBitCount/8, len(key)-8)
		e[index][lane] = binary.LittleEndian.Uint64(key[offset:]) >> (index*limbBitCount - 8*offset) & limbMask
	}
}

// encodeLane writes the canonical form. The lane's value is below twice the modulus.
func (e *element) encodeLane(lane int, key *Key) {
	var limbs [len(e)]uint64
	carry := uint64(19)
	for index := range limbs {
		limbs[index] = e[index][lane]
		carry = (limbs[index] + carry) >> limbBitCount
	}
	carry *= 19 // It was 1 if the value is at least the modulus, and otherwise 0.
	for index := range limbs {
		limbs[index] += carry
		carry, limbs[index] = limbs[index]>>limbBitCount, limbs[index]&limbMask
	}
	for index := range len(key) / 8 {
		usedBitCount := (64 - limbBitCount) * index
		binary.LittleEndian.PutUint64(key[8*index:], limbs[index]>>usedBitCount|limbs[index+1]<<(limbBitCount-usedBitCount))
	}
}
