package sandbox

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A change is a write to a row that is to be saved. Only the state that makes it may alter it.
type change struct {
	verb    op.Verb
	origin  origin  // of an insert
	earlier *change // the one to save before it, or nil

	// Values has, by column, what was written. Where kinds has added or carried, the value
	// is the sum of the additions. Both are empty in a delete.
	values     []op.Value
	kinds      []setKind
	saved      []op.Set    // the counters that were saved back unchanged, with their values before the change
	references []reference // the row's, as of writtenAt
	madeAt     moment
	writtenAt  moment // the last time that a statement added to it
}

// An origin says what an insert follows.
type origin uint8

const (
	afterNothing origin = iota // no row with its key has shown
	afterReplace               // it replaces a row that shows
	afterCascade               // only cascades have removed the rows with its key
	afterDelete                // a statement has deleted a row with its key, or moved that away
)

// newChange takes over values.
func (r *row) newChange(verb op.Verb, earlier *change, values []op.Value) *change {
	return &change{verb: verb, earlier: earlier, values: values, kinds: make([]setKind, len(values)), madeAt: r.at, writtenAt: r.at}
}

// open gives the change that a write to a row which shows becomes part of.
func (r *row) open() *change {
	if r.isOpen {
		c := *r.last
		c.values, c.kinds, c.writtenAt = slices.Clone(c.values), slices.Clone(c.kinds), r.at
		r.last = &c
	} else {
		r.last, r.isOpen = r.newChange(op.Update, r.last, make([]op.Value, len(r.table.Columns))), true
	}
	return r.last
}

// enter inserts a row where none shows. The columns and counters start afresh.
// The earlier changes belong to another life, and decide whether a cascade hides that life and what it holds if it comes back.
func (r *row) enter(values []op.Value) {
	c := r.newChange(op.Insert, nil, values)
	switch {
	case r.vacated:
		c.origin = afterDelete
	case r.isCascaded():
		c.origin = afterCascade
	}
	if r.existed {
		c.earlier = r.last
		if r.last != nil && r.last.verb == op.Delete {
			c.earlier = r.last.earlier // The insert's origin stands for the delete.
		}
	}
	for n, column := range r.table.Columns {
		c.kinds[n] = assigned
		if column.Counter {
			c.kinds[n] = added
		}
	}
	r.leftAt = max(r.leftAt, r.deletedAt) // even if another row's REPLACE removed it
	r.last, r.isOpen = c, true
}

// replace saves a row back over one that has these counters, or moves another row onto that.
func (r *row) replace(counters, values []op.Value, hasMoved, isReferenced bool) {
	if r.isOpen && r.last.verb == op.Insert && r.last.origin != afterReplace && isReferenced {
		r.isOpen = false // Only a REPLACE ends the references that were made in between.
	}
	c := r.open()
	if c.verb == op.Update {
		c.verb, c.origin = op.Insert, afterReplace
	}
	for n, column := range r.table.Columns {
		if column.Counter && !hasMoved {
			c.set(n, restated, counters[n], values[n])
		} else {
			c.set(n, assigned, op.Value{}, values[n])
		}
	}
}

// delete removes a row. A concurrent REPLACE can bring it back with its counts, and with nothing else.
func (r *row) delete() {
	var earlier *change
	if r.last != nil && (r.last.earlier != nil || r.last.counts(r.table)) {
		earlier = r.last
	}
	r.last, r.vacated = r.newChange(op.Delete, earlier, nil), true
}

// set folds in one written column. An addition after a recount is a recount.
func (c *change) set(n int, kind setKind, old, value op.Value) {
	switch {
	case kind == added && c.kinds[n] != assigned:
		c.kinds[n] = added
		c.values[n] = op.Int(c.values[n].Int() + value.Int() - old.Int()) // wrapping, as counters do
	case kind == restated:
		// Saving a whole row must not erase what other devices have added.
		c.kinds[n] = cmp.Or(c.kinds[n], carried)
		if place, found := c.findSaved(n); !found && c.kinds[n] != assigned {
			c.saved = slices.Insert(slices.Clone(c.saved), place, op.Set{Column: n, Value: op.Int(old.Int() - c.values[n].Int())})
		}
	default:
		if place, found := c.findSaved(n); found {
			c.saved = slices.Delete(slices.Clone(c.saved), place, place+1)
		}
		c.kinds[n], c.values[n] = assigned, value
	}
}

func (c *change) findSaved(column int) (place int, found bool) {
	return slices.BinarySearchFunc(c.saved, column, func(s op.Set, column int) int { return s.Column - column })
}

// writes reports whether a change saves a column that is outside the key.
func (c *change) writes(column int) bool {
	return c.verb == op.Insert || c.verb == op.Update && (c.kinds[column] == assigned || c.kinds[column] == added)
}

func (c *change) sets(fk *schema.ForeignKey) bool { return slices.ContainsFunc(fk.Columns, c.writes) }

// counts reports whether a change writes a counter.
func (c *change) counts(t *schema.Table) bool {
	for n, column := range t.Columns {
		if column.Counter && c.writes(n) {
			return true
		}
	}
	return false
}

// unchanged lists the counters that were only saved back with the values that they had.
func (c *change) unchanged() (counters []int) {
	for n, kind := range c.kinds {
		if kind == carried {
			counters = append(counters, n)
		}
	}
	return counters
}

// savesCounterBack reports whether some row that shows was saved back with a counter at the value that it had.
func (cs *changeSet) savesCounterBack() bool {
	for _, r := range cs.latest {
		if r.shows && r.last != nil && len(r.last.unchanged()) > 0 {
			return true
		}
	}
	return false
}

// A rowChange is a change with the final state of its row.
type rowChange struct {
	*change
	row *row
	at  moment // gives a final change its place
}

// changes lists what is to be saved. A UNIQUE value goes to the last change that writes it. So those
// come first that no longer describe their rows, oldest first. The others are in the order in which
// their rows were first written, but that a delete, and an insert after a cascade, have the places of their statements.
// The list of conflicts goes by those to tell what a removal had seen.
func (cs *changeSet) changes() []rowChange {
	var past []rowChange
	final := make([]rowChange, 0, min(len(cs.latest), limit.Changes))
	for _, first := range cs.history {
		if !first.isFirstWritten() {
			continue
		}
		r := cs.latest[first.id]
		for c := r.last; c != nil; c = c.earlier {
			if c == r.last && (r.isOpen || c.verb == op.Delete) {
				final = append(final, rowChange{c, r, first.at})
				if c.origin == afterCascade || c.verb == op.Delete {
					final[len(final)-1].at = c.madeAt
				}
			} else {
				past = append(past, rowChange{change: c, row: r})
			}
		}
	}
	slices.SortFunc(past, func(a, b rowChange) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	slices.SortStableFunc(final, func(a, b rowChange) int { return cmp.Compare(a.at, b.at) })
	return slices.Insert(final, 0, past...)
}

// fillsVacancy reports whether a change inserts a row in the place of one that has left.
func (c *change) fillsVacancy() bool { return c.origin == afterDelete || c.origin == afterCascade }

// appendEdits spells a change out. HasStayed says, if it fills a vacancy, that a child has stayed behind.
// A child can do so under a key that is checked only later, and SQLite then gives it to the new row.
// SparesDeletes has a row that nothing can point at replaced, and not deleted and inserted.
func (cs *changeSet) appendEdits(edits []merge.Edit, c rowChange, hasStayed, sparesDeletes bool) []merge.Edit {
	r := c.row
	edit := merge.Edit{Change: op.Change{Table: r.table.Number, Verb: c.verb, Key: r.id.key()}}
	edit.MadeAt, edit.FirstRemovedAt = int64(c.madeAt), int64(r.firstRemovedAt)
	recounts := false
	switch {
	case c.origin == afterNothing:
	case c.origin == afterReplace:
		edit.Prior = merge.Replaced
	case c.origin == afterCascade && !hasStayed:
		edit.Prior, edit.EndsReferences = merge.Replaced, true
	case !hasStayed && (!sparesDeletes || cs.isPointedAt(r.table, anyKey)):
		deletion := edit
		deletion.Verb = op.Delete
		edits = append(edits, deletion)
	default:
		// There is no reference to end, so a recount does what the delete would, but for leaving out later updates of the old life.
		edit.Prior, recounts = r.prior(), true
	}
	sets := make([]op.Set, 0, 16) // on the stack
	for n, column := range r.table.Columns {
		if column.Cell < 0 || !c.writes(n) {
			continue
		}
		set := op.Set{Column: n, Value: c.values[n]}
		if c.kinds[n] != assigned {
			set.Add, set.Value = !recounts, op.Int(set.Value.Int())
		}
		sets = append(sets, set)
	}
	edit.Sets = append(edit.Sets, sets...)
	if c.verb == op.Update {
		edit.Unchanged = c.unchanged()
	}
	if c.verb == op.Update || c.origin == afterReplace {
		edit.Saved = c.saved
	}
	for i := range c.references {
		if cs.precedesParent(c, i) {
			edit.BeforeParents = append(edit.BeforeParents, i)
		}
		if !c.isCurrent(i) {
			edit.Outdated = append(edit.Outdated, i)
		}
	}
	if c.verb == op.Update && len(edit.Sets) == 0 {
		// An update must set something. To add nothing keeps the saved counts, by which a conflict is listed if they were meant as recounts.
		for _, saved := range c.saved {
			edit.Sets = append(edit.Sets, op.Set{Column: saved.Column, Add: true, Value: op.Int(0)})
		}
		if len(edit.Sets) == 0 {
			return edits
		}
	}
	return append(edits, edit)
}

func (r *row) prior() merge.Prior {
	switch {
	case !r.existed:
		return merge.Absent
	case r.deletedBeforeInsert != 0:
		return merge.Replaced
	}
	return merge.Displaced
}

// isCurrent reports whether the row still points where a change had one of its foreign keys point.
func (c rowChange) isCurrent(fk int) bool {
	return c.row.shows && c.row.references[fk] == c.references[fk]
}

// precedesParent reports whether a change's reference is to an earlier row than the transaction's last with that key.
func (cs *changeSet) precedesParent(c rowChange, i int) bool {
	ref, isPlain := c.references[i], c.row.table.ForeignKeys[i].Plain()
	parent := cs.latest[ref.parent]
	if parent == nil || ref.setAt == 0 {
		return false
	}
	if parent.leftBeforeInsert > ref.setAt || !isPlain && parent.deletedBeforeInsert > ref.setAt {
		return !c.isCurrent(i)
	}
	// A plain reference outlasts a REPLACE, and rests on the inserts before that.
	return isPlain && parent.existed && parent.leftBeforeInsert == 0 && parent.firstInsertedAt > ref.setAt
}
