#include "textflag.h"

// func Pause(times int)
TEXT ·Pause(SB), NOSPLIT, $0-8
	MOVQ times+0(FP), AX

again:
	PAUSE
	DECQ AX
	JGT  again
	RET
