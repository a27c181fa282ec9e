// Package sketch finds the difference between two sets of chain tips, in
// space that follows the difference and not the sets.
//
// A sketch is a prefix of a rateless invertible Bloom lookup table (Yang,
// Gilad and Alizadeh, 2024): symbol i is the XOR of a pseudo-random share
// 1/(1+i/2) of the items. Subtracting one set's symbols from another's leaves
// the difference, which is peeled off an item at a time. XOR is safe here only
// because items are hashed under a Salt that no author knows.
package sketch

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// A Salt keys the hashes of one link, so that nobody off the link can craft
// operations that collide on it.
type Salt [4]uint64

// Hash reduces a key or an id to 64 bits.
func (s *Salt) Hash(b *[32]byte) uint64 {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) ^ s[i] }
	return fold(word(0), word(1)) + fold(word(2), word(3))
}

func fold(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return hi ^ lo
}

// An Item is one tip: the salted hashes of its author and id, and its seq.
type Item struct {
	Author, ID uint64
	Seq        uint32
}

// check must not be linear, or the XOR of several items would pass for one.
func (it Item) check() uint64 {
	return mix(mix(mix(it.Author)+it.ID) + uint64(it.Seq))
}

// mix is the SplitMix64 step.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A Symbol sums the items that map to it.
type Symbol struct {
	Item
	Check uint64
	Count int64
}

// A Sketch is the first symbols of a set.
type Sketch []Symbol

// Of makes a sketch of the given size.
func Of(items iter.Seq[Item], size int) Sketch {
	s := make(Sketch, size)
	for it := range items {
		s.add(it, 1, nil)
	}
	return s
}

// add adds or removes an item, and tells touched which symbols that changed.
func (s Sketch) add(it Item, sign int64, touched func(int)) {
	check := it.check()
	for i, random := 0.0, check; i < float64(len(s)); {
		sym := &s[int(i)]
		sym.Author ^= it.Author
		sym.ID ^= it.ID
		sym.Seq ^= it.Seq
		sym.Check ^= check
		sym.Count += sign
		if touched != nil {
			touched(int(i))
		}
		random = mix(random)
		i += max(1, math.Ceil((i+1.5)*(1<<16/math.Sqrt(float64(random>>32+1))-1)))
	}
}

// A Difference is the outcome of Subtract.
type Difference struct {
	Theirs, Ours []Item // only in the sketched set, and only in the local one
	Complete     bool
	// Estimate is the size of the difference, within about a third, even when
	// the sketch was too small to decode.
	Estimate int
}

// Subtract compares the sketched set with ours. It overwrites s. Its work is
// bounded by the sizes of s and ours, whatever s holds.
func (s Sketch) Subtract(ours iter.Seq[Item]) Difference {
	for it := range ours {
		s.add(it, -1, nil)
	}
	d := Difference{Estimate: s.estimate()}
	var pure []int
	consider := func(i int) {
		if s[i].isPure() {
			pure = append(pure, i)
		}
	}
	for i := range s {
		consider(i)
	}
	// Each honest item empties a symbol for good; a forged sketch could cycle.
	for len(pure) > 0 && len(d.Theirs)+len(d.Ours) < len(s) {
		sym := s[pure[len(pure)-1]]
		pure = pure[:len(pure)-1]
		if !sym.isPure() {
			continue
		}
		if sym.Count > 0 {
			d.Theirs = append(d.Theirs, sym.Item)
		} else {
			d.Ours = append(d.Ours, sym.Item)
		}
		s.add(sym.Item, -sym.Count, consider)
	}
	d.Complete = len(s) > 0 && s[0] == Symbol{} // every item maps to symbol 0
	return d
}

func (s *Symbol) isPure() bool { return (s.Count == 1 || s.Count == -1) && s.Check == s.check() }

// estimate uses the counts: each is a sum of independent ±1 draws, one for
// each differing item, so its variance grows with their number.
func (s Sketch) estimate() int {
	if len(s) < 2 {
		return 0
	}
	var sum float64
	for i := 1; i < len(s); i++ {
		share := 1 / (1 + float64(i)/2)
		deviation := float64(s[i].Count) - share*float64(s[0].Count)
		sum += deviation * deviation / (share * (1 - share))
	}
	return int(min(sum/float64(len(s)-1), math.MaxInt32))
}
