package sigbatch

import (
	"runtime"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// WebAssembly has no product of 128 bits and no carry flag, so the library's multiplication is slow there.
// Limbs of 32 bits need neither. See journal/browser-replica.md.
const hasWideProducts = runtime.GOARCH != "wasm"

// multiply sets z to x·y.
func multiply(z, x, y *fp.Elt) {
	if hasWideProducts {
		fp.Mul(z, x, y)
	} else {
		multiplyLimbs(z, x, y)
	}
}

// square sets z to x².
func square(z, x *fp.Elt) {
	if hasWideProducts {
		fp.Sqr(z, x)
	} else {
		multiplyLimbs(z, x, x)
	}
}

// limbsOf needs a little-endian machine. In WebAssembly, encoding/binary would move a byte at a time.
func limbsOf(x *fp.Elt) *[8]uint32 { return (*[8]uint32)(unsafe.Pointer(x)) }

// multiplyLimbs is long multiplication. It has no loop, and addRow is inlined, so the sum stays in registers.
func multiplyLimbs(z, x, y *fp.Elt) {
	const mask = 1<<32 - 1
	a, b, product := limbsOf(x), limbsOf(y), limbsOf(z)
	var h0, h1, h2, h3, h4, h5, h6, h7 uint64 // the high limbs of the sum so far
	// addRow adds factor·y to those, and shifts the lowest out. A product plus two limbs just fits in t.
	addRow := func(factor uint64) (lowest uint64) {
		t := factor*uint64(b[0]) + h0
		lowest, t = t&mask, factor*uint64(b[1])+h1+t>>32
		h0, t = t&mask, factor*uint64(b[2])+h2+t>>32
		h1, t = t&mask, factor*uint64(b[3])+h3+t>>32
		h2, t = t&mask, factor*uint64(b[4])+h4+t>>32
		h3, t = t&mask, factor*uint64(b[5])+h5+t>>32
		h4, t = t&mask, factor*uint64(b[6])+h6+t>>32
		h5, t = t&mask, factor*uint64(b[7])+h7+t>>32
		h6, h7 = t&mask, t>>32
		return lowest
	}
	l0, l1, l2, l3 := addRow(uint64(a[0])), addRow(uint64(a[1])), addRow(uint64(a[2])), addRow(uint64(a[3]))
	l4, l5, l6, l7 := addRow(uint64(a[4])), addRow(uint64(a[5])), addRow(uint64(a[6])), addRow(uint64(a[7]))

	// In the field 2²⁵⁶ is 38, and 2²⁵⁵ is 19. The top limb is reduced first, so that it has room for the last carry.
	top := l7 + 38*h7
	t := l0 + 38*h0 + 19*(top>>31)
	product[0], t = uint32(t), l1+38*h1+t>>32
	product[1], t = uint32(t), l2+38*h2+t>>32
	product[2], t = uint32(t), l3+38*h3+t>>32
	product[3], t = uint32(t), l4+38*h4+t>>32
	product[4], t = uint32(t), l5+38*h5+t>>32
	product[5], t = uint32(t), l6+38*h6+t>>32
	product[6], product[7] = uint32(t), uint32(top%(1<<31)+t>>32)
}
