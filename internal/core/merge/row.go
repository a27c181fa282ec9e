// Package merge folds the writes to one row, in any order, into the values that
// the row shows, and keeps that fold right as writes are cancelled and revived.
//
// A Row has numbered slots: one for its existence, two for its generations, and one
// for each foreign key and each column outside the key. Most are last-writer-wins
// registers, in which the live write with the greatest Stamp wins. Columns that
// share a cell need no special care, because validation makes every write set all
// of them or none. A counter is a slot that also takes additions. The generations,
// and the foreign keys inside the primary key, are max registers.
//
// reference.go has the rules by which foreign keys hide rows, counter.go those by which a
// counter starts afresh, anchor.go those by which verdicts move a write in the order,
// and edit.go those by which a writer stamps its changes.
//
// A Row remembers every write, live or not, in about ten bytes: the newest in
// the Row itself and the rest in immutable chunks (see history.go). Nothing here
// does I/O except through Archive and Log.
package merge

import (
	"cmp"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The slots that every row has.
const (
	// Existence is the slot that inserts set to Inserted and deletes to Deleted.
	Existence = iota
	// Generation is raised by inserts and deletes.
	Generation
	// PlainGeneration is raised by the same, except for inserts that have no cause.
	PlainGeneration
	// FirstSlot is the first that is free for columns and foreign keys.
	FirstSlot
)

// The values of the Existence slot.
var (
	Inserted = op.Int(1)
	Deleted  = op.Value{}
)

// A Stamp names a write and gives its place in the order of writes: by time,
// depth, the id of the operation at Pos, and Place within that operation.
// The zero Stamp names no write, and precedes all.
type Stamp struct {
	Time  int64
	Depth uint32
	Pos   bitmap.Pos
	Place int
}

// A rank is as much of the order as can be had without the log.
type rank struct {
	time  int64
	depth uint32
}

func (s Stamp) rank() rank { return rank{s.Time, s.Depth} }

func (a rank) compare(b rank) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return cmp.Compare(a.depth, b.depth)
}

// Compare orders writes.
func (s Stamp) Compare(t Stamp, log Log) int {
	switch c := s.rank().compare(t.rank()); {
	case c != 0:
		return c
	case s.Pos == t.Pos:
		return cmp.Compare(s.Place, t.Place)
	case s.Pos == 0 || t.Pos == 0:
		return cmp.Compare(s.Pos, t.Pos)
	}
	return log.ID(s.Pos).Compare(log.ID(t.Pos))
}

// After reports whether s follows t in the order of writes.
func (s Stamp) After(t Stamp, log Log) bool { return s.Compare(t, log) > 0 }

// An Item is what one write does to one slot.
type Item struct {
	Slot   int
	Effect Effect
	Value  op.Value
	// Cause, unless it is empty, must hold for a Raise to count.
	Cause Cause
}

// An Effect says how an Item's value combines with those of other writes.
type Effect uint8

const (
	// Set replaces what earlier writes made of the slot.
	Set Effect = iota
	// Add adds to a counter.
	Add
	// Raise makes the slot at least the value, which is positive. A slot that is raised
	// takes no other effect.
	Raise
	// Open goes with an Add by an insert that is no REPLACE. It has no value. See counter.go.
	Open
)

// AppendExistence appends what an insert or a delete does to the slots that every row has.
func AppendExistence(items []Item, verb op.Verb, generation uint32, cause Cause) []Item {
	existence := Item{Slot: Existence, Value: Inserted}
	if verb == op.Delete {
		existence.Value = Deleted
	}
	items = AppendRaise(append(items, existence), Generation, generation, cause)
	if verb == op.Delete || cause != "" {
		items = AppendRaise(items, PlainGeneration, generation, cause)
	}
	return items
}

// AppendRaise appends an item that raises a slot, unless the generation is 0.
func AppendRaise(items []Item, slot int, generation uint32, cause Cause) []Item {
	if generation == 0 {
		return items
	}
	return append(items, Item{Slot: slot, Effect: Raise, Value: op.Int(int64(generation)), Cause: cause})
}

// A Log answers questions about the operations that a Row's writes came from.
type Log interface {
	ID(bitmap.Pos) op.ID
	// Live must agree with what the Row was told by Apply and Cancel. For an operation
	// in a cause, it must not change without a call to Reconsider.
	Live(bitmap.Pos) bool
	// Value is what a write set a slot to.
	Value(write Stamp, slot int) (op.Value, error)
}

// A Row is the merge state of one row. The zero Row has had no writes.
type Row struct {
	// Shown says whether the row is in its table.
	Shown bool

	slots []slot

	// These are explained in anchor.go.
	ceiling  int64 // the greatest of any write, live or not
	anchored int64 // the greatest ceiling of a write that has anchors, or 0
	index    *anchorIndex

	// These are as in Known.
	held       uint32
	referenced uint64

	// These are set between a change and Resolve.
	reordered    bool // the times of writes that have anchors may have changed
	endingsMoved bool // the writes that count for the plain generation may have changed

	tail  []byte // the newest history entries
	last  Stamp  // of the newest entry; zero if there is none at all
	chunk Chunk  // the newest chunk
}

type slot struct {
	winner Stamp // the greatest live write that sets the slot
	value  op.Value

	counted bool  // there has been an addition
	sum     int64 // of all live additions, so that losing the only recount needs no walk
	after   int64 // of those that follow winner, or if fresh is set, of those from birth on

	// These are explained in counter.go.
	ending, birth Stamp
	fresh         bool // birth follows winner

	raised bool // it is a max register, and winner is a write of the greatest value
	nulled bool // see Row.Nulled

	trails [3]trail // of sets, of additions or raises, and of openings

	// Between a change and Resolve:
	lost      bool // the winner was cancelled
	moved     bool // the winner or the birth changed, so after is out of date
	opened    bool // an opening was applied or cancelled
	birthLost bool // it was the birth, or precedes it
}

func (r *Row) slot(i int) *slot {
	for len(r.slots) <= i {
		r.slots = append(r.slots, slot{})
	}
	return &r.slots[i]
}

// Exists reports whether the greatest live insert or delete is an insert.
func (r *Row) Exists() bool { return r.Value(Existence, Deleted) == Inserted }

// Winner is the greatest live write that sets the slot, or zero.
func (r *Row) Winner(slot int) Stamp {
	if slot >= len(r.slots) {
		return Stamp{}
	}
	return r.slots[slot].winner
}

// Value is what the slot shows, given what it holds before any write.
func (r *Row) Value(slot int, initial op.Value) op.Value {
	if slot >= len(r.slots) {
		return initial
	}
	s, v := &r.slots[slot], initial
	switch {
	case s.fresh:
		v = op.Int(0)
	case s.winner.Pos != 0:
		v = s.value
	}
	if s.after != 0 {
		v = op.Int(v.Int() + s.after)
	}
	return v
}

// Apply gives effect to a recorded write, new or revived, which has its signed time. Call Resolve before
// reading or encoding the row.
func (r *Row) Apply(write Stamp, items []Item, log Log) {
	r.reordered, r.index = r.reordered || r.mayReorder(write), nil
	for _, it := range items {
		s := r.slot(it.Slot)
		switch {
		case it.Effect == Add:
			s.add(write, it.Value.Int(), log)
		case it.Effect == Raise:
			s.raise(write, it, log)
			r.endingsMoved = r.endingsMoved || it.Slot == PlainGeneration
		case it.Effect == Open:
			s.noteOpening(write, log)
		case write.After(s.winner, log):
			s.winner, s.value, s.moved = write, it.Value, true
		}
	}
}

// Cancel undoes Apply. Call Resolve before reading or encoding the row.
func (r *Row) Cancel(write Stamp, items []Item, log Log) {
	r.reordered, r.index = r.reordered || r.mayReorder(write), nil
	for _, it := range items {
		s := r.slot(it.Slot)
		switch {
		case it.Effect == Add:
			s.add(write, -it.Value.Int(), log)
		case it.Effect == Open:
			s.noteOpening(write, log)
		case write == s.winner:
			s.lost, s.moved = true, true
		}
		r.endingsMoved = r.endingsMoved || it.Slot == PlainGeneration
	}
}

// Reconsider says that the verdict has changed on an operation in the cause of one of the
// row's writes. Call Resolve before reading or encoding the row.
func (r *Row) Reconsider() {
	r.endingsMoved = true
	for i := range r.slots {
		r.slots[i].lost = r.slots[i].lost || r.slots[i].raised
	}
}

func (s *slot) raise(write Stamp, it Item, log Log) {
	if it.Value.Int() > s.value.Int() && it.Cause.Holds(log) {
		s.winner, s.value = write, it.Value
	}
}

// Resolve finds new winners for the slots that lost theirs, and totals the
// counters whose recount changed. It reads only the history of those slots, and
// only back to their winners.
func (r *Row) Resolve(a Archive, log Log) error {
	if r.reordered {
		r.reorder()
	}
	for i := range r.slots {
		s := &r.slots[i]
		if s.lost {
			if err := r.elect(i, a, log); err != nil {
				return err
			}
		}
		if s.counted && (s.opened || r.endingsMoved) {
			if err := r.findBirth(i, a, log); err != nil {
				return err
			}
		}
		if s.moved && s.counted {
			if err := r.total(i, a, log); err != nil {
				return err
			}
		}
		s.lost, s.moved, s.opened, s.birthLost = false, false, false, false
	}
	r.endingsMoved = false
	return nil
}

func (r *Row) elect(slot int, a Archive, log Log) error {
	s := &r.slots[slot]
	former, formerValue := s.winner, s.value
	s.winner, s.value = Stamp{}, op.Value{}
	if s.raised {
		return r.walk(a, log, laneOf(slot, Raise), &Stamp{}, func(write Stamp, it Item) {
			if log.Live(write.Pos) {
				s.raise(write, it, log)
			}
		})
	}
	err := r.walk(a, log, laneOf(slot, Set), &s.winner, func(write Stamp, _ Item) {
		if log.Live(write.Pos) && write.After(s.winner, log) {
			s.winner = write
		}
	})
	switch {
	case err != nil || s.winner.Pos == 0:
	case s.winner.isSame(former):
		s.value = formerValue
	default:
		s.value, err = log.Value(s.winner, slot)
	}
	return err
}
