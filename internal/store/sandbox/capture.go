package sandbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// observe is called before SQLite changes a row.
func (s *Scratch) observe(d *sqlite3.PreUpdateData) {
	if s.running == nil || s.conn.stop.reason != nil {
		return // the change is our own, or the statement has failed and SQLite is yet to notice
	}
	if err := s.capture(d); err != nil {
		s.spoiled = true
		s.conn.fail(err)
	}
}

func (s *Scratch) capture(d *sqlite3.PreUpdateData) (err error) {
	t := s.catalog.Table(d.Table)
	direct := d.Depth() == 0 // not by a trigger or a foreign key's action
	var old, values []op.Value
	if d.Op != sqlite3.AUTH_INSERT {
		if old, err = readRow(t, d.Old, d.OldRowID); err != nil {
			return err
		}
	}
	if d.Op == sqlite3.AUTH_DELETE {
		return s.changes.remove(t, old, true)
	}
	if values, err = readRow(t, d.New, d.NewRowID); err != nil {
		return err
	}
	if err = checkTypes(t, values); err != nil {
		return err
	}
	if d.Op == sqlite3.AUTH_INSERT {
		if direct {
			s.conn.noteInsert(t.GeneratesKey)
		}
		return s.changes.insert(t, values)
	}
	if slices.ContainsFunc(t.Key, func(n int) bool { return old[n] != values[n] }) {
		return errors.Join(s.changes.remove(t, old, false), s.changes.insert(t, values))
	}
	if direct {
		return s.changes.update(t, old, values, s.running.sets)
	}
	sets := make([]setKind, len(values))
	for n := range sets {
		if old[n] != values[n] {
			sets[n] = assigned
		}
	}
	return s.changes.update(t, old, values, sets)
}

// readRow reads a row's values, by column, from before or after a change.
func readRow(t *schema.Table, column func(int) (sqlite3.Value, error), rowID int64) ([]op.Value, error) {
	values := make([]op.Value, len(t.Columns))
	for n, c := range t.Columns {
		if t.GeneratesKey && n == t.Key[0] {
			values[n] = op.Int(rowID)
			continue
		}
		raw, err := column(n)
		if err != nil {
			return nil, fmt.Errorf("read %s.%s: %w", t.Name, c.Name, err)
		}
		values[n] = valueOf(raw)
		if values[n].Type() == op.TypeInt && c.Type == op.TypeReal { // as SQLite stores a whole number
			values[n] = op.Real(float64(values[n].Int()))
		}
	}
	return values, nil
}

// checkTypes refuses the values that SQLite would store, and an operation cannot carry.
func checkTypes(t *schema.Table, values []op.Value) error {
	for n, c := range t.Columns {
		v := values[n]
		if v.Type() != c.Type && v.Type() != op.TypeNull {
			return fmt.Errorf("%w: %s.%s is %v, and cannot hold the %v %.60v", schema.ErrConstraint, t.Name, c.Name, c.Type, v.Type(), v)
		}
		if err := v.Storable(); errors.Is(err, op.ErrTooLarge) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %s.%s: %w", schema.ErrConstraint, t.Name, c.Name, err)
		}
	}
	return nil
}

// checkParents refuses an edit that points its row at a parent that is not there. SQLite
// has checked that, but lets it pass when a REPLACE deletes the new row's own parent.
func (s *Scratch) checkParents(edit *merge.Edit) error {
	t := s.catalog.Tables[edit.Table]
	if edit.Verb == op.Delete || len(t.ForeignKeys) == 0 {
		return nil
	}
	values := make([]op.Value, len(t.Columns))
	for i, n := range t.Key {
		values[n] = edit.Key[i]
	}
	for _, set := range edit.Sets {
		values[set.Column] = set.Value
	}
	for _, fk := range t.ForeignKeys {
		parent := s.catalog.TableByID(fk.Parent)
		r := s.changes.latest[idOf(parent, values, fk.Columns)]
		if r != nil && r.verb == op.Delete {
			return fmt.Errorf("%w: %w: %s %.100v points at %s %.100v, which has been deleted",
				schema.ErrConstraint, errForeignKey, t.Name, edit.Key, parent.Name, r.id.key())
		}
	}
	return nil
}
