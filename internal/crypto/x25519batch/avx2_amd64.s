//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ladder_step.h"

// No branch or address depends on a key. The macros take elements as memory operands, and a result may be an input.
//
// An element has 10 limbs of 4 lanes, which alternately stand for 26 and 25 bits. A product's limbs exceed that by less
// than 2^17. Sums and differences of products are not carried, so their limbs are up to three times as large, and 19
// times that still has 32 bits. A column of their product is below 2^63.
//
// Y0 to Y9 hold the columns. BX points to a factorTable.

#define MASK_26 Y15
#define MASK_25 Y14

DATA laneBits<>+0(SB)/8, $1
DATA laneBits<>+8(SB)/8, $2
DATA laneBits<>+16(SB)/8, $4
DATA laneBits<>+24(SB)/8, $8
GLOBL laneBits<>(SB), RODATA|NOPTR, $32

#define BROADCAST(value, vector) MOVQ value, AX; VMOVQ AX, X13; VPBROADCASTQ X13, vector

#define LOAD_CONSTANTS BROADCAST($(1<<26-1), MASK_26); BROADCAST($(1<<25-1), MASK_25)

#define FOR_EACH_LIMB(apply, first, second, third) \
	apply(0, Y0, first, second, third); apply(1, Y1, first, second, third); apply(2, Y2, first, second, third); \
	apply(3, Y3, first, second, third); apply(4, Y4, first, second, third); apply(5, Y5, first, second, third); \
	apply(6, Y6, first, second, third); apply(7, Y7, first, second, third); apply(8, Y8, first, second, third); \
	apply(9, Y9, first, second, third)

#define ADD_LIMB(index, column, result, left, right) \
	VMOVDQU 32*index+left, column; VPADDQ 32*index+right, column, column; VMOVDQU column, 32*index+result

#define ADD(result, left, right) FOR_EACH_LIMB(ADD_LIMB, result, left, right)

#define SUBTRACT_LIMB(index, bias, result, left, right) \
	VPADDQ 32*index+left, bias, Y0; VPSUBQ 32*index+right, Y0, Y0; VMOVDQU Y0, 32*index+result

#define SUBTRACT_PAIR(index, evenBias, result, left, right) \
	SUBTRACT_LIMB(index, evenBias, result, left, right); SUBTRACT_LIMB((index+1), Y12, result, left, right)

// SUBTRACT first adds twice the modulus, so that no limb is negative.
#define SUBTRACT(result, left, right) \
	BROADCAST($(2*(1<<26-19)), Y10); VPADDQ MASK_26, MASK_26, Y11; VPADDQ MASK_25, MASK_25, Y12; \
	SUBTRACT_PAIR(0, Y10, result, left, right); SUBTRACT_PAIR(2, Y11, result, left, right); \
	SUBTRACT_PAIR(4, Y11, result, left, right); SUBTRACT_PAIR(6, Y11, result, left, right); \
	SUBTRACT_PAIR(8, Y11, result, left, right)

#define CARRY_26(column, next) VPSRLQ $26, column, Y13; VPAND MASK_26, column, column; VPADDQ Y13, next, next
#define CARRY_25(column, next) VPSRLQ $25, column, Y13; VPAND MASK_25, column, column; VPADDQ Y13, next, next

#define STORE_LIMB(index, column, result, unused1, unused2) VMOVDQU column, 32*index+result

// CARRY_AND_STORE runs two chains of carries. That of column 9 counts 1 + 2 + 16 times, because 2^255 = 19.
#define CARRY_AND_STORE(result) \
	CARRY_26(Y0, Y1); CARRY_26(Y4, Y5); CARRY_25(Y1, Y2); CARRY_25(Y5, Y6); CARRY_26(Y2, Y3); CARRY_26(Y6, Y7); \
	CARRY_25(Y3, Y4); CARRY_25(Y7, Y8); CARRY_26(Y4, Y5); CARRY_26(Y8, Y9); CARRY_25(Y9, Y0); \
	VPSLLQ $4, Y13, Y12; VPADDQ Y13, Y13, Y13; VPADDQ Y12, Y0, Y0; VPADDQ Y13, Y0, Y0; CARRY_26(Y0, Y1); \
	FOR_EACH_LIMB(STORE_LIMB, result, 0, 0)

#define TABULATE_LIMB(index, column, right, unused1, unused2) \
	VMOVDQU 32*index+right, Y10; VMOVDQU Y10, 32*(10+index)(BX); VPMULUDQ Y12, Y10, Y10; VMOVDQU Y10, 32*index(BX); \
	VPXOR column, column, column

#define START_PRODUCT(right) BROADCAST($19, Y12); FOR_EACH_LIMB(TABULATE_LIMB, right, 0, 0)

// ADD_TERM multiplies factor, a multiple of the left limb with the index row, by the right limb that puts it into the
// column with that index.
#define ADD_TERM(factor, row, index, column) VPMULUDQ 32*(10+index-row)(BX), factor, Y13; VPADDQ Y13, column, column

#define ADD_ROW(row, evenFactor) \
	ADD_TERM(evenFactor, row, 0, Y0); ADD_TERM(Y10, row, 1, Y1); ADD_TERM(evenFactor, row, 2, Y2); \
	ADD_TERM(Y10, row, 3, Y3); ADD_TERM(evenFactor, row, 4, Y4); ADD_TERM(Y10, row, 5, Y5); \
	ADD_TERM(evenFactor, row, 6, Y6); ADD_TERM(Y10, row, 7, Y7); ADD_TERM(evenFactor, row, 8, Y8); \
	ADD_TERM(Y10, row, 9, Y9)

// The product of two odd limbs counts twice, because each of their positions is rounded up by half a bit.
#define ADD_ROWS(row, left) \
	VMOVDQU 32*row+left, Y10; ADD_ROW(row, Y10); \
	VMOVDQU 32*(row+1)+left, Y10; VPADDQ Y10, Y10, Y11; ADD_ROW((row+1), Y11)

#define MULTIPLY(result, left, right) \
	START_PRODUCT(right); \
	ADD_ROWS(0, left); ADD_ROWS(2, left); ADD_ROWS(4, left); ADD_ROWS(6, left); ADD_ROWS(8, left); \
	CARRY_AND_STORE(result)

// LOAD_MULTIPLES sets Y10, Y11 and Y12 to 1, 2 and 4 times a limb of the table.
#define LOAD_MULTIPLES(row) VMOVDQU 32*(10+row)(BX), Y10; VPADDQ Y10, Y10, Y11; VPADDQ Y11, Y11, Y12

// SQUARE multiplies each limb by itself, and twice by each higher limb.
#define SQUARE(result, value) \
	START_PRODUCT(value); \
	LOAD_MULTIPLES(0); ADD_TERM(Y10, 0, 0, Y0); ADD_TERM(Y11, 0, 1, Y1); ADD_TERM(Y11, 0, 2, Y2); \
	ADD_TERM(Y11, 0, 3, Y3); ADD_TERM(Y11, 0, 4, Y4); ADD_TERM(Y11, 0, 5, Y5); ADD_TERM(Y11, 0, 6, Y6); \
	ADD_TERM(Y11, 0, 7, Y7); ADD_TERM(Y11, 0, 8, Y8); ADD_TERM(Y11, 0, 9, Y9); \
	LOAD_MULTIPLES(1); ADD_TERM(Y11, 1, 2, Y2); ADD_TERM(Y11, 1, 3, Y3); ADD_TERM(Y12, 1, 4, Y4); \
	ADD_TERM(Y11, 1, 5, Y5); ADD_TERM(Y12, 1, 6, Y6); ADD_TERM(Y11, 1, 7, Y7); ADD_TERM(Y12, 1, 8, Y8); \
	ADD_TERM(Y11, 1, 9, Y9); ADD_TERM(Y12, 1, 0, Y0); \
	LOAD_MULTIPLES(2); ADD_TERM(Y10, 2, 4, Y4); ADD_TERM(Y11, 2, 5, Y5); ADD_TERM(Y11, 2, 6, Y6); \
	ADD_TERM(Y11, 2, 7, Y7); ADD_TERM(Y11, 2, 8, Y8); ADD_TERM(Y11, 2, 9, Y9); ADD_TERM(Y11, 2, 0, Y0); \
	ADD_TERM(Y11, 2, 1, Y1); \
	LOAD_MULTIPLES(3); ADD_TERM(Y11, 3, 6, Y6); ADD_TERM(Y11, 3, 7, Y7); ADD_TERM(Y12, 3, 8, Y8); \
	ADD_TERM(Y11, 3, 9, Y9); ADD_TERM(Y12, 3, 0, Y0); ADD_TERM(Y11, 3, 1, Y1); ADD_TERM(Y12, 3, 2, Y2); \
	LOAD_MULTIPLES(4); ADD_TERM(Y10, 4, 8, Y8); ADD_TERM(Y11, 4, 9, Y9); ADD_TERM(Y11, 4, 0, Y0); \
	ADD_TERM(Y11, 4, 1, Y1); ADD_TERM(Y11, 4, 2, Y2); ADD_TERM(Y11, 4, 3, Y3); \
	LOAD_MULTIPLES(5); ADD_TERM(Y11, 5, 0, Y0); ADD_TERM(Y11, 5, 1, Y1); ADD_TERM(Y12, 5, 2, Y2); \
	ADD_TERM(Y11, 5, 3, Y3); ADD_TERM(Y12, 5, 4, Y4); \
	LOAD_MULTIPLES(6); ADD_TERM(Y10, 6, 2, Y2); ADD_TERM(Y11, 6, 3, Y3); ADD_TERM(Y11, 6, 4, Y4); \
	ADD_TERM(Y11, 6, 5, Y5); \
	LOAD_MULTIPLES(7); ADD_TERM(Y11, 7, 4, Y4); ADD_TERM(Y11, 7, 5, Y5); ADD_TERM(Y12, 7, 6, Y6); \
	LOAD_MULTIPLES(8); ADD_TERM(Y10, 8, 6, Y6); ADD_TERM(Y11, 8, 7, Y7); \
	LOAD_MULTIPLES(9); ADD_TERM(Y11, 9, 8, Y8); \
	CARRY_AND_STORE(result)

#define SCALE_LIMB(index, column, addend, value, factor) \
	VPMULUDQ 32*index+value, factor, column; VPADDQ 32*index+addend, column, column

// ADD_A24_TIMES computes addend + 121665 * value.
#define ADD_A24_TIMES(result, addend, value) \
	BROADCAST($121665, Y10); FOR_EACH_LIMB(SCALE_LIMB, addend, value, Y10); CARRY_AND_STORE(result)

#define SWAP_LIMB(index, column, first, second, mask) \
	VMOVDQU 32*index+first, Y10; VMOVDQU 32*index+second, Y11; VPXOR Y10, Y11, column; VPAND mask, column, column; \
	VPXOR column, Y10, Y10; VPXOR column, Y11, Y11; VMOVDQU Y10, 32*index+first; VMOVDQU Y11, 32*index+second

// SWAP exchanges the lanes that Y12 selects.
#define SWAP(first, second) FOR_EACH_LIMB(SWAP_LIMB, first, second, Y12)

// func runLadderAVX2(state *ladderState, swapMasks *[256]byte)
TEXT ·runLadderAVX2(SB), NOSPLIT, $0-16
	MOVQ state+0(FP), DI
	MOVQ swapMasks+8(FP), SI
	LEAQ ladderState_table(DI), BX
	LOAD_CONSTANTS
	MOVQ $(const_scalarBitCount-1), CX

step:
	VPBROADCASTB (SI)(CX*1), Y12
	VPAND        laneBits<>(SB), Y12, Y12
	VPCMPEQQ     laneBits<>(SB), Y12, Y12
	LADDER_STEP
	DECQ         CX
	JGE          step
	VZEROUPPER
	RET

// func multiplyElementsAVX2(result, left, right *element, table *factorTable)
TEXT ·multiplyElementsAVX2(SB), NOSPLIT, $0-32
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	MOVQ table+24(FP), BX
	LOAD_CONSTANTS
	MULTIPLY(0(DI), 0(SI), 0(DX))
	VZEROUPPER
	RET

// func squareElementAVX2(result, value *element, count int, table *factorTable)
TEXT ·squareElementAVX2(SB), NOSPLIT, $0-32
	MOVQ result+0(FP), DI
	MOVQ value+8(FP), SI
	MOVQ count+16(FP), CX
	MOVQ table+24(FP), BX
	LOAD_CONSTANTS

repeat:
	SQUARE(0(DI), 0(SI))
	MOVQ DI, SI
	DECQ CX
	JG   repeat
	VZEROUPPER
	RET
