package flat

import (
	"hash/maphash"
	"iter"
)

// seed is secret, so that a peer cannot choose keys that collide. No result depends on it.
var seed = maphash.MakeSeed()

// Hash is the hash of a key, for an Index.
func Hash[K comparable](key K) uint32 { return uint32(maphash.Comparable(seed, key)) }

// An Index finds numbered items by the hashes of their keys. The items and their keys stay with
// the caller, who compares them, so it takes about 13 bytes for each. The zero Index is empty.
type Index struct {
	slots Array[slot] // open addressing with linear probing; the length is a power of two
	count int
}

type slot struct {
	hash uint32
	item uint32 // 1 more than its number; zero if the slot is free
}

// Len is the number of items.
func (x *Index) Len() int { return x.count }

// Candidates yields the items that have a hash, in no particular order. The loop must not change the index.
func (x *Index) Candidates(hash uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		mask := x.slots.Len() - 1
		for i := int(hash); mask > 0; i++ {
			s := x.slots.Get(i & mask)
			if s.item == 0 || s.hash == hash && !yield(int(s.item-1)) {
				return
			}
		}
	}
}

// Add adds an item, whose number must be below 2^32 − 1.
func (x *Index) Add(hash uint32, item int) {
	if 4*x.count >= 3*x.slots.Len() {
		x.resize(max(2*x.slots.Len(), 8))
	}
	x.place(slot{hash, uint32(item) + 1})
	x.count++
}

func (x *Index) place(s slot) {
	mask := x.slots.Len() - 1
	i := int(s.hash) & mask
	for x.slots.Get(i).item != 0 {
		i = (i + 1) & mask
	}
	x.slots.Set(i, s)
}

// Remove removes an item, which must have been added with that hash.
func (x *Index) Remove(hash uint32, item int) {
	mask := x.slots.Len() - 1
	hole := int(hash) & mask
	for x.slots.Get(hole) != (slot{hash, uint32(item) + 1}) {
		if x.slots.Get(hole).item == 0 {
			panic("flat: removing an item that is not in the index")
		}
		hole = (hole + 1) & mask
	}

	// A search stops at a free slot, so each later item whose search passes the hole moves into it.
	for i := (hole + 1) & mask; x.slots.Get(i).item != 0; i = (i + 1) & mask {
		s := x.slots.Get(i)
		if (i-int(s.hash))&mask >= (i-hole)&mask {
			x.slots.Set(hole, s)
			hole = i
		}
	}
	x.slots.Set(hole, slot{})
	x.count--
	if x.slots.Len() > keptItems && x.count < x.slots.Len()/16 {
		x.resize(x.slots.Len() / 4)
	}
}

func (x *Index) resize(length int) {
	old := x.slots
	x.slots = Make[slot](length)
	for i := range old.Len() {
		if s := old.Get(i); s.item != 0 {
			x.place(s)
		}
	}
}

// Clone returns a copy that shares nothing.
func (x *Index) Clone() Index { return Index{x.slots.Clone(), x.count} }
