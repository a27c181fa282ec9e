package tables

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/btree"
)

// An output holds the changes that a step has yet to make in the app's tables, in order. They are made
// many at a time, because SQLite must commit and empty its cache whenever package btree takes over from it.
type output struct {
	rows   []outputRow
	values []op.Value // by column: for each row those that it showed, if any, and then those that it shows
	bytes  int        // of those values
}

type outputRow struct {
	table         *table
	showed, shows bool
}

// add copies a row's values. Before is nil if the row did not show, and after if it does not.
func (out *output) add(t *table, before, after []op.Value) {
	from := len(out.values)
	out.rows = append(out.rows, outputRow{t, before != nil, after != nil})
	out.values = append(append(out.values, before...), after...)
	for i := from; i < len(out.values); i++ {
		const valueBytes = 32
		out.bytes += valueBytes + len(out.values[i].Text())
	}
}

func (out *output) isFull() bool { return out.bytes > 256<<10 }

// writeOutput brings the app's tables up to date.
func (f *fold) writeOutput() {
	out := &f.output
	rest := out.values
	take := func(t *table, isThere bool) (values []op.Value) {
		if isThere {
			values, rest = rest[:len(t.Columns):len(t.Columns)], rest[len(t.Columns):]
		}
		return values
	}
	for _, row := range out.rows {
		before, after := take(row.table, row.showed), take(row.table, row.shows)
		if !f.editTrees(row.table, before, after) {
			f.execute(row.table, before, after)
		}
	}
	clear(out.values)
	out.rows, out.values, out.bytes = out.rows[:0], out.values[:0], 0
}

// editTrees changes a row through package btree, and reports false if only SQLite can.
func (f *fold) editTrees(t *table, before, after []op.Value) bool {
	if !t.areTreesKnown {
		t.trees, t.areTreesKnown = treesOf(f.db, t), true
	}
	return t.trees != nil && f.db.edit(t.trees, before, after)
}

// execute changes a row through SQL.
func (f *fold) execute(t *table, before, after []op.Value) {
	switch {
	case before == nil:
		f.insert(t, after)
	case after == nil:
		f.db.exec(deleteRow{t}, t.keyOf(before)...)
	default:
		f.update(t, before, after)
	}
}

func (f *fold) update(t *table, before, after []op.Value) {
	changed := t.differences(before, after)
	f.args = f.args[:0]
	for _, c := range t.hashOrder {
		if changed&maskOf(c) != 0 {
			f.args = append(f.args, after[c])
		}
	}
	for _, c := range t.Key {
		f.args = append(f.args, after[c])
	}
	f.db.exec(updateRow{t, changed}, f.args...)
	if f.wroteNothing(t) { // see evict
		f.insert(t, after)
	}
}

const (
	getRoot    literal = `SELECT rootpage FROM main.sqlite_schema WHERE name = ? AND rootpage > 0`
	getColumns literal = `SELECT name FROM pragma_table_xinfo(?, 'main') ORDER BY cid`
	getIndexes literal = `SELECT name, origin = 'pk', partial OR "unique" FROM pragma_index_list(?, 'main')`
	getFields  literal = `SELECT cid, key, "desc" OR coll <> 'BINARY' FROM pragma_index_xinfo(?, 'main') ORDER BY seqno`
)

func rootOf(d *db, name string) (root uint32) {
	d.each(getRoot, func(s *sqlite3.Stmt) { root = uint32(s.ColumnInt64(0)) }, op.Text(name))
	return root
}

// treesOf asks SQLite how it stores a table and its indexes. The result is nil if a write takes more than putting
// the row's values in each of those: if SQLite must compute, compare or count something, or index text.
func treesOf(d *db, t *table) (trees []btree.Tree) {
	// In a cyclic stratum, queries for children would alternate with the edits.
	shape := &t.layout.Shape
	if len(t.uniques)+len(shape.FullTexts) > 0 || t.stratum.cyclic || strings.Contains(shape.Body, "AUTOINCREMENT") {
		return nil
	}
	var columns []btree.Field // by SQLite's numbers
	d.each(getColumns, func(s *sqlite3.Stmt) {
		c := slices.IndexFunc(t.Columns, func(c *schema.Column) bool { return c.Name == s.ColumnText(0) })
		columns = append(columns, btree.Field{Column: c, IsReal: c >= 0 && t.Columns[c].Type == op.TypeReal})
	}, op.Text(t.Name))
	if len(columns) != len(t.Columns) || slices.Contains(columns, btree.Field{Column: -1}) {
		return nil
	}
	var primary string
	var indexes []string
	isPlain := true
	d.each(getIndexes, func(s *sqlite3.Stmt) {
		if s.ColumnBool(1) {
			primary = s.ColumnText(0)
		} else {
			indexes, isPlain = append(indexes, s.ColumnText(0)), isPlain && !s.ColumnBool(2)
		}
	}, op.Text(t.Name))
	if !isPlain || t.GeneratesKey != (primary == "") {
		return nil
	}
	sureColumns := shape.Records.Needed - 1 // The first part is no column.
	describe := func(index, rootName string) btree.Tree {
		tree := btree.Tree{Root: rootOf(d, rootName)}
		d.each(getFields, func(s *sqlite3.Stmt) {
			const rowID = -1
			field, number, isKey := btree.Field{Column: t.Key[0]}, s.ColumnInt(0), s.ColumnBool(1) || index != primary
			if number >= 0 {
				field = columns[number]
			}
			tree.Fields, isPlain = append(tree.Fields, field), isPlain && number >= rowID && !(isKey && s.ColumnBool(2))
			if isKey {
				tree.KeyFields++
			}
			if number < sureColumns {
				tree.SureFields++
			}
		}, op.Text(index))
		isPlain = isPlain && tree.KeyFields <= btree.MostKeyFields
		return tree
	}
	if t.GeneratesKey {
		fields := slices.Clone(columns)
		fields[slices.Index(fields, btree.Field{Column: t.Key[0]})].Column = -1
		trees = append(trees, btree.Tree{Root: rootOf(d, t.Name), Fields: fields, RowID: t.Key[0], SureFields: sureColumns})
	} else {
		trees = append(trees, describe(primary, t.Name))
	}
	for _, index := range indexes {
		trees = append(trees, describe(index, index))
	}
	if !isPlain || d.err != nil {
		return nil
	}
	return trees
}
