#include "go_asm.h"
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

// func goroutine() uintptr
TEXT ·goroutine(SB), NOSPLIT, $0-8
	MOVQ (TLS), AX
	MOVQ AX, ret+0(FP)
	RET

// func frames(offsets *[maxFrames]uint16) (innermost uintptr, count int)
TEXT ·frames(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ offsets+0(FP), DI
	MOVQ BP, innermost+8(FP)
	MOVQ BP, AX
	XORQ CX, CX

next:
	MOVQ AX, BX
	SUBQ BP, BX
	CMPQ BX, $0xffff // The chain ends in zero, which is further away than any frame.
	JHI  done
	MOVW BX, (DI)(CX*2)
	MOVQ (AX), AX
	INCQ CX
	CMPQ CX, $const_maxFrames
	JLT  next

done:
	MOVQ CX, count+16(FP)
	RET
