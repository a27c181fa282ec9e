package oplog

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
)

// A headSet is the set of heads, in which adding or covering one is O(1).
type headSet struct {
	// recent and older are the words of a bitmap with a bit for each position. Older lacks those that are zero.
	recent  flat.Ring[uint64]
	older   map[uint64]uint64
	count   int
	list    []Pos // ascending: the heads, and some that no longer are
	covered []Pos // since the last commit
}

const recentHeadWords = 1 << 12

// newHeadSet takes the ascending heads of a log of some length.
func newHeadSet(heads []Pos, length Pos) headSet {
	h := headSet{recent: flat.NewRing[uint64](uint64(length/64), recentHeadWords), older: map[uint64]uint64{}}
	h.recent.Reach(uint64(length / 64))
	for _, p := range heads {
		h.add(p)
	}
	return h
}

func (h *headSet) wordOf(p Pos) uint64 {
	if word := h.recent.At(uint64(p / 64)); word != nil {
		return *word
	}
	return h.older[uint64(p/64)]
}

func (h *headSet) has(p Pos) bool { return h.wordOf(p)&(1<<(p%64)) != 0 }

func (h *headSet) flip(p Pos) {
	number, flipped := uint64(p/64), h.wordOf(p)^1<<(p%64)
	switch word := h.recent.At(number); {
	case word != nil:
		*word = flipped
	case flipped != 0:
		h.older[number] = flipped
	default:
		delete(h.older, number)
	}
}

// addLast adds the log's last operation.
func (h *headSet) addLast(p Pos) {
	if number := uint64(p / 64); h.recent.At(number) == nil {
		if leaving := h.recent.At(number - recentHeadWords); leaving != nil && *leaving != 0 {
			h.older[number-recentHeadWords] = *leaving
		}
		h.recent.Reach(number)
	}
	h.add(p)
}

// add takes an operation that is no head.
func (h *headSet) add(p Pos) {
	h.flip(p)
	h.list = append(h.list, p)
	h.count++
}

func (h *headSet) remove(p Pos) {
	if h.has(p) {
		h.flip(p)
		h.count--
	}
}

func (h *headSet) appendAmong(heads []Pos, set bitmap.Sparse[Pos]) []Pos {
	for _, word := range set {
		for found := word.Bits & h.wordOf(word.First); found != 0; found &= found - 1 {
			heads = append(heads, word.First+Pos(bits.TrailingZeros64(found)))
		}
	}
	return heads
}

// cover removes those of an operation's parents that are heads.
func (h *headSet) cover(parents bitmap.Sparse[Pos]) {
	earlier := len(h.covered)
	h.covered = h.appendAmong(h.covered, parents)
	for _, p := range h.covered[earlier:] {
		h.remove(p)
	}
}

func (h *headSet) all() []Pos {
	if len(h.list) > h.count {
		h.list = slices.DeleteFunc(h.list, func(p Pos) bool { return !h.has(p) })
	}
	return h.list
}

func (h *headSet) commit() {
	h.covered = h.covered[:0]
	if len(h.list) > 2*h.count {
		h.all()
	}
}

func (h *headSet) rollback(saved Pos) {
	for _, p := range above(h.list, saved) {
		h.remove(p)
	}
	h.all()
	for _, p := range h.covered {
		if p <= saved {
			h.add(p)
		}
	}
	slices.Sort(h.list)
	h.covered = h.covered[:0]
}
