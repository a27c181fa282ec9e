package conflict

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A replacement hands a row over by deleting it and inserting its values under the new owner's key. Those values are then
// the inviter's own write. If a write to the old row is cancelled afterwards, the insert is listed, with the values that it
// would have had. The product writes none of those by itself: a correction would outlast a withdrawal of the revocation.

// mostHandovers is how many handovers of one row are followed back.
const mostHandovers = 8

// A replay is what some writes to a key amount to, in their order and with no regard to lives.
type replay struct {
	exists bool
	values map[int]op.Value // by present column
}

func (p *replay) take(row *Row, w *Write) {
	if w.Verb == op.Delete || p.values == nil {
		*p = replay{values: map[int]op.Value{}}
	}
	p.exists = p.exists || w.Verb == op.Insert
	for _, set := range w.Sets {
		if column := row.ColumnOf(&w.Change, set); column >= 0 {
			p.set(op.Set{Column: column, Add: set.Add, Value: set.Value})
		}
	}
}

func (p *replay) set(set op.Set) {
	if set.Add {
		set.Value = op.Int(p.values[set.Column].Int() + set.Value.Int())
	}
	p.values[set.Column] = set.Value
}

// A correction is how an insert would differ without the writes that it has copied, and that have been cancelled since.
type correction struct {
	cancelled []*Write
	isVoid    bool     // there would have been no row to hand over
	sets      []op.Set // by present column. A counter's is an addition
}

// correctionOf is zero for a write that hands nothing over. It follows that many handovers back.
func (s *Scan) correctionOf(row *Row, insert *Write, handovers int) (c correction) {
	if insert.Verb != op.Insert || handovers == 0 {
		return c
	}
	old := s.source.HandedOver(insert)
	mayBeWrong := func(w *Write) bool {
		return w.Fate == Cancelled || w.Verb == op.Insert && len(s.source.HandedOver(w)) > 0
	}
	if !slices.ContainsFunc(old, mayBeWrong) {
		return c
	}
	known := s.source.KnownTo(insert.Pos)
	old = slices.DeleteFunc(old, func(w *Write) bool { return w.Pos >= insert.Pos || !known.Has(w.Pos) })
	var lastInsert *Write
	for _, w := range old {
		if w.Verb == op.Insert && w.Fate != Cancelled {
			lastInsert = w
		}
	}
	var seen, honest, copied replay
	for _, w := range old {
		if seen.take(row, w); w.Fate == Cancelled {
			c.cancelled = append(c.cancelled, w)
			continue
		}
		if honest.take(row, w); w == lastInsert {
			earlier := s.correctionOf(row, w, handovers-1)
			c.cancelled, honest.exists = append(c.cancelled, earlier.cancelled...), !earlier.isVoid
			for _, set := range earlier.sets {
				honest.set(set)
			}
		}
	}
	c.isVoid = seen.exists && !honest.exists
	copied.take(row, insert)
	for _, column := range slices.Sorted(maps.Keys(seen.values)) {
		value, isSet := honest.values[column]
		if !isSet {
			value = row.Table.Columns[column].Default
		}
		switch was := seen.values[column]; {
		case value == was:
		case row.Table.Columns[column].Counter:
			c.sets = append(c.sets, op.Set{Column: column, Add: true, Value: op.Int(value.Int() - was.Int())})
		case copied.values[column] == was:
			c.sets = append(c.sets, op.Set{Column: column, Value: value})
		}
	}
	return c
}

// asCopy reports whether the write at a place has handed over something that is cancelled now, and that its row still shows.
func (f *finder) asCopy(c *Conflict, place int) bool {
	found := f.correctionOf(f.row, c.Write, mostHandovers)
	if c.copied = found.cancelled; found.isVoid {
		return true
	}
	for _, set := range found.sets {
		replaces := func(later *Write) bool {
			_, isSet := later.valueOf(f.row.Table.Columns[set.Column])
			return isSet && later.Fate != InNoRow
		}
		if !set.Add && !slices.ContainsFunc(f.row.Writes[place+1:], replaces) {
			c.Recounts = append(c.Recounts, set)
		} else if counts := f.counterOf(set.Column); set.Add && counts.recounted <= place {
			c.Recounts = append(c.Recounts, op.Set{Column: set.Column, Value: op.Int(counts.totalOf(len(counts.places)) + set.Value.Int())})
		}
	}
	return len(c.Recounts) > 0
}
