package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

func (w write) isModest() bool { return w.beginsLife() && w.by.catalog.Rules() >= 3 }

// leavesBlank takes a column of the write's own table.
func (w write) leavesBlank(column int) bool { return w.isModest() && w.leavesEmpty(column) }

// leavesEmpty is leavesBlank, but also under rules 2. The column is negative if the write's table lacks it.
func (w write) leavesEmpty(column int) bool {
	t := w.table()
	fillsCell := func(set op.Set) bool {
		isEmpty := set.Value == op.Value{} || set.Value == op.Text("")
		return t.Columns[set.Column].Cell == t.Columns[column].Cell && (!isEmpty || set.Value != t.Columns[set.Column].Default)
	}
	return w.beginsLife() && w.by.catalog.HasLives() && (column < 0 || !isConstrained(t, column) && !slices.ContainsFunc(w.Sets, fillsCell))
}

// comparePlaces orders two lives by the last writes to give them values in some columns outside the key. A blank precedes every write.
func comparePlaces(a, b *life, columns ...int) int {
	return slices.CompareFunc(a.lastToSet(columns), b.lastToSet(columns), compareWrites)
}

// lastToSet has one write, or none if all the columns are blank.
func (l *life) lastToSet(columns []int) (last []write) {
	for _, column := range columns {
		hasPlace := !l.isBlank[column] && !slices.Contains(l.row.table.Key, column)
		if hasPlace && (last == nil || compareWrites(l.winners[column], last[0]) > 0) {
			last = []write{l.winners[column]}
		}
	}
	return last
}
