package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Conflict is a line of tidewatch_conflicts.
type Conflict struct {
	Name  op.Life
	Kind  string
	Table string
	Key   []op.Value
	// Op and Change are the write that the conflict is about.
	Op     *op.Op
	Change *op.Change
}

// Conflicts lists the conflicts that are not settled: by table, by key, and in the order of writes.
func (v *View) Conflicts() (conflicts []Conflict) {
	db := v.database
	for _, t := range db.catalog.Tables {
		for _, r := range db.sortedRows(t) {
			for _, w := range r.writes {
				if kind := db.kindOf(r, w); kind != "" && !db.isSettled(w) {
					conflicts = append(conflicts, Conflict{w.name(), kind, t.Name, r.key, w.by.Op, w.Change})
				}
			}
		}
	}
	return conflicts
}

func (db *database) kindOf(r *row, w write) string {
	switch {
	case w.Verb == op.Delete || w.isApplication():
	case db.isRestorable(r) && w == r.lastConstrainedWrite():
		return "hidden"
	case db.isStranded(r, w):
		return "stranded"
	case r.mayBeTotal(w):
		return "entered_again"
	case r.mayBeRecount(w):
		return "saved_back"
	}
	return ""
}

// isSettled holds if the last settlement of a write dismisses it, or applies it and is not stranded in turn.
func (db *database) isSettled(w write) bool {
	settlement := db.settlementOf(w)
	if settlement == nil {
		return false
	}
	rows := op.RowsOf(settlement.Body)
	if len(rows) == 1 {
		return true
	}
	target := db.rows[w.table().ID][spell(rows[1].Key)]
	return target != nil && slices.ContainsFunc(target.writes, func(applied write) bool {
		return applied.by == settlement && !db.isStranded(target, applied)
	})
}

// isRestorable holds for a key that does not show, and has a life that exists and hides itself.
func (db *database) isRestorable(r *row) bool {
	return !r.shows() && slices.ContainsFunc(r.lives, func(l *life) bool { return l.exists && db.hidesItself(l) })
}

// lastConstrainedWrite is the last that is an insert, or sets a constrained cell.
func (r *row) lastConstrainedWrite() (last write) {
	for _, w := range r.writes {
		if w.Verb == op.Insert || slices.ContainsFunc(w.Sets, func(set op.Set) bool { return isConstrained(w.table(), set.Column) }) {
			last = w
		}
	}
	return last
}

// isStranded holds for a write that is in no row, unless a restore may bring it back or whoever removed it had seen it.
func (db *database) isStranded(r *row, w write) bool {
	if r.isInRow(w) {
		return false
	}
	for above, isCascade := range db.keysAbove(r) {
		hasRemoved := func(by write) bool {
			return (by.Verb == op.Delete || isCascade && by.Entry == op.Replace) && by.hasSeen(w)
		}
		if db.isRestorable(above) || slices.ContainsFunc(above.writes, hasRemoved) {
			return false
		}
	}
	return true
}

// keysAbove has a row, and each row at which a write that is in no row points from one of those, by a foreign key
// that can hide. It says of each whether such a foreign key cascades.
func (db *database) keysAbove(start *row) map[*row]bool {
	above := map[*row]bool{start: false}
	for todo := []*row{start}; len(todo) > 0; todo = todo[1:] {
		r := todo[0]
		for _, w := range r.writes {
			for _, fk := range r.table.ForeignKeys {
				parent := db.pointedAt(r, w, fk)
				if parent == nil || fk.OnDelete == schema.SetNull || r.isInRow(w) {
					continue
				}
				if _, isKnown := above[parent]; !isKnown {
					todo = append(todo, parent)
				}
				above[parent] = above[parent] || cascades(fk)
			}
		}
	}
	return above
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

// countsBefore gives the counts that a counter totals and that precede a write. It reports false if a recount follows that write.
func (r *row) countsBefore(w write, column int) (before []count, matters bool) {
	for _, c := range r.counts(column) {
		order := compareWrites(c.write, w)
		switch {
		case order >= 0 && !c.isAddition:
			return nil, false
		case order < 0 && c.isAddition:
			before = append(before, c)
		case order < 0:
			before = []count{c}
		}
	}
	return before, true
}

// mayBeTotal holds for an insert that is no REPLACE, and adds an amount to a counter that is not 0.
func (r *row) mayBeTotal(w write) bool {
	return w.Verb == op.Insert && w.Entry != op.Replace && slices.ContainsFunc(w.Sets, func(set op.Set) bool {
		column := r.columnOf(w, set)
		if !set.Add || set.Value.Int() == 0 || column < 0 {
			return false
		}
		before, matters := r.countsBefore(w, column)
		return matters && total(before) != 0 && slices.Contains(r.counts(column), count{w, true, set.Value.Int()})
	})
}

// mayBeRecount holds for a write that saved a counter back, if a write that it had not seen has given the counter another value.
func (r *row) mayBeRecount(w write) bool {
	return r.isInRow(w) && slices.ContainsFunc(w.Saved, func(saved op.Set) bool {
		column := r.columnOf(w, saved)
		if column < 0 {
			return false
		}
		before, matters := r.countsBefore(w, column)
		isUnseen := func(c count) bool { return !w.hasSeen(c.write) }
		return matters && total(before) != saved.Value.Int() && slices.ContainsFunc(before, isUnseen)
	})
}
