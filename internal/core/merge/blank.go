package merge

import (
	"cmp"
	"math"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An insert of rules 3 that begins a life is modest: it says nothing of the cells that it leaves blank, or has not heard of.
// The history has no item for those. Its own life has the default there, and a row of several lives has any other life's value.

// IsModest reports whether a change of a table is such an insert.
func IsModest(t *schema.Table, c *op.RawChange) bool {
	return c.Verb == op.Insert && c.Lives == "" && c.OwnLife == 0 && t.HasBlanks()
}

// Blanks says which columns a change leaves blank.
type Blanks struct {
	table  *schema.Table // nil unless the change is modest
	filled schema.FilledCells
}

// BlanksOf takes a change, and its table as the change's own catalog has that.
func BlanksOf(t *schema.Table, c *op.RawChange) (b Blanks) {
	if !IsModest(t, c) {
		return b
	}
	b.table = t
	for set := range c.Sets.All() {
		b.filled.Add(t, set)
	}
	return b
}

// Has takes a column that the change sets.
func (b *Blanks) Has(column int) bool { return b.table != nil && b.filled.IsBlank(b.table, column) }

// OutlastsInsert reports whether a slot has its value from a write before the row's last insert, which left the slot blank.
func (r *Row) OutlastsInsert(slot int) bool { return slot < len(r.slots) && r.slots[slot].outlasts }

// fillBlanks finds the winners of the changed slots that nothing has set since the last insert of a row of several lives.
func (r *Row) fillBlanks(a Archive, log Log) (err error) {
	var census *Census // The caller's has other slots elected.
	for i := FirstSlot; i < len(r.slots) && err == nil; i++ {
		s := &r.slots[i]
		if s.counted || !s.lost && !s.moved || !r.entered.After(s.winner, log) {
			continue
		}
		var winner Stamp
		var isWritten bool
		if isWritten, err = r.isSetSinceDelete(i, a, log); isWritten && census == nil && err == nil {
			census, err = r.Census(a, log)
		}
		if isWritten && err == nil {
			winner, err = census.lastToFill(i)
		}
		switch {
		case winner.Pos == 0 || err != nil:
			s.value = op.Value{}
		case !winner.isSame(s.winner):
			s.value, err = log.Value(winner, i)
		}
		s.winner, s.outlasts = winner, winner.Pos != 0
	}
	return err
}

// isSetSinceDelete spares most rows a census.
func (r *Row) isSetSinceDelete(slot int, a Archive, log Log) (isSet bool, err error) {
	floor := r.Winner(deletes)
	err = r.walk(a, log, laneOf(slot, Set), &floor, func(write Stamp, _ Item) {
		if !isSet && log.Live(write.Pos) && write.After(floor, log) {
			isSet, floor.Time = true, math.MaxInt64
		}
	})
	return isSet, err
}

// lastToFill is the write that gives a slot its latest value among the row's members, or zero if that value is the slot's default.
func (c *Census) lastToFill(slot int) (winner Stamp, err error) {
	if len(c.Present) == 0 {
		return Stamp{}, nil
	}
	for _, life := range c.Present {
		life.cells = append(life.cells[:0], cell{slot: slot, winner: life.LastInsert()})
	}
	if err := cmp.Or(c.electCell(0, slot), c.err); err != nil {
		return Stamp{}, err
	}
	var latest Stamp
	for _, life := range c.Present {
		if !c.row.IsMember(life.Name) || !life.Winner(slot).After(latest, c.log) {
			continue
		}
		if latest, winner = life.Winner(slot), (Stamp{}); life.cells[0].isSet {
			winner = latest
		}
	}
	return winner, nil
}
