package flat

import "testing"

func TestAResizedRingKeepsItsLastItems(t *testing.T) {
	r, next, kept := NewRing[uint64](5, 4), uint64(5), uint64(0)
	for _, most := range []uint64{4, 32, 8, 8, 2} {
		kept = min(kept, most)
		if first := r.Resize(int(most)); first != next-kept {
			t.Fatalf("the series begins at %d, want %d", first, next-kept)
		}
		for range 11 {
			*r.Reach(next) = next
			next, kept = next+1, min(kept+1, most)
			for number := range next {
				if item := r.At(number); (item != nil) != (number >= next-kept) || item != nil && *item != number {
					t.Fatalf("item %d is wrong, with %d kept before %d", number, kept, next)
				}
			}
		}
	}
}
