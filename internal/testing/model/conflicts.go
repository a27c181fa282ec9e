package model

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Conflict is a line of tidewatch_conflicts.
type Conflict struct {
	ID    string
	Kind  string
	Table string
	Key   []op.Value
	// Recounts is what each counter, by name, would be had the write been a recount. For a stranded write, it has any lapsed values.
	Recounts map[string]op.Value
}

// Conflicts lists the conflicts that are not settled: by table, by key, and in the order of writes, with a table's barred ones last.
func (v *View) Conflicts() (conflicts []Conflict) {
	db := v.database
	db.writes, _ = db.writesOf(db.live)
	db.history, db.verdicts, db.sights = v.history, v.verdicts, map[*node]*sight{}
	for _, t := range db.catalog.Tables {
		for _, r := range db.sortedRows(t) {
			for _, w := range r.writes {
				if lapsed := db.lapsedValues(r, w); len(lapsed) > 0 {
					conflicts = append(conflicts, Conflict{fmt.Sprint(w.by.ID, ".", w.place), "stranded", t.Name, r.key, lapsed})
				} else if kind, recounts := db.kindOf(r, w); kind != "" && !db.isSettled(w) {
					conflicts = append(conflicts, Conflict{fmt.Sprint(w.by.ID, ".", w.place), kind, t.Name, r.key, recounts})
				}
			}
		}
		for _, w := range db.barred {
			if w.table().ID == t.ID && db.needsDecision(w) && !db.isSettled(w) {
				conflicts = append(conflicts, Conflict{fmt.Sprint(w.by.ID, ".", w.place), "barred", t.Name, w.Key, nil})
			}
		}
	}
	return conflicts
}

// needsDecision holds for a barred write that a person has made. A delete's key must show, and have no live delete that has seen it or has a later signed time.
func (db *database) needsDecision(w write) bool {
	if w.Verb != op.Delete {
		return !w.isApplication() && !w.isAdjustment()
	}
	r := db.rowOf(w)
	return r != nil && r.shows() && !slices.ContainsFunc(r.writes, func(other write) bool {
		return other.Verb == op.Delete && (other.hasSeen(w) || other.by.Time+other.Lift > w.by.Time+w.Lift)
	})
}

func (db *database) kindOf(r *row, w write) (kind string, recounts map[string]op.Value) {
	switch {
	case w.Verb == op.Delete || w.isApplication():
	case db.isRestorable(r) && w == db.lastConstrainedWrite(r):
		return "hidden", nil
	case db.isStranded(r, w):
		return "stranded", nil
	case len(r.asTotals(w)) > 0:
		return "entered_again", r.asTotals(w)
	case len(r.asRecounts(w)) > 0:
		return "saved_back", r.asRecounts(w)
	}
	return "", nil
}

// isSettled holds if the last settlement of a write dismisses it, or applies it and is not stranded in turn.
func (db *database) isSettled(w write) bool {
	settlement := db.settlementOf(w)
	if settlement == nil {
		return false
	}
	if len(op.RowsOf(settlement.Body)) == 1 {
		return db.applicationOf(w) != nil || !slices.ContainsFunc(db.markers, func(marker write) bool {
			return marker.settles(w) && len(op.RowsOf(marker.by.Body)) > 1 && !closure(settlement.parents)[marker.by.ID]
		})
	}
	if settlement = db.applicationOf(w); settlement == nil {
		return false
	}
	rows := op.RowsOf(settlement.Body)
	target := db.rows[w.table().ID][spell(rows[1].Key)]
	return target != nil && !db.isInRow(w) && slices.ContainsFunc(target.writes, func(applied write) bool {
		isRemoved := func(n *node) bool { return db.hasRemoved(n, applied) && db.hasCounted(n, w, applied) }
		return applied.by == settlement && (!db.isAstray(target, applied) || slices.ContainsFunc(db.live, isRemoved))
	})
}

// hasCounted holds if the writer of a removal, whose sight is complete, had a write applied to the row that an application is to.
func (db *database) hasCounted(n *node, w, applied write) bool {
	s := db.sightOf(n)
	known := database{markers: slices.DeleteFunc(slices.Clone(db.markers), func(marker write) bool { return !s.knows[marker.by] })}
	chosen := known.applicationOf(w)
	isThere := chosen != nil && slices.Equal(op.RowsOf(chosen.Body)[1].Key, applied.Key)
	return isThere && s.upholds(w.by) && (slices.Equal(applied.Key, w.Key) || !s.before.isInRow(w))
}

// isRestorable holds for a key that does not show, and has a life that exists and hides itself,
// unless its last constrained write has been removed on purpose.
func (db *database) isRestorable(r *row) bool {
	return !r.shows() && slices.ContainsFunc(r.lives, func(l *life) bool { return l.exists && db.hidesItself(l) }) && !db.isRemoved(db.lastConstrainedWrite(r))
}

// lastConstrainedWrite is the last that is an insert, or sets a constrained cell, and begins or names a life that hides itself.
func (db *database) lastConstrainedWrite(r *row) (last write) {
	for _, w := range r.writes {
		isConstrained := w.Verb == op.Insert || slices.ContainsFunc(w.Sets, func(set op.Set) bool { return isConstrained(w.table(), set.Column) })
		hidesItself := func(l *life) bool { return slices.Contains(w.lives(), l.name) && l.exists && db.hidesItself(l) }
		if isConstrained && slices.ContainsFunc(r.lives, hidesItself) {
			last = w
		}
	}
	return last
}

// pointedAt is the parent that a write gives a foreign key, or nil.
func (db *database) pointedAt(r *row, w write, fk schema.ForeignKey) *row {
	values, isSet := initialValues(r.table, r.key), w.Verb == op.Insert
	for _, set := range w.Sets {
		if column := r.columnOf(w, set); slices.Contains(fk.Columns, column) {
			values[column], isSet = set.Value, true
		}
	}
	if !isSet {
		return nil
	}
	parent, _ := db.parentOf(fk, values)
	return parent
}

func (w write) hasSeen(other write) bool {
	return w.by == other.by && w.place > other.place || closure(w.by.parents)[other.by.ID]
}

// countsAround divides a counter's writes into those that precede a write, from their last recount on, and the rest.
// It reports false if the rest have a recount.
func (r *row) countsAround(w write, column int) (before, rest []count, matters bool) {
	for _, c := range r.counts(column) {
		switch {
		case compareWrites(c.write, w) >= 0:
			rest = append(rest, c)
		case c.isAddition:
			before = append(before, c)
		default:
			before = []count{c}
		}
	}
	return before, rest, !slices.ContainsFunc(rest, func(c count) bool { return !c.isAddition })
}

// asTotals is for an insert that is no REPLACE and follows another insert. It has each counter
// to which the insert has added an amount, and which was not 0.
func (r *row) asTotals(w write) map[string]op.Value {
	recounts := map[string]op.Value{}
	isEarlierInsert := func(other write) bool { return other.Verb == op.Insert && compareWrites(other, w) < 0 }
	if w.Verb != op.Insert || w.Entry == op.Replace || !slices.ContainsFunc(r.writes, isEarlierInsert) {
		return nil
	}
	for _, set := range w.Sets {
		column := r.columnOf(w, set)
		if !set.Add || set.Value.Int() == 0 || column < 0 {
			continue
		}
		before, rest, matters := r.countsAround(w, column)
		if matters && total(before) != 0 && len(rest) > 0 && rest[0].write == w {
			recounts[r.table.Columns[column].Name] = op.Int(total(rest))
		}
	}
	return recounts
}

// asRecounts has each counter that a write has saved back, and to which a write that it had not seen has given another value.
func (r *row) asRecounts(w write) map[string]op.Value {
	recounts := map[string]op.Value{}
	for _, saved := range w.Saved {
		column := r.columnOf(w, saved)
		if column < 0 || !r.isInRow(w) {
			continue
		}
		before, rest, matters := r.countsAround(w, column)
		isUnseen := func(c count) bool { return !w.hasSeen(c.write) }
		if matters && total(before) != saved.Value.Int() && slices.ContainsFunc(before, isUnseen) {
			recounts[r.table.Columns[column].Name] = op.Int(saved.Value.Int() + total(rest))
		}
	}
	return recounts
}
