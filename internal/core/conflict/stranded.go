package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A keyAbove is a row whose removal can have taken another's writes with it.
type keyAbove struct {
	*Row
	isCascading bool     // a REPLACE of it removes those writes too
	below       []int    // the places of the keys that point at it
	removals    []*Write // its deletes, and its REPLACEs if it is cascading
}

// isStranded reports whether a write of the finder's row is stranded. It is not if a restore may bring it back.
func (f *finder) isStranded(w *Write) bool {
	if w.Fate != InNoRow {
		return false
	}
	if f.above == nil {
		f.above, f.spared = f.keysAbove(), map[*Write]bool{}
	}
	for place, above := range f.above {
		if above.IsRestorable {
			return false
		}
		for _, by := range slices.Backward(above.removals) {
			if f.isKnownTo(by, w) && !f.hasSpared(by, place) {
				return false
			}
		}
	}
	return true
}

// removalsUnseenBy lists the removals that can have taken a stranded write, and that the write had not seen.
func (f *finder) removalsUnseenBy(w *Write) (removals []*Write) {
	for _, above := range f.above {
		for _, by := range slices.Backward(above.removals) {
			if !f.hasSeen(w, by) {
				removals = append(removals, by)
			}
		}
	}
	return removals
}

// hasSpared reports whether a removal of the key at a place has seen an insert that is still in a row on the way up to that key.
// Its writer saw that row elsewhere, and did not mean to remove it. A life that went with the key was then lost by accident.
func (f *finder) hasSpared(removal *Write, place int) (spared bool) {
	if known, isKnown := f.spared[removal]; isKnown {
		return known
	}
	defer func() { f.spared[removal] = spared }()
	isSpared := func(w *Write) bool {
		if w.Verb != op.Insert || w.Fate == InNoRow {
			return false
		}
		return removal.Partition == w.Partition && f.hasSeen(removal, w) || removal.Partition != w.Partition && removal.OrderMs > w.OrderMs
	}
	isMet := map[int]bool{place: true}
	for todo := slices.Clone(f.above[place].below); len(todo) > 0 && place != 0; todo = todo[1:] {
		if isMet[todo[0]] {
			continue
		}
		below := f.above[todo[0]]
		if slices.ContainsFunc(below.Writes, isSpared) {
			return true
		}
		isMet[todo[0]], todo = true, append(todo, below.below...)
	}
	return false
}

// isKnownTo reports whether a removal has seen a write of the finder's row. No operation in the root can have seen one in a group.
// It counts as having done so if it is later, every insert that is in the row has seen the write,
// and its author has witnessed the write.
func (f *finder) isKnownTo(removal, w *Write) bool {
	if removal.Partition == w.Partition {
		return f.hasSeen(removal, w)
	}
	isUnaware := func(insert *Write) bool {
		return insert.Verb == op.Insert && insert.Fate != InNoRow && !f.hasSeen(insert, w)
	}
	if removal.OrderMs < w.OrderMs || slices.ContainsFunc(f.row.Writes, isUnaware) {
		return false
	}
	return f.source.IsWitnessed(removal.Pos, w.Pos)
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
				if below := &above[places[parent]].below; !slices.Contains(*below, i) {
					*below = append(*below, i)
				}
				if fk.OnDelete == schema.Cascade {
					above[places[parent]].isCascading = true
				}
			}
		}
	}
	for i := range above {
		for _, w := range above[i].Writes {
			if w.Verb == op.Delete || above[i].isCascading && w.Entry == op.Replace {
				above[i].removals = append(above[i].removals, w)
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
