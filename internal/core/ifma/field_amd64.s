//go:build !purego

#include "textflag.h"

// An elements is five registers: one for each limb, with a lane for each element.
#define LOAD(from, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(from), l0;   \
	VMOVDQU64 64(from), l1;  \
	VMOVDQU64 128(from), l2; \
	VMOVDQU64 192(from), l3; \
	VMOVDQU64 256(from), l4

#define STORE(l0, l1, l2, l3, l4, to) \
	VMOVDQU64 l0, 0(to);   \
	VMOVDQU64 l1, 64(to);  \
	VMOVDQU64 l2, 128(to); \
	VMOVDQU64 l3, 192(to); \
	VMOVDQU64 l4, 256(to)

#define ZERO(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2; \
	VPXORQ r3, r3, r3; \
	VPXORQ r4, r4, r4

DATA limbMask<>+0(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// These are the lowest limb and each other limb of 4p, which all exceed 2^52.
DATA fourP<>+0(SB)/8, $0x1fffffffffffb4
DATA fourP<>+8(SB)/8, $0x1ffffffffffffc
GLOBL fourP<>(SB), RODATA|NOPTR, $16

// CARRY brings the limbs in Z0 to Z4 below 2^51 + 2^18. Each passes its top 13 bits to the
// next, and the last passes 19 times its own to the first, since 2^255 = 19. It uses Z5 to Z10.
#define CARRY \
	VPBROADCASTQ limbMask<>(SB), Z10;        \
	VPSRLQ       $51, Z0, Z5;                \
	VPSRLQ       $51, Z1, Z6;                \
	VPSRLQ       $51, Z2, Z7;                \
	VPSRLQ       $51, Z3, Z8;                \
	VPSRLQ       $51, Z4, Z9;                \
	VPANDQ       Z10, Z0, Z0;                \
	VPANDQ       Z10, Z1, Z1;                \
	VPANDQ       Z10, Z2, Z2;                \
	VPANDQ       Z10, Z3, Z3;                \
	VPANDQ       Z10, Z4, Z4;                \
	VPMADD52LUQ.BCST nineteen<>(SB), Z9, Z0; \
	VPADDQ       Z5, Z1, Z1;                 \
	VPADDQ       Z6, Z2, Z2;                 \
	VPADDQ       Z7, Z3, Z3;                 \
	VPADDQ       Z8, Z4, Z4

// func add(sum, a, b *elements)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ sum+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	VPADDQ 0(BX), Z0, Z0
	VPADDQ 64(BX), Z1, Z1
	VPADDQ 128(BX), Z2, Z2
	VPADDQ 192(BX), Z3, Z3
	VPADDQ 256(BX), Z4, Z4
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// func subtract(difference, a, b *elements)
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ difference+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)

	// Adding 4p first keeps every limb positive.
	VPADDQ.BCST fourP<>+0(SB), Z0, Z0
	VPADDQ.BCST fourP<>+8(SB), Z1, Z1
	VPADDQ.BCST fourP<>+8(SB), Z2, Z2
	VPADDQ.BCST fourP<>+8(SB), Z3, Z3
	VPADDQ.BCST fourP<>+8(SB), Z4, Z4
	VPSUBQ      0(BX), Z0, Z0
	VPSUBQ      64(BX), Z1, Z1
	VPSUBQ      128(BX), Z2, Z2
	VPSUBQ      192(BX), Z3, Z3
	VPSUBQ      256(BX), Z4, Z4
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// ROW multiplies one limb of a, in Z20, by the five of b, in Z21 to Z25. It adds the
// low 52 bits of the products to l0 to l4, and their high 52 bits to h0 to h4.
#define ROW(limb, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VMOVDQU64   limb, Z20;    \
	VPMADD52LUQ Z21, Z20, l0; \
	VPMADD52HUQ Z21, Z20, h0; \
	VPMADD52LUQ Z22, Z20, l1; \
	VPMADD52HUQ Z22, Z20, h1; \
	VPMADD52LUQ Z23, Z20, l2; \
	VPMADD52HUQ Z23, Z20, h2; \
	VPMADD52LUQ Z24, Z20, l3; \
	VPMADD52HUQ Z24, Z20, h3; \
	VPMADD52LUQ Z25, Z20, l4; \
	VPMADD52HUQ Z25, Z20, h4

// FOLD sets the limb low to low + 2·high + 19·(upperLow + 2·upperHigh). A high half counts
// twice because its weight is 2^52, where a limb's is 2^51. The result is below 2^61.
#define FOLD(low, high, upperLow, upperHigh) \
	VPADDQ high, high, high;                \
	VPADDQ upperHigh, upperHigh, upperHigh; \
	VPADDQ high, low, low;                  \
	VPADDQ upperHigh, upperLow, upperLow;   \
	VPSLLQ $4, upperLow, high;              \
	VPADDQ upperLow, upperLow, upperHigh;   \
	VPADDQ upperLow, low, low;              \
	VPADDQ upperHigh, high, high;           \
	VPADDQ high, low, low

// func multiply(product, a, b *elements)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD(BX, Z21, Z22, Z23, Z24, Z25)

	// Of the product's ten columns, Z0 to Z9 gather the low halves, and Z10 to Z19 the high ones.
	ZERO(Z0, Z1, Z2, Z3, Z4)
	ZERO(Z5, Z6, Z7, Z8, Z9)
	ZERO(Z10, Z11, Z12, Z13, Z14)
	ZERO(Z15, Z16, Z17, Z18, Z19)
	ROW(0(AX), Z0, Z1, Z2, Z3, Z4, Z11, Z12, Z13, Z14, Z15)
	ROW(64(AX), Z1, Z2, Z3, Z4, Z5, Z12, Z13, Z14, Z15, Z16)
	ROW(128(AX), Z2, Z3, Z4, Z5, Z6, Z13, Z14, Z15, Z16, Z17)
	ROW(192(AX), Z3, Z4, Z5, Z6, Z7, Z14, Z15, Z16, Z17, Z18)
	ROW(256(AX), Z4, Z5, Z6, Z7, Z8, Z15, Z16, Z17, Z18, Z19)
	FOLD(Z0, Z10, Z5, Z15)
	FOLD(Z1, Z11, Z6, Z16)
	FOLD(Z2, Z12, Z7, Z17)
	FOLD(Z3, Z13, Z8, Z18)
	FOLD(Z4, Z14, Z9, Z19)
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// PICK loads the lanes in K1 of the elements at an offset from SI.
#define PICK(offset, l0, l1, l2, l3, l4) \
	VMOVDQU64 (offset+0)(SI), K1, l0;   \
	VMOVDQU64 (offset+64)(SI), K1, l1;  \
	VMOVDQU64 (offset+128)(SI), K1, l2; \
	VMOVDQU64 (offset+192)(SI), K1, l3; \
	VMOVDQU64 (offset+256)(SI), K1, l4

// SWAP exchanges the lanes in K2 of two registers.
#define SWAP(a, b) \
	VMOVDQA64 a, Z22;    \
	VMOVDQA64 b, K2, a;  \
	VMOVDQA64 Z22, K2, b

// NEGATE subtracts the lanes in K2 of a limb from that limb of 4p.
#define NEGATE(offset, limb) \
	VPBROADCASTQ fourP<>+offset(SB), Z22; \
	VPSUBQ       limb, Z22, K2, limb

// func lookUp(chosen *addends, table *multiples, digits *[lanes]int8)
TEXT ·lookUp(SB), NOSPLIT, $0-24
	MOVQ      chosen+0(FP), DI
	MOVQ      table+8(FP), SI
	MOVQ      digits+16(FP), AX
	VPMOVSXBQ (AX), Z20
	VPMOVQ2M  Z20, K2              // the lanes with a negative digit
	VPABSQ    Z20, Z20
	XORQ      CX, CX

	// The fields sum, difference and z2 gather in Z11 to Z15, Z25 to Z29 and Z5 to Z9.
	// The field t2d gathers in Z0 to Z4, where CARRY wants it.
next:
	VPBROADCASTQ CX, Z21
	VPCMPEQQ     Z21, Z20, K1
	PICK(0, Z11, Z12, Z13, Z14, Z15)
	PICK(320, Z25, Z26, Z27, Z28, Z29)
	PICK(640, Z5, Z6, Z7, Z8, Z9)
	PICK(960, Z0, Z1, Z2, Z3, Z4)
	ADDQ         $1280, SI
	INCQ         CX
	CMPQ         CX, $8
	JLE          next

	// Negating a point negates x, which exchanges y+x with y−x and negates t.
	SWAP(Z11, Z25)
	SWAP(Z12, Z26)
	SWAP(Z13, Z27)
	SWAP(Z14, Z28)
	SWAP(Z15, Z29)
	NEGATE(0, Z0)
	NEGATE(8, Z1)
	NEGATE(8, Z2)
	NEGATE(8, Z3)
	NEGATE(8, Z4)
	STORE(Z11, Z12, Z13, Z14, Z15, DI)
	ADDQ $320, DI
	STORE(Z25, Z26, Z27, Z28, Z29, DI)
	ADDQ $320, DI
	STORE(Z5, Z6, Z7, Z8, Z9, DI)
	ADDQ $320, DI
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET
