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
	writes, err := c.row.Writes(c.archive, c.log)
	return slices.DeleteFunc(writes, func(w Write) bool { return !c.log.Live(w.Pos) }), cmp.Or(err, c.err)
}

// Writes lists the key's writes in order, the cancelled ones too. It reads the whole history.
func (r *Row) Writes(a Archive, log Log) ([]Write, error) {
	var recorded []entry
	var writes []Write
	err := r.scanAll(a, func(e *entry) {
		recorded = append(recorded, entry{Stamp: e.Stamp, anchors: slices.Clone(e.anchors)})
		writes = append(writes, Write{Verb: op.Update})
	}, func(it Item) {
		w := &writes[len(writes)-1]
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
