package sketch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomItems(r *rand.Rand, n int) []Item {
	items := make([]Item, n)
	for i := range items {
		items[i] = Item{r.Uint64(), r.Uint64(), r.Uint32N(1000)}
	}
	return items
}

func sameSet(a, b []Item) bool {
	byID := func(x, y Item) int { return cmp.Compare(x.ID, y.ID) }
	return slices.Equal(slices.SortedFunc(slices.Values(a), byID), slices.SortedFunc(slices.Values(b), byID))
}

func TestSubtractFindsTheDifference(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	shared := randomItems(r, 5000)
	for _, n := range []int{0, 1, 10, 200, 2000} {
		theirs, ours := randomItems(r, n), randomItems(r, n/2)
		s := Of(slices.Values(slices.Concat(shared, theirs)), 64+3*n)
		d := s.Subtract(slices.Values(slices.Concat(shared, ours)))
		if !d.Complete || !sameSet(d.Theirs, theirs) || !sameSet(d.Ours, ours) {
			t.Errorf("%d and %d differing: complete %v, found %d and %d", n, n/2, d.Complete, len(d.Theirs), len(d.Ours))
		}
	}
}

func TestSmallSketchEstimatesWhatItCannotDecode(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for _, n := range []int{300, 3000, 30_000} {
		d := Of(slices.Values(randomItems(r, n)), 64).Subtract(slices.Values(randomItems(r, n)))
		if d.Complete || d.Estimate < n || d.Estimate > 4*n {
			t.Errorf("%d differing: complete %v, estimate %d", 2*n, d.Complete, d.Estimate)
		}
	}
}

// An item present in only some of its symbols is peeled, reappears with the
// other sign, and would be peeled for ever.
func TestForgedSketchEnds(t *testing.T) {
	s := Of(slices.Values([]Item{{1, 2, 3}}), 64)
	s[0] = Symbol{}
	if d := s.Subtract(slices.Values([]Item{})); len(d.Theirs)+len(d.Ours) > 64 {
		t.Errorf("peeled %d items from 64 symbols", len(d.Theirs)+len(d.Ours))
	}
}
