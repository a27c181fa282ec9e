package schema

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// CanHideRows reports whether a change that fits its table can hide other rows than its
// own, for which its operation pays a surcharge.
func (c *Catalog) CanHideRows(ch *op.Change) bool {
	t := c.TableByNumber(ch.Table)
	if !t.referenced {
		return false
	}
	return ch.Verb != op.Update || slices.ContainsFunc(ch.Sets, func(s op.Set) bool { return t.CanHideItself(s.Column) })
}

// CanHideItself reports whether a column's value can hide its own row.
func (t *Table) CanHideItself(column int) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(fk ForeignKey) bool { return slices.Contains(fk.Columns, column) }) ||
		slices.ContainsFunc(t.Uniques, func(u Unique) bool { return slices.Contains(u.Columns, column) }) ||
		t.IsFiltered(column)
}

// markReferenced notes which tables a foreign key points at.
func (c *Catalog) markReferenced() {
	for _, t := range c.Tables {
		for _, fk := range t.ForeignKeys {
			if parent := c.tableIDs[fk.Parent]; parent != nil {
				parent.referenced = true
			}
		}
	}
}

// IsReferenced reports whether a foreign key points at the table.
func (t *Table) IsReferenced() bool { return t.referenced }
