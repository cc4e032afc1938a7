//go:build !purego

#include "go_asm.h"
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
	VPXOR X2, X0, X0 \
	VPXOR X1, X0, X0 \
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

// The hash state is in X11, and the low, middle and high sums of a group's products in Z12, Z13 and Z14.
#define CLEAR_SUMS \
	VPXOR X12, X12, X12 \
	VPXOR X13, X13, X13 \
	VPXOR X14, X14, X14

// TAKE_STATE adds the state to the first block of vector, and clears the state.
#define TAKE_STATE(vector) \
	VPXORQ Z11, vector, vector \
	VPXOR X11, X11, X11

// MULTIPLY adds the products of four byte-reversed blocks and the powers at offset(R9) to the sums.
#define MULTIPLY(vector, offset) \
	VMOVDQU64 offset(R9), Z31 \
	VPCLMULQDQ $0x00, Z31, vector, Z28 \
	VPCLMULQDQ $0x01, Z31, vector, Z29 \
	VPCLMULQDQ $0x10, Z31, vector, Z30 \
	VPCLMULQDQ $0x11, Z31, vector, Z31 \
	VPXORQ Z28, Z12, Z12 \
	VPTERNLOGD $0x96, Z29, Z30, Z13 \
	VPXORQ Z31, Z14, Z14

// FOLD is one 64-bit step of Montgomery reduction.
#define FOLD(lower, upper) \
	VPCLMULQDQ $0x00, Z27, lower, Z28 \
	VPSHUFD $0x4e, lower, lower \
	VPTERNLOGD $0x96, Z28, lower, upper

// REDUCE sets the state to the total of the sums.
#define REDUCE \
	FOLD(Z12, Z13) \
	FOLD(Z13, Z14) \
	VEXTRACTI64X4 $1, Z14, Y12 \
	VPXOR Y12, Y14, Y14 \
	VEXTRACTI128 $1, Y14, X12 \
	VPXOR X12, X14, X11

// func hashBlocks(powers *[19]fieldElement, state *fieldElement, data []byte)
TEXT ·hashBlocks(SB), NOSPLIT, $0-40
	MOVQ powers+0(FP), AX
	MOVQ state+8(FP), DI
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX
	TESTQ CX, CX
	JZ done
	VBROADCASTI32X4 byteReversal<>(SB), Z5
	MOVQ $0xC200000000000000, BX
	VPBROADCASTQ BX, Z27
	VMOVDQU (DI), X11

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
	CLEAR_SUMS
	CMPQ BX, $64
	JLT partial

whole:
	VMOVDQU64 (SI), Z4
	VPSHUFB Z5, Z4, Z4
	TAKE_STATE(Z4)
	MULTIPLY(Z4, 0)
	ADDQ $64, SI
	ADDQ $64, R9
	SUBQ $64, BX
	JZ reduce
	CMPQ BX, $64
	JGE whole

partial:
	LOAD_MASK(BX)
	VMOVDQU8.Z (SI), K1, Z4
	VPSHUFB Z5, Z4, Z4
	TAKE_STATE(Z4)
	MULTIPLY(Z4, 0)

reduce:
	REDUCE
	TESTQ CX, CX
	JNZ group
	VMOVDQU X11, (DI)
	VZEROUPPER

done:
	RET

// XOR_WHOLE applies a key stream vector to 64 bytes, and sets ciphertext to their byte-reversed
// ciphertext. That is the output if K2 is all ones, and the input if K2 is zero.
#define XOR_WHOLE(keyStream, ciphertext, offset) \
	VMOVDQU64 offset(SI), ciphertext \
	VPXORQ keyStream, ciphertext, Z28 \
	VMOVDQU64 Z28, offset(DI) \
	VPXORQ keyStream, ciphertext, K2, ciphertext \
	VPSHUFB Z5, ciphertext, ciphertext

// PROCESS_PARTIAL encrypts and hashes the next min(CX, 64) bytes.
#define PROCESS_PARTIAL(keyStream, offset) \
	LOAD_MASK(CX) \
	VMOVDQU8.Z offset(SI), K1, Z7 \
	VMOVDQU8.Z keyStream, K1, keyStream \
	VPXORQ keyStream, Z7, Z28 \
	VMOVDQU8 Z28, K1, offset(DI) \
	VPXORQ keyStream, Z7, K2, Z7 \
	VPSHUFB Z5, Z7, Z7 \
	TAKE_STATE(Z7) \
	MULTIPLY(Z7, offset) \
	SUBQ DX, CX \
	JZ done

#define NEXT_KEY_STREAM \
	NEXT_COUNTERS(Z0) \
	NEXT_COUNTERS(Z1) \
	NEXT_COUNTERS(Z2) \
	NEXT_COUNTERS(Z3) \
	ENCRYPT(APPLY_TO_4)

// func cryptAndHash(gcm *vectorGCM, nonce *[12]byte, firstCounter uint32, isSealing bool, state *fieldElement, tag *block, destination, source []byte, additionalSize int)
TEXT ·cryptAndHash(SB), NOSPLIT, $0-96
	MOVQ gcm+0(FP), AX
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
	VMOVDQA X0, X15 // The key stream block of the tag.

	MOVQ $0xC200000000000000, BX
	VPBROADCASTQ BX, Z27
	MOVBLZX isSealing+20(FP), BX
	NEGL BX
	KMOVW BX, K2
	MOVQ state+24(FP), AX
	VMOVQ (AX), X11 // A wider load than the caller's stores would wait for all earlier stores.
	VPINSRQ $1, 8(AX), X11, X11
	MOVQ gcm+0(FP), AX
	LEAQ vectorGCM_powers(AX), R9
	CMPQ additionalSize+88(FP), $const_shortHeaderSize
	JNE hashed
	CLEAR_SUMS
	MULTIPLY(Z11, 240)
	REDUCE

hashed:
	MOVQ destination_base+40(FP), DI
	MOVQ source_base+64(FP), SI
	MOVQ source_len+72(FP), CX
	NEXT_KEY_STREAM
	CMPQ CX, $256
	JLE tail

loop:
	XOR_WHOLE(Z0, Z7, 0)
	XOR_WHOLE(Z1, Z8, 64)
	XOR_WHOLE(Z2, Z9, 128)
	XOR_WHOLE(Z3, Z10, 192)

	// The next group's AES is independent of this group's hash, so the processor overlaps them.
	NEXT_KEY_STREAM
	CLEAR_SUMS
	MULTIPLY(Z8, 64)
	MULTIPLY(Z9, 128)
	MULTIPLY(Z10, 192)
	TAKE_STATE(Z7)
	MULTIPLY(Z7, 0)
	REDUCE
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	CMPQ CX, $256
	JGT loop

tail:
	// The last n blocks, 0 to 16, share one reduction with the block of bit lengths.
	CLEAR_SUMS
	VMOVQ source_len+72(FP), X7
	VPINSRQ $1, additionalSize+88(FP), X7, X7
	VPSLLQ $3, X7, X7
	ADDQ $240, R9 // H^1
	MULTIPLY(Z7, 0)
	LEAQ 15(CX), BX
	ANDQ $-16, BX
	SUBQ BX, R9   // H^(n+1)
	PROCESS_PARTIAL(Z0, 0)
	PROCESS_PARTIAL(Z1, 64)
	PROCESS_PARTIAL(Z2, 128)
	PROCESS_PARTIAL(Z3, 192)

done:
	REDUCE
	VPSHUFB X5, X11, X11
	VPXOR X15, X11, X11
	MOVQ tag+32(FP), AX
	VMOVDQU X11, (AX)
	VZEROUPPER
	RET
