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
	cacheLineSize  = 64
	limbCount      = 5
	// avx2LaneCount lanes split each limb in two, with lowHalfBitCount bits in the first.
	avx2LaneCount   = 4
	lowHalfBitCount = 26
)

// laneCount is the number of products that multiplyLanes computes, or 0 without vector instructions.
var laneCount = countLanes()

func countLanes() int {
	switch {
	case cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ:
		return MaxBatchSize
	case cpu.X86.HasAVX2:
		return avx2LaneCount
	default:
		return 0
	}
}

// element is one number modulo 2^255 - 19 in each lane: a vector for each limb, least significant first. Each assembly
// file states the bounds of its limbs.
type element [limbCount * MaxBatchSize]uint64

// factorTable is where the AVX2 code keeps 19 times a factor, and then that factor.
type factorTable [2]element

// ladderState has the variables of RFC 7748, section 5. The assembly reuses c and d for CB and DA.
type ladderState struct {
	x1, x2, z2, x3, z3, a, b, c, d, aa, bb, e element
	table                                     factorTable
}

//go:noescape
func runLadderIFMA(state *ladderState, swapMasks *[scalarBitCount + 1]byte)

//go:noescape
func runLadderAVX2(state *ladderState, swapMasks *[scalarBitCount + 1]byte)

//go:noescape
func multiplyElementsIFMA(result, left, right *element)

//go:noescape
func multiplyElementsAVX2(result, left, right *element, table *factorTable)

//go:noescape
func squareElementIFMA(result, value *element, count int)

//go:noescape
func squareElementAVX2(result, value *element, count int, table *factorTable)

// runLadder runs all steps of the Montgomery ladder. Bit i of swapMasks[t] swaps the points of lane i before step t.
func (s *ladderState) runLadder(swapMasks *[scalarBitCount + 1]byte) {
	if laneCount == avx2LaneCount {
		runLadderAVX2(s, swapMasks)
	} else {
		runLadderIFMA(s, swapMasks)
	}
}

func (s *ladderState) multiplyElements(result, left, right *element) {
	if laneCount == avx2LaneCount {
		multiplyElementsAVX2(result, left, right, &s.table)
	} else {
		multiplyElementsIFMA(result, left, right)
	}
}

// squareElement sets result to value^(2^count), for a positive count.
func (s *ladderState) squareElement(result, value *element, count int) {
	if laneCount == avx2LaneCount {
		squareElementAVX2(result, value, count, &s.table)
	} else {
		squareElementIFMA(result, value, count)
	}
}

// multiplyLanes sets the result of up to laneCount products.
func multiplyLanes(lanes []product) {
	// An unaligned vector could span two cache lines. The code is correct at any alignment.
	var storage [(unsafe.Sizeof(ladderState{}) + cacheLineSize) / 8]uint64
	state := (*ladderState)(unsafe.Pointer(&storage[-uintptr(unsafe.Pointer(&storage))%cacheLineSize/8]))
	var swapMasks [scalarBitCount + 1]byte
	for lane := range lanes {
		scalar := lanes[lane].scalar
		scalar[0], scalar[31] = scalar[0]&248, scalar[31]|64
		for bit := range scalarBitCount {
			swapMasks[bit] |= (scalar[bit/8] >> (bit % 8) & 1) << lane
		}
		state.x1.decodeLane(lane, &lanes[lane].point)
		state.x2[lane], state.z3[lane] = 1, 1
	}
	for bit := range scalarBitCount {
		swapMasks[bit] ^= swapMasks[bit+1]
	}
	state.x3 = state.x1
	state.runLadder(&swapMasks) // Bit 0 of a clamped scalar is 0, so no swap remains.
	state.invertZ2()
	state.multiplyElements(&state.x2, &state.x2, &state.z2)
	for lane := range lanes {
		state.x2.encodeLane(lane, &lanes[lane].result)
	}
}

// invertZ2 raises z2 to the power 2^255 - 21. onesN is z2^(2^N - 1).
func (s *ladderState) invertZ2() {
	value, shifted, power11, ones5, ones10, ones50, ones := &s.z2, &s.a, &s.b, &s.c, &s.d, &s.aa, &s.bb
	squareAndMultiply := func(result, base *element, count int, factor *element) {
		s.squareElement(shifted, base, count)
		s.multiplyElements(result, shifted, factor)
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

// getLimb returns a limb with the weight 2^(51*index).
func (e *element) getLimb(lane, index int) uint64 {
	offset := index*MaxBatchSize + lane
	if laneCount == avx2LaneCount {
		return e[offset] + e[offset+avx2LaneCount]<<lowHalfBitCount
	}
	return e[offset]
}

func (e *element) setLimb(lane, index int, limb uint64) {
	offset := index*MaxBatchSize + lane
	if e[offset] = limb; laneCount == avx2LaneCount {
		e[offset], e[offset+avx2LaneCount] = limb&(1<<lowHalfBitCount-1), limb>>lowHalfBitCount
	}
}

// decodeLane ignores bit 255 of key.
func (e *element) decodeLane(lane int, key *Key) {
	for index := range limbCount {
		offset := min(index*limbBitCount/8, len(key)-8)
		e.setLimb(lane, index, binary.LittleEndian.Uint64(key[offset:])>>(index*limbBitCount-8*offset)&limbMask)
	}
}

// encodeLane writes the canonical form. The lane's value is below twice the modulus.
func (e *element) encodeLane(lane int, key *Key) {
	var limbs [limbCount]uint64
	carry := uint64(19)
	for index := range limbs {
		limbs[index] = e.getLimb(lane, index)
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
