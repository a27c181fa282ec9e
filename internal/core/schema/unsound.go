package schema

import (
	"slices"
)

// A UNIQUE must hold every key column that a policy of its table reads, or a writer could hide another's row by taking its value.
// Each version is refused if it breaks that in its own past. Under rules 2, a merge drops a UNIQUE that breaks it together with a
// concurrent policy. That is final, even if the policy is dropped too, since rows are written meanwhile that claim no value.

// A scoping is the key columns that one definition of a policy reads.
type scoping struct {
	author  *Version
	columns []ColumnID
}

// A DroppedUnique is a UNIQUE that a merge has dropped.
type DroppedUnique struct {
	Table   string
	Parts   string // as in SQL, in parentheses
	Lacking string // the key column that a concurrent policy reads

	table  TableID
	index  Index
	causes []*Version // A version that follows all of these knows of the drop.
}

// DroppedUniques lists the drops that no version's author has known of.
func (c *Catalog) DroppedUniques() []DroppedUnique {
	return slices.DeleteFunc(slices.Clone(c.droppedUniques), func(dropped DroppedUnique) bool {
		return slices.ContainsFunc(c.versions, func(v *Version) bool {
			return v.rules >= 2 && !slices.ContainsFunc(dropped.causes, func(cause *Version) bool { return !v.follows(cause) })
		})
	})
}

// dropUnsoundUniques comes after each version of a merge, so that a later version finds the names free that its author did.
func (c *Catalog) dropUnsoundUniques() {
	for _, t := range c.Tables {
		for _, ix := range slices.Clone(t.Indexes) {
			if ix.unique {
				t.dropIfUnsound(ix)
			}
		}
	}
}

func (t *Table) dropIfUnsound(ix Index) {
	for _, s := range t.scopings {
		i := slices.IndexFunc(s.columns, func(id ColumnID) bool { return !ix.holdsExactly(id) })
		if i < 0 || !s.author.isConcurrentWith(ix.author) {
			continue
		}
		t.removeIndexes(func(each *Index) bool { return each.ID == ix.ID })
		t.catalog.droppedUniques = append(t.catalog.droppedUniques, DroppedUnique{
			Table: t.Name, Parts: speller{catalog: t.catalog, table: t}.indexParts(ix), Lacking: t.anyColumnByID(s.columns[i]).Name,
			table: t.ID, index: ix, causes: []*Version{ix.author, s.author},
		})
		return
	}
}

// holdsExactly reports whether two rows that differ in a column never have the same entry.
func (ix *Index) holdsExactly(id ColumnID) bool {
	return slices.ContainsFunc(ix.parts, func(p indexPart) bool { return p.plain() == id && p.root.collation == binaryCollation })
}
