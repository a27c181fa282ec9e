package bitmap

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASorterSortsNumbersNearAndFar(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter Sorter[Pos]
	for range 2000 {
		end := 1 + Pos(random.Uint64N(1<<random.IntN(40)))
		numbers := make([]Pos, random.IntN(500))
		for i := range numbers {
			reach := min(uint64(end), 1<<random.IntN(20))
			numbers[i] = end - 1 - Pos(random.Uint64N(reach))
		}
		set := sorter.Sort(numbers, end)
		want := slices.Compact(slices.Sorted(slices.Values(numbers)))
		if got := set.AppendTo(nil); !slices.Equal(got, want) {
			t.Fatalf("below %d: got %v, want %v", end, got, want)
		}
	}
}

func TestASorterTakesRunsThatAreNear(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter Sorter[Pos]
	for range 2000 {
		end := 64 + Pos(random.Uint64N(1<<random.IntN(40)))
		var want []Pos
		sorter.Begin(end)
		for range 5 {
			first, run := end-64-Pos(random.Uint64N(min(uint64(end-63), 1<<random.IntN(18)))), random.Uint64()
			if sorter.AddRun(first, run) {
				want = Sparse[Pos]{}.AppendBits(first, run).AppendTo(want)
			} else if end-first < 1<<15 {
				t.Fatalf("below %d, the run at %d is not taken", end, first)
			}
		}
		slices.Sort(want)
		if got := sorter.Finish().AppendTo(nil); !slices.Equal(got, slices.Compact(want)) {
			t.Fatalf("below %d: got %v, want %v", end, got, want)
		}
	}
}
