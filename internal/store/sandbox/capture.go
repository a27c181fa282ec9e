package sandbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A rowRef names a row.
type rowRef struct {
	table *schema.Table
	key   []op.Value
}

// A row is the net effect of a transaction on one row.
type row struct {
	rowRef
	existed bool // before the transaction
	verb    op.Verb
	// By column, the key's included: what was written. Where kinds has added, the
	// value is the sum of the additions.
	values []op.Value
	kinds  []setKind
	bytes  int
	queued bool // in changeSet.unchecked
}

// A changeSet nets one transaction's writes.
type changeSet struct {
	rows      []*row
	byKey     map[string]*row
	bytes     int    // of the rows' text and blobs
	unchecked []*row // those whose foreign keys the running statement has set
}

// observe is called before SQLite changes a row.
func (s *Scratch) observe(d *sqlite3.PreUpdateData) {
	if s.conn.stop.reason != nil {
		return // the statement has failed, and SQLite is yet to notice
	}
	if err := s.capture(d); err != nil {
		s.conn.fail(err)
	}
}

func (s *Scratch) capture(d *sqlite3.PreUpdateData) error {
	if s.running == nil { // we are hiding an orphan
		t := s.catalog.Table(d.Table)
		key, err := readKey(t, d.Old)
		s.noteDeleted(rowRef{t, key})
		return err
	}
	s.wrote = true
	t := s.running.table
	var oldKey, newKey []op.Value
	var err error
	if d.Op != sqlite3.AUTH_INSERT {
		if oldKey, err = readKey(t, d.Old); err != nil {
			return err
		}
	}
	if d.Op != sqlite3.AUTH_DELETE {
		if newKey, err = readKey(t, d.New); err != nil {
			return err
		}
	}
	if slices.Equal(oldKey, newKey) {
		return s.changes.update(rowRef{t, newKey}, s.running.sets, d)
	}
	if oldKey != nil {
		s.noteDeleted(rowRef{t, oldKey})
		err = s.changes.delete(rowRef{t, oldKey})
	}
	if newKey != nil && err == nil {
		err = s.changes.insert(rowRef{t, newKey}, d)
	}
	return err
}

// A side is a row's values before, or after, a change.
type side func(column int) (sqlite3.Value, error)

func read(t *schema.Table, from side, n int) (op.Value, error) {
	raw, err := from(n)
	if err != nil {
		return op.Value{}, fmt.Errorf("read %s.%s: %w", t.Name, t.Columns[n].Name, err)
	}
	v, c := valueOf(raw), t.Columns[n]
	switch {
	case v.Type() == op.TypeInt && c.Type == op.TypeReal: // as SQLite stores a whole number
		v = op.Real(float64(v.Int()))
	case v.Type() != c.Type && v.Type() != op.TypeNull:
		return v, fmt.Errorf("%w: %s.%s is %v, and cannot hold the %v %.60v", schema.ErrConstraint, t.Name, c.Name, c.Type, v.Type(), v)
	}
	if err = v.Storable(); err != nil && !errors.Is(err, op.ErrTooLarge) {
		err = fmt.Errorf("%w: %s.%s: %w", schema.ErrConstraint, t.Name, c.Name, err)
	}
	return v, err
}

func readKey(t *schema.Table, from side) (key []op.Value, err error) {
	key = make([]op.Value, len(t.Key))
	for i, n := range t.Key {
		if key[i], err = read(t, from, n); err != nil {
			return nil, err
		}
	}
	return key, nil
}

// find returns a row's entry. A new one is an update of nothing.
func (cs *changeSet) find(ref rowRef, existed bool) *row {
	id := codec.AppendInt(make([]byte, 0, 128), ref.table.Number)
	for _, v := range ref.key {
		id = op.AppendValue(id, v)
	}
	if r := cs.byKey[string(id)]; r != nil {
		return r
	}
	n := len(ref.table.Columns)
	r := &row{rowRef: ref, existed: existed, verb: op.Update, values: make([]op.Value, n), kinds: make([]setKind, n)}
	for i, column := range ref.table.Key {
		r.values[column] = ref.key[i]
	}
	if cs.byKey == nil {
		cs.byKey = map[string]*row{}
	}
	cs.byKey[string(id)], cs.rows = r, append(cs.rows, r)
	return r
}

func (cs *changeSet) insert(ref rowRef, d *sqlite3.PreUpdateData) (err error) {
	r := cs.find(ref, false)
	r.verb = op.Insert
	for n, c := range r.table.Columns {
		if c.Cell < 0 {
			continue
		}
		if r.values[n], err = read(r.table, d.New, n); err != nil {
			return err
		}
		if r.kinds[n] = assigned; c.Counter {
			r.kinds[n] = added
		}
	}
	cs.queue(r)
	return cs.account(r)
}

func (cs *changeSet) update(ref rowRef, sets []setKind, d *sqlite3.PreUpdateData) error {
	r := cs.find(ref, true)
	isSet := func(n int) bool { return sets[n] != untouched }
	for _, cell := range r.table.Cells {
		if !slices.ContainsFunc(cell.Columns, isSet) {
			continue
		}
		for _, n := range cell.Columns {
			if err := r.set(n, sets[n] == added, d); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(r.table.ForeignKeys, func(fk schema.ForeignKey) bool { return slices.ContainsFunc(fk.Columns, isSet) }) {
		cs.queue(r)
	}
	return cs.account(r)
}

// set folds in one updated column. An addition after a recount is a recount, and
// anything after an insert is that insert with other values.
func (r *row) set(n int, add bool, d *sqlite3.PreUpdateData) error {
	v, err := read(r.table, d.New, n)
	switch {
	case err != nil:
		return err
	case r.verb == op.Insert:
	case add && r.kinds[n] != assigned:
		old, err := read(r.table, d.Old, n)
		if err != nil {
			return err
		}
		v, r.kinds[n] = op.Int(r.values[n].Int()+v.Int()-old.Int()), added // wrapping, as counters do
	default:
		r.kinds[n] = assigned
	}
	r.values[n] = v
	return nil
}

func (cs *changeSet) delete(ref rowRef) error {
	r := cs.find(ref, true)
	r.verb = op.Delete
	for n, kind := range r.kinds {
		if kind != untouched {
			r.values[n], r.kinds[n] = op.Value{}, untouched
		}
	}
	return cs.account(r)
}

func (cs *changeSet) queue(r *row) {
	if !r.queued && len(r.table.ForeignKeys) > 0 {
		r.queued, cs.unchecked = true, append(cs.unchecked, r)
	}
}

// account stops a transaction that could not fit in an operation, before it fills
// the memory. The encoding is never less than half as long as what is counted here.
func (cs *changeSet) account(r *row) error {
	cs.bytes -= r.bytes
	r.bytes = 0
	for _, v := range r.values {
		r.bytes += len(v.Text())
	}
	if cs.bytes += r.bytes; cs.bytes > 2*limit.OpBytes || len(cs.rows) > limit.Changes {
		return fmt.Errorf("%w: a transaction may write %d rows and %d MB; split it", op.ErrTooLarge, limit.Changes, limit.OpBytes>>20)
	}
	return nil
}

// change is the row's net change, if it has one.
func (r *row) change() (op.Change, bool) {
	c := op.Change{Table: r.table.Number, Verb: r.verb, Key: r.key}
	for n, kind := range r.kinds {
		if kind != untouched {
			c.Sets = append(c.Sets, op.Set{Column: n, Add: kind == added, Value: r.values[n]})
		}
	}
	return c, r.verb == op.Insert || len(c.Sets) > 0 || r.verb == op.Delete && r.existed
}
