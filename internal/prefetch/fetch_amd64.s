#include "textflag.h"

// func fetch(from, to uintptr)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ to+8(FP), BX
	ANDQ $-64, AX
	SUBQ AX, BX // A count of bytes cannot wrap round, as the addresses could.
	JLE  done

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks.
	ADDQ $64, AX
	SUBQ $64, BX
	JGT  next

done:
	RET

// func fetchToRead(from, to uintptr)
TEXT ·fetchToRead(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ to+8(FP), BX
	ANDQ $-64, AX
	SUBQ AX, BX
	JLE  done

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	SUBQ       $64, BX
	JGT        next

done:
	RET

// func goroutine() uintptr
TEXT ·goroutine(SB), NOSPLIT, $0-8
	MOVQ (TLS), AX
	MOVQ AX, ret+0(FP)
	RET
