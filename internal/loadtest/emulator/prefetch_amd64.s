#include "textflag.h"

TEXT ·prefetchPacket(SB), NOSPLIT, $0-8
	MOVQ p+0(FP), AX
	LEAQ (21*64)(AX), BX

loop:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JNE loop
	RET
