//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// This is aesgcm_amd64.s with two blocks per instruction and without masks. No branch or address depends on a key or
// on data.

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

DATA laneCounters<>+0(SB)/8, $1
DATA laneCounters<>+16(SB)/8, $2
GLOBL laneCounters<>(SB), RODATA|NOPTR, $32

DATA counterSteps<>+0(SB)/8, $2
DATA counterSteps<>+16(SB)/8, $2
GLOBL counterSteps<>(SB), RODATA|NOPTR, $32

DATA polynomial<>+0(SB)/8, $0xC200000000000000
DATA polynomial<>+16(SB)/8, $0xC200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $32

// func hasVAES() bool
TEXT ·hasVAES(SB), NOSPLIT, $0-1
	MOVL $7, AX
	XORL CX, CX
	CPUID
	BTL $9, CX
	SETCS ret+0(FP)
	RET

// NEXT_COUNTERS takes two counter blocks from Y4, which holds them byte-reversed.
#define NEXT_COUNTERS(vector) \
	VPSHUFB Y5, Y4, vector \
	VPADDD counterSteps<>(SB), Y4, Y4

#define NEXT_4_COUNTERS NEXT_COUNTERS(Y0); NEXT_COUNTERS(Y1); NEXT_COUNTERS(Y2); NEXT_COUNTERS(Y3)

// The round keys are at AX.
#define APPLY_TO_1(instruction, offset) \
	VBROADCASTI128 offset(AX), Y6 \
	instruction Y6, Y0, Y0

#define APPLY_TO_4(instruction, offset) \
	APPLY_TO_1(instruction, offset) \
	instruction Y6, Y1, Y1 \
	instruction Y6, Y2, Y2 \
	instruction Y6, Y3, Y3

#define ENCRYPT(apply) \
	apply(VPXOR, 0); apply(VAESENC, 16); apply(VAESENC, 32); apply(VAESENC, 48); \
	apply(VAESENC, 64); apply(VAESENC, 80); apply(VAESENC, 96); apply(VAESENC, 112); \
	apply(VAESENC, 128); apply(VAESENC, 144); apply(VAESENCLAST, 160)

// The hash state is in X11, and the low, middle and high sums of a group's products in Y12, Y13 and Y14.
#define CLEAR_SUMS \
	VPXOR X12, X12, X12 \
	VPXOR X13, X13, X13 \
	VPXOR X14, X14, X14

// MULTIPLY adds the products of the two byte-reversed blocks in Y7 and the powers at offset(R9) to the sums.
#define MULTIPLY(offset) \
	VMOVDQU offset(R9), Y8 \
	VPCLMULQDQ $0x00, Y8, Y7, Y9 \
	VPXOR Y9, Y12, Y12 \
	VPCLMULQDQ $0x01, Y8, Y7, Y9 \
	VPXOR Y9, Y13, Y13 \
	VPCLMULQDQ $0x10, Y8, Y7, Y9 \
	VPXOR Y9, Y13, Y13 \
	VPCLMULQDQ $0x11, Y8, Y7, Y9 \
	VPXOR Y9, Y14, Y14

// FOLD is one 64-bit step of Montgomery reduction.
#define FOLD(lower, upper) \
	VPCLMULQDQ $0x00, polynomial<>(SB), lower, Y9 \
	VPSHUFD $0x4e, lower, lower \
	VPXOR lower, upper, upper \
	VPXOR Y9, upper, upper

// REDUCE sets the state to the total of the sums.
#define REDUCE \
	FOLD(Y12, Y13) \
	FOLD(Y13, Y14) \
	VEXTRACTI128 $1, Y14, X12 \
	VPXOR X12, X14, X11

// func hashGroupAVX2(powers *fieldElement, state *fieldElement, group *paddedGroup, size int)
TEXT ·hashGroupAVX2(SB), NOSPLIT, $0-32
	MOVQ powers+0(FP), R9
	MOVQ state+8(FP), DI
	MOVQ group+16(FP), SI
	MOVQ size+24(FP), CX
	VBROADCASTI128 byteReversal<>(SB), Y5
	VMOVDQU (DI), X11
	CLEAR_SUMS

pair:
	VMOVDQU (SI), Y7
	VPSHUFB Y5, Y7, Y7
	VPXOR Y11, Y7, Y7
	VPXOR X11, X11, X11
	MULTIPLY(0)
	ADDQ $32, SI
	ADDQ $32, R9
	SUBQ $32, CX
	JGT pair
	REDUCE
	VMOVDQU X11, (DI)
	VZEROUPPER
	RET

// XOR_PAIR applies a key stream vector to 32 bytes, and stores their byte-reversed ciphertext at 128+offset(R8). That is
// the output if Y10 is all ones, and the input if Y10 is zero.
#define XOR_PAIR(keyStream, offset) \
	VMOVDQU offset(SI), Y7 \
	VPXOR keyStream, Y7, Y9 \
	VMOVDQU Y9, offset(DI) \
	VPAND keyStream, Y10, Y9 \
	VPXOR Y9, Y7, Y7 \
	VPSHUFB Y5, Y7, Y7 \
	VMOVDQU Y7, 128+offset(R8)

// ADD_HALVES sets both halves of each block of Y8 to the sum of those of vector.
#define ADD_HALVES(vector) \
	VPSHUFD $0x4e, vector, Y8 \
	VPXOR vector, Y8, Y8

// PREPARE_POWERS stores ADD_HALVES of the powers at offset(R9) at offset(R8).
#define PREPARE_POWERS(offset) \
	ADD_HALVES(offset(R9)) \
	VMOVDQU Y8, offset(R8)

// MULTIPLY_KARATSUBA is MULTIPLY in three products, after PREPARE_POWERS. The middle sum also gets the other two.
#define MULTIPLY_KARATSUBA(offset) \
	ADD_HALVES(Y7) \
	VPCLMULQDQ $0x00, offset(R9), Y7, Y9 \
	VPXOR Y9, Y12, Y12 \
	VPCLMULQDQ $0x11, offset(R9), Y7, Y9 \
	VPXOR Y9, Y14, Y14 \
	VPCLMULQDQ $0x00, offset(R8), Y8, Y9 \
	VPXOR Y9, Y13, Y13

// HASH_BLOCK adds the product of the block in X7, with the state, and the power at R9 to the sums. It clears the state.
#define HASH_BLOCK \
	VPXOR X11, X7, X7 \
	VPXOR X11, X11, X11 \
	MULTIPLY(0)

// XOR_BLOCK is XOR_PAIR for the data in X7 and the key stream in X0. It leaves the output in X6 and the ciphertext in X7.
#define XOR_BLOCK \
	VPXOR X0, X7, X6 \
	VPAND X0, X10, X9 \
	VPXOR X9, X7, X7 \
	VPSHUFB X5, X7, X7

// func cryptAndHashAVX2(gcm *vectorGCM, nonce *[12]byte, firstCounter uint32, isSealing bool, state *fieldElement, tag *block, destination, source []byte, additionalSize int)
// The frame, at R8, holds the results of PREPARE_POWERS and XOR_PAIR, and at the end the key stream of the last group.
TEXT ·cryptAndHashAVX2(SB), NOSPLIT, $288-96
	VBROADCASTI128 byteReversal<>(SB), Y5
	MOVQ nonce+8(FP), AX
	MOVL firstCounter+16(FP), BX
	BSWAPL BX
	VMOVD (AX), X0
	VPINSRD $1, 4(AX), X0, X0
	VPINSRD $2, 8(AX), X0, X0
	VPINSRD $3, BX, X0, X0
	VINSERTI128 $1, X0, Y0, Y4
	VPSHUFB Y5, Y4, Y4
	VPADDD laneCounters<>(SB), Y4, Y4

	MOVQ gcm+0(FP), AX
	ENCRYPT(APPLY_TO_1)
	VMOVDQA X0, X15 // The key stream block of the tag.

	MOVBLZX isSealing+20(FP), BX
	NEGL BX
	VMOVD BX, X10
	VPBROADCASTD X10, Y10
	MOVQ state+24(FP), DX
	VMOVQ (DX), X11 // A wider load than the caller's stores would wait for all earlier stores.
	VPINSRQ $1, 8(DX), X11, X11
	LEAQ vectorGCM_powers+128(AX), R9 // H^8
	CMPQ additionalSize+88(FP), $const_shortHeaderSize
	JNE hashed
	CLEAR_SUMS
	VMOVDQA X11, X7
	MULTIPLY(112)
	REDUCE

hashed:
	MOVQ destination_base+40(FP), DI
	MOVQ source_base+64(FP), SI
	MOVQ source_len+72(FP), CX
	LEAQ 31(SP), R8
	ANDQ $-32, R8
	PREPARE_POWERS(0)
	PREPARE_POWERS(32)
	PREPARE_POWERS(64)
	PREPARE_POWERS(96)
	NEXT_4_COUNTERS
	ENCRYPT(APPLY_TO_4)

group:
	CLEAR_SUMS
	CMPQ CX, $const_groupSize
	JLT tail
	XOR_PAIR(Y0, 0)
	XOR_PAIR(Y1, 32)
	XOR_PAIR(Y2, 64)
	XOR_PAIR(Y3, 96)

	// The next group's AES alternates with this group's hash, because each alone waits for its own latency.
	NEXT_4_COUNTERS
	APPLY_TO_4(VPXOR, 0)
	APPLY_TO_4(VAESENC, 16)
	VMOVDQU 160(R8), Y7
	MULTIPLY_KARATSUBA(32)
	APPLY_TO_4(VAESENC, 32)
	APPLY_TO_4(VAESENC, 48)
	VMOVDQU 192(R8), Y7
	MULTIPLY_KARATSUBA(64)
	APPLY_TO_4(VAESENC, 64)
	APPLY_TO_4(VAESENC, 80)
	VMOVDQU 224(R8), Y7
	MULTIPLY_KARATSUBA(96)
	APPLY_TO_4(VAESENC, 96)
	APPLY_TO_4(VAESENC, 112)
	VPXOR 128(R8), Y11, Y7
	MULTIPLY_KARATSUBA(0)
	APPLY_TO_4(VAESENC, 128)
	APPLY_TO_4(VAESENC, 144)
	APPLY_TO_4(VAESENCLAST, 160)
	VPXOR Y12, Y13, Y13
	VPXOR Y14, Y13, Y13
	REDUCE
	ADDQ $const_groupSize, SI
	ADDQ $const_groupSize, DI
	SUBQ $const_groupSize, CX
	JMP group

tail:
	// The last n blocks, 0 to 8, share one reduction with the block of bit lengths. R8 points to their key stream.
	VMOVDQU Y0, 0(R8)
	VMOVDQU Y1, 32(R8)
	VMOVDQU Y2, 64(R8)
	VMOVDQU Y3, 96(R8)
	LEAQ 15(CX), BX
	ANDQ $-16, BX
	ADDQ $112, R9 // H^1
	SUBQ BX, R9   // H^(n+1)

whole:
	CMPQ CX, $16
	JLT partial
	VMOVDQU (R8), X0
	VMOVDQU (SI), X7
	XOR_BLOCK
	VMOVDQU X6, (DI)
	HASH_BLOCK
	ADDQ $16, R8
	ADDQ $16, R9
	ADDQ $16, SI
	ADDQ $16, DI
	SUBQ $16, CX
	JMP whole

partial:
	TESTQ CX, CX
	JZ done
	VPXOR X7, X7, X7
	VPXOR X0, X0, X0
	MOVQ CX, BX

load:
	VPSLLDQ $1, X7, X7
	VPINSRB $0, -1(SI)(BX*1), X7, X7
	VPSLLDQ $1, X0, X0
	VPINSRB $0, -1(R8)(BX*1), X0, X0
	DECQ BX
	JNZ load
	XOR_BLOCK
	HASH_BLOCK
	ADDQ $16, R9

store:
	VPEXTRB $0, X6, (DI)
	VPSRLDQ $1, X6, X6
	INCQ DI
	DECQ CX
	JNZ store

done:
	VMOVQ source_len+72(FP), X7
	VPINSRQ $1, additionalSize+88(FP), X7, X7
	VPSLLQ $3, X7, X7
	HASH_BLOCK
	REDUCE
	VPSHUFB X5, X11, X11
	VPXOR X15, X11, X11
	MOVQ tag+32(FP), AX
	VMOVDQU X11, (AX)
	VZEROUPPER
	RET

// func computePowers(lowest, highest *fieldElement)
TEXT ·computePowers(SB), NOSPLIT, $0-16
	MOVQ lowest+0(FP), R9
	MOVQ highest+8(FP), DI
	MOVQ R9, SI
	VMOVDQU (R9), X11

power:
	VMOVDQA X11, X7
	CLEAR_SUMS
	MULTIPLY(0)
	REDUCE
	SUBQ $16, SI
	VMOVDQU X11, (SI)
	CMPQ SI, DI
	JNE power
	VZEROUPPER
	RET
