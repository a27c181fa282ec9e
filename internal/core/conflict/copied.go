package conflict

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Before rules 4, a replacement handed a row over by deleting it and inserting its values under the new owner's key. Those values are then
// the inviter's own write. If a write to the old row is cancelled afterwards, the insert is listed, with the values that it
// would have had. To apply the conflict writes those just behind the insert, with the insert's time: a correction.
// The insert and its corrections together are the copy, which is listed whenever it differs from what the live writes give.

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

// An original is what an insert would have handed over, by the present verdicts.
type original struct {
	grounds []*Write // the writes that it has copied, cancelled or not
	deletes []*Write // the live deletes of the old row that its writer lacked, or took for cancelled
	isVoid  bool     // there would have been no row to hand over
	// values has, by present column, what would take the place of each value that the insert has copied.
	values map[int]op.Value
}

func (o *original) cancelled() []*Write {
	return slices.DeleteFunc(slices.Clone(o.grounds), func(w *Write) bool { return w.Fate != Cancelled })
}

// mayBeCorrectedBy reports whether a later write has the form of a correction of this insert.
func (w *Write) mayBeCorrectedBy(later *Write) bool {
	return later.Verb == op.Update && later.Pos > w.Pos && later.TimeMs == w.TimeMs+w.Lift
}

// corrects reports whether the last of a key's writes is a correction: it has that form, and its writer knew of a cancellation,
// or it follows a correction, as one does that undoes it.
func (s *Scan) corrects(writes []*Write, insert *Write, o *original) bool {
	hasForm := func(w *Write) bool {
		return insert.mayBeCorrectedBy(w) && !slices.ContainsFunc(w.Sets, func(set op.Set) bool { return set.Add })
	}
	return hasForm(writes[len(writes)-1]) && slices.ContainsFunc(writes, func(w *Write) bool {
		if !hasForm(w) {
			return false
		}
		known := s.source.KnownTo(w.Pos)
		return slices.ContainsFunc(o.grounds, func(ground *Write) bool { return !known.Has(ground.Pos) })
	})
}

// originalOf is zero for a write that hands nothing over, or is plainly right. Fellows is the writes to its key. It follows that many handovers back.
func (s *Scan) originalOf(row *Row, insert *Write, fellows []*Write, handovers int) (o original) {
	if insert.Verb != op.Insert || handovers == 0 {
		return o
	}
	old := s.source.HandedOver(insert)
	if len(old) == 0 {
		return o
	}
	known := s.source.KnownTo(insert.Pos)
	isUnseenDelete := func(w *Write) bool {
		handsOverToo := func(fellow *Write) bool { return fellow.Verb == op.Insert && fellow.Pos == w.Pos }
		return w.Verb == op.Delete && w.Fate != Cancelled && !known.Has(w.Pos) && !slices.ContainsFunc(fellows, handsOverToo)
	}
	mayBeWrong := func(w *Write) bool {
		return w.Fate == Cancelled || isUnseenDelete(w) || w.Verb == op.Insert && len(s.source.HandedOver(w)) > 0
	}
	oldKey := old[0].Key
	isLapsedNull := func(column *schema.Column) bool { return s.hasCopiedLapsedNull(insert, oldKey, column) }
	// A correction of the last copy may rest on the writes that an earlier handover copied, so only the last can be plainly right.
	if handovers == mostHandovers && !slices.ContainsFunc(old, mayBeWrong) && !slices.ContainsFunc(row.Table.Columns, isLapsedNull) && !slices.ContainsFunc(fellows, insert.mayBeCorrectedBy) {
		return o
	}
	all := slices.Clone(old)
	deletes := slices.DeleteFunc(slices.Clone(old), func(w *Write) bool { return !isUnseenDelete(w) })
	old = slices.DeleteFunc(old, func(w *Write) bool { return w.Pos >= insert.Pos || !known.Has(w.Pos) })
	var lastInsert *Write
	for _, w := range old {
		if w.Verb == op.Insert && w.Fate != Cancelled {
			lastInsert = w
		}
	}
	var seen, honest, copied replay
	var earlier original
	for i, w := range old {
		if seen.take(row, w); w.Fate == Cancelled || len(earlier.grounds) > 0 && s.corrects(old[:i+1], lastInsert, &earlier) {
			continue
		}
		if honest.take(row, w); w == lastInsert {
			earlier = s.originalOf(row, w, all, handovers-1)
			honest.exists = !earlier.isVoid
			maps.Copy(honest.values, earlier.values)
		}
	}
	copied.take(row, insert)
	deletes = slices.DeleteFunc(deletes, func(w *Write) bool {
		return lastInsert == nil || w.Pos < lastInsert.Pos || !s.source.HasSeen(w.Pos, lastInsert.Pos)
	})
	o = original{
		grounds: slices.Concat(earlier.grounds, old), deletes: slices.Concat(earlier.deletes, deletes),
		isVoid: seen.exists && (!honest.exists || len(deletes) > 0), values: map[int]op.Value{},
	}
	for column, was := range seen.values {
		value, isSet := honest.values[column]
		if !isSet {
			value = row.Table.Columns[column].Default
		}
		if copied.values[column] == was || isLapsedNull(row.Table.Columns[column]) {
			o.values[column] = value
		}
	}
	o.isVoid = o.isVoid && (len(o.values) > 0 || len(seen.values) == 0)
	return o
}

// A copiedValue is one column of a copy.
type copiedValue struct {
	value      op.Value
	others     int64 // for a counter, what the other writes have added by the copy's time
	isReplaced bool  // by a later write
}

func (f *finder) copiedValue(place, column int, o *original) (v copiedValue) {
	insert, isCounter := f.row.Writes[place], f.row.Table.Columns[column].Counter
	v.value = f.row.Table.Columns[column].Default
	for i, w := range f.row.Writes {
		at := slices.IndexFunc(w.Sets, func(set op.Set) bool { return f.row.ColumnOf(&w.Change, set) == column })
		if at < 0 || w.Fate == InNoRow {
			continue
		}
		switch set := w.Sets[at]; {
		case i == place && set.Add:
			v.value = set.Value
		case i == place:
			v.value, v.others = set.Value, 0
		case set.Add:
			if w.OrderMs <= insert.OrderMs {
				v.others += set.Value.Int()
			}
		case i < place:
			v.others = set.Value.Int()
		case !f.corrects(f.row.Writes[:i+1], insert, o):
			v.isReplaced = true
		case isCounter:
			v.value = op.Int(set.Value.Int() - v.others)
		default:
			v.value = set.Value
		}
	}
	return v
}

// asCopy reports whether the write at a place has handed a row over, and the row shows something of that copy which the live writes do not give.
func (f *finder) asCopy(c *Conflict, place int) bool {
	if c.Write.Verb == op.Update {
		return f.asRewrite(c)
	}
	o, columns := f.originalOf(f.row, c.Write, f.row.Writes, mostHandovers), f.row.Table.Columns
	if c.copied = append(o.cancelled(), o.deletes...); o.isVoid {
		return true
	}
	isWrong := map[int]bool{} // by cell
	for column, value := range o.values {
		if v := f.copiedValue(place, column, &o); !v.isReplaced && v.value != value {
			isWrong[columns[column].Cell] = true
		}
	}
	for number, column := range columns {
		if !isWrong[column.Cell] {
			continue
		}
		v := f.copiedValue(place, number, &o)
		value, isCopied := o.values[number]
		if !isCopied {
			value = v.value
		}
		d := doubt{recount: op.Set{Column: number, Value: value}, atWrite: op.Set{Column: number, Value: value}}
		if column.Counter {
			counts := f.counterOf(number)
			d.recount.Value, d.atWrite.Value = op.Int(counts.totalOf(len(counts.places))+value.Int()-v.value.Int()), op.Int(value.Int()+v.others)
		}
		c.add(d)
	}
	return len(c.Recounts) > 0
}

// isOutdated reports whether a copy is no longer what its dismisser saw: a copied write has another verdict, or a correction has come.
func (f *finder) isOutdated(c *Conflict) bool {
	dismissal := f.row.settlementOf(f.source, c.Write)
	if c.Kind != Copied || dismissal == nil {
		return false
	}
	known, o := f.source.KnownTo(dismissal.Marker.Pos), f.originalOf(f.row, c.Write, f.row.Writes, mostHandovers)
	if c.Write.Verb == op.Update {
		o.grounds = f.writesBehind(c)
	}
	for place, w := range f.row.Writes {
		if f.corrects(f.row.Writes[:place+1], c.Write, &o) && !known.Has(w.Pos) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(o.grounds, o.deletes), func(w *Write) bool { return known.Has(w.Pos) != (w.Fate != Cancelled) })
}
