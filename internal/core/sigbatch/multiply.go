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

// multiplyLimbs needs a little-endian machine. In WebAssembly, encoding/binary would move a byte at a time.
func multiplyLimbs(z, x, y *fp.Elt) {
	const m = 1<<32 - 1
	a, b, out := (*[8]uint32)(unsafe.Pointer(x)), (*[8]uint32)(unsafe.Pointer(y)), (*[8]uint32)(unsafe.Pointer(z))
	var low [8]uint64
	var c0, c1, c2, c3, c4, c5, c6, c7 uint64
	_, _ = a[0], b[0]
	{
		f := uint64(a[0])
		t := f*uint64(b[0]) + c0
		low[0], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[1])
		t := f*uint64(b[0]) + c0
		low[1], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[2])
		t := f*uint64(b[0]) + c0
		low[2], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[3])
		t := f*uint64(b[0]) + c0
		low[3], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[4])
		t := f*uint64(b[0]) + c0
		low[4], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[5])
		t := f*uint64(b[0]) + c0
		low[5], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[6])
		t := f*uint64(b[0]) + c0
		low[6], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	{
		f := uint64(a[7])
		t := f*uint64(b[0]) + c0
		low[7], t = t&m, f*uint64(b[1])+c1+t>>32
		c0, t = t&m, f*uint64(b[2])+c2+t>>32
		c1, t = t&m, f*uint64(b[3])+c3+t>>32
		c2, t = t&m, f*uint64(b[4])+c4+t>>32
		c3, t = t&m, f*uint64(b[5])+c5+t>>32
		c4, t = t&m, f*uint64(b[6])+c6+t>>32
		c5, t = t&m, f*uint64(b[7])+c7+t>>32
		c6, c7 = t&m, t>>32
	}
	top := low[7] + 38*c7
	t := low[0] + 38*c0 + 19*(top>>31)
	out[0], t = uint32(t), low[1]+38*c1+t>>32
	out[1], t = uint32(t), low[2]+38*c2+t>>32
	out[2], t = uint32(t), low[3]+38*c3+t>>32
	out[3], t = uint32(t), low[4]+38*c4+t>>32
	out[4], t = uint32(t), low[5]+38*c5+t>>32
	out[5], t = uint32(t), low[6]+38*c6+t>>32
	out[6], out[7] = uint32(t), uint32(top%(1<<31)+t>>32)
}
