//go:build !purego

#include "textflag.h"

// No branch or address depends on a key or on data.

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

DATA laneCounters<>+0(SB)/8, $1
DATA laneCounters<>+16(SB)/8, $2
DATA laneCounters<>+32(SB)/8, $3
DATA laneCounters<>+48(SB)/8, $4
GLOBL laneCounters<>(SB), RODATA|NOPTR, $64

// EXPAND_ROUND replaces the round key in X0 with the next one (FIPS 197, section 5.2).
#define EXPAND_ROUND(constant, offset) \
	VAESKEYGENASSIST $constant, X0, X1 \
	VPSHUFD $0xff, X1, X1 \
	VPSLLDQ $4, X0, X2 \
	VPXOR X2, X0, X0 \
	VPSLLDQ $8, X0, X2 \
	VPTERNLOGD $0x96, X1, X2, X0 \
	VMOVDQU X0, offset(BX)

// func expandKey(key *[16]byte, roundKeys *[11]block)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ key+0(FP), AX
	MOVQ roundKeys+8(FP), BX
	VMOVDQU (AX), X0
	VMOVDQU X0, (BX)
	EXPAND_ROUND(0x01, 16)
	EXPAND_ROUND(0x02, 32)
	EXPAND_ROUND(0x04, 48)
	EXPAND_ROUND(0x08, 64)
	EXPAND_ROUND(0x10, 80)
	EXPAND_ROUND(0x20, 96)
	EXPAND_ROUND(0x40, 112)
	EXPAND_ROUND(0x80, 128)
	EXPAND_ROUND(0x1b, 144)
	EXPAND_ROUND(0x36, 160)
	RET

// LOAD_MASK sets K1 to the first min(count, 64) bytes, and DX to that number. It overwrites R8.
#define LOAD_MASK(count) \
	MOVL $64, DX \
	CMPQ count, DX \
	CMOVQLT count, DX \
	MOVQ $-1, R8 \
	BZHIQ DX, R8, R8 \
	KMOVQ R8, K1

// NEXT_COUNTERS takes four counter blocks from Z4, which holds them byte-reversed.
#define NEXT_COUNTERS(vector) \
	VPSHUFB Z5, Z4, vector \
	VPADDD Z6, Z4, Z4

#define APPLY_TO_4(instruction, key) \
	instruction key, Z0, Z0 \
	instruction key, Z1, Z1 \
	instruction key, Z2, Z2 \
	instruction key, Z3, Z3

#define APPLY_TO_1(instruction, key) instruction key, Z0, Z0

#define ENCRYPT(apply) \
	apply(VPXORQ, Z16); apply(VAESENC, Z17); apply(VAESENC, Z18); apply(VAESENC, Z19); \
	apply(VAESENC, Z20); apply(VAESENC, Z21); apply(VAESENC, Z22); apply(VAESENC, Z23); \
	apply(VAESENC, Z24); apply(VAESENC, Z25); apply(VAESENCLAST, Z26)

#define XOR_WHOLE(vector, offset) \
	VPXORQ offset(SI), vector, vector \
	VMOVDQU64 vector, offset(DI)

#define XOR_PARTIAL(vector, offset) \
	LOAD_MASK(CX) \
	VMOVDQU8.Z offset(SI), K1, Z7 \
	VPXORQ Z7, vector, vector \
	VMOVDQU8 vector, K1, offset(DI) \
	SUBQ DX, CX \
	JZ done

// func xorKeyStream(roundKeys *[11]block, nonce *[12]byte, firstCounter uint32, firstBlock *block, destination, source []byte)
TEXT ·xorKeyStream(SB), NOSPLIT, $0-80
	MOVQ roundKeys+0(FP), AX
	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 byteReversal<>(SB), Z5
	VBROADCASTI32X4 laneCounters<>+48(SB), Z6

	MOVQ nonce+8(FP), AX
	MOVL firstCounter+16(FP), BX
	BSWAPL BX
	VMOVD (AX), X0
	VPINSRD $1, 4(AX), X0, X0
	VPINSRD $2, 8(AX), X0, X0
	VPINSRD $3, BX, X0, X0
	VSHUFI64X2 $0, Z0, Z0, Z4
	VPSHUFB Z5, Z4, Z4
	VPADDD laneCounters<>(SB), Z4, Z4

	ENCRYPT(APPLY_TO_1)
	MOVQ firstBlock+24(FP), AX
	VMOVDQU X0, (AX)

	MOVQ destination_base+32(FP), DI
	MOVQ source_base+56(FP), SI
	MOVQ source_len+64(FP), CX
	TESTQ CX, CX
	JZ done

loop:
	NEXT_COUNTERS(Z0)
	NEXT_COUNTERS(Z1)
	NEXT_COUNTERS(Z2)
	NEXT_COUNTERS(Z3)
	ENCRYPT(APPLY_TO_4)
	CMPQ CX, $256
	JLE tail
	XOR_WHOLE(Z0, 0)
	XOR_WHOLE(Z1, 64)
	XOR_WHOLE(Z2, 128)
	XOR_WHOLE(Z3, 192)
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JMP loop

tail:
	XOR_PARTIAL(Z0, 0)
	XOR_PARTIAL(Z1, 64)
	XOR_PARTIAL(Z2, 128)
	XOR_PARTIAL(Z3, 192)

done:
	VZEROUPPER
	RET

// MULTIPLY adds the state in Z0 to the first of the four blocks in Z4, clears the state, and adds each
// block's product with its power to the low, middle and high sums in Z1, Z2 and Z3.
#define MULTIPLY \
	VPSHUFB Z16, Z4, Z4 \
	VPXORQ Z0, Z4, Z4 \
	VPXOR X0, X0, X0 \
	VMOVDQU64 (R9), Z5 \
	VPCLMULQDQ $0x00, Z5, Z4, Z6 \
	VPCLMULQDQ $0x01, Z5, Z4, Z7 \
	VPCLMULQDQ $0x10, Z5, Z4, Z8 \
	VPCLMULQDQ $0x11, Z5, Z4, Z9 \
	VPXORQ Z6, Z1, Z1 \
	VPTERNLOGD $0x96, Z7, Z8, Z2 \
	VPXORQ Z9, Z3, Z3

// FOLD is one 64-bit step of Montgomery reduction.
#define FOLD(lower, upper) \
	VPCLMULQDQ $0x00, Z17, lower, Z6 \
	VPSHUFD $0x4e, lower, lower \
	VPTERNLOGD $0x96, Z6, lower, upper

// func hashBlocks(powers *[19]fieldElement, state *fieldElement, data []byte)
TEXT ·hashBlocks(SB), NOSPLIT, $0-40
	MOVQ powers+0(FP), AX
	MOVQ state+8(FP), DI
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX
	TESTQ CX, CX
	JZ done
	VBROADCASTI32X4 byteReversal<>(SB), Z16
	MOVQ $0xC200000000000000, BX
	VPBROADCASTQ BX, Z17
	VMOVDQU (DI), X0

group:
	// A group has BX bytes in n blocks, where n is at most 16. R9 points to H^n.
	MOVL $256, BX
	CMPQ CX, BX
	CMOVQLT CX, BX
	SUBQ BX, CX
	MOVL $256, R9
	SUBQ BX, R9
	ANDQ $-16, R9
	ADDQ AX, R9
	VPXOR X1, X1, X1
	VPXOR X2, X2, X2
	VPXOR X3, X3, X3
	CMPQ BX, $64
	JLT partial

whole:
	VMOVDQU64 (SI), Z4
	MULTIPLY
	ADDQ $64, SI
	ADDQ $64, R9
	SUBQ $64, BX
	JZ reduce
	CMPQ BX, $64
	JGE whole

partial:
	LOAD_MASK(BX)
	VMOVDQU8.Z (SI), K1, Z4
	MULTIPLY

reduce:
	FOLD(Z1, Z2)
	FOLD(Z2, Z3)
	VEXTRACTI64X4 $1, Z3, Y4
	VPXOR Y4, Y3, Y3
	VEXTRACTI128 $1, Y3, X4
	VPXOR X4, X3, X0
	TESTQ CX, CX
	JNZ group
	VMOVDQU X0, (DI)
	VZEROUPPER

done:
	RET
