package ranges

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/sketch"
)

func randomTips(r *rand.Rand, n int) []sketch.Item {
	items := make([]sketch.Item, n)
	for i := range items {
		items[i] = sketch.Item{Author: r.Uint64(), ID: r.Uint64(), Seq: 1 + r.Uint32N(300)}
	}
	return items
}

func sameSet(a, b []sketch.Item) bool {
	byID := func(x, y sketch.Item) int { return cmp.Compare(x.ID, y.ID) }
	return slices.Equal(slices.SortedFunc(slices.Values(a), byID), slices.SortedFunc(slices.Values(b), byID))
}

func TestFindsTheDifference(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, n := range [][3]int{{0, 0, 0}, {0, 500, 0}, {0, 0, 500}, {5000, 0, 0}, {5000, 1, 0}, {5000, 300, 2000}} {
		shared, theirs, ours := randomTips(r, n[0]), randomTips(r, n[1]), randomTips(r, n[2])
		for i := range len(theirs) / 2 { // one author with many branches
			theirs[i].Author = theirs[0].Author
		}
		_, d := byRanges(Shape{16, 16})(slices.Concat(shared, theirs), slices.Concat(shared, ours))
		if !sameSet(d.Theirs, theirs) || !sameSet(d.Ours, ours) {
			t.Errorf("%v: found %d and %d", n, len(d.Theirs), len(d.Ours))
		}
	}
}

func FuzzDecode(f *testing.F) {
	set := NewSet(slices.Values(randomTips(rand.New(rand.NewPCG(1, 1)), 100)), Shape{4, 4})
	f.Add(Encode(set.Open()))
	f.Add(Encode(set.Answer([]Range{{High: keyEnd / 9, Kind: Wanted}})))
	f.Fuzz(func(t *testing.T, b []byte) {
		if in, err := Decode(b); err == nil {
			decoded(set.Answer(in))
			decoded(set.Compare(in, new(sketch.Difference)))
		}
	})
}
