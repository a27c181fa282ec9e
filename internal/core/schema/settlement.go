package schema

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// ValidateSettlement checks the shape of some changes that each fit their table. If one is a marker,
// they are that marker and at most one update of its table, which sets no constrained cell.
func (c *Catalog) ValidateSettlement(rows op.Rows) error {
	isMarker := func(ch op.Change) bool { return ch.Settles != 0 }
	if !slices.ContainsFunc(rows, isMarker) {
		return nil
	}
	t := c.TableByNumber(rows[0].Table)
	isApplication := func(ch op.Change) bool {
		isConstrained := func(s op.Set) bool { return t.IsConstrained(s.Column) }
		return !isMarker(ch) && ch.Verb == op.Update && ch.Tie == nil && ch.Table == t.Number && !slices.ContainsFunc(ch.Sets, isConstrained)
	}
	if t == c.Names || len(rows) > 2 || len(rows) == 2 && !isApplication(rows[1]) {
		return fmt.Errorf("%w: a settlement is a marker in one of the app's tables, and at most one update there of cells that can hide no row", ErrConstraint)
	}
	return nil
}

// misfitSaved says what is wrong with the counters that a change has saved back, or is empty.
func (t *Table) misfitSaved(ch *op.Change) string {
	for _, saved := range ch.Saved {
		if saved.Column >= len(t.Columns) || !t.Columns[saved.Column].Counter {
			return fmt.Sprintf("column number %d is saved back, and is no counter", saved.Column)
		}
	}
	return ""
}
