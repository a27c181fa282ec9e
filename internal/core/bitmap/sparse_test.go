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
