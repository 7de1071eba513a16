//go:build !purego

#include "textflag.h"

// Lane A has its state in X1 and X2, and its last sixteen words in X3 to X6. Lane B has X7, X8 and X9 to X12.
// X0 is the rounds' implied operand, X13 is scratch, and X14 swaps bytes.

#define ROUNDS(i, w, abef, cdgh) \
	MOVOU       (16*i)(DX), X0; \
	PADDL       w, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// FIRST does four rounds of each lane with words of the messages.
#define FIRST(i, a, b) \
	MOVOU  (16*i)(SI), a; \
	MOVOU  (16*i)(DI), b; \
	PSHUFB X14, a; \
	PSHUFB X14, b; \
	ROUNDS(i, a, X1, X2); \
	ROUNDS(i, b, X7, X8)

// EXPAND replaces the oldest four words, w0, with the next four.
#define EXPAND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; \
	MOVO       w3, X13; \
	PALIGNR    $4, w2, X13; \
	PADDL      X13, w0; \
	SHA256MSG2 w3, w0

#define LATER(i, a0, a1, a2, a3, b0, b1, b2, b3) \
	EXPAND(a0, a1, a2, a3); \
	EXPAND(b0, b1, b2, b3); \
	ROUNDS(i, a0, X1, X2); \
	ROUNDS(i, b0, X7, X8)

#define SIXTEEN(i, j, k, l) \
	LATER(i, X3, X4, X5, X6, X9, X10, X11, X12); \
	LATER(j, X4, X5, X6, X3, X10, X11, X12, X9); \
	LATER(k, X5, X6, X3, X4, X11, X12, X9, X10); \
	LATER(l, X6, X3, X4, X5, X12, X9, X10, X11)

// FINISH adds the state from before the block, and stores the sum.
#define FINISH(at, state) \
	MOVOU at(AX), X13; \
	PADDL X13, state; \
	MOVOU state, at(AX)

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func compress(lanes *[2]lane, a, b *byte, blocks int, rounds *[64]uint32)
TEXT ·compress(SB), NOSPLIT, $0-40
	MOVQ  lanes+0(FP), AX
	MOVQ  a+8(FP), SI
	MOVQ  b+16(FP), DI
	MOVQ  blocks+24(FP), CX
	MOVQ  rounds+32(FP), DX
	MOVOU swap<>(SB), X14
	MOVOU 0(AX), X1
	MOVOU 16(AX), X2
	MOVOU 32(AX), X7
	MOVOU 48(AX), X8

block:
	FIRST(0, X3, X9)
	FIRST(1, X4, X10)
	FIRST(2, X5, X11)
	FIRST(3, X6, X12)
	SIXTEEN(4, 5, 6, 7)
	SIXTEEN(8, 9, 10, 11)
	SIXTEEN(12, 13, 14, 15)
	FINISH(0, X1)
	FINISH(16, X2)
	FINISH(32, X7)
	FINISH(48, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  block
	RET

// func hasSHA() bool
TEXT ·hasSHA(SB), NOSPLIT, $0-1
	MOVB  $0, ret+0(FP)
	XORL  AX, AX
	CPUID
	CMPL  AX, $7
	JB    done
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $29, BX
	SETCS ret+0(FP)

done:
	RET
