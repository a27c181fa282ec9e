package tables

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Two devices may enter one key with different values. The row shows one of each, and SQL sees no other, but constraints judge
// each life by its own. So to remove a parent, take a UNIQUE value or add a constraint could hide only some of a row's lives.
// A tie prevents that: it is an adjustment that gives those lives what the row shows, so that all stay or go together.

// ties lists those that must come before a transaction.
func (s *stamper) ties() (ties Adjustments) {
	f := s.tables.fold
	if !f.hasResting || len(s.tx.Edits) == 0 {
		return ties
	}
	lost, shaken := s.lostSupports(), map[string]bool{}
	for support := range lost {
		for _, key := range f.restingOn(support) {
			shaken[key] = true
		}
	}
	if len(shaken) == 0 {
		return ties
	}
	written, adjuster := map[merge.RowKey][]*merge.Edit{}, s.tables.NewAdjuster(s.tx.Permits)
	for i := range s.tx.Edits {
		k := s.tx.Edits[i].Row(s.tx.Catalog)
		written[k] = append(written[k], &s.tx.Edits[i])
	}
	for _, key := range slices.Sorted(maps.Keys(shaken)) {
		t, primary := f.splitKey(key)
		if t == nil || s.tx.Catalog.TableByID(t.ID) == nil {
			continue
		}
		k := merge.RowKey{Table: t.ID, Key: key[keyPrefix:]}
		staged := s.tables.stamped[k]
		tied := adjuster.tie(t, primary, t.constrained, func(shown, life []op.Value) (columns []int) {
			own := t.supportsOf(shown)
			for i, support := range t.supportsOf(life) {
				isEnded := func(key string) bool { return lost[key].For(support.isPlain) }
				if isEnded(support.key) != isEnded(own[i].key) {
					columns = append(columns, t.cellColumn(support.columns))
				}
			}
			return slices.DeleteFunc(columns, func(column int) bool { return s.isRewritten(t.Columns[column].ID, staged, written[k]) })
		})
		for _, tie := range tied.Changes {
			for _, set := range tie.Sets {
				staged.updated = append(slices.Clip(staged.updated), t.Columns[set.Column].ID)
			}
			s.stamped[k] = staged
		}
		ties.Add(tied)
	}
	return ties
}

// lostSupports has the rows that the transaction removes and the values that it takes, each with the references that this ends.
func (s *stamper) lostSupports() map[string]merge.Kinds {
	f, lost, all := s.tables.fold, map[string]merge.Kinds{}, merge.Kinds{Cascading: true, Plain: true}
	if s.tx.Removed != nil {
		for table, key := range s.tx.Removed {
			if t := f.parents[table.ID]; t != nil {
				lost[string(t.layout.appendKey(nil, key))] = all
			}
		}
	}
	isOnlyReplaced := map[string]bool{}
	for i := range s.tx.Edits {
		e, table := &s.tx.Edits[i], s.tx.Catalog.TableByNumber(s.tx.Edits[i].Table)
		for _, claim := range claimsOf(table, &e.Change) {
			lost[claimKey(claim)] = all
		}
		// A row that has parents of its own may also have gone by a cascade, which makes no edit.
		if t := f.parents[table.ID]; t != nil && len(t.parents) == 0 && e.Verb != op.Update {
			key := string(t.layout.appendKey(nil, e.Key))
			soFar, isMet := isOnlyReplaced[key]
			isOnlyReplaced[key] = (soFar || !isMet) && e.Verb == op.Insert && e.Prior != merge.Absent
		}
	}
	for key, isSo := range isOnlyReplaced {
		if isSo {
			lost[key] = merge.Kinds{Cascading: lost[key].Cascading}
		}
	}
	return lost
}

// isRewritten reports whether staged changes, or the transaction's own edits of a row, leave its lives no column to disagree about.
func (s *stamper) isRewritten(column schema.ColumnID, staged stagedRow, edits []*merge.Edit) bool {
	rewrites := func(e *merge.Edit) bool {
		isItsSet := func(set op.Set) bool { return s.tx.Catalog.TableByNumber(e.Table).Columns[set.Column].ID == column }
		keepsLives := e.Verb == op.Update || e.Prior != merge.Absent && !e.EndsReferences
		return e.Verb == op.Delete || keepsLives && slices.ContainsFunc(e.Sets, isItsSet)
	}
	return staged.deleted || staged.insertDepth != 0 || slices.Contains(staged.updated, column) || slices.ContainsFunc(edits, rewrites)
}

// TiesBefore lists the ties that must come before a schema change. For each table that gains
// a filter or a UNIQUE constraint on columns that it has, it reads the merge state of every row.
func (a *Adjuster) TiesBefore(next *schema.Catalog) (ties Adjustments) {
	for _, t := range a.fold.tables {
		tests := gainedTests(t.Table, next.TableByID(t.ID))
		var columns []int
		for _, test := range tests {
			columns = append(columns, test.columns...)
		}
		if len(columns) == 0 {
			continue
		}
		var keys []string
		a.fold.scanRows(t, func(key []op.Value, row *merge.Row) {
			if row.Shown && row.HasSeveralMembers() {
				keys = append(keys, string(t.layout.appendKey(nil, key)))
			}
		})
		slices.Sort(keys)
		for _, key := range keys {
			ties.Add(a.tie(t, decodeKey(nil, []byte(key)), columns, func(shown, life []op.Value) (columns []int) {
				for _, test := range tests {
					if test.hides(life) && !test.hides(shown) {
						columns = append(columns, test.columns...)
					}
				}
				return slices.DeleteFunc(columns, func(column int) bool { return shown[column] == life[column] })
			}))
		}
	}
	return ties
}

// A gainedTest is a constraint that a table gains. It goes by the column numbers from before the change.
type gainedTest struct {
	columns []int // those that it reads outside the key
	hides   func(values []op.Value) bool
}

// gainedTests lists the filters and UNIQUE constraints that a table gains. No life has claimed a value of those.
func gainedTests(old, next *schema.Table) (tests []gainedTest) {
	if next == nil {
		return nil
	}
	add := func(columns []int, hides func([]op.Value) bool) {
		test := gainedTest{hides: func(values []op.Value) bool {
			carried := make([]op.Value, len(next.Columns))
			for _, n := range columns {
				carried[n] = next.Columns[n].Default
				if was := old.ColumnByID(next.Columns[n].ID); was >= 0 {
					carried[n] = values[was]
				}
			}
			return hides(carried)
		}}
		for _, n := range columns {
			if was := old.ColumnByID(next.Columns[n].ID); was >= 0 && old.Columns[was].Cell >= 0 {
				test.columns = append(test.columns, was)
			}
		}
		tests = append(tests, test)
	}
	for _, filter := range next.Filters {
		if !slices.ContainsFunc(old.Filters, func(known schema.Filter) bool { return known.ID == filter.ID }) {
			add(filter.Columns, func(values []op.Value) bool { return !filter.Admits(values) })
		}
	}
	for _, u := range next.Uniques {
		if !slices.ContainsFunc(old.Uniques, func(known schema.Unique) bool { return known.ID == u.ID }) {
			add(u.Columns, func(values []op.Value) bool {
				_, has := u.Value(nil, values)
				return has
			})
		}
	}
	return tests
}

// tie gives a row a tie for each cell that would part its lives. Parting compares the
// values of the row and of one life in some columns, and lists those that need a tie.
func (a *Adjuster) tie(t *table, key []op.Value, columns []int, parting func(shown, life []op.Value) []int) (ties Adjustments) {
	row := a.row(t, key)
	if !row.Shown || !row.HasSeveralMembers() || a.fold.hides(t, key) {
		return ties
	}
	shown, replacedMs := t.values(nil, key, row), map[int]int64{}
	agreeing := map[int][]merge.Stamp{} // by cell, the writes that give a life what the row shows
	for _, life := range a.fold.familyFetchedBy(t, key, row, columns, a.source.fetch).lives {
		if !row.IsMember(life.Name) {
			continue
		}
		differs := func(column int) bool { return life.values[column] != shown[column] }
		for _, column := range columns {
			if cell := t.Columns[column].Cell; cell >= 0 && !slices.ContainsFunc(t.Cells[cell].Columns, differs) {
				agreeing[cell] = append(agreeing[cell], life.Winner(t.slots[column]))
			}
		}
		for _, column := range parting(shown, life.values) {
			cell := t.Columns[column].Cell
			replacedMs[cell] = max(replacedMs[cell], life.Winner(t.slots[column]).Time)
		}
	}
	t.null(shown, row)
	for _, cell := range slices.Sorted(maps.Keys(replacedMs)) {
		inCell := t.Cells[cell].Columns
		last := a.lastToSet(t, row, inCell[0])
		follows := replacedMs[cell] == last.Time
		if follows && a.sharesItsTime(last) {
			ties.Add(setByHand(t, key, inCell))
			continue
		}
		var sets []op.Set
		for _, column := range inCell {
			sets = append(sets, op.Set{Column: column, Value: shown[column]})
		}
		tie := a.update(t, key, row, t.withoutClaims(sets), a.whileAnyLive(last, agreeing[cell], replacedMs[cell])...)
		if tied := withSets(shown, tie.Sets); follows || !a.permits(&tie) || !t.Admits(tied) || len(parting(shown, tied)) > 0 {
			tie.Sets = sets
		}
		ties.Changes = append(append(ties.Changes, tie), a.fold.sequelsOf(t.Table, tie)...)
	}
	return ties
}

// whileAnyLive gives a tie's anchors: one for the write that shows, and one for each person's write of the same value
// that is not earlier than the tie. It overwrites their list. An earlier tie does not count, since it may only repeat a thief's value.
func (a *Adjuster) whileAnyLive(last merge.Stamp, agreeing []merge.Stamp, timeMs int64) []op.Anchor {
	anchors := []op.Anchor{a.whileLive(last, timeMs)}
	agreeing = slices.DeleteFunc(agreeing, func(write merge.Stamp) bool { return write.Time < max(timeMs, 1) })
	for _, write := range a.latest(agreeing) {
		if o := a.source.read(write.Pos); o == nil || o.time == op.AdjustmentTime {
			continue
		}
		if anchor := a.whileLive(write, timeMs); !slices.Contains(anchors, anchor) {
			anchors = append(anchors, anchor)
		}
	}
	return anchors
}

// whileLive is an anchor that gives a time, which is not later than a write's, for as long as that write is live.
// So a tie that repeats a thief's value lapses with the thief. Only an anchor on an author can give an earlier time than was signed.
func (a *Adjuster) whileLive(write merge.Stamp, timeMs int64) op.Anchor {
	o := a.source.read(write.Pos)
	if o == nil {
		return op.Anchor{}
	}
	if signed := o.time + o.rows[write.Place].Lift; signed <= timeMs {
		return op.Anchor{Time: signed, Op: o.id, To: timeMs}
	}
	return op.AnchorOn(a.fold.own.Origin(write.Pos).Author, max(timeMs-1, 0))
}

// withoutClaims has NULL in each UNIQUE column that is no foreign key's. Claims go by depth, so a tie that repeated
// the row's value could take it from a row to which a person has moved it. The row's later write hides the NULL.
func (t *table) withoutClaims(sets []op.Set) []op.Set {
	sets = slices.Clone(sets)
	for i, set := range sets {
		isUnique := slices.ContainsFunc(t.uniques, func(u unique) bool { return slices.Contains(u.Columns, set.Column) })
		if isUnique && !slices.ContainsFunc(t.parents, func(fk *foreignKey) bool { return slices.Contains(fk.Columns, set.Column) }) {
			sets[i].Value = op.Value{}
		}
	}
	return sets
}

func withSets(values []op.Value, sets []op.Set) []op.Value {
	values = slices.Clone(values)
	for _, set := range sets {
		values[set.Column] = set.Value
	}
	return values
}
