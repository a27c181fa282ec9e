package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Filter is a test that a valid write can fail, because its author had not heard of a schema
// change, or says so. A row that fails one is hidden, since every read must satisfy the schema.
// A table has one for the last wording of each CHECK that has been reworded, and one for each
// generated column that a CHECK rests on and that has a bound on its inputs.
type Filter struct {
	// ID differs between any two filters that could hide different rows.
	ID [16]byte
	// Ground names the filter in a parting. Unlike the ID, it is part of the protocol.
	Ground  op.Ground
	Columns []int // It reads these.

	rule    [16]byte // It is the id of the CHECK or the column, and outlasts the filter.
	wording rule     // It has either this,
	bounded *Column  // or this.
}

func (t *Table) layFilters() {
	t.Filters = nil
	for _, each := range t.checks {
		if last := each.latest(); each.reworded {
			t.Filters = append(t.Filters, Filter{
				ID: filterID(each.id, last.meaning()), Ground: filterGround(each.id, len(each.rules)), Columns: t.numbers(last.columns), rule: each.id, wording: last,
			})
		}
	}
	for _, c := range t.checkedColumns() {
		if c.inputBytes != 0 {
			t.Filters = append(t.Filters, Filter{
				ID: filterID(c.ID, c.inputBytes), Ground: filterGround(c.ID, c.inputBytes), Columns: t.numbers(c.generated.expr.columns), rule: c.ID, bounded: c,
			})
		}
	}
}

func filterID(of [16]byte, version any) [16]byte {
	sum := sha256.Sum256(fmt.Append(of[:], version))
	return [16]byte(sum[:])
}

func filterGround(of [16]byte, version int) op.Ground {
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(of[:], uint32(version)))
	return op.GroundOf([16]byte(sum[:]))
}

// Admits reports whether a row passes. The row is by column, and only Columns are read.
func (f *Filter) Admits(row []op.Value) bool {
	if f.bounded == nil {
		return f.wording.admits(row)
	}
	isTooLong := func(n int) bool { return len(toText(row[n])) > f.bounded.inputBytes }
	return f.bounded.inputBytes != noInput && !slices.ContainsFunc(f.Columns, isTooLong)
}

// Admits reports whether a row, by column, passes all the table's filters.
func (t *Table) Admits(row []op.Value) bool {
	for i := range t.Filters {
		if !t.Filters[i].Admits(row) {
			return false
		}
	}
	return true
}

// LosesFilter reports whether a later state of the table lacks one of its filters, or has changed it.
func (t *Table) LosesFilter(next *Table) bool {
	return slices.ContainsFunc(t.Filters, func(f Filter) bool {
		return !slices.ContainsFunc(next.Filters, func(kept Filter) bool { return kept.ID == f.ID })
	})
}

// Releases lists the ids of the CHECKs and the columns whose filters hide a row, provided
// that none of those hides it in a later state of the table. Others may.
func (t *Table) Releases(next *Table, row []op.Value) (rules [][16]byte) {
	for _, f := range t.Filters {
		if !f.Admits(row) {
			rules = append(rules, f.rule)
		}
	}
	nextRow := make([]op.Value, len(next.Columns))
	for n, column := range next.Columns {
		nextRow[n] = column.Default
		if was := t.ColumnByID(column.ID); was >= 0 {
			nextRow[n] = row[was]
		}
	}
	if slices.ContainsFunc(next.Filters, func(f Filter) bool { return slices.Contains(rules, f.rule) && !f.Admits(nextRow) }) {
		return nil
	}
	return rules
}

// IsFiltered reports whether one of the table's filters reads a column.
func (t *Table) IsFiltered(column int) bool {
	return slices.ContainsFunc(t.Filters, func(f Filter) bool { return slices.Contains(f.Columns, column) })
}

// Explain says why one of the table's filters hides a row.
func (t *Table) Explain(f *Filter) string {
	if f.bounded == nil {
		return "it fails CHECK (" + speller{table: t}.expr(f.wording.expr) + ")"
	}
	return fmt.Sprintf("each value that %s is computed from may have %d bytes", f.bounded.Name, max(f.bounded.inputBytes, 0))
}

// MayHideRows reports whether a row of the table can exist, and not show as it was written.
func (t *Table) MayHideRows() bool { return len(t.ForeignKeys)+len(t.Uniques)+len(t.Filters) > 0 }
