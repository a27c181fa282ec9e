package ring

import (
	"math/rand/v2"
	"testing"
)

func TestItemsKeepTheirNumbersAsTheRingGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r Ring[uint64]
	r.Reset(1000)
	for range 200 {
		for range random.IntN(1 << random.IntN(16)) {
			r.Push(r.End())
		}
		r.DropBefore(r.End() - uint64(r.Len()>>random.IntN(12)))
		for n := r.First(); n < r.End(); n++ {
			if *r.At(n) != n {
				t.Fatalf("item %d is %d", n, *r.At(n))
			}
		}
		for n := r.First() - 70; n != r.End()+2; n += min(1+random.Uint64N(50), r.End()+2-n) {
			for i, item := range r.Span(n, &[64]uint64{1, 2, 3}) {
				if at := n + uint64(i); r.Has(at) && item != at || !r.Has(at) && item != 0 {
					t.Fatalf("item %d is %d in a span", at, item)
				}
			}
		}
		if r.Has(r.First()-1) || r.Has(r.End()) {
			t.Fatal("it has an item beyond its ends")
		}
	}
	for r.Len() > 0 {
		r.Pop()
	}
	for range 4 {
		r.DropBefore(r.End() + 1)
	}
	if r.Len() != 0 || r.items.Len() > keptCapacity {
		t.Errorf("emptied, it has %d items and room for %d", r.Len(), r.items.Len())
	}
}

func TestARingGivesUpRoomThatItNoLongerUses(t *testing.T) {
	var r Ring[int]
	for i := range 20 * keptCapacity {
		r.Push(i)
		for i > keptCapacity/2 && r.Len() > 10 {
			if want := int(r.First()); r.Pop() != want {
				t.Fatalf("item %d has changed", want)
			}
		}
	}
	if r.items.Len() != leastLapCapacity {
		t.Errorf("10 items take the room of %d", r.items.Len())
	}
}

func TestALargeRingDoesNotDoubleForOneMoreItem(t *testing.T) {
	const length = 1<<16 + 1
	var r Ring[uint32]
	for range length {
		r.Push(0)
	}
	if r.items.Len() > length*5/4 {
		t.Errorf("%d items take the room of %d", length, r.items.Len())
	}
}
