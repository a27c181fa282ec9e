package sandbox

import (
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// DueFunction gives back its argument. A statement that Reconciles wraps its condition in it, and then fails if that has held and no row has changed.
const DueFunction = "tidewatch_due"

// A reconciliation is the state of the running statement, if that Reconciles. It overrules the table's ON CONFLICT
// after the fact, since OR ABORT would also overrule the clauses in the table's triggers.
type reconciliation struct{ isOn, isDue bool }

func (c *conn) noteDue(args []op.Value) (op.Value, error) {
	if c.scratch != nil && args[0] == op.Int(1) {
		c.scratch.reconciling.isDue = true
	}
	return args[0], nil
}

// checkRemoval refuses to let the clause of the statement's table displace a row, even for a trigger's write.
func (r reconciliation) checkRemoval(t, written *schema.Table, cause removal) error {
	if !r.isOn || t != written || cause != byReplace || !t.HasConflictClause() {
		return nil
	}
	return errClash("another row of " + t.Name + " has that value, and ON CONFLICT REPLACE would delete it")
}

// checkResult refuses a statement that has passed over its row.
func (r reconciliation) checkResult(result *Result) error {
	if !r.isOn || !r.isDue || result.RowsAffected > 0 {
		return nil
	}
	return errClash("the table's ON CONFLICT IGNORE, or a trigger, would pass over this row")
}

func errClash(why string) error {
	return fmt.Errorf("%w: %w", schema.ErrConstraint, &Refusal{sqlite3.CONSTRAINT_UNIQUE, "UNIQUE constraint failed: " + why})
}
