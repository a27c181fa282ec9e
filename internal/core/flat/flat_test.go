package flat

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"
)

func TestAMapAgreesWithGos(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var ours, clone Map[uint64, uint64]
	var cloned map[uint64]uint64
	want := map[uint64]uint64{}
	for round, setPercent := range []int{90, 1, 50, 0} {
		for range 200_000 {
			key, value := rng.Uint64N(30_000), rng.Uint64()
			before, had := want[key]
			if got, found := ours.Get(key); got != before || found != had {
				t.Fatalf("key %d has %d, %v; want %d, %v", key, got, found, before, had)
			}
			var old uint64
			if rng.IntN(100) < setPercent {
				old, want[key] = ours.Set(key, value), value
			} else {
				old = ours.Delete(key)
				delete(want, key)
			}
			if old != before {
				t.Fatalf("key %d had %d, want %d", key, old, before)
			}
		}
		if ours.Len() != len(want) || !maps.Equal(maps.Collect(ours.All()), want) || !maps.Equal(maps.Collect(clone.All()), cloned) {
			t.Fatalf("the entries are wrong after round %d", round)
		}
		clone, cloned = ours.Clone(), maps.Clone(want)
	}
	for key := range ours.Keys() {
		ours.Delete(key)
	}
	if ours.Len() != 0 || cap(ours.entries.items) > keptItems || ours.index.slots.Len() > keptItems {
		t.Errorf("an emptied map has %d entries, room for %d, and %d slots", ours.Len(), cap(ours.entries.items), ours.index.slots.Len())
	}
}

func TestAnIndexKeepsItemsWhoseHashesCollide(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	hashOf := func(item int) uint32 { return uint32(item%7 - 3) } // These straddle the end of the slots.
	var x Index
	held := map[int]bool{}
	for range 5000 {
		item := rng.IntN(60)
		if held[item] {
			x.Remove(hashOf(item), item)
		} else {
			x.Add(hashOf(item), item)
		}
		held[item] = !held[item]
		for other := range 60 {
			if slices.Contains(slices.Collect(x.Candidates(hashOf(other))), other) != held[other] {
				t.Fatalf("item %d is found: %v", other, !held[other])
			}
		}
	}
}

func TestOnlyItemsWithoutPointersLeaveTheHeap(t *testing.T) {
	type nested struct {
		Numbers [2]uint32
		Texts   [1]struct{ Text string }
	}
	if Make[nested](leastMapped).mapping != nil || Make[*int](leastMapped).mapping != nil || Make[[]byte](leastMapped).mapping != nil {
		t.Error("the collector would not see these pointers")
	}
	if hasPointers(reflect.TypeFor[struct{ incomparable [0]func() }]()) {
		t.Error("an empty array counts as a pointer")
	}
}

func TestAMappingLastsAsLongAsAnyCopyOfItsArray(t *testing.T) {
	const length = 1 << 20
	grown := Make[uint64](length)
	if grown.mapping == nil {
		t.Skip("this build keeps every array in the heap")
	}
	grown.Set(7, 8)
	snapshot := grown
	grown.Append(9)
	awaitMapped(t, 3*8*length)
	if snapshot.Get(7) != 8 || grown.Get(7) != 8 || grown.Get(length) != 9 {
		t.Error("growing lost an item")
	}
	awaitMapped(t, 0)
}

func TestDroppedMappingsBringOnACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if Make[byte](leastMapped).mapping == nil {
		t.Skip("this build keeps every array in the heap")
	}
	awaitMapped(t, 0)
	for range 4000 {
		before := mapped.Load()
		Make[byte](1 << 20)
		time.Sleep(time.Millisecond)
		if mapped.Load() <= before {
			return
		}
	}
	t.Errorf("%d bytes are mapped, and no array has any of them", mapped.Load())
}

func awaitMapped(t *testing.T, want int64) {
	t.Helper()
	for range 1000 {
		runtime.GC()
		time.Sleep(10 * time.Millisecond)
		if mapped.Load() == want {
			return
		}
	}
	t.Fatalf("%d bytes are mapped, want %d", mapped.Load(), want)
}

func TestARingKeepsTheLastItems(t *testing.T) {
	const first, most = 1000, 8
	r := NewRing[uint64](first, most)
	for last := uint64(first); last < first+3*most; last++ {
		*r.Reach(last) += last
		for number := uint64(first - most); number < last+most; number++ {
			isKept := first <= number && number <= last && last-number < most
			if item := r.At(number); isKept != (item != nil) || isKept && *item != number {
				t.Fatalf("after item %d, item %d is wrong", last, number)
			}
		}
	}
}

func TestWarmingFindsTheValuesOfAMap(t *testing.T) {
	var m Map[int, uint32]
	hashes := []uint32{Hash(1)}
	valueOf := func(_ int, value *uint32) uint32 { return *value }
	m.Warm(hashes, valueOf)
	m.Set(1, 10)
	m.Set(2, 20)
	hashes = append(hashes, Hash(2), Hash(3), Hash(1))
	m.Warm(hashes[1:], valueOf)
	if want := []uint32{NoItem, 20, NoItem, 10}; !slices.Equal(hashes, want) {
		t.Errorf("got %v, want %v", hashes, want)
	}
}
