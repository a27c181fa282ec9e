package sandbox

import (
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// refuseFiltered fails if the fold would hide what a change writes. SQLite has passed
// the row, but the fold goes by the schema's own evaluator, which is stricter about JSON.
func refuseFiltered(t *schema.Table, c *op.Change) error {
	if len(t.Filters) == 0 || c.Verb == op.Delete {
		return nil
	}
	row, isWritten := make([]op.Value, len(t.Columns)), make([]bool, len(t.Columns))
	for n, column := range t.Columns {
		row[n], isWritten[n] = column.Default, c.Verb == op.Insert
	}
	for i, n := range t.Key {
		row[n], isWritten[n] = c.Key[i], true
	}
	for _, set := range c.Sets {
		row[set.Column], isWritten[set.Column] = set.Value, true
	}
	for i := range t.Filters {
		f := &t.Filters[i]
		if isKnown := !slices.ContainsFunc(f.Columns, func(n int) bool { return !isWritten[n] }); isKnown && !f.Admits(row) {
			return fmt.Errorf("%w: %w", schema.ErrConstraint, &Refusal{sqlite3.CONSTRAINT_CHECK, "CHECK constraint failed for a row of " + t.Name + ": " + t.Explain(f)})
		}
	}
	return nil
}
