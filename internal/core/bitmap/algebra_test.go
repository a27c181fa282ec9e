package bitmap

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomWords has chunks that are empty, full and mixed.
func randomWords(rng *rand.Rand) (words []uint64) {
	for range rng.IntN(5) {
		kind := rng.IntN(3)
		for range chunkWords {
			words = append(words, []uint64{0, math.MaxUint64, rng.Uint64()}[kind])
		}
	}
	return append(words, rng.Uint64())
}

func TestAlgebra(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	has := func(words []uint64, p Pos) bool { return int(p/64) < len(words) && words[p/64]>>(p%64)&1 == 1 }
	for range 100 {
		x, y := randomWords(rng), randomWords(rng)
		a, b := FromBits(x), FromBits(y)
		check := func(name string, got Set, in func(a, b bool) bool) {
			var want []Pos
			for p := range Pos(5 * chunkSize) {
				if in(has(x, p), has(y, p)) {
					want = append(want, p)
				}
			}
			if got.Len() != len(want) || !slices.Equal(slices.Collect(got.All()), want) {
				t.Fatalf("%s is wrong, with %d positions for %d", name, got.Len(), len(want))
			}
			got.With(nil, want) // which must leave shared chunks alone
		}
		check("Union", a.Union(b), func(a, b bool) bool { return a || b })
		check("Intersect", a.Intersect(b), func(a, b bool) bool { return a && b })
		check("Minus", a.Minus(b), func(a, b bool) bool { return a && !b })
		check("FromBits", a, func(a, _ bool) bool { return a })
	}
}

func TestLongRunsShareTheirMemory(t *testing.T) {
	words := slices.Repeat([]uint64{math.MaxUint64}, 1000*chunkWords)
	if n := testing.AllocsPerRun(1, func() { FromBits(words) }); n > 20 {
		t.Fatalf("%v allocations for 1,000 full chunks", n)
	}
}
