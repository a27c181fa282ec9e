// Package merge folds the writes to one row, in any order, into the values that
// the row shows, and keeps that fold right as writes are cancelled and revived.
//
// A Row has numbered slots: one for its existence and one for each column
// outside the key. In each, the live write with the greatest Stamp wins. Columns
// that share a cell need no special care, because validation makes every write
// set all of them or none. A counter is a slot that also takes additions.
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

// Existence is the slot that inserts set to Inserted and deletes to Deleted.
const Existence = 0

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
	Slot  int
	Add   bool // add Value to the counter, instead of setting it
	Value op.Value
}

// A Log answers questions about the operations that a Row's writes came from.
type Log interface {
	ID(bitmap.Pos) op.ID
	// Live must agree with what the Row was told by Apply and Cancel.
	Live(bitmap.Pos) bool
	// Value is what a write set a slot to.
	Value(write Stamp, slot int) (op.Value, error)
}

// A Row is the merge state of one row. The zero Row has had no writes.
type Row struct {
	// Shown is the caller's, and is stored with the rest.
	Shown bool

	latest int64 // the greatest time of any write
	slots  []slot

	tail  []byte // the newest history entries
	last  Stamp  // of the newest entry; zero if there is none at all
	chunk Chunk  // the newest chunk
}

type slot struct {
	winner Stamp // the greatest live write that sets the slot
	value  op.Value

	counted bool  // there has been an addition
	sum     int64 // of all live additions, so that losing the only recount needs no walk
	after   int64 // of those that follow winner

	trails [2]trail // of sets and of additions

	// Between a change and Resolve:
	lost  bool // the winner was cancelled
	moved bool // the winner changed, so after is out of date
}

func (r *Row) slot(i int) *slot {
	for len(r.slots) <= i {
		r.slots = append(r.slots, slot{})
	}
	return &r.slots[i]
}

// Written reports whether the row has had any write, even a cancelled one.
func (r *Row) Written() bool { return r.last.Pos != 0 }

// Latest is the greatest time of any write, even a cancelled one.
func (r *Row) Latest() int64 { return r.latest }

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
	if s.winner.Pos != 0 {
		v = s.value
	}
	if s.after != 0 {
		v = op.Int(v.Int() + s.after)
	}
	return v
}

// Apply gives effect to a recorded write, new or revived. Call Resolve before
// reading or encoding the row.
func (r *Row) Apply(write Stamp, items []Item, log Log) {
	for _, it := range items {
		s := r.slot(it.Slot)
		if it.Add {
			s.add(write, it.Value.Int(), log)
		} else if write.After(s.winner, log) {
			s.winner, s.value, s.moved = write, it.Value, true
		}
	}
}

// Cancel undoes Apply. Call Resolve before reading or encoding the row.
func (r *Row) Cancel(write Stamp, items []Item, log Log) {
	for _, it := range items {
		s := r.slot(it.Slot)
		if it.Add {
			s.add(write, -it.Value.Int(), log)
		} else if write == s.winner {
			s.lost, s.moved = true, true
		}
	}
}

func (s *slot) add(write Stamp, amount int64, log Log) {
	s.counted = true
	s.sum += amount
	if write.After(s.winner, log) {
		s.after += amount
	}
}

// Resolve finds new winners for the slots that lost theirs, and totals the
// counters whose recount changed. It reads only the history of those slots, and
// only back to their winners.
func (r *Row) Resolve(a Archive, log Log) error {
	for i := range r.slots {
		s := &r.slots[i]
		if s.lost {
			if err := r.elect(i, a, log); err != nil {
				return err
			}
		}
		if s.moved && s.counted {
			if err := r.total(i, a, log); err != nil {
				return err
			}
		}
		s.lost, s.moved = false, false
	}
	return nil
}

func (r *Row) elect(slot int, a Archive, log Log) error {
	s := &r.slots[slot]
	s.winner, s.value = Stamp{}, op.Value{}
	err := r.walk(a, laneOf(slot, false), &s.winner, func(write Stamp, _ int64) {
		if log.Live(write.Pos) && write.After(s.winner, log) {
			s.winner = write
		}
	})
	if err == nil && s.winner.Pos != 0 {
		s.value, err = log.Value(s.winner, slot)
	}
	return err
}

func (r *Row) total(slot int, a Archive, log Log) error {
	s := &r.slots[slot]
	if s.winner.Pos == 0 {
		s.after = s.sum
		return nil
	}
	s.after = 0
	return r.walk(a, laneOf(slot, true), &s.winner, func(write Stamp, amount int64) {
		if write.After(s.winner, log) && log.Live(write.Pos) {
			s.after += amount
		}
	})
}
