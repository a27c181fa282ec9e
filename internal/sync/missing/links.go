package missing

import (
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// MaxLinks is how many links a replica can have at once.
const MaxLinks = limit.Links

// A Link numbers one of the links that are open, from 0. Numbers are used again.
type Link uint8

// Links is a set of links. The zero Links is empty. The methods spell out its three words, for speed.
type Links [MaxLinks / 64]uint64

// Add puts a link in the set.
func (s *Links) Add(l Link) { s[l/64] |= 1 << (l % 64) }

// Remove takes a link out of the set.
func (s *Links) Remove(l Link) { s[l/64] &^= 1 << (l % 64) }

// Has reports whether a link is in the set.
func (s Links) Has(l Link) bool { return s[l/64]&(1<<(l%64)) != 0 }

// Len is the number of links in the set.
func (s Links) Len() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2])
}

// Empty reports whether the set has no link.
func (s Links) Empty() bool { return s == Links{} }

// Within reports whether every link in s is in other.
func (s Links) Within(other Links) bool { return s[0]&^other[0]|s[1]&^other[1]|s[2]&^other[2] == 0 }

// Union is the links in either set.
func (s Links) Union(other Links) Links {
	return Links{s[0] | other[0], s[1] | other[1], s[2] | other[2]}
}
