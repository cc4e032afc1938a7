#include "textflag.h"

// func loadRegions(regions []region)
TEXT ·loadRegions(SB), NOSPLIT, $0-24
	MOVQ regions_base+0(FP), SI
	MOVQ regions_len+8(FP), CX

region:
	DECQ CX
	JS done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVL AX, BX
	ANDL $63, BX

line:
	DECL BX
	JS region
	PREFETCHT0 (AX)
	ADDQ $64, AX
	JMP line

done:
	RET
