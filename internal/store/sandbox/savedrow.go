package sandbox

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Saving a row never changes a count. A statement saves a row if it gives a counter a plain value, or removes the row and
// puts it back. The app may have read that value before another device's addition came, so the value is
// no recount: the statement leaves the counter alone if the table has that value, and is refused otherwise.

// checkSavedCounts refuses a saved row that has another count than the table holds, in a column for which isRestated is true.
func checkSavedCounts(t *schema.Table, held, given []op.Value, isRestated func(column int) bool) error {
	for n, column := range t.Columns {
		if column.Counter && isRestated(n) && held[n] != given[n] {
			return fmt.Errorf("%w: %s.%s is a COUNTER and holds %v, and the statement would save it as %v, which could erase other devices' additions; "+
				"read the row again, or leave %[3]s out. To add, write SET %[3]s = %[3]s + x. To recount, write SET %[3]s = recount(x), on the table itself",
				schema.ErrConstraint, t.Name, column.Name, held[n], given[n])
		}
	}
	return nil
}

// takeForRecounts is for Version.RecountsPlainly.
func takeForRecounts(t *schema.Table, sets []setKind) {
	for n, kind := range sets {
		if kind != untouched && !t.Columns[n].Counter {
			return
		}
	}
	for n, kind := range sets {
		if kind == restated {
			sets[n] = assigned
		}
	}
}

func everyColumn(int) bool { return true }

func errPassedCount(t *schema.Table, column int) error {
	return fmt.Errorf("%w: %s.%s is a COUNTER, and a view's trigger would set it to another value, which could erase other devices' additions; "+
		"to add, have the trigger say SET %[3]s = %[3]s + new.%[3]s - old.%[3]s", ErrSyntax, t.Name, t.Columns[column].Name)
}

// checkDisplaced refuses a client's statement that has put another row in the place of one with a count, which is to change that row's key.
// A REPLACE can do so, and so can the trigger of a view that shows the count.
func (cs *changeSet) checkDisplaced(since mark, shown counterSet) error {
	isShown, hasNewRow := map[*schema.Table]bool{}, map[*schema.Table]bool{}
	for n := range shown {
		isShown[n.table] = true
	}
	states := cs.history[min(since.states, len(cs.history)):]
	for _, r := range states {
		if isShown[r.table] && r.shows && !r.basis.shows {
			hasNewRow[r.table] = true
		}
	}
	for _, r := range states {
		hasLostCount := !r.shows && r.counters != nil && r.basis.shows && !r.basis.isNew && cs.latest[r.id] == r
		if hasLostCount && (r.removal == byReplace || hasNewRow[r.table]) {
			return errDisplaced(r)
		}
	}
	return nil
}

func errDisplaced(r *row) error {
	return fmt.Errorf("%w: the statement would put another row in the place of %s %.100v, which has a COUNTER that other devices may be adding to; "+
		"use UPDATE or INSERT ... ON CONFLICT DO UPDATE, or delete that row in a statement of its own", schema.ErrConstraint, r.table.Name, r.id.key())
}

// SameCountFunction takes a counter's name, its value and a file's value for it, and fails if the values differ.
const SameCountFunction = "tidewatch_same_count"

func requireSameCount(args []op.Value) (op.Value, error) {
	name, held, given := args[0].Text(), args[1], args[2]
	if held == given {
		return op.Value{}, nil
	}
	return op.Value{}, fmt.Errorf("%w: the COUNTER %s holds %v, and the file has %v; someone may have added to it since the file was made. "+
		"Take the column out of the file, or import with recount if the file has new counts", schema.ErrConstraint, name, held, given)
}
