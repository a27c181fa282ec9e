package schema

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// HasLives reports whether the changes that are written under the catalog say which lives of their keys they write.
func (c *Catalog) HasLives() bool { return c.rules >= 2 }

// HasLives is that of the table's catalog.
func (t *Table) HasLives() bool { return t.catalog.HasLives() }

// IsConstrained reports whether a column outside the key is in a cell that a foreign key, a UNIQUE constraint or a filter reads.
func (t *Table) IsConstrained(column int) bool {
	return slices.ContainsFunc(t.Cells[t.Columns[column].Cell].Columns, t.CanHideItself)
}

// SetsForeignKey reports whether some sets write a column of one of the table's foreign keys.
func (t *Table) SetsForeignKey(sets []op.Set) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(fk ForeignKey) bool {
		return slices.ContainsFunc(sets, func(s op.Set) bool { return slices.Contains(fk.Columns, s.Column) })
	})
}

// misfitRules says which field of a change the catalog's rules do not have, or is empty.
func (c *Catalog) misfitRules(ch *op.Change) string {
	needsRules2 := ch.NamesLives() || len(ch.Saved) > 0 || ch.Settles != 0 || slices.ContainsFunc(ch.Anchors, op.Anchor.NamesAuthor)
	needsRules1 := ch.Source != 0 || ch.Entry == op.Again && ch.Ends != ""
	switch {
	case needsRules2 && !c.HasLives():
		return "lives, saved counters, settlements and anchors on authors need rules 2"
	case (ch.Tie != nil || ch.Partings != "") && !c.HasBonds():
		return "ties and partings need rules 3"
	case needsRules1 && c.HasLives():
		return "only rules 1 have causes and sources"
	case len(ch.References) > limit.TableParts && c.rules < 3:
		return "a foreign key beyond a table's 64th can be given a value only from rules 3 on"
	}
	return ""
}
