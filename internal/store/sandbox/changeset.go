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
	// sum of the additions. Values is nil in a delete. In a delete or an insert, kinds matters only
	// where it says that a counter has been recounted or restated, and may be nil.
	values []op.Value
	kinds  []setKind
	held   []op.Value           // in a delete, the counters that the row had, by column
	stated []*schema.ForeignKey // those of which a SET clause has named a column

	existed  bool // the row showed when the transaction began
	deleted  bool // it has been deleted since, with ON DELETE actions; a change of key is not that
	moved    bool // a row has left this key for another since
	movedIn  bool // a row has come to this key from another since
	left     bool // it has been removed other than by REPLACE
	vacated  bool // it has been removed in a way that, had the key stayed free, would be recorded as a delete
	cascaded bool // only the deletes of its first parents have removed it, so the fold hides it as it was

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

// insert records a new row, or one that has come from another key.
func (cs *changeSet) insert(t *schema.Table, values []op.Value, hasMoved bool) error {
	r := cs.next(t, values, false)
	r.movedIn = r.movedIn || hasMoved
	if r.verb == op.Delete {
		r.noteRecounts(r.held, values, func(int) setKind { return restated })
	}
	r.verb, r.values, r.held = op.Insert, values, nil
	return cs.add(r)
}

// A removal says why a row leaves its table.
type removal uint8

const (
	byDelete removal = iota
	byReplace
	byCascade
	byNewKey
)

// remove records that a row is deleted, or that it leaves because its key changes.
func (cs *changeSet) remove(t *schema.Table, old []op.Value, why removal) error {
	r := cs.next(t, old, true)
	isFirst := !r.deleted && !r.moved
	r.cascaded = (isFirst || r.cascaded) && why == byCascade && cs.followsFirstParent(r, old)
	r.deleted = r.deleted || why != byNewKey
	r.moved = r.moved || why == byNewKey
	r.left = r.left || why != byReplace
	r.vacated = r.vacated || why != byReplace && !r.cascaded
	r.verb, r.values, r.held = op.Delete, nil, countersOf(t, old)
	return cs.add(r)
}

// countersOf has only a row's counters, by column. It is nil if the table has none.
func countersOf(t *schema.Table, values []op.Value) (counters []op.Value) {
	for n, c := range t.Columns {
		if c.Counter {
			counters = append(counters, make([]op.Value, n-len(counters))...)
			counters = append(counters, values[n])
		}
	}
	return counters
}

// followsFirstParent reports whether a row with these values still points, under ON DELETE CASCADE,
// at a parent that it had when the transaction began and that has been deleted.
func (cs *changeSet) followsFirstParent(r *row, values []op.Value) bool {
	for i, id := range r.parents {
		fk, parent := &r.table.ForeignKeys[i], cs.latest[id]
		if fk.OnDelete == schema.Cascade && parent != nil && parent.deleted && idOf(parent.table, values, fk.Columns) == id {
			return true
		}
	}
	return false
}

// isAnother reports whether an inserted row is not the one that had its key when the transaction began, saved again.
// A delete and an insert are as good as a REPLACE, unless the row has come from another key, or the table has
// children that outlast a REPLACE.
func (cs *changeSet) isAnother(r *row) bool {
	outlasts := func(fk schema.ForeignKey) bool { return fk.Parent == r.table.ID && fk.Plain() }
	hasOutlasting := func(t *schema.Table) bool { return slices.ContainsFunc(t.ForeignKeys, outlasts) }
	return r.moved || r.left && (r.movedIn || slices.ContainsFunc(cs.catalog.Tables, hasOutlasting))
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

// update records a change that keeps the row's key. Sets says which columns count as written, and named
// which of those a SET clause has named. It is nil for a foreign key's action.
func (cs *changeSet) update(t *schema.Table, old, values []op.Value, sets, named []setKind) error {
	r := cs.next(t, old, true)
	if r.verb == op.Insert {
		r.values = values
		r.noteRecounts(old, values, func(n int) setKind { return sets[n] })
		return cs.add(r)
	}
	for i := range t.ForeignKeys {
		fk := &t.ForeignKeys[i]
		isNamed := named != nil && slices.ContainsFunc(fk.Columns, func(n int) bool { return named[n] != untouched })
		if isNamed && !slices.Contains(r.stated, fk) {
			r.stated = append(slices.Clip(r.stated), fk)
		}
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

// noteRecounts records which counters of an inserted row a statement has recounted, or saved back with another value.
func (r *row) noteRecounts(old, values []op.Value, kindOf func(column int) setKind) {
	for n, c := range r.table.Columns {
		kind := kindOf(n)
		if !c.Counter || kind != assigned && (kind != restated || old[n] == values[n]) {
			continue
		}
		if r.kinds == nil {
			r.kinds = make([]setKind, len(values))
		}
		if r.kinds[n] != assigned {
			r.kinds[n] = kind
		}
	}
}

// insertedCount is what an inserted row does to a counter. A new row adds to it, and one that is saved again adds
// what it has gained, unless a statement has recounted it. A row that takes another's place recounts it.
func (cs *changeSet) insertedCount(r *row, column int) op.Set {
	recount := op.Set{Column: column, Value: r.values[column]}
	kind := untouched
	if r.kinds != nil {
		kind = r.kinds[column]
	}
	switch {
	case kind == assigned, kind == restated && !r.isRecountToFirstValue(column):
		return recount
	case !r.existed:
		return op.Set{Column: column, Add: true, Value: r.values[column]}
	case r.movedIn || cs.isAnother(r):
		return recount
	}
	return op.Set{Column: column, Add: true, Value: op.Int(r.values[column].Int() - r.firstCount(column))} // wrapping, as counters do
}

// isSavedBack reports whether an inserted row has a counter at the value that it had, and does not recount that.
func (cs *changeSet) isSavedBack(r *row, column int) bool {
	return r.isRecountToFirstValue(column) && cs.insertedCount(r, column).Add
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
			edit.Sets, edit.Prior = cs.inserted(r), r.prior()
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

// withDeletes puts a delete before each insert that ends the references to a vacated key. Only a delete
// ends the earlier inserts that this device has not seen.
func (cs *changeSet) withDeletes(edits []merge.Edit) []merge.Edit {
	all := make([]merge.Edit, 0, len(edits))
	for _, edit := range edits {
		if edit.EndsReferences && cs.rowOf(&edit).vacated {
			all = append(all, merge.Edit{Change: op.Change{Table: edit.Table, Verb: op.Delete, Key: edit.Key}})
			edit.Prior, edit.EndsReferences = merge.Absent, false
		}
		all = append(all, edit)
	}
	return all
}

func (cs *changeSet) rowOf(edit *merge.Edit) *row {
	t := cs.catalog.Tables[edit.Table]
	return cs.latest[idOf(t, valuesOf(t, edit), t.Key)]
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

// inserted sets every column.
func (cs *changeSet) inserted(r *row) (sets []op.Set) {
	for n, c := range r.table.Columns {
		switch {
		case c.Counter:
			sets = append(sets, cs.insertedCount(r, n))
		case c.Cell >= 0:
			sets = append(sets, op.Set{Column: n, Value: r.values[n]})
		}
	}
	return sets
}

// updated sets the cells that were written, but for those in which ON DELETE SET NULL has
// done all that was done.
func (cs *changeSet) updated(r *row) (sets []op.Set) {
	var cleared []int
	for _, fk := range cs.lostKeys(r) {
		holdsValue := func(n int) bool { return r.values[n].Type() != op.TypeNull }
		if fk.Nulls() && !slices.Contains(r.stated, fk) && !slices.ContainsFunc(fk.Columns, holdsValue) {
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
			if r.verb == op.Insert && cs.isSavedBack(r, n) {
				return true
			}
		}
	}
	return false
}

// isRecountToFirstValue reports whether a column is a counter whose written value is the
// one that it held when the transaction began.
func (r *row) isRecountToFirstValue(column int) bool {
	return r.existed && r.table.Columns[column].Counter && r.values[column] == op.Int(r.firstCount(column))
}

// firstCount is what a counter held when the transaction began, in a row that existed then.
func (r *row) firstCount(column int) int64 {
	earlier := 0
	for _, c := range r.table.Columns[:column] {
		if c.Counter {
			earlier++
		}
	}
	return r.counters[earlier]
}
