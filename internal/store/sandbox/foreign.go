package sandbox

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkParents refuses a statement that points a row at a parent that does not
// show. The fold would accept the row and hide it, which no writer means.
func (s *Scratch) checkParents() error {
	for _, r := range s.changes.unchecked {
		r.queued = false
		for _, fk := range r.table.ForeignKeys {
			parent := rowRef{table: s.catalog.TableByID(fk.Parent)}
			for _, n := range fk.Columns {
				parent.key = append(parent.key, r.values[n])
			}
			if slices.Contains(parent.key, op.Value{}) {
				continue // NULL, or not written
			}
			if ok, err := s.shows(parent); err != nil {
				return err
			} else if !ok {
				return fmt.Errorf("%w: FOREIGN KEY: %s %.100v points at %s %.100v, which does not exist",
					schema.ErrConstraint, r.table.Name, r.key, parent.table.Name, parent.key)
			}
		}
	}
	s.changes.unchecked = s.changes.unchecked[:0]
	return nil
}

func (s *Scratch) shows(r rowRef) (bool, error) {
	var found Result
	err := s.conn.runOwn(&found, "SELECT 1 FROM "+matching(r.table, r.table.Key), r.key...)
	return len(found.Rows) > 0, err
}

func matching(t *schema.Table, columns []int) string {
	return Quote(t.Name) + " WHERE " + joinColumns(t, columns, " = ?", " AND ")
}

func (s *Scratch) noteDeleted(r rowRef) {
	for _, child := range s.catalog.Tables {
		if slices.ContainsFunc(child.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Parent == r.table.ID }) {
			s.deleted = append(s.deleted, r)
			return
		}
	}
}

// hideOrphans takes out of the fork the rows whose parents were deleted, as the
// fold will. It waits for the next statement, since most often there is none.
//
// The fork holds only rows that show. So those that a parent's return would show
// again are not seen until its operation has been applied.
func (s *Scratch) hideOrphans() error {
	for len(s.deleted) > 0 {
		parent := s.deleted[len(s.deleted)-1]
		s.deleted = s.deleted[:len(s.deleted)-1]
		if replaced, err := s.shows(parent); err != nil {
			return err
		} else if replaced {
			continue
		}
		for _, child := range s.catalog.Tables {
			for _, fk := range child.ForeignKeys {
				if fk.Parent != parent.table.ID {
					continue
				}
				if err := s.conn.runOwn(nil, "DELETE FROM "+matching(child, fk.Columns), parent.key...); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
