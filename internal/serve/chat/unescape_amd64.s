//go:build !purego

#include "textflag.h"

// func unescapeAVX512(out, text *byte, bytes int, table *[256]byte) (read, written int)
//
// Each round takes 64 bytes, of which the first is not escaped. In the masks, bit i stands for byte i.
TEXT ·unescapeAVX512(SB), NOSPLIT, $0-48
	MOVQ out+0(FP), DI
	MOVQ text+8(FP), SI
	MOVQ bytes+16(FP), R8
	MOVQ table+24(FP), AX
	SUBQ $64, R8 // the last place at which a round may begin
	XORQ R9, R9  // read
	XORQ R10, R10 // written

	VMOVDQU8     (AX), Z1 // what each ASCII byte stands for after a backslash, or 0
	VMOVDQU8     64(AX), Z2
	MOVL         $0x5c, AX
	VPBROADCASTB AX, Z3 // backslashes
	MOVL         $0x22, AX
	VPBROADCASTB AX, Z4 // quotes
	MOVL         $0x20, AX
	VPBROADCASTB AX, Z5 // spaces
	MOVQ         $0xaaaaaaaaaaaaaaaa, R11 // the odd places
	MOVQ         $0x8000000000000000, R12 // the last place

round:
	CMPQ R9, R8
	JGT  done
	VMOVDQU8 (SI)(R9*1), Z0

	// In a run of backslashes, every second one begins an escape. As in simdjson, one subtraction finds which.
	VPCMPEQB Z3, Z0, K1
	KMOVQ    K1, AX
	LEAQ     (AX)(AX*1), BX
	ORQ      R11, BX
	SUBQ     AX, BX
	XORQ     R11, BX
	MOVQ     BX, CX
	XORQ     AX, BX // BX has the escaped bytes
	ANDQ     AX, CX // CX has the backslashes that begin an escape

	// Z6 has what each byte would stand for. The table has no place for a byte above 127.
	VMOVDQU8  Z0, Z6
	VPERMI2B  Z2, Z1, Z6
	VPTESTNMB Z6, Z6, K2
	VPMOVB2M  Z0, K3
	KORQ      K2, K3, K2
	KMOVQ     K2, DX
	ANDQ      BX, DX
	SHRQ      $1, DX // DX has the places to stop at, and first each escape that is not in the table,

	VPCMPEQB Z4, Z0, K2
	VPCMPUB  $1, Z5, Z0, K3
	KORQ     K2, K3, K2
	KMOVQ    K2, AX
	ANDNQ    AX, BX, AX
	ORQ      AX, DX // then quotes and control bytes that are not escaped,
	MOVQ     CX, AX
	ANDQ     R12, AX
	ORQ      AX, DX // and last an escape that the next round must finish.
	TZCNTQ   DX, DX // DX is now how many bytes to take

	KMOVQ         BX, K1
	VMOVDQU8      Z6, K1, Z0
	NOTQ          CX
	BZHIQ         DX, CX, CX // CX has the bytes to keep
	KMOVQ         CX, K1
	VPCOMPRESSB.Z Z0, K1, Z7
	VMOVDQU8      Z7, (DI)(R10*1)
	POPCNTQ       CX, CX
	ADDQ          CX, R10
	ADDQ          DX, R9
	CMPQ          DX, $63 // a stop at the last place is looked at again, as the next round's first
	JGE           round

done:
	VZEROUPPER
	MOVQ R9, read+32(FP)
	MOVQ R10, written+40(FP)
	RET
