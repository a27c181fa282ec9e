package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Before rules 4, a lost device's rows were copied to its replacement. This file finds those writes in old histories.
// An insert hands a row over if its operation deletes a key of the same table that differs only in one owner.

// handoversIn gives, for the place of each such insert, the place of the first such delete.
func handoversIn(o *rowsOp) (deletes map[int]int) {
	if o.catalog.HasHeirs() {
		return nil
	}
	var hasVerb [op.Delete + 1]bool
	for place := range o.rows {
		hasVerb[o.rows[place].Verb] = true
	}
	if !hasVerb[op.Insert] || !hasVerb[op.Delete] {
		return nil
	}
	type pattern struct {
		table int
		key   string
	}
	owners, deleted := map[int][]int{}, map[pattern]int{}
	deletes = map[int]int{}
	for _, verb := range []op.Verb{op.Delete, op.Insert} {
		for place := len(o.rows) - 1; place >= 0; place-- {
			c := &o.rows[place]
			if _, isKnown := owners[c.Table]; !isKnown {
				owners[c.Table] = ownersInKey(o.catalog, o.catalog.TableByNumber(c.Table), map[schema.TableID][]int{})
			}
			if c.Verb != verb || len(owners[c.Table]) == 0 {
				continue
			}
			for _, key := range withoutAnOwner(op.ReadValues(nil, c.Key), owners[c.Table]) {
				if verb == op.Delete {
					deleted[pattern{c.Table, key}] = place
				} else if at, isDeleted := deleted[pattern{c.Table, key}]; isDeleted && !slices.Equal(o.rows[at].Key, c.Key) {
					deletes[place] = at
				}
			}
		}
	}
	return deletes
}

// ownersOf lists the columns that a policy compares with author(), or that point at such a column.
func ownersOf(c *schema.Catalog, t *schema.Table, known map[schema.TableID][]int) []int {
	columns := t.OwnerColumns()
	for _, fk := range t.ForeignKeys {
		for _, place := range ownersInKey(c, c.TableByID(fk.Parent), known) {
			columns = append(columns, fk.Columns[place])
		}
	}
	return columns
}

// ownersInKey lists the places of the owners in a table's primary key. Known has the answers so far, and ends a cycle of foreign keys.
func ownersInKey(c *schema.Catalog, t *schema.Table, known map[schema.TableID][]int) (places []int) {
	if places, isKnown := known[t.ID]; isKnown {
		return places
	}
	known[t.ID] = nil
	columns := ownersOf(c, t, known)
	for place, column := range t.Key {
		if slices.Contains(columns, column) {
			places = append(places, place)
		}
	}
	known[t.ID] = places
	return places
}

// withoutAnOwner encodes a key with NULL for each owner in turn: in that owner's place alone, and in every place that has the same value.
func withoutAnOwner(key []op.Value, owners []int) (patterns []string) {
	for _, owner := range owners {
		var alone, everywhere []byte
		for place, value := range key {
			switch {
			case place == owner:
				alone, everywhere = op.AppendValue(alone, op.Value{}), op.AppendValue(everywhere, op.Value{})
			case value == key[owner]:
				alone, everywhere = op.AppendValue(alone, value), op.AppendValue(everywhere, op.Value{})
			default:
				alone, everywhere = op.AppendValue(alone, value), op.AppendValue(everywhere, value)
			}
		}
		patterns = append(patterns, string(alone), string(everywhere))
	}
	return patterns
}

// recordHandovers makes suspects of the rows that an operation hands over, if it is new to the history.
func (f *fold) recordHandovers(o *rowsOp) {
	deletes := handoversIn(o)
	for place := 0; place < len(o.rows) && len(deletes) > 0 && o.pos < firstProvisional; place++ {
		if _, handsOver := deletes[place]; handsOver {
			f.noteSaved(f.keyOfChange(o, &o.rows[place]))
		}
	}
}

func (s *conflictSource) HandedOver(insert *conflict.Write) []*conflict.Write {
	deletes, isKnown := s.handovers[insert.Pos]
	if isKnown && len(deletes) == 0 {
		return nil
	}
	o := s.read(insert.Pos)
	if o == nil {
		return nil
	}
	if !isKnown {
		deletes = handoversIn(o)
		s.handovers[o.pos] = deletes
	}
	deleted, handsOver := deletes[insert.ID.Place]
	if !handsOver {
		return nil
	}
	key := s.fold.keyOfChange(o, &o.rows[deleted])
	if s.asked != nil {
		s.asked[key[keyPrefix:]] = true
	}
	return s.historyAt(insert.Own, key, func(merge.Write) bool { return true })
}

// A tableIn is a table as one catalog has it.
type tableIn struct {
	catalog *schema.Catalog
	table   *schema.Table
}

// ownersOutsideKey lists the owners that a handover's update can set.
func (f *fold) ownersOutsideKey(c *schema.Catalog, t *schema.Table) []int {
	if c.HasHeirs() {
		return nil
	}
	owners, isKnown := f.owners[tableIn{c, t}]
	if !isKnown {
		const most = 1024 // a liar can cite many combinations of schema changes
		if f.owners == nil || len(f.owners) >= most {
			f.owners = map[tableIn][]int{}
		}
		owners = slices.DeleteFunc(ownersOf(c, t, map[schema.TableID][]int{}), func(column int) bool { return slices.Contains(t.Key, column) })
		f.owners[tableIn{c, t}] = owners
	}
	return owners
}

// recordRewrite makes a suspect of a row whose owner an update sets, if the update is new to the history.
func (f *fold) recordRewrite(o *rowsOp, own *schema.Table, update *op.RawChange) {
	owners := f.ownersOutsideKey(o.catalog, own)
	if len(owners) == 0 || o.pos >= firstProvisional {
		return
	}
	for set := range update.Sets.All() {
		if slices.Contains(owners, set.Column) {
			f.noteSaved(f.keyOfChange(o, update))
			return
		}
	}
}

func (s *conflictSource) OwnersSetBy(update *conflict.Write) (sets []op.Set) {
	owners := s.fold.ownersOutsideKey(update.Catalog, update.Own)
	for _, set := range update.Sets {
		if slices.Contains(owners, set.Column) {
			sets = append(sets, set)
		}
	}
	return sets
}

func (s *conflictSource) History(w *conflict.Write) []*conflict.Write {
	return s.historyAt(w.Own, string(s.fold.layoutOf(w.Own.ID).appendKey(nil, w.Key)), func(merge.Write) bool { return true })
}

func (s *conflictSource) KnewRevoked(writer Pos, k op.Key) bool {
	return slices.ContainsFunc(s.inHindsight().RevocationsOf(k), func(revocation Pos) bool { return revocation < writer && s.HasSeen(writer, revocation) })
}
