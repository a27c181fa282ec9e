package sigbatch

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A Hint spares the square root that finds the x of a signature's R, which is a quarter of the signature's cost.
// The curve's equation confirms that x, so a wrong hint changes no verdict. Zero means none.
//
// Every element of the field is a fraction a/b of numbers half its size, and a hint is that b for v·x.
// Since x² = u/v, a² is b²·u·v. That is below the prime, so a is its root as a whole number.
type Hint [16]byte

// Set makes h the hint of a signature, by half of Euclid's algorithm.
func (h *Hint) Set(sig *[64]byte) {
	var nonce compressed
	nonce.set((*[32]byte)(sig[:32]))
	decompress([]*compressed{&nonce})
	multiply(&nonce.x, &nonce.x, &nonce.v)
	fp.Modp(&nonce.x)

	a, lastA := wholeNumber(nonce.x), wholeNumber(fp.P())
	b, lastB := big.NewInt(1), new(big.Int)
	var quotient, product big.Int
	for a.BitLen() >= 8*len(h) {
		quotient.QuoRem(lastA, a, lastA)
		lastB.Add(lastB, product.Mul(&quotient, b))
		a, lastA, b, lastB = lastA, a, lastB, b
	}
	slices.Reverse(b.FillBytes(h[:]))
}

func wholeNumber(e fp.Elt) *big.Int {
	slices.Reverse(e[:])
	return new(big.Int).SetBytes(e[:])
}

// Fits reports whether h is a hint of a signature.
func (h *Hint) Fits(sig *[64]byte) bool {
	var nonce compressed
	nonce.set((*[32]byte)(sig[:32]))
	_, _, fits := h.fraction(&nonce)
	return fits
}

// fraction gives the x of a point as a fraction, if the hint fits. The denominator is then not zero, as v never is.
func (h *Hint) fraction(c *compressed) (numerator, denominator fp.Elt, fits bool) {
	if *h == (Hint{}) {
		return numerator, denominator, false
	}
	var b, squared fp.Elt
	copy(b[:], h[:])
	multiply(&denominator, &b, &c.v)
	multiply(&squared, &b, &c.u)
	multiply(&squared, &squared, &denominator)
	numerator, fits = wholeRoot(&squared)
	return numerator, denominator, fits
}

// wholeRoot nears a square's root from below, and gains 47 bits with each step.
func wholeRoot(squared *fp.Elt) (root fp.Elt, isWhole bool) {
	const mostSteps, margin = 5, 1 - 0x1p-48
	lacking := roughly(*squared)
	goal, reached := math.Sqrt(lacking), 0.0
	for steps := 0; lacking != 0 && steps < mostSteps; steps++ {
		gain := max(lacking/(goal+reached)*margin, 1)
		if gain > goal {
			return root, false // The last step has passed the root.
		}
		var step, rest fp.Elt
		_, exponent := math.Frexp(gain)
		zeroBytes := max(exponent-56, 0) / 8
		binary.LittleEndian.PutUint64(step[zeroBytes:], uint64(math.Ldexp(gain, -8*zeroBytes)))
		fp.Add(&root, &root, &step)
		square(&rest, &root)
		fp.Sub(&rest, squared, &rest)
		lacking, reached = roughly(rest), reached+gain
	}
	return root, lacking == 0
}

func roughly(e fp.Elt) (value float64) {
	fp.Modp(&e)
	for at := len(e) - 4; at >= 0; at -= 4 {
		value = value*0x1p32 + float64(binary.LittleEndian.Uint32(e[at:]))
	}
	return value
}
