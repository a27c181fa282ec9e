package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A keyAbove is a row whose removal can have taken another's writes with it.
type keyAbove struct {
	*Row
	isCascading bool // a REPLACE of it removes those writes too
}

// strandedBy reports whether a write of the finder's row is stranded, and lists the removals that had not seen it.
// It is not if a restore may bring it back.
func (f *finder) strandedBy(w *Write) (removals []*Write, isStranded bool) {
	if w.Fate != InNoRow {
		return nil, false
	}
	if f.above == nil {
		f.above = f.keysAbove()
	}
	for _, above := range f.above {
		if above.IsRestorable {
			return nil, false
		}
		for _, by := range slices.Backward(above.Writes) {
			isRemoval := by.Verb == op.Delete || above.isCascading && by.Entry == op.Replace
			if isRemoval && f.isKnownTo(by, w) {
				return nil, false
			}
			if isRemoval && !f.hasSeen(w, by) {
				removals = append(removals, by)
			}
		}
	}
	return removals, true
}

// isKnownTo reports whether a removal has seen a write of the finder's row. No operation in the root can have seen
// one in a group. It counts as having done so if it is later, unless an insert that is in the row has not seen the write.
func (f *finder) isKnownTo(removal, w *Write) bool {
	if removal.Partition == w.Partition {
		return f.hasSeen(removal, w)
	}
	isUnaware := func(insert *Write) bool {
		return insert.Verb == op.Insert && insert.Fate != InNoRow && !f.hasSeen(insert, w)
	}
	return removal.OrderMs >= w.OrderMs && !slices.ContainsFunc(f.row.Writes, isUnaware)
}

// keysAbove lists the finder's row, and each row at which a write that is in no row points from one of those.
func (f *finder) keysAbove() []keyAbove {
	own := f.source.Outline(f.row.Table.ID, f.row.Key, 0)
	above, places := []keyAbove{{Row: own}}, map[*Row]int{own: 0}
	for i := 0; i < len(above); i++ {
		child := above[i].Row
		for _, w := range child.Writes {
			for _, fk := range child.Table.ForeignKeys {
				key := child.parentKey(w, fk)
				if key == nil || w.Fate != InNoRow || fk.OnDelete == schema.SetNull {
					continue
				}
				parent := f.source.Outline(fk.Parent, key, 0)
				if _, isKnown := places[parent]; !isKnown {
					places[parent], above = len(above), append(above, keyAbove{Row: parent})
				}
				if fk.OnDelete == schema.Cascade {
					above[places[parent]].isCascading = true
				}
			}
		}
	}
	return above
}

// parentKey is the key at which a write of the row points by a foreign key, or nil.
func (r *Row) parentKey(w *Write, fk schema.ForeignKey) []op.Value {
	key, isSet := make([]op.Value, len(fk.Columns)), w.Verb == op.Insert
	for i, column := range fk.Columns {
		key[i] = r.Table.Columns[column].Default
		if place := slices.Index(r.Table.Key, column); place >= 0 {
			key[i] = r.Key[place]
		}
	}
	for _, set := range w.Sets {
		if i := slices.Index(fk.Columns, r.ColumnOf(&w.Change, set)); i >= 0 {
			key[i], isSet = set.Value, true
		}
	}
	if !isSet || slices.Contains(key, op.Value{}) {
		return nil
	}
	return key
}
