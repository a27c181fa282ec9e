package sandbox

import (
	"fmt"
	"slices"
	"strings"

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

// isSavedThroughView reports whether an expression in a view's trigger passes on a count from an update that saves a row of the view.
// That is so however the trigger divides the row among its statements, and also if it adds the difference from the old count.
func (u counterUse) isSavedThroughView(e []token) bool {
	if !u.write.updatesForView() {
		return false
	}
	catalog := u.conn.scratch.catalog
	view, fields := catalog.View(catalog.Target(u.write.trigger)), u.triggerFields(e)
	isAddition := newCounterUse(u.conn, u.write, u.table, u.column).classify(e) == added
	return slices.ContainsFunc(fields, func(f triggerField) bool {
		isOld := func(other triggerField) bool { return !other.isNew && strings.EqualFold(other.column, f.column) }
		isAmount := isAddition && !(slices.ContainsFunc(fields, isOld) && u.viewReads(view, Quote(f.column)))
		return f.isNew && !isAmount && slices.ContainsFunc(u.write.feeders, func(feeder *write) bool {
			return newCounterUse(u.conn, feeder, u.table, u.column).savesRowOf(view, f.column, u.followed)
		})
	})
}

// savesRowOf reports whether a write to a view gives one of its columns a count in a saved row. Asked has the writes that have been asked already.
func (u counterUse) savesRowOf(view *schema.View, column string, asked map[passedValue]bool) bool {
	w, question := u.write, passedValue{u.write, "saves " + strings.ToLower(column)}
	value := w.valueOf(column)
	if w.inserts || value == nil || asked[question] {
		return false
	}
	asked[question] = true
	isOtherColumn := func(a assignment) bool {
		return !strings.EqualFold(a.column, column) && w.mayBeFromClient(a.value) && !u.conn.showsCounter(view, a.column)
	}
	if slices.ContainsFunc(w.assignments, isOtherColumn) && !u.updateReads(view, value) {
		return true
	}
	u.followed = asked
	return u.isSavedThroughView(value)
}

// showsCounter reports whether a view's column is a counter of some table, unchanged.
func (c *conn) showsCounter(view *schema.View, column string) bool {
	stmt, _, err := c.db.Prepare("SELECT " + Quote(column) + " FROM main." + Quote(view.Name))
	if err != nil {
		return false
	}
	defer stmt.Close()
	t := c.scratch.catalog.Table(stmt.ColumnTableName(0))
	return t != nil && slices.ContainsFunc(t.Columns, func(own *schema.Column) bool { return own.Counter && own.Name == stmt.ColumnOriginName(0) })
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
