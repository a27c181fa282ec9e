package schema

import (
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// HasBlanks reports whether the inserts that begin lives under the table's catalog may leave cells blank. See "Lives" in docs/protocol/tables.md.
func (t *Table) HasBlanks() bool { return t.catalog.rules >= 3 }

// FilledCells has the cells of a table in which a change gives some column another value than a first default of NULL or the empty text.
type FilledCells [limit.Columns/64 + 1]uint64

// Add takes in one of the change's sets.
func (f *FilledCells) Add(t *Table, set op.Set) {
	column := t.Columns[set.Column]
	isEmpty := set.Value.Type() == op.TypeNull || set.Value == op.Text("")
	if !isEmpty || set.Value != column.Default {
		f[column.Cell/64] |= 1 << (column.Cell % 64)
	}
}

// Has reports whether the cell of a column outside the key is filled.
func (f *FilledCells) Has(t *Table, column int) bool {
	cell := t.Columns[column].Cell
	return f[cell/64]&(1<<(cell%64)) != 0
}

// IsBlank reports whether a modest insert that has filled these cells leaves a column blank.
func (f *FilledCells) IsBlank(t *Table, column int) bool {
	return !f.Has(t, column) && !t.IsConstrained(column)
}
