package sandbox

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Saving a row never changes a count. A statement saves a row if it replaces the row, or gives a counter a value along with
// a column that is no counter. The app may have read that value before another device's addition came, so the value is
// no recount: the statement leaves the counter alone if the table has that value, and is refused otherwise.

// noteRestated marks the counters of a clause that saves a row. The columns in passedOn do not count, since the app has not set them.
func noteRestated(t *schema.Table, sets []setKind, passedOn []int) {
	savesRow := false
	for n, c := range t.Columns {
		if !c.Counter && sets[n] != untouched && !slices.Contains(passedOn, n) {
			savesRow = true
		}
	}
	for n, c := range t.Columns {
		if savesRow && c.Counter && sets[n] == assigned {
			sets[n] = restated
		}
	}
}

// passedOn lists the columns of t that a clause in a view's trigger sets, though not from
// anything that the client's update has set.
func (w *write) passedOn(t *schema.Table, clause int) (columns []int) {
	if !w.updatesForView() {
		return nil
	}
	for _, a := range w.assignments {
		if a.clause == clause && !w.mayBeFromClient(a.value) {
			columns = append(columns, t.Column(a.column))
		}
	}
	return columns
}

// updatesForView reports whether a write is in a trigger that takes the place of an update of a view.
func (w *write) updatesForView() bool {
	return w.trigger != nil && hasWord(w.trigger.Event, "INSTEAD") && hasWord(w.trigger.Event, "UPDATE")
}

// mayBeFromClient reports whether an expression in a write may use a value that the client has set.
func (w *write) mayBeFromClient(e []token) bool {
	by := w.firedBy
	return by == nil || slices.ContainsFunc(counterUse{write: w}.triggerFields(e), func(f triggerField) bool {
		value := by.valueOf(f.column)
		return f.isNew && value != nil && by.mayBeFromClient(value)
	})
}

// checkSavedCounts refuses a saved row that has another count than the table holds, in a column for which isRestated is true.
func checkSavedCounts(t *schema.Table, held, given []op.Value, isRestated func(column int) bool) error {
	for n, column := range t.Columns {
		if column.Counter && isRestated(n) && held[n] != given[n] {
			return fmt.Errorf("%w: %s.%s is a COUNTER and holds %v, and a statement that saves the row gives it %v, which could erase other devices' additions; "+
				"read the row again, or leave %[3]s out. To add, write SET %[3]s = %[3]s + x. To recount, set %[3]s in a statement that sets only counters",
				schema.ErrConstraint, t.Name, column.Name, held[n], given[n])
		}
	}
	return nil
}

func everyColumn(int) bool { return true }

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
