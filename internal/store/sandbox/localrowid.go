package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A table with a full-text index has a local rowid even if its key is not generated. No operation carries that number.
// So the writer hands the numbers that its SQLite gave to the fold, and a client keeps seeing the numbers that it saw.

// A LocalRowID is the number that a transaction gave to a row.
type LocalRowID struct {
	Table  schema.TableID
	Key    []op.Value
	Number int64
}

// checkLocalRowID refuses a write that sets a local rowid.
func (w *write) checkLocalRowID(t *schema.Table) error {
	names := slices.Clone(w.columns)
	for _, a := range w.assignments {
		names = append(names, a.column)
	}
	if slices.ContainsFunc(names, t.IsLocalRowID) {
		return fmt.Errorf("%w: the rowid of %s only joins it to its full-text index, and cannot be set; name rows by their key", ErrSyntax, t.Name)
	}
	return nil
}

// LocalRowIDs lists the numbers of the rows that the open transaction's steps insert. If the transaction
// has made a table again, it may have renumbered any row, so the list has them all.
func (s *Scratch) LocalRowIDs(steps []Step) (found []LocalRowID, err error) {
	if len(s.shaped.catalog.FullTexts) == 0 {
		return nil, nil
	}
	err = s.own(context.Background(), func() error {
		for _, t := range s.shaped.catalog.Tables {
			if !t.HasLocalRowID() {
				continue
			}
			if err := s.findLocalRowIDs(t, steps, &found); err != nil {
				return err
			}
		}
		return nil
	})
	return found, err
}

func (s *Scratch) findLocalRowIDs(t *schema.Table, steps []Step, found *[]LocalRowID) error {
	if s.remade[t.ID] {
		return s.scanLocalRowIDs(t, found)
	}
	query := fmt.Sprintf("SELECT rowid FROM main.%s WHERE %s", Quote(t.Name), joinColumns(t, t.Key, " = ?", " AND "))
	for _, step := range steps {
		for _, edit := range step.Edits {
			if edit.Verb != op.Insert || edit.Table != t.Number {
				continue
			}
			var result Result
			if err := s.conn.runOwn(&result, query, edit.Key...); err != nil {
				return err
			}
			if len(result.Rows) > 0 {
				*found = append(*found, LocalRowID{t.ID, edit.Key, result.Rows[0][0].Int()})
			}
		}
	}
	return nil
}

func (s *Scratch) scanLocalRowIDs(t *schema.Table, found *[]LocalRowID) error {
	stmt, _, err := s.conn.db.Prepare(fmt.Sprintf("SELECT rowid, %s FROM main.%s", joinColumns(t, t.Key, "", ", "), Quote(t.Name)))
	if err != nil {
		return err
	}
	for stmt.Step() {
		row := LocalRowID{Table: t.ID, Number: stmt.ColumnInt64(0)}
		for i := range t.Key {
			row.Key = append(row.Key, Column(stmt, 1+i))
		}
		*found = append(*found, row)
	}
	return cmp.Or(stmt.Err(), stmt.Close())
}
