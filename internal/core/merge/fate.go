package merge

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Write is one change to a key, as the history has it. Its Sets have no values.
type Write struct {
	Stamp
	Verb  op.Verb
	Items []Item // of its columns and foreign keys

	lives op.Lives
}

// Writes lists the key's live writes in order. It reads the whole history.
func (c *Census) Writes() ([]Write, error) {
	c.complete()
	writes, err := c.row.Writes(c.archive, c.log, EveryWrite)
	return slices.DeleteFunc(writes, func(w Write) bool { return !c.log.Live(w.Pos) }), cmp.Or(err, c.err)
}

// A WriteFilter picks writes by what they do. It runs before a write's anchors have been weighed, and so is not told the write's time.
// It must not keep the items.
type WriteFilter func(verb op.Verb, items []Item) bool

// EveryWrite is the WriteFilter that leaves out nothing.
func EveryWrite(op.Verb, []Item) bool { return true }

// Writes lists in order the key's writes that pass a filter, the cancelled ones too. It reads the whole history,
// but keeps only those writes, since a busy row has millions.
func (r *Row) Writes(a Archive, log Log, passes WriteFilter) ([]Write, error) {
	var recorded []entry
	var writes []Write
	var w Write // the one that is being read, if its Pos is set
	var anchors []op.Anchor
	finish := func() {
		if w.Pos != 0 && passes(w.Verb, w.Items) {
			recorded = append(recorded, entry{w.Stamp, slices.Clone(anchors)})
			writes = append(writes, Write{Verb: w.Verb, Items: append([]Item(nil), w.Items...), lives: w.lives})
		}
	}
	err := r.scanAll(a, func(e *entry) {
		finish()
		w, anchors = Write{Stamp: e.Stamp, Verb: op.Update, Items: w.Items[:0]}, append(anchors[:0], e.anchors...)
	}, func(it Item) {
		w.lives = r.livesOf(it)
		switch {
		case it.isInsert():
			w.Verb = op.Insert
		case it.isDelete():
			w.Verb = op.Delete
		case it.Slot >= FirstSlot:
			w.Items = append(w.Items, it)
		}
	})
	finish()
	placed := writes[:0]
	for i, w := range writes {
		if recorded[i].isInVain(log) {
			continue
		}
		var failure error
		w.Stamp, failure = r.place(&recorded[i], a, log)
		placed, err = append(placed, w), cmp.Or(err, failure)
	}
	slices.SortFunc(placed, func(x, y Write) int { return x.Compare(y.Stamp, log) })
	return placed, err
}

// membersTake reports whether one of the row's members has one item of a write that names those lives.
func (c *Census) membersTake(write Stamp, named op.Lives, it Item) bool {
	for life := range c.hostsOf(write, named, it) {
		if c.row.IsMember(life.Name) && c.counts(life, write, it) {
			return true
		}
	}
	return false
}

// VoidAdditions finds the live writes whose additions to a counter the row does not take.
func (r *Row) VoidAdditions(a Archive, log Log) (map[Stamp]bool, error) {
	void := map[Stamp]bool{}
	if !r.divided && !r.reused && !r.movedIn {
		return void, nil
	}
	c, err := r.censusSince(Stamp{}, a, log)
	if err == nil {
		err = c.findBirths()
	}
	for i := FirstSlot; i < len(r.slots) && err == nil; i++ {
		err = r.walk(a, log, laneOf(i, Add), &r.birth, func(write Stamp, it Item) {
			isVoid := Covers(c.ended, write, log) || c.repeats[write]
			if r.divided {
				isVoid = log.Live(write.Pos) && !c.membersTake(write, r.livesOf(it), it)
			}
			if isVoid {
				void[write] = true
			}
		})
	}
	return void, err
}
