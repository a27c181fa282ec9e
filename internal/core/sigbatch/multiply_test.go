package sigbatch

import (
	"math/rand/v2"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// runsOfBits has long runs of ones and of zeros, which make carries go far.
func runsOfBits(random *rand.Rand) (e fp.Elt) {
	bit, rarity := byte(random.IntN(2)), 1<<random.IntN(10)
	for place := range 8 * len(e) {
		if random.IntN(rarity+1) == 0 {
			bit ^= 1
		}
		e[place/8] |= bit << (place % 8)
	}
	return e
}

func TestLimbsMultiplyAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range 100_000 {
		x, y := runsOfBits(random), runsOfBits(random)
		var product, squared fp.Elt
		fp.Mul(&product, &x, &y)
		fp.Sqr(&squared, &x)
		ourProduct, ourSquare := x, x
		multiplyLimbs(&ourProduct, &ourProduct, &y)
		multiplyLimbs(&ourSquare, &ourSquare, &ourSquare)
		if !equal(&ourProduct, &product) || !equal(&ourSquare, &squared) {
			t.Fatalf("%x times %x gave %x, and its square %x", x, y, ourProduct, ourSquare)
		}
	}
}

func BenchmarkMultiply(b *testing.B) {
	for name, multiply := range map[string]func(z, x, y *fp.Elt){"library": fp.Mul, "limbs": multiplyLimbs} {
		b.Run(name, func(b *testing.B) {
			x := curveD
			for b.Loop() {
				multiply(&x, &x, &baseY)
			}
		})
	}
}
