package history

import (
	"iter"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A waiting operation is admitted, not saved yet, and all in memory. One that is paged out has a pagedOp instead.
type waiting struct {
	index    Index
	admitted time.Time
	pos      Pos // where it is staged in the log, or zero

	Entry
	prev    Index // zero if Seq is 1
	below   Index // see recentChains
	parents bitmap.Sparse[Index]
	op      op.Verified
	valid   ledger.Valid
	size    int // the memory that all this takes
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
func (w *waiting) weight() int { return 1 + w.op.Op().Bulk() }

func (w *waiting) partition() string { return w.op.Op().Partition }

// A window holds the operations that are admitted and not saved, by Index.
type window struct {
	base Index // every operation up to here is saved
	// slots is for the Indexes after base. A slot is nil if its operation is saved, which the first never is.
	slots []*waiting
	// marks has an item for each word of the slots, from the word with the number firstWord.
	marks     []marks
	firstWord uint64
	paged     pagedOps
	// byID has the operations up to indexed. Few are ever sought by id, so find extends it.
	byID    flat.Map[op.ID, Index]
	indexed Index

	count, bytes int // of the operations, and of those among them that are not paged out

	// Each operation is in one of these.
	unstaged int        // how many go to the log when they are due: see marks
	costly   []*costly  // those that wait for StageCostly, by Index
	staged   []*waiting // those that are in the log, by Pos
	// rolledBack is set when a failed save has undone what the verdicts of the unstaged
	// operations rest on. They must then be checked again, and staged in order.
	rolledBack bool
	// holding is set while operations that are due wait for room in the frontier.
	holding bool
	choice
}

// pagedOut fills the slot of an operation that is paged out.
var pagedOut = new(waiting)

// marks has a bit for each of the 64 operations of one word of a set of parents. A backlog's operations name
// parents all over the window, and would miss the processor's caches with each if these were fields of its record.
type marks struct {
	inGroup  uint64 // it is not in the root
	unstaged uint64
	chosen   uint64 // it is unstaged, and the next Stage appends it, as it does all its ancestors
	held     uint64 // it is unstaged, and the frontier had no room for it
	covered  uint64 // a child in its own partition has been held
}

// tips is the held operations that are not chosen, and that no other held operation of their partition names.
func (m *marks) tips() uint64 { return m.held &^ m.chosen &^ m.covered }

// beside is the operations that are in a partition, given that they are parents of an operation in that partition.
func (m *marks) beside(partition string) uint64 {
	if partition == schema.Root {
		return ^m.inGroup
	}
	return m.inGroup
}

func bitOf(i Index) uint64 { return 1 << (i % 64) }

// noMarks are those of the operations outside the window. Nothing may change them.
var noMarks marks

// marksOf returns the marks of the word that has i.
func (w *window) marksOf(i Index) *marks {
	if n := wordOf(i) - w.firstWord; n < uint64(len(w.marks)) {
		return &w.marks[n]
	}
	return &noMarks
}

func newWindow(base Index) window { return window{base: base} }

func (w *window) end() Index { return w.base + Index(len(w.slots)) }

func (w *window) slot(i Index) *waiting {
	if slot := uint64(i - w.base - 1); slot < uint64(len(w.slots)) {
		return w.slots[slot]
	}
	return nil
}

// has reports whether the operation at i is in the window.
func (w *window) has(i Index) bool { return w.slot(i) != nil }

// at returns nil unless the operation at i is in the window, and is not paged out.
func (w *window) at(i Index) *waiting {
	if o := w.slot(i); o != pagedOut {
		return o
	}
	return nil
}

// pagedAt returns nil unless the operation at i is paged out. The result is valid until the window changes.
func (w *window) pagedAt(i Index) *pagedOp {
	if w.slot(i) != pagedOut {
		return nil
	}
	return w.paged.at(i)
}

// idOf takes an operation that is in the window.
func (w *window) idOf(i Index) op.ID {
	if o := w.at(i); o != nil {
		return o.ID
	}
	return w.paged.at(i).id
}

// admittedAt takes an operation that is in the window.
func (w *window) admittedAt(i Index) time.Time {
	if o := w.at(i); o != nil {
		return o.admitted
	}
	return w.paged.epoch.Add(w.paged.at(i).admitted)
}

// partitionOf takes an operation that is in the window.
func (w *window) partitionOf(i Index) string {
	if o := w.at(i); o != nil {
		return o.partition()
	}
	return w.paged.rulings.Partition(&w.paged.at(i).ruling)
}

// weightOf takes an operation that is in the window.
func (w *window) weightOf(i Index) int {
	if o := w.at(i); o != nil {
		return o.weight()
	}
	return 1
}

// resident yields the operations that are not paged out.
func (w *window) resident(yield func(*waiting) bool) {
	for _, o := range w.slots {
		if o != nil && o != pagedOut && !yield(o) {
			return
		}
	}
}

// unlogged yields the resident operations that are not staged, each after its parents.
func (w *window) unlogged(yield func(*waiting) bool) {
	for o := range w.resident {
		if o.pos == 0 && !yield(o) {
			return
		}
	}
}

// unstagedAfter yields the unstaged operations that came after i, ascending.
func (w *window) unstagedAfter(i Index) iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for next := max(i, w.base) + 1; next <= w.end(); next = next&^63 + 64 {
			word := bitmap.Word[Index]{First: next &^ 63}
			for left := w.marksOf(next).unstaged &^ (bitOf(next) - 1); left != 0; left &= left - 1 {
				if !yield(lowest(word, left)) {
					return
				}
			}
		}
	}
}

// firstUnstaged is zero if there is none.
func (w *window) firstUnstaged() Index {
	for i := range w.unstagedAfter(0) {
		return i
	}
	return 0
}

func (w *window) isUnstaged(i Index) bool { return w.marksOf(i).unstaged&bitOf(i) != 0 }

func (w *window) isChosen(i Index) bool { return w.marksOf(i).chosen&bitOf(i) != 0 }

// find is the Index of the operation in the window with that id, or zero.
func (w *window) find(id op.ID) Index {
	for w.indexed = max(w.indexed, w.base); w.indexed < w.end(); {
		w.indexed++
		if w.has(w.indexed) {
			w.byID.Set(w.idOf(w.indexed), w.indexed)
		}
	}
	i, _ := w.byID.Get(id)
	return i
}

// memory is about how many bytes the window takes.
func (w *window) memory() int { return w.bytes + w.paged.bytes() }

// isFuller reports whether the window has reached 1/divisor of a limit.
func (w *window) isFuller(divisor int) bool {
	ops, bytes := limit.WindowOps/divisor, limit.WindowBytes/divisor
	if w.holding || w.paged.count > 0 {
		ops, bytes = limit.HeldOps/divisor, bytes*limit.HoldingFactor
	}
	if len(w.costly) > 0 { // The slots of all that have been saved since it came are still there.
		return w.count >= ops || w.memory() >= bytes
	}
	return len(w.slots) >= ops || w.memory() >= bytes
}

// add puts an operation at the end. Its index must be the next.
func (w *window) add(o *waiting) {
	if len(w.slots) == 0 {
		w.marks, w.firstWord = w.marks[:0], wordOf(o.index)
	}
	for w.firstWord+uint64(len(w.marks)) <= wordOf(o.index) {
		w.marks = append(w.marks, marks{})
	}
	if o.partition() != schema.Root {
		w.marksOf(o.index).inGroup |= bitOf(o.index)
	}
	w.slots = append(w.slots, o)
	w.count++
	w.bytes += o.size
}

// release puts an operation among the unstaged ones.
func (w *window) release(o *waiting) {
	w.marksOf(o.index).unstaged |= bitOf(o.index)
	w.unstaged++
}

// noteStaged puts an operation among the staged ones. Its place is nearly always the last, but
// the ledger may have made a proof itself, before the window's copy had its turn.
func (w *window) noteStaged(o *waiting) {
	if w.isUnstaged(o.index) {
		w.dropTip(o.index, o.partition())
		m, bit := w.marksOf(o.index), bitOf(o.index)
		m.unstaged, m.chosen, m.held = m.unstaged&^bit, m.chosen&^bit, m.held&^bit
		w.unstaged--
	}
	at := len(w.staged)
	for at > 0 && w.staged[at-1].pos > o.pos {
		at--
	}
	w.staged = slices.Insert(w.staged, at, o)
}

// unstageAll makes every operation an unstaged one, of which nothing has been decided.
func (w *window) unstageAll() {
	w.staged, w.costly, w.unstaged, w.choice = nil, nil, 0, choice{}
	for n := range w.marks {
		w.marks[n] = marks{inGroup: w.marks[n].inGroup}
	}
	for n, o := range w.slots {
		if o == nil {
			continue
		}
		if o != pagedOut {
			o.pos = 0
		}
		i := w.base + 1 + Index(n)
		w.marksOf(i).unstaged |= bitOf(i)
		w.unstaged++
	}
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
	for len(w.slots) > 0 && w.slots[0] == nil {
		w.slots = w.slots[1:]
		w.base++
	}
	for len(w.marks) > 1 && w.firstWord < wordOf(w.base) {
		w.marks, w.firstWord = w.marks[1:], w.firstWord+1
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
