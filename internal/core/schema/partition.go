package schema

import (
	"slices"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Root names the partition that every member follows. It holds the schema and
// the tables without PARTITION BY. Every other partition is named by its group.
const Root = ""

// Partitioned reports whether the database has groups. The genesis decides
// that, so all catalogs of one database give the same answer.
func (c *Catalog) Partitioned() bool { return c.partitioned }

// PartitionColumn is the number of the column after PARTITION BY, or -1 for a
// table of the root. That column is a TEXT in the primary key.
func (t *Table) PartitionColumn() int {
	if !t.partitioned {
		return -1
	}
	return t.Key[t.partitionPlace]
}

// PartitionOf names the partition of the row with that key, which must fit the
// table. The second result is false if the row can be in no partition, because
// its value is not a name that a group could have.
func (t *Table) PartitionOf(key []op.Value) (partition string, ok bool) {
	if t.Number == NamesNumber {
		return key[namePartition].Text(), true
	}
	if !t.partitioned {
		return Root, true
	}
	group := key[t.partitionPlace].Text()
	return group, IsGroupName(group)
}

// IsGroupName reports whether a group could have that name.
func IsGroupName(name string) bool {
	isText := utf8.ValidString(name) && !strings.Contains(name, "\x00")
	return isText && name != Root && name != EveryScope && len(name) <= limit.NameBytes
}

// A partitionDecl is a table's PARTITION BY clause.
type partitionDecl struct{ table, column token }

// partition reads what follows the words PARTITION BY.
func (p *parser) partition(table token) partitionDecl {
	columns := p.columnList()
	if len(columns) > 1 {
		refuse(columns[1].at, "name the one column that holds a row's group", "PARTITION BY takes one column")
	}
	return partitionDecl{table, columns[0]}
}

func (c *compiler) partition(d partitionDecl) {
	if len(c.version.past) > 0 && !c.catalog.partitioned {
		refuse(d.column.at, "found a new database with this schema, and import the rows",
			"a database that was founded without PARTITION BY cannot gain it: its grants and allowances cover the whole database")
	}
	t := lookUpTable(c.catalog, d.table)
	number := lookUpColumns(t, []token{d.column})[0]
	place := slices.Index(t.Key, number)
	if place < 0 || t.Columns[number].Type != op.TypeText || t.Columns[number].collation != binaryCollation {
		refuse(d.column.at, "make it a TEXT column of the primary key",
			"%s cannot name a row's group, which is a text that never changes", d.column.text)
	}
	id := t.ID
	c.edit(func(c *Catalog) {
		c.partitioned = true
		if t := c.tableIDs[id]; t != nil {
			t.partitioned = true
			t.partitionPlace = place
		}
	})
}

// requireVisibleParent refuses a foreign key that could lead to a partition
// which a follower of the child does not hold. The child's columns are in the
// order of the parent's key.
func requireVisibleParent(child, parent *Table, columns []int, at int) {
	if !parent.partitioned {
		return
	}
	if !child.partitioned {
		refuse(at, "partition both tables, or leave out REFERENCES",
			"every member holds %s, so it cannot point at %s, which only a group holds", child.Name, parent.Name)
	}
	if columns[parent.partitionPlace] != child.PartitionColumn() {
		refuse(at, "match the two PARTITION BY columns in the foreign key, or leave out REFERENCES",
			"a row of %s could point at another group's row of %s, which its own group does not hold", child.Name, parent.Name)
	}
}
