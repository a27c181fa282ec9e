package schema

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// HasBonds reports whether the changes that are written under the catalog may have ties and partings.
func (c *Catalog) HasBonds() bool { return c.rules >= 3 }

// HasPurges reports whether the founders' adjustments count only while the founders would have made them.
func (c *Catalog) HasPurges() bool { return c.rules >= 4 }

// HasBonds is that of the table's catalog.
func (t *Table) HasBonds() bool { return t.catalog.HasBonds() }

// Grounds names the table's foreign keys, UNIQUE constraints and filters.
func (t *Table) Grounds() (grounds []op.Ground) {
	for _, id := range t.constraintIDs() {
		grounds = append(grounds, op.GroundOf(id))
	}
	for i := range t.Filters {
		grounds = append(grounds, t.Filters[i].Ground)
	}
	return grounds
}

// groundsAbove is Grounds for the table, and all that its foreign keys lead to.
func (t *Table) groundsAbove() (grounds []op.Ground) {
	for tables, i := []*Table{t}, 0; i < len(tables); i++ {
		grounds = append(grounds, tables[i].Grounds()...)
		for _, fk := range tables[i].ForeignKeys {
			if parent := t.catalog.TableByID(fk.Parent); parent != nil && !slices.Contains(tables, parent) {
				tables = append(tables, parent)
			}
		}
	}
	return grounds
}

// KeepPartings leaves out those that an insert of the table may not have.
func (t *Table) KeepPartings(partings []op.Parting) []op.Parting {
	grounds := t.groundsAbove()
	return slices.DeleteFunc(partings, func(p op.Parting) bool { return !slices.Contains(grounds, p.Ground) })
}

// Grounds has those of all the tables.
func (c *Catalog) Grounds() map[op.Ground]bool {
	grounds := map[op.Ground]bool{}
	for _, t := range c.Tables {
		for _, ground := range t.Grounds() {
			grounds[ground] = true
		}
	}
	return grounds
}

// IsWithin reports whether another catalog has all of the catalog's versions.
func (c *Catalog) IsWithin(other *Catalog) bool {
	rest := c.versions
	for _, v := range other.versions {
		if len(rest) > 0 && rest[0].Op == v.Op {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

// GivesWay reports whether a row that loses its value under one of the table's UNIQUE constraints reads NULL, and is not hidden.
func (t *Table) GivesWay(u *Unique) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(fk ForeignKey) bool {
		return fk.Nulls() && slices.ContainsFunc(fk.Columns, func(column int) bool { return slices.Contains(u.Columns, column) })
	})
}

// HidingColumns lists the columns of each constraint that can hide a row of the table.
func (t *Table) HidingColumns() (lists [][]int) {
	for i := range t.ForeignKeys {
		if !t.ForeignKeys[i].Nulls() {
			lists = append(lists, t.ForeignKeys[i].Columns)
		}
	}
	for i := range t.Uniques {
		if !t.GivesWay(&t.Uniques[i]) {
			lists = append(lists, t.Uniques[i].Columns)
		}
	}
	for i := range t.Filters {
		lists = append(lists, t.Filters[i].Columns)
	}
	return lists
}

// Reference is what a change to the table names by one of its references. Only rules 3 have a last resort.
func (t *Table) Reference(signed op.Seen) op.Seen {
	if t.HasBonds() {
		return signed
	}
	return signed.WithoutLastResort()
}

// misfitBonds says what is wrong with the columns of a tie or the grounds of partings, or is empty.
func (t *Table) misfitBonds(ch *op.Change) string {
	if ch.Partings != "" && op.MakePartings(t.KeepPartings(slices.Collect(ch.Partings.All()))...) != ch.Partings {
		return "a parting names no constraint of the table, or of a table above it"
	}
	for _, column := range tiedColumns(ch) {
		if column >= len(t.Columns) || t.Columns[column].Cell < 0 || t.Columns[column].Counter {
			return fmt.Sprintf("column number %d cannot be tied", column)
		}
	}
	return ""
}

// tiesOnly reports whether a change ties no column but some.
func tiesOnly(ch *op.Change, columns []int) bool {
	return !slices.ContainsFunc(tiedColumns(ch), func(column int) bool { return !slices.Contains(columns, column) })
}

func tiedColumns(ch *op.Change) []int {
	if ch.Tie == nil {
		return nil
	}
	return ch.Tie.Columns
}
