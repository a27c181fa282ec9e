package tables

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Two devices may enter one key under two parents, or with two UNIQUE values. The row shows one of those, and SQL sees
// no other. So a transaction that removes either parent, or takes either value, would hide only some of the row's lives.
// It first ties them: an update gives all the lives what the row shows, and they then stay or go together.

// ties lists the updates that must come before a transaction's edits, as far as its author may make them.
func (s *stamper) ties() (ties []merge.Edit) {
	f := s.tables.fold
	if !f.hasResting || len(s.tx.Edits) == 0 {
		return nil
	}
	shaken := s.shakenRows()
	written := map[merge.RowKey][]*merge.Edit{}
	for i := 0; i < len(s.tx.Edits) && len(shaken) > 0; i++ {
		e := &s.tx.Edits[i]
		k := e.Row(s.tx.Catalog)
		written[k] = append(written[k], e)
	}
	partition, _ := s.tx.Catalog.TableByNumber(s.tx.Edits[0].Table).PartitionOf(s.tx.Edits[0].Key)
	for _, key := range shaken {
		t, primary := f.splitKey(key)
		if t == nil || t.partitionOf(primary) != partition || len(ties)+len(s.tx.Edits) >= limit.Changes {
			continue
		}
		k := merge.RowKey{Table: t.ID, Key: key[keyPrefix:]}
		staged := s.tables.stamped[k]
		if staged.deleted || staged.insertDepth != 0 {
			continue
		}
		if tie, isNeeded := s.tie(t, primary, s.stored(k), staged.updated, written[k]); isNeeded && s.tx.Permits(&tie.Change) {
			ties = append(ties, tie)
		}
	}
	return ties
}

// shakenRows lists, in order, the rows whose lives may disagree about a row that the transaction removes or a value that it takes.
func (s *stamper) shakenRows() []string {
	f, shaken := s.tables.fold, map[string]bool{}
	shake := func(support string) {
		for _, key := range f.restingOn(support) {
			shaken[key] = true
		}
	}
	if s.tx.Removed != nil {
		for table, key := range s.tx.Removed {
			if t := f.parents[table.ID]; t != nil {
				shake(string(t.layout.appendKey(nil, key)))
			}
		}
	}
	for i := range s.tx.Edits {
		for _, claim := range claimsOf(s.tx.Catalog.TableByNumber(s.tx.Edits[i].Table), &s.tx.Edits[i].Change) {
			shake(claimKey(claim))
		}
	}
	return slices.Sorted(maps.Keys(shaken))
}

// tie is the update of the cells on which a row's lives disagree, but for those that staged changes have updated, or that the
// transaction's own edits of the row write.
func (s *stamper) tie(t *table, key []op.Value, row *merge.Row, updated []schema.ColumnID, edits []*merge.Edit) (tie merge.Edit, isNeeded bool) {
	own := s.tx.Catalog.TableByID(t.ID)
	if !row.Shown || !row.HasSeveralMembers() || own == nil {
		return tie, false
	}
	values := t.values(nil, key, row)
	supports, cells := t.supportsOf(values), map[int]bool{}
	for _, life := range s.tables.fold.fetchedFamilyOf(t, key, row).lives {
		for i, support := range t.supportsOf(life.values) {
			if !row.IsMember(life.Name) || support.key == supports[i].key {
				continue
			}
			id := t.Columns[t.cellColumn(support.columns)].ID
			if column := own.ColumnByID(id); column >= 0 && !slices.Contains(updated, id) {
				cells[own.Columns[column].Cell] = true
			}
		}
	}
	for _, e := range edits {
		if e.Verb == op.Delete {
			return tie, false
		}
		if e.Verb == op.Update || e.Prior != merge.Absent && !e.EndsReferences {
			for _, set := range e.Sets {
				delete(cells, own.Columns[set.Column].Cell)
			}
		}
	}
	t.null(values, row)
	tie.Change = op.Change{Table: own.Number, Verb: op.Update, Key: key}
	for n, column := range own.Columns {
		if !cells[column.Cell] {
			continue
		}
		value := column.Default
		if shown := t.ColumnByID(column.ID); shown >= 0 {
			value = values[shown]
		}
		tie.Sets = append(tie.Sets, op.Set{Column: n, Value: value})
	}
	for i := range own.ForeignKeys {
		tie.BeforeParents = append(tie.BeforeParents, i)
	}
	return tie, len(tie.Sets) > 0
}
