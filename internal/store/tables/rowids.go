package tables

import (
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A row that this device inserts keeps the local rowid that its transaction saw, which SQLite counts upwards.
// Every other row is numbered downwards from -1, out of the way of the transactions that are open.
// The log has neither kind of number, so an Advance that gives any saves the tables before a reader can see it.
// No checkpoint holds a stand-in, so its owner must then save the numbers that were kept: see State.UnsavedRowIDs.

// KeepRowIDs has the next Advance give rows the numbers that their staged transaction gave them. Forget undoes it.
func (t *Tables) KeepRowIDs(rows []sandbox.LocalRowID) { t.rowIDs = append(t.rowIDs, rows...) }

// A rowIDBatch is the numbers that one Advance kept. The tables hold only the last batch. A speculation holds
// the last from before it began, and reaches through next all that it has missed.
type rowIDBatch struct {
	rows []sandbox.LocalRowID
	next *rowIDBatch
}

func (b *rowIDBatch) later() (rows []sandbox.LocalRowID) {
	for b = b.next; b != nil; b = b.next {
		rows = append(rows, b.rows...)
	}
	return rows
}

// takeRowIDs is for the start of an Advance.
func (t *Tables) takeRowIDs() []sandbox.LocalRowID {
	if len(t.rowIDs) > 0 {
		t.keptRowIDs.next = &rowIDBatch{rows: t.rowIDs}
		t.keptRowIDs = t.keptRowIDs.next
	}
	return t.rowIDs
}

// wantRowIDs has insert give rows their numbers at once where those are free, which spares indexing their text twice.
func (f *fold) wantRowIDs(rows []sandbox.LocalRowID) {
	if len(rows) == 0 {
		return
	}
	f.wantedRowIDs = make(map[string]int64, len(rows))
	for _, row := range rows {
		if l := f.layoutOf(row.Table); l != nil {
			f.wantedRowIDs[string(l.appendKey(nil, row.Key))] = row.Number
		}
	}
}

// withRowID gives the arguments of insertRow for a row's values.
func (f *fold) withRowID(t *table, values []op.Value) []op.Value {
	if !t.HasLocalRowID() {
		return values
	}
	f.hasNumbered = true
	var wanted op.Value
	if number, isWanted := f.wantedRowIDs[string(t.layout.appendKey(nil, t.keyOf(values)))]; isWanted {
		wanted = op.Int(number)
	}
	return append(slices.Clip(values), wanted)
}

// renumber gives each row that shows its number, and moves any other row that has it. Later entries win.
func (f *fold) renumber(rows []sandbox.LocalRowID) {
	f.wantedRowIDs = nil
	for _, row := range rows {
		declared := f.catalog.TableByID(row.Table)
		if declared == nil || !declared.HasLocalRowID() {
			continue
		}
		t, present := f.tableOf(declared), row.Number
		f.db.each(findRowID{t}, func(s *sqlite3.Stmt) { present = s.ColumnInt64(0) }, row.Key...)
		if present != row.Number {
			f.hasNumbered = true
			f.db.exec(setRowID{t}, op.Int(row.Number), op.Value{})
			f.db.exec(setRowID{t}, op.Int(present), op.Int(row.Number))
		}
	}
}

type (
	findRowID struct{ *table }
	// setRowID takes a row's present number and its new one, which is NULL for the next below all others.
	setRowID struct{ *table }
)

func (q findRowID) sql() string {
	return fmt.Sprintf("SELECT rowid FROM %s WHERE %s", sandbox.Quote(q.Name), q.isRow(1))
}

func (q setRowID) sql() string {
	return fmt.Sprintf("UPDATE %s SET rowid = coalesce(?2, %s) WHERE rowid = ?1", sandbox.Quote(q.Name), q.lowerRowID())
}

// lowerRowID is an expression for a negative number below every rowid of the table.
func (t *table) lowerRowID() string {
	return fmt.Sprintf("min(0, coalesce((SELECT min(rowid) FROM %s), 0)) - 1", sandbox.Quote(t.Name))
}

// freeRowID is an expression for the number that a parameter has, or for lowerRowID if that is NULL or taken.
func (t *table) freeRowID(parameter int) string {
	return fmt.Sprintf("coalesce(nullif(?%d, (SELECT rowid FROM %s WHERE rowid = ?%[1]d)), %[3]s)", parameter, sandbox.Quote(t.Name), t.lowerRowID())
}
