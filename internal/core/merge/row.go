// Package merge folds the writes to one row, in any order, into the values that
// the row shows, and keeps that fold right as writes are cancelled and revived.
//
// A Row has numbered slots: five for its inserts and deletes, and one for each foreign
// key and each column outside the key. Most are last-writer-wins registers, in which the
// live write with the greatest Stamp wins. Columns that share a cell need no special care,
// because validation makes every write set all of them or none. A counter is a slot that
// takes recounts and additions. The inserts, and the foreign keys inside the primary key,
// are sets, which only the history holds.
//
// lives.go has the rules by which a key that is used again keeps its rows apart, ending.go those by
// which a row ends, reference.go those by which foreign keys hide rows, counter.go those by which a
// counter starts afresh, and anchor.go those by which verdicts move a write in the order.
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
	// deletes is set by deletes alone.
	deletes
	// retypings has a note of each insert that has a cause, and inserts of each other one.
	retypings
	inserts
	// sources has a note of each insert that has a source.
	sources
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
	Note   string // if the effect is Note
	// IsBlank says that the item is of a cell which its insert leaves blank. A Row passes over such an item.
	IsBlank bool

	lives recordedLives // of its write, if the item comes from the history
}

// An Effect says how an Item's value combines with those of other writes.
type Effect uint8

const (
	// Set replaces what earlier writes made of the slot.
	Set Effect = iota
	// Add adds to a counter.
	Add
	// Recount is Set for a counter.
	Recount
	// Note adds a string to a set.
	Note
)

// A Log answers questions about the operations that a Row's writes came from.
type Log interface {
	ID(bitmap.Pos) op.ID
	// Live must agree with what the Row was told by Apply and Cancel.
	Live(bitmap.Pos) bool
	// Counts is Live for the additions and recounts in a slot. It is false of a settlement whose other values count without that counter.
	Counts(p bitmap.Pos, slot int) bool
	// IsInVain reports whether a change that has anchors is no write, whatever the verdict on its operation. The history then
	// passes over the change, though other anchors may still name it. The answer must agree with Apply and Cancel, as Live's must.
	IsInVain(Stamp) bool
	// IsJudgedLive is Live, but is also true of a live settlement that does not count. Anchors and causes go by it, or they
	// could make a settlement bear on itself. For an operation in a cause, it must not change without a call to Reconsider.
	IsJudgedLive(bitmap.Pos) bool
	Origin(bitmap.Pos) op.Origin
	// Value is what a write set a slot to.
	Value(write Stamp, slot int) (op.Value, error)
	// Constrains reports whether a slot is one by which a row can be hidden, in a write's own catalog.
	Constrains(write Stamp, slot int) bool
}

// A Row is the merge state of one row. The zero Row has had no writes.
type Row struct {
	// Shown says whether the row is in its table.
	Shown bool
	// Parted has the lives that partings hide. The caller works those out.
	Parted op.Lives

	slots []slot

	// These are explained in anchor.go.
	ceiling       int64 // the greatest of any write, live or not
	anchored      int64 // the greatest ceiling of a write that has anchors, or 0
	index         *anchorIndex
	anchoredDepth uint32 // the greatest depth of a write that has an anchor on an author, or 0
	authors       *authorIndex

	// These say what has been recorded, live or not. Most rows have had neither, and need no walk.
	reused   bool // a delete, an insert of a key that had been used, or an update that may be of another row
	replaced bool // a REPLACE
	movedIn  bool // an insert that has a source
	bonded   bool // a tie or a parting

	// These are explained in lives.go.
	first      op.Life  // the life of the first write that was recorded
	firstAsSet op.Lives // empty until it is needed
	divided    bool     // an insert of another life has been recorded
	unjoined   bool     // the members and the slots of columns are out of date
	united     bool     // every life is a member, and the row takes every write
	members    []member // of a divided row that is not united, in ascending order of their names
	hasOthers  bool     // some present life is no member
	hasOrphans bool     // since the members were last chosen, a write that bears on a value has named none of them
	entered    Stamp    // the last of the members' inserts

	birth      Stamp  // see counter.go; it is kept only while the row has a counter
	endedReach uint32 // no write that is deeper is ended by an insert

	// These have the operations in causes that came after the inserts which name them.
	arrived     []bitmap.Pos
	arrivedByID map[op.ID]bitmap.Pos // nil until it is needed

	// These are set between a change and Resolve.
	reordered  bool // the times of writes that have anchors may have changed
	endedMoved bool // the writes that inserts end may have changed
	birthMoved bool // so may the birth
	// newcomers has the members that takeInsert has added.
	newcomers map[op.Life]*member

	shift Shift // since the row was decoded

	tail   []byte // the newest history entries
	trails []byte // each lane that has entries in a chunk, with its trail. Few writes read these, so they stay encoded
	last   Stamp  // of the newest entry; zero if there is none at all
	chunk  Chunk  // the newest chunk
}

type slot struct {
	winner Stamp // the greatest live write that sets the slot
	value  op.Value
	// isElided says that value has been left out, since the row was deleted. The log still has it.
	isElided bool

	counted bool  // it is a counter, and has been added to or recounted
	sum     int64 // of all live additions, so that losing the only recount needs no walk
	after   int64 // of those that follow winner, or if fresh is set, of those from birth on

	// fresh says that winner is void. For a counter, the row's birth follows it. For any other
	// slot, an insert does whose writer had not heard of that column.
	fresh    bool
	nulled   bool // see Row.Nulled
	outlasts bool // see Row.OutlastsInsert

	// Between a change and Resolve:
	lost  bool // the winner was cancelled
	moved bool // the winner changed, so after or outlasts is out of date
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
	case s.fresh && s.counted:
		v = op.Int(0)
	case s.winner.Pos != 0 && !s.fresh:
		v = s.value
	}
	if s.after != 0 {
		v = op.Int(v.Int() + s.after)
	}
	return v
}

// Apply gives effect to a recorded write, new or revived, which has its signed time. Call Resolve before
// reading or encoding the row.
func (r *Row) Apply(write Stamp, lives op.Lives, items []Item, log Log) {
	r.change(write, lives, items, false, log)
}

// Cancel undoes Apply. Call Resolve before reading or encoding the row.
func (r *Row) Cancel(write Stamp, lives op.Lives, items []Item, log Log) {
	r.change(write, lives, items, true, log)
}

func (r *Row) change(write Stamp, lives op.Lives, items []Item, isCancelled bool, log Log) {
	r.reordered, r.index, r.authors = r.reordered || r.mayReorder(write), nil, nil
	isTaken := r.surelyTakes(write, lives, log)
	for _, it := range items {
		if it.isInsert() || it.isDelete() {
			r.noteExistence(write, lives, it, isCancelled, log)
			isTaken = r.surelyTakes(write, lives, log) // Its life may have become a member.
		} else if it.Slot == sources {
			r.noteSource()
		}
		switch s := r.slot(it.Slot); {
		case it.IsBlank:
		case !isTaken && it.Slot >= FirstSlot: // Only the history says whether the row takes it.
			s.lost, s.moved, s.counted = true, true, s.counted || it.Effect.hasAmount()
		case it.Effect.hasAmount():
			r.count(write, it, isCancelled, log)
		case it.Effect != Set:
		case isCancelled:
			s.lost = s.lost || write == s.winner
		case write.After(s.winner, log):
			s.winner, s.value, s.isElided = write, it.Value, false
			s.outlasts, s.moved = false, s.moved || r.divided && it.Slot >= FirstSlot
		}
	}
}

// Resolve finds new winners for the slots that lost theirs, and totals the
// counters whose recount changed. It reads only the history of those slots, and
// only back to their winners. Of a row that NeedsJoin, it finds only whether that exists.
func (r *Row) Resolve(a Archive, log Log) error {
	if r.reordered {
		r.reorder()
	}
	if r.newcomers != nil {
		r.listNewcomers()
	}
	return r.resolve(&sieve{row: r, archive: a, log: log})
}

func (r *Row) resolve(sieve *sieve) (err error) {
	hasNoValues := r.divided && (r.unjoined || !r.united && len(r.members) == 0)
	for i := 0; i < len(r.slots) && err == nil; i++ {
		s := &r.slots[i]
		if needsValue := s.lost || s.isElided && r.Exists(); needsValue && !s.counted && (i < FirstSlot || !hasNoValues) {
			err = r.elect(i, sieve)
		}
	}
	if err == nil && !hasNoValues && r.HasSeveralMembers() {
		err = r.fillBlanks(sieve.archive, sieve.log)
	}
	r.resetUnknownColumns(sieve.log)
	switch {
	case err != nil || hasNoValues:
	case r.divided:
		err = r.resolveMembersCounters(sieve)
	default:
		err = r.resolveCounters(sieve.archive, sieve.log)
	}
	for i := range r.slots {
		r.slots[i].lost, r.slots[i].moved = false, false
	}
	r.endedMoved, r.birthMoved = false, false
	if !r.Exists() && r.first != op.OldLife { // The history of a deleted row of rules 1 shows its winners.
		r.elide()
	}
	return cmp.Or(err, sieve.err)
}

// longestKeptValue is the most bytes of a value that the state of a deleted row keeps.
const longestKeptValue = 128

func (r *Row) elide() {
	for i := FirstSlot; i < len(r.slots); i++ {
		if s := &r.slots[i]; len(s.value.Text()) > longestKeptValue {
			s.value, s.isElided = op.Value{}, true
		}
	}
}

// resetUnknownColumns voids the values that the row's last insert follows. These are in columns
// that the insert left blank, or that were added concurrently.
func (r *Row) resetUnknownColumns(log Log) {
	exists, inserted := r.Exists(), r.LastInsert()
	for i := FirstSlot; i < len(r.slots); i++ {
		if s := &r.slots[i]; !s.counted {
			s.fresh = exists && s.winner.Pos != 0 && !s.outlasts && inserted.After(s.winner, log)
		}
	}
}

func (r *Row) elect(slot int, sieve *sieve) error {
	s, a, log := &r.slots[slot], sieve.archive, sieve.log
	former, formerValue, wasElided := s.winner, s.value, s.isElided
	s.winner, s.value, s.isElided, s.outlasts = Stamp{}, op.Value{}, false, false
	var floor Stamp
	if slot >= FirstSlot {
		floor = sieve.floor(Set)
	}
	err := r.walk(a, log, laneOf(slot, Set), &floor, func(write Stamp, it Item) {
		if log.Live(write.Pos) && write.After(s.winner, log) && (slot < FirstSlot || sieve.takes(write, it)) {
			s.winner, floor = write, write
		}
	})
	switch {
	case err != nil || s.winner.Pos == 0:
	case s.winner.isSame(former) && !wasElided:
		s.value = formerValue
	default:
		s.value, err = log.Value(s.winner, slot)
	}
	return err
}
