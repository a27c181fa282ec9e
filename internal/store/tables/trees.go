package tables

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/btree"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// This file describes tables to package btree. It asks SQLite how they are stored, and assumes as little as it can.

const getRoot literal = `SELECT rootpage FROM main.sqlite_schema WHERE name = ? AND rootpage > 0`

// pragma visits what a PRAGMA says of a table or an index. The functions that say the same could be shadowed by an app's tables.
func pragma(d *db, name, subject string, visit func(*sqlite3.Stmt)) {
	d.scan("PRAGMA main."+name+"("+sandbox.Quote(subject)+")", visit)
}

func rootOf(d *db, name string) (root uint32) {
	d.each(getRoot, func(s *sqlite3.Stmt) { root = uint32(s.ColumnInt64(0)) }, op.Text(name))
	return root
}

// findTrees gives nil if a write to the table takes more than putting the row's values in each of its trees:
// if SQLite must compute, compare or count something, or index text.
func (t *table) findTrees(d *db) []btree.Tree {
	shape := &t.layout.Shape
	needsSQLite := len(t.uniques)+len(shape.FullTexts) > 0 || t.HasLocalRowID()
	if needsSQLite || t.stratum.cyclic { // In a cycle, queries for children would alternate with the edits.
		return nil
	}
	sureColumns := shape.Records.Needed - 1 // The first part is no column.
	return findTrees(d, t.Name, t.Key[0], sureColumns, func(_ int, name string) btree.Field {
		c := slices.IndexFunc(t.Columns, func(c *schema.Column) bool { return c.Name == name && !c.Implicit })
		return btree.Field{Column: c, IsReal: c >= 0 && t.Columns[c].Type == op.TypeReal}
	})
}

// treesIn gives nil for a table that only SQLite can write, and remembers that too.
func (t *ownTable) treesIn(d *db) []btree.Tree {
	trees, areKnown := d.ownTrees[t]
	if !areKnown {
		trees = findTrees(d, t.name, 0, 0, func(number int, _ string) btree.Field { return btree.Field{Column: number} })
		d.ownTrees[t] = trees
	}
	return trees
}

// findTrees describes a table and its indexes. If it has rowids, rowID is their place among a row's values.
// Every record has the first sureColumns.
// It gives nil if fieldOf has no value for a column, or if an index is not of plain columns in the plain order.
func findTrees(d *db, table string, rowID, sureColumns int, fieldOf func(number int, name string) btree.Field) []btree.Tree {
	var columns []btree.Field // by SQLite's numbers
	isPlain := true
	pragma(d, "table_xinfo", table, func(s *sqlite3.Stmt) {
		const name = 1
		field := fieldOf(len(columns), s.ColumnText(name))
		columns, isPlain = append(columns, field), isPlain && field.Column >= 0
	})

	var primary string
	var indexes []string
	pragma(d, "index_list", table, func(s *sqlite3.Stmt) {
		const name, origin, isPartial = 1, 3, 4
		if s.ColumnText(origin) == "pk" {
			primary = s.ColumnText(name)
		} else {
			indexes, isPlain = append(indexes, s.ColumnText(name)), isPlain && !s.ColumnBool(isPartial)
		}
	})
	if !isPlain || len(columns) == 0 || d.err != nil {
		return nil
	}

	describe := func(index string, root uint32) btree.Tree {
		tree := btree.Tree{Root: root}
		pragma(d, "index_xinfo", index, func(s *sqlite3.Stmt) {
			const column, isDescending, collation, isInKey = 1, 3, 4, 5
			const ofRowID = -1 // Any lower number stands for an expression.
			number, isKey := s.ColumnInt(column), s.ColumnBool(isInKey) || index != primary
			hasPlainOrder := !s.ColumnBool(isDescending) && s.ColumnText(collation) == "BINARY"
			isPlain = isPlain && number >= ofRowID && (hasPlainOrder || !isKey)
			field := btree.Field{Column: rowID}
			if number >= 0 {
				field = columns[number]
			}
			tree.Fields = append(tree.Fields, field)
			if isKey {
				tree.KeyFields++
			}
			if number < sureColumns {
				tree.SureFields++
			}
		})
		isPlain = isPlain && tree.KeyFields <= btree.MostKeyFields
		return tree
	}
	trees := []btree.Tree{{Root: rootOf(d, table), Fields: slices.Clone(columns), RowID: rowID, SureFields: sureColumns}}
	if primary != "" {
		trees[0] = describe(primary, trees[0].Root)
	} else if i := slices.Index(columns, btree.Field{Column: rowID}); i >= 0 {
		trees[0].Fields[i].Column = -1 // The cell has the rowid, so the record does not.
	}
	for _, index := range indexes {
		trees = append(trees, describe(index, rootOf(d, index)))
	}
	if !isPlain || d.err != nil {
		return nil
	}
	return trees
}
