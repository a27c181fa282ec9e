package history

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Heads lists the operations that have no child in their own partition, ascending. It goes through
// the whole window, which is largest when the replica is behind, so it takes parents a word at a time.
// It reads no page, so it may also list a head of the log whose only children are paged out.
func (h *History) Heads() []Index {
	var candidates []Index
	for _, p := range h.heads {
		candidates = append(candidates, h.order.indexOf(p))
	}
	for i := h.window.base + 1; i <= h.Len(); i++ {
		if h.window.has(i) && h.window.marksOf(i).covered&bitOf(i) == 0 {
			candidates = append(candidates, i)
		}
	}
	heads := h.sorter.Sort(candidates, h.Len()+1)
	for w := range h.window.resident {
		h.dropParents(heads, w)
	}
	return heads.AppendTo(nil)
}

// dropParents takes out of a set the parents that a waiting operation has in its own partition.
func (h *History) dropParents(set bitmap.Sparse[Index], w *waiting) {
	for _, word := range w.parents {
		if len(set) > 0 && set[0].First < word.First {
			next, _ := slices.BinarySearchFunc(set, word.First, func(other bitmap.Word[Index], first Index) int { return cmp.Compare(other.First, first) })
			set = set[next:]
		}
		if len(set) == 0 || set[0].First != word.First {
			continue
		}
		named := word.Bits & set[0].Bits
		for left := named; left != 0 && h.ledger.Partitioned(); left &= left - 1 {
			if h.PartitionOf(h.Entry(lowest(word, left)).Author) != w.op.Op().Partition {
				named &^= left & -left
			}
		}
		set[0].Bits &^= named
		set = set[1:]
	}
}

// SavedHeads gives the heads of each partition as of the last save, the latest last.
func (h *History) SavedHeads() map[string][]op.ID {
	heads := map[string][]op.ID{}
	for head := range h.log.DescribeHeads(h.heads) {
		heads[head.Partition] = append(heads[head.Partition], head.ID)
	}
	return heads
}
