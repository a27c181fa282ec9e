package history

import (
	"slices"
	"sort"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A waiting operation is admitted, and not saved yet.
type waiting struct {
	// A child that is chosen or held reads these fields, so they share a cache line.
	index    Index
	admitted time.Time
	pos      Pos // where it is staged in the log, or zero

	chosen        bool  // the next Stage appends it, as it does all its ancestors
	held          bool  // the frontier had no room for it
	hasPagedChild bool  // so it is no head
	tip           int32 // 1 more than its place in choice.tips, or zero

	Entry
	prev    Index // zero if Seq is 1
	below   Index // see recentChains
	parents bitmap.Sparse[Index]
	op      op.Verified
	valid   ledger.Valid
	size    int // the memory that all this takes
	// paging is set once it is paged out. It then has no parents here, and no op until it is staged: see paging.go.
	paging paging
}

// spareWaiting has zero records, which may have room for parents.
var spareWaiting = sync.Pool{New: func() any { return new(waiting) }}

// recycle is for a record that nothing will use again.
func (w *waiting) recycle() {
	const mostKeptWords = 64 // since sizeOf does not count unused room
	room := w.parents[:0]
	if cap(room) > mostKeptWords {
		room = nil
	}
	*w = waiting{parents: room}
	spareWaiting.Put(w)
}

// weight is how many small operations would take as long to show.
func (w *waiting) weight() int {
	if w.isPagedOut() {
		return 1
	}
	return 1 + w.op.Op().Bulk()
}

func (w *waiting) isInRoot() bool { return w.isPagedOut() || w.op.Op().Partition == schema.Root }

// A window holds the waiting operations by Index.
type window struct {
	base  Index      // every operation up to here is saved
	slots []*waiting // for the Indexes after base; nil if saved. The first is never nil
	// byID has the waiting operations up to indexed. Few are ever sought by id, so find extends it.
	byID    flat.Map[op.ID, Index]
	indexed Index

	count, bytes int // of the waiting operations
	paged        int // those of them that are paged out

	// Each is in one of these.
	unstaged []*waiting // those that go to the log when they are due, by Index
	costly   []*costly  // those that wait for StageCostly, by Index
	staged   []*waiting // those that are in the log, by Pos
	// rolledBack is set when a failed save has undone what the verdicts of the unstaged
	// operations rest on. They must then be checked again, and staged in order.
	rolledBack bool
	// holding is set while operations that are due wait for room in the frontier.
	holding bool
	choice
}

func newWindow(base Index) window { return window{base: base} }

func (w *window) end() Index { return w.base + Index(len(w.slots)) }

// at returns nil unless the operation at i is waiting.
func (w *window) at(i Index) *waiting {
	if slot := uint64(i - w.base - 1); slot < uint64(len(w.slots)) {
		return w.slots[slot]
	}
	return nil
}

func (w *window) all(yield func(*waiting) bool) {
	for _, o := range w.slots {
		if o != nil && !yield(o) {
			return
		}
	}
}

// unlogged yields the waiting operations that are not staged, each after its parents.
func (w *window) unlogged(yield func(*waiting) bool) {
	for _, o := range w.unstaged {
		if !yield(o) {
			return
		}
	}
	for _, c := range w.costly {
		if !yield(c.waiting) {
			return
		}
	}
}

// find is the Index of the waiting operation with that id, or zero.
func (w *window) find(id op.ID) Index {
	for w.indexed = max(w.indexed, w.base); w.indexed < w.end(); {
		w.indexed++
		if o := w.at(w.indexed); o != nil {
			w.byID.Set(o.ID, o.index)
		}
	}
	i, _ := w.byID.Get(id)
	return i
}

// isFuller reports whether the window has reached 1/divisor of a limit.
func (w *window) isFuller(divisor int) bool {
	ops, bytes := limit.WindowOps/divisor, limit.WindowBytes/divisor
	if w.holding {
		ops, bytes = limit.HeldOps/divisor, bytes*limit.HoldingFactor
	}
	if len(w.costly) > 0 { // The slots of all that have been saved since it came are still there.
		return w.count >= ops || w.bytes >= bytes
	}
	return len(w.slots) >= ops || w.bytes >= bytes
}

// add puts an operation at the end. Its index must be the next.
func (w *window) add(o *waiting) {
	w.slots = append(w.slots, o)
	w.count++
	w.bytes += o.size
}

// resize notes how much memory an operation now takes.
func (w *window) resize(o *waiting, size int) {
	w.bytes += size - o.size
	o.size = size
}

// unstagedAfter is the unstaged operations that came after i.
func (w *window) unstagedAfter(i Index) []*waiting {
	return w.unstaged[sort.Search(len(w.unstaged), func(n int) bool { return w.unstaged[n].index > i }):]
}

// forgetStaged takes operations out of the unstaged ones, in whose order they are. They may be a prefix of that very slice.
func (w *window) forgetStaged(ops []*waiting) {
	w.unstaged = slices.DeleteFunc(w.unstaged, func(o *waiting) bool {
		if len(ops) == 0 || o != ops[0] {
			return false
		}
		w.dropTip(o)
		ops = ops[1:]
		return true
	})
	if len(w.unstaged) == 0 {
		w.queue = w.queue[:0]
	}
}

// noteStaged puts an operation among the staged ones. Its place is nearly always the last, but
// the ledger may have made a proof itself, before the window's copy had its turn.
func (w *window) noteStaged(o *waiting) {
	at := len(w.staged)
	for at > 0 && w.staged[at-1].pos > o.pos {
		at--
	}
	w.staged = slices.Insert(w.staged, at, o)
}

// addSaved gives the next Index to an operation that is saved already.
func (w *window) addSaved() Index {
	if len(w.slots) == 0 {
		w.base++
	} else {
		w.slots = append(w.slots, nil)
	}
	return w.end()
}

// remove lets go of an operation that is saved.
func (w *window) remove(o *waiting) {
	w.slots[o.index-w.base-1] = nil
	if o.index <= w.indexed {
		w.byID.Delete(o.ID)
	}
	w.count--
	w.bytes -= o.size
	if o.isPagedOut() {
		w.paged--
	}
	for len(w.slots) > 0 && w.slots[0] == nil {
		w.slots = w.slots[1:]
		w.base++
	}
}

// sizeOf estimates the memory of a waiting operation. Decoded row changes can take twenty
// times as much as their encoding.
func sizeOf(o *op.Op, parents bitmap.Sparse[Index]) int {
	const fixed, perChange, perValue = 800, 128, 48
	size := fixed + 2*len(o.Rest()) + len(o.Parents)*len(o.ID) + bitmap.WordBytes*len(parents)
	rows, _ := o.Body.(op.Rows)
	for i := range rows {
		size += perChange + perValue*(len(rows[i].Key)+len(rows[i].Sets))
	}
	return size
}
