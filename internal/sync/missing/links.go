package missing

import (
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// MaxLinks is how many links a replica can have at once.
const MaxLinks = limit.Links

// A Link numbers one of the links that are open, from 0. Numbers are used again, the least first.
type Link uint16

// lowLinks is how many links a set holds in place. Only a hub has more.
const lowLinks = 3 * 64

// Links is a set of links. The zero Links is empty. A copy shares memory with its original, so Clone one that either side will change.
// A replica has two for each recent operation, so the links that few replicas have take no room until they are used.
type Links struct {
	_   [0]func() // Compare with Equal.
	low [lowLinks / 64]uint64
	// high is nil if the set has no link from lowLinks on.
	high *highLinks
}

type highLinks [(MaxLinks - lowLinks + 63) / 64]uint64

// Clone returns a set that changes apart from s.
func (s Links) Clone() Links {
	if s.high != nil {
		s.high = new(*s.high)
	}
	return s
}

// Add puts a link in the set.
func (s *Links) Add(l Link) {
	if l < lowLinks {
		s.low[l/64] |= 1 << (l % 64)
		return
	}
	if s.high == nil {
		s.high = new(highLinks)
	}
	s.high[(l-lowLinks)/64] |= 1 << (l % 64)
}

// Remove takes a link out of the set.
func (s *Links) Remove(l Link) {
	if l < lowLinks {
		s.low[l/64] &^= 1 << (l % 64)
	} else if s.Has(l) {
		word := &s.high[(l-lowLinks)/64]
		if *word &^= 1 << (l % 64); *word == 0 && *s.high == (highLinks{}) {
			s.high = nil
		}
	}
}

// Has reports whether a link is in the set.
func (s Links) Has(l Link) bool {
	if l < lowLinks {
		return s.low[l/64]&(1<<(l%64)) != 0
	}
	return s.high != nil && s.high[(l-lowLinks)/64]&(1<<(l%64)) != 0
}

// Len is the number of links in the set.
func (s Links) Len() int {
	n := bits.OnesCount64(s.low[0]) + bits.OnesCount64(s.low[1]) + bits.OnesCount64(s.low[2])
	if s.high != nil {
		for _, word := range s.high {
			n += bits.OnesCount64(word)
		}
	}
	return n
}

// Empty reports whether the set has no link.
func (s Links) Empty() bool { return s.low[0]|s.low[1]|s.low[2] == 0 && s.high == nil }

// Equal reports whether two sets have the same links.
func (s Links) Equal(other Links) bool { return s.Within(other) && other.Within(s) }

// Within reports whether every link in s is in other.
func (s Links) Within(other Links) bool {
	isLowWithin := s.low[0]&^other.low[0]|s.low[1]&^other.low[1]|s.low[2]&^other.low[2] == 0
	return isLowWithin && (s.high == nil || s.high.within(other.high))
}

func (h *highLinks) within(other *highLinks) bool {
	if other == nil {
		return false
	}
	for i, word := range h {
		if word&^other[i] != 0 {
			return false
		}
	}
	return true
}

// Union is a new set, of the links in either.
func (s Links) Union(other Links) Links {
	if s.high == nil {
		s, other = other, s
	}
	s = s.Clone()
	s.low = [...]uint64{s.low[0] | other.low[0], s.low[1] | other.low[1], s.low[2] | other.low[2]}
	if other.high != nil {
		for i, word := range other.high {
			s.high[i] |= word
		}
	}
	return s
}
