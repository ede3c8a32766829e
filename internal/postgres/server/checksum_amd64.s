#include "textflag.h"

// MIX adds 32 bytes of a row to eight of the sums. Y4 has the prime in each lane.
#define MIX(offset, sums) \
	VPXOR   offset(SI), sums, Y5 \
	VPMULLD Y5, Y4, sums         \
	VPSRLD  $17, Y5, Y5          \
	VPXOR   Y5, sums, sums

// func mixWide(sums *[32]uint32, rows *byte, count int)
TEXT ·mixWide(SB), NOSPLIT, $0-24
	MOVQ         sums+0(FP), DI
	MOVQ         rows+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVL         $16777619, AX
	VMOVD        AX, X4
	VPBROADCASTD X4, Y4
	VMOVDQU      0(DI), Y0
	VMOVDQU      32(DI), Y1
	VMOVDQU      64(DI), Y2
	VMOVDQU      96(DI), Y3

row:
	MIX(0, Y0)
	MIX(32, Y1)
	MIX(64, Y2)
	MIX(96, Y3)
	ADDQ $128, SI
	DECQ CX
	JNZ  row

	VMOVDQU Y0, 0(DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VZEROUPPER
	RET
