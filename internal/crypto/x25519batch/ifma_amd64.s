//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ladder_step.h"

// No branch or address depends on a key. The macros take elements as memory operands, and a result may be an input.
//
// An element has 5 limbs of 8 lanes, each below 2^51 + 2^15.
//
// Z0 to Z4 hold the limbs of a left factor. Z5 to Z14 hold the columns of a product's low halves, and Z15 to Z24 those
// of its high halves. IFMA splits a product at bit 52, so a high half counts twice in the next column. Each half is
// below 2^52, so a column is below 15 * 2^52, and below 2^61 after the reduction.

#define LIMB_MASK Z31
#define NINETEEN Z30
#define TWO_P_LOW Z29
#define TWO_P_HIGH Z28
#define A24 Z27

#define BROADCAST(value, vector) MOVQ value, AX; VPBROADCASTQ AX, vector

#define LOAD_CONSTANTS BROADCAST($const_limbMask, LIMB_MASK); BROADCAST($19, NINETEEN)

#define LOAD(source, limb0, limb1, limb2, limb3, limb4) \
	VMOVDQU64 source, limb0; VMOVDQU64 64+source, limb1; VMOVDQU64 128+source, limb2; \
	VMOVDQU64 192+source, limb3; VMOVDQU64 256+source, limb4

#define SPLIT_LIMB(limb, carry) VPSRLQ $const_limbBitCount, limb, carry; VPANDQ LIMB_MASK, limb, limb

#define ADD_AND_STORE(carry, limb, destination) VPADDQ carry, limb, limb; VMOVDQU64 limb, destination

// CARRY_AND_STORE stores Z5 to Z9. Each carry is below 2^10.
#define CARRY_AND_STORE(result) \
	SPLIT_LIMB(Z5, Z15); SPLIT_LIMB(Z6, Z16); SPLIT_LIMB(Z7, Z17); SPLIT_LIMB(Z8, Z18); SPLIT_LIMB(Z9, Z19); \
	VPMADD52LUQ NINETEEN, Z19, Z5; VMOVDQU64 Z5, result; \
	ADD_AND_STORE(Z15, Z6, 64+result); ADD_AND_STORE(Z16, Z7, 128+result); \
	ADD_AND_STORE(Z17, Z8, 192+result); ADD_AND_STORE(Z18, Z9, 256+result)

#define APPLY_TO_LIMBS(instruction, source) \
	instruction source, Z5, Z5; instruction 64+source, Z6, Z6; instruction 128+source, Z7, Z7; \
	instruction 192+source, Z8, Z8; instruction 256+source, Z9, Z9

#define ADD(result, left, right) \
	LOAD(left, Z5, Z6, Z7, Z8, Z9); APPLY_TO_LIMBS(VPADDQ, right); CARRY_AND_STORE(result)

// SUBTRACT first adds twice the modulus, so that no limb is negative.
#define SUBTRACT(result, left, right) \
	VPADDQ left, TWO_P_LOW, Z5; VPADDQ 64+left, TWO_P_HIGH, Z6; VPADDQ 128+left, TWO_P_HIGH, Z7; \
	VPADDQ 192+left, TWO_P_HIGH, Z8; VPADDQ 256+left, TWO_P_HIGH, Z9; \
	APPLY_TO_LIMBS(VPSUBQ, right); CARRY_AND_STORE(result)

#define APPLY_TO_SELF(instruction, vector0, vector1, vector2, vector3, vector4) \
	instruction vector0, vector0, vector0; instruction vector1, vector1, vector1; instruction vector2, vector2, vector2; \
	instruction vector3, vector3, vector3; instruction vector4, vector4, vector4

#define START_PRODUCT(left) \
	LOAD(left, Z0, Z1, Z2, Z3, Z4); \
	APPLY_TO_SELF(VPXORQ, Z5, Z6, Z7, Z8, Z9); APPLY_TO_SELF(VPXORQ, Z10, Z11, Z12, Z13, Z14); \
	APPLY_TO_SELF(VPXORQ, Z15, Z16, Z17, Z18, Z19); APPLY_TO_SELF(VPXORQ, Z20, Z21, Z22, Z23, Z24)

#define ACCUMULATE(left, right, low, high) VPMADD52LUQ right, left, low; VPMADD52HUQ right, left, high

#define ACCUMULATE_ROW(right, low0, low1, low2, low3, low4, high0, high1, high2, high3, high4) \
	ACCUMULATE(Z0, right, low0, high0); ACCUMULATE(Z1, right, low1, high1); ACCUMULATE(Z2, right, low2, high2); \
	ACCUMULATE(Z3, right, low3, high3); ACCUMULATE(Z4, right, low4, high4)

#define MERGE_COLUMN(low, high) VPADDQ high, high, high; VPADDQ high, low, low

// FOLD_COLUMN uses 2^255 = 19.
#define FOLD_COLUMN(low, high, target) MERGE_COLUMN(low, high); VPMULLQ NINETEEN, low, low; VPADDQ low, target, target

#define REDUCE_6_COLUMNS(result) \
	MERGE_COLUMN(Z6, Z16); MERGE_COLUMN(Z7, Z17); MERGE_COLUMN(Z8, Z18); MERGE_COLUMN(Z9, Z19); \
	FOLD_COLUMN(Z10, Z20, Z5); CARRY_AND_STORE(result)

#define REDUCE_10_COLUMNS(result) \
	FOLD_COLUMN(Z11, Z21, Z6); FOLD_COLUMN(Z12, Z22, Z7); FOLD_COLUMN(Z13, Z23, Z8); FOLD_COLUMN(Z14, Z24, Z9); \
	REDUCE_6_COLUMNS(result)

#define MULTIPLY(result, left, right) \
	START_PRODUCT(left); \
	VMOVDQU64 right, Z25; ACCUMULATE_ROW(Z25, Z5, Z6, Z7, Z8, Z9, Z16, Z17, Z18, Z19, Z20); \
	VMOVDQU64 64+right, Z25; ACCUMULATE_ROW(Z25, Z6, Z7, Z8, Z9, Z10, Z17, Z18, Z19, Z20, Z21); \
	VMOVDQU64 128+right, Z25; ACCUMULATE_ROW(Z25, Z7, Z8, Z9, Z10, Z11, Z18, Z19, Z20, Z21, Z22); \
	VMOVDQU64 192+right, Z25; ACCUMULATE_ROW(Z25, Z8, Z9, Z10, Z11, Z12, Z19, Z20, Z21, Z22, Z23); \
	VMOVDQU64 256+right, Z25; ACCUMULATE_ROW(Z25, Z9, Z10, Z11, Z12, Z13, Z20, Z21, Z22, Z23, Z24); \
	REDUCE_10_COLUMNS(result)

// SQUARE doubles the products of different limbs, and then adds the squares.
#define SQUARE(result, value) \
	START_PRODUCT(value); \
	ACCUMULATE(Z0, Z1, Z6, Z17); ACCUMULATE(Z0, Z2, Z7, Z18); ACCUMULATE(Z0, Z3, Z8, Z19); ACCUMULATE(Z0, Z4, Z9, Z20); \
	ACCUMULATE(Z1, Z2, Z8, Z19); ACCUMULATE(Z1, Z3, Z9, Z20); ACCUMULATE(Z1, Z4, Z10, Z21); \
	ACCUMULATE(Z2, Z3, Z10, Z21); ACCUMULATE(Z2, Z4, Z11, Z22); ACCUMULATE(Z3, Z4, Z12, Z23); \
	APPLY_TO_SELF(VPADDQ, Z6, Z7, Z8, Z9, Z10); APPLY_TO_SELF(VPADDQ, Z11, Z12, Z17, Z18, Z19); \
	VPADDQ Z20, Z20, Z20; VPADDQ Z21, Z21, Z21; VPADDQ Z22, Z22, Z22; VPADDQ Z23, Z23, Z23; \
	ACCUMULATE(Z0, Z0, Z5, Z16); ACCUMULATE(Z1, Z1, Z7, Z18); ACCUMULATE(Z2, Z2, Z9, Z20); \
	ACCUMULATE(Z3, Z3, Z11, Z22); ACCUMULATE(Z4, Z4, Z13, Z24); \
	REDUCE_10_COLUMNS(result)

// ADD_A24_TIMES computes addend + 121665 * value.
#define ADD_A24_TIMES(result, addend, value) \
	START_PRODUCT(value); LOAD(addend, Z5, Z6, Z7, Z8, Z9); \
	ACCUMULATE_ROW(A24, Z5, Z6, Z7, Z8, Z9, Z16, Z17, Z18, Z19, Z20); \
	REDUCE_6_COLUMNS(result)

#define SWAP_LIMB(first, second) \
	VMOVDQU64 first, Z0; VMOVDQU64 second, Z1; VPBLENDMQ Z1, Z0, K1, Z2; VPBLENDMQ Z0, Z1, K1, Z3; \
	VMOVDQU64 Z2, first; VMOVDQU64 Z3, second

// SWAP exchanges the lanes that K1 selects.
#define SWAP(first, second) \
	SWAP_LIMB(first, second); SWAP_LIMB(64+first, 64+second); SWAP_LIMB(128+first, 128+second); \
	SWAP_LIMB(192+first, 192+second); SWAP_LIMB(256+first, 256+second)

// func runLadderIFMA(state *ladderState, swapMasks *[256]byte)
TEXT ·runLadderIFMA(SB), NOSPLIT, $0-16
	MOVQ state+0(FP), DI
	MOVQ swapMasks+8(FP), SI
	LOAD_CONSTANTS
	BROADCAST($(2*(const_limbMask-18)), TWO_P_LOW)
	BROADCAST($(2*const_limbMask), TWO_P_HIGH)
	BROADCAST($121665, A24)
	MOVQ $(const_scalarBitCount-1), CX

step:
	KMOVB (SI)(CX*1), K1
	LADDER_STEP
	DECQ CX
	JGE  step
	VZEROUPPER
	RET

// func multiplyElementsIFMA(result, left, right *element)
TEXT ·multiplyElementsIFMA(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	LOAD_CONSTANTS
	MULTIPLY(0(DI), 0(SI), 0(DX))
	VZEROUPPER
	RET

// func squareElementIFMA(result, value *element, count int)
TEXT ·squareElementIFMA(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ value+8(FP), SI
	MOVQ count+16(FP), CX
	LOAD_CONSTANTS

repeat:
	SQUARE(0(DI), 0(SI))
	MOVQ DI, SI
	DECQ CX
	JG   repeat
	VZEROUPPER
	RET
