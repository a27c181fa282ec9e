package sandbox

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A rowID is a table's number and a key, encoded. The empty rowID names no row.
type rowID string

// idOf names the row of a table whose key is in some columns of values.
func idOf(t *schema.Table, values []op.Value, columns []int) rowID {
	id := codec.AppendInt(make([]byte, 0, 128), t.Number)
	for _, n := range columns {
		if values[n].Type() == op.TypeNull {
			return ""
		}
		id = op.AppendValue(id, values[n])
	}
	return rowID(id)
}

func (id rowID) key() (key []op.Value) {
	r := codec.NewReader([]byte(id))
	r.AtMost(limit.Tables, "a table's number")
	for r.Len() > 0 {
		key = append(key, op.ReadValue(&r))
	}
	return key
}

// A row is the net effect of a transaction on one row, up to some moment. It never
// changes once another has taken its place.
type row struct {
	id       rowID
	table    *schema.Table
	previous *row // the same row's earlier state in this transaction, or nil

	verb op.Verb
	// values has, by column, what was written. Where kinds has added, the value is the
	// sum of the additions. Both are nil in a delete. In an insert, kinds has only later recounts.
	values []op.Value
	kinds  []setKind

	existed  bool // the row showed when the transaction began
	deleted  bool // it has been deleted since, with ON DELETE actions; a change of key is not that
	cascaded bool // the fold hides it as it was, because a parent was deleted before it

	// These describe the row as it was when the transaction began.
	parents  []rowID // by foreign key
	counters []int64 // in the order of their columns
}

// A changeSet nets one transaction's writes, and can go back to any earlier moment.
type changeSet struct {
	catalog *schema.Catalog
	history []*row // every state of every row, oldest first
	latest  map[rowID]*row
	bytes   int // of the values in history
}

// A mark is a moment in a changeSet.
type mark struct{ states, bytes int }

func (cs *changeSet) mark() mark { return mark{len(cs.history), cs.bytes} }

func (cs *changeSet) rewind(to mark) {
	for _, r := range slices.Backward(cs.history[to.states:]) {
		if r.previous == nil {
			delete(cs.latest, r.id)
		} else {
			cs.latest[r.id] = r.previous
		}
	}
	cs.history, cs.bytes = cs.history[:to.states], to.bytes
}

// next begins a row's next state. Values is the row as it is, if present says that it is there.
func (cs *changeSet) next(t *schema.Table, values []op.Value, present bool) *row {
	id := idOf(t, values, t.Key)
	if last := cs.latest[id]; last != nil {
		r := *last
		r.previous, r.values, r.kinds = last, slices.Clone(last.values), slices.Clone(last.kinds)
		return &r
	}
	r := &row{id: id, table: t, verb: op.Update, existed: present}
	if !present {
		return r
	}
	for _, fk := range t.ForeignKeys {
		r.parents = append(r.parents, idOf(cs.catalog.TableByID(fk.Parent), values, fk.Columns))
	}
	for n, c := range t.Columns {
		if c.Counter {
			r.counters = append(r.counters, values[n].Int())
		}
	}
	return r
}

// valueOverhead is what a value takes in memory, apart from its text.
const valueOverhead = 32

// add records a state. It stops a runaway transaction before that fills the memory.
func (cs *changeSet) add(r *row) error {
	if cs.latest == nil {
		cs.latest = map[rowID]*row{}
	}
	cs.latest[r.id] = r
	cs.history = append(cs.history, r)
	for _, v := range r.values {
		cs.bytes += valueOverhead + len(v.Text())
	}
	if cs.bytes > limit.WrittenBytes || len(cs.history) > limit.TouchedRows {
		return errTooManyChanges
	}
	return nil
}

var errTooManyChanges = fmt.Errorf("%w: a transaction may write %d rows and %d MB; split it", op.ErrTooLarge, limit.Changes, limit.OpBytes>>20)

func (cs *changeSet) insert(t *schema.Table, values []op.Value) error {
	r := cs.next(t, values, false)
	r.verb, r.values, r.kinds = op.Insert, values, nil
	return cs.add(r)
}

// remove records that a row is deleted, or that it leaves because its key changes.
func (cs *changeSet) remove(t *schema.Table, old []op.Value, deleted bool) error {
	r := cs.next(t, old, true)
	r.verb, r.values, r.kinds = op.Delete, nil, nil
	if deleted && !r.deleted {
		r.deleted = true
		r.cascaded = slices.ContainsFunc(cs.lostKeys(r), func(fk *schema.ForeignKey) bool { return fk.OnDelete == schema.Cascade })
	}
	return cs.add(r)
}

// lostKeys lists the foreign keys whose parents, as the row first had them, have been deleted.
func (cs *changeSet) lostKeys(r *row) (lost []*schema.ForeignKey) {
	for i, id := range r.parents {
		if parent := cs.latest[id]; parent != nil && parent.deleted {
			lost = append(lost, &r.table.ForeignKeys[i])
		}
	}
	return lost
}

// update records a change that keeps the row's key. Sets says which columns count as written.
func (cs *changeSet) update(t *schema.Table, old, values []op.Value, sets []setKind) error {
	r := cs.next(t, old, true)
	if r.verb == op.Insert {
		r.values = values
		r.noteRecounts(sets)
		return cs.add(r)
	}
	if r.values == nil {
		r.values, r.kinds = make([]op.Value, len(values)), make([]setKind, len(values))
	}
	isSet := func(n int) bool { return sets[n] != untouched }
	for _, cell := range t.Cells {
		if !slices.ContainsFunc(cell.Columns, isSet) {
			continue
		}
		for _, n := range cell.Columns {
			r.set(n, sets[n], old[n], values[n])
		}
	}
	return cs.add(r)
}

// noteRecounts records which counters of an inserted row an update has recounted.
func (r *row) noteRecounts(sets []setKind) {
	for n, c := range r.table.Columns {
		if !c.Counter || sets[n] != assigned {
			continue
		}
		if r.kinds == nil {
			r.kinds = make([]setKind, len(sets))
		}
		r.kinds[n] = assigned
	}
}

// isSavedBack reports whether an inserted row has a counter at the value that it had, and no statement has recounted that.
func (r *row) isSavedBack(column int) bool {
	return r.isRecountToFirstValue(column) && (r.kinds == nil || r.kinds[column] != assigned)
}

// set folds in one updated column. An addition after a recount is a recount.
func (r *row) set(n int, kind setKind, old, value op.Value) {
	isRecounted := r.kinds[n] == assigned || r.kinds[n] == restated
	switch {
	case kind == added && !isRecounted:
		r.kinds[n] = added
		r.values[n] = op.Int(r.values[n].Int() + value.Int() - old.Int()) // wrapping, as counters do
	case kind == restated && value == old:
		// Saving a whole row must not erase what other devices have added.
		r.kinds[n] = cmp.Or(r.kinds[n], carried)
	case kind == added, kind == restated && isRecounted:
		r.values[n] = value
	case kind == restated:
		r.kinds[n], r.values[n] = restated, value
	case kind == untouched && r.kinds[n] == untouched:
		r.kinds[n], r.values[n] = carried, value
	case kind == untouched:
		r.values[n] = value
	default:
		r.kinds[n], r.values[n] = assigned, value
	}
}

// edits lists the net changes, in the order in which their rows were first written.
func (cs *changeSet) edits() (edits []merge.Edit) {
	for _, first := range cs.history {
		if first.previous != nil {
			continue
		}
		r := cs.latest[first.id]
		edit := merge.Edit{Change: op.Change{Table: r.table.Number, Verb: r.verb}}
		switch r.verb {
		case op.Insert:
			edit.Sets, edit.Prior = r.inserted(), r.prior()
		case op.Update:
			edit.Sets, edit.Unchanged = cs.updated(r), r.unchanged()
		}
		isDerived := r.verb == op.Delete && (r.cascaded || !r.existed)
		isEmpty := r.verb == op.Update && len(edit.Sets) == 0
		if !isDerived && !isEmpty {
			edit.Key = r.id.key()
			edits = append(edits, edit)
		}
	}
	return edits
}

func (r *row) prior() merge.Prior {
	switch {
	case !r.existed:
		return merge.Absent
	case r.deleted:
		return merge.Replaced
	}
	return merge.Displaced
}

// inserted sets every column. A new row adds to its counters. One that takes another's
// place recounts those that differ or were recounted since, and adds nothing to the rest.
func (r *row) inserted() (sets []op.Set) {
	for n, c := range r.table.Columns {
		if c.Cell < 0 {
			continue
		}
		set := op.Set{Column: n, Value: r.values[n], Add: c.Counter && !r.existed}
		if r.isSavedBack(n) {
			set.Add, set.Value = true, op.Int(0)
		}
		sets = append(sets, set)
	}
	return sets
}

// updated sets the cells that were written, but for those in which ON DELETE SET NULL has
// done all that was done.
func (cs *changeSet) updated(r *row) (sets []op.Set) {
	var cleared []int
	for _, fk := range cs.lostKeys(r) {
		holdsValue := func(n int) bool { return r.values[n].Type() != op.TypeNull }
		if fk.Nulls() && !slices.ContainsFunc(fk.Columns, holdsValue) {
			cleared = append(cleared, fk.Columns...)
		}
	}
	isWritten := func(n int) bool {
		isAssigned := r.kinds[n] == assigned || r.kinds[n] == restated && !r.isRecountToFirstValue(n)
		return r.kinds[n] == added || isAssigned && !slices.Contains(cleared, n)
	}
	for n, c := range r.table.Columns {
		if c.Cell >= 0 && slices.ContainsFunc(r.table.Cells[c.Cell].Columns, isWritten) {
			sets = append(sets, op.Set{Column: n, Add: r.kinds[n] == added, Value: r.values[n]})
		}
	}
	return sets
}

// unchanged lists the counters that were saved back with the values that they had.
func (r *row) unchanged() (counters []int) {
	for n, c := range r.table.Columns {
		if c.Counter && (r.kinds[n] == carried || r.kinds[n] == restated && r.isRecountToFirstValue(n)) {
			counters = append(counters, n)
		}
	}
	return counters
}

// savesCounterBack reports whether some row was saved back with a counter at the value that it had.
func (cs *changeSet) savesCounterBack() bool {
	for _, r := range cs.latest {
		if r.verb == op.Update && r.kinds != nil && len(r.unchanged()) > 0 {
			return true
		}
		for n := range r.values {
			if r.verb == op.Insert && r.isSavedBack(n) {
				return true
			}
		}
	}
	return false
}

// isRecountToFirstValue reports whether a column is a counter whose written value is the
// one that it held when the transaction began.
func (r *row) isRecountToFirstValue(column int) bool {
	if !r.existed || !r.table.Columns[column].Counter {
		return false
	}
	earlier := 0
	for _, c := range r.table.Columns[:column] {
		if c.Counter {
			earlier++
		}
	}
	return r.values[column] == op.Int(r.counters[earlier])
}
