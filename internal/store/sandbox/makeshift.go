package sandbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Makeshift is a way for a stored table to serve under a new catalog with no work on its rows. A dropped column stays as a gap, a new index is
// left out, and a new full-text index is empty. What is no longer wanted is abandoned, and its pages are never freed.
// So only a database that will be thrown away may have a makeshift.
//
// Its Shed and Complete take the place of the Shape's.
type Makeshift struct {
	// IsUsable says that the table can be written, and can have its parents written. Otherwise it lacks a unique index, or one for a foreign key.
	IsUsable bool

	shape  *Shape
	table  *schema.Table
	wanted Shape
	spares []spareIndex
}

// A spareIndex is one that the catalog no longer has. It stays for as long as the indexes are missing that take its place,
// since the fold must find a parent's children without reading the table.
type spareIndex struct {
	schema.StoredIndex
	root int64
}

// Makeshift returns nil if the catalog's table t could not read the rows as they are.
func (s *Shape) Makeshift(db *sqlite3.Conn, t *schema.Table) (*Makeshift, error) {
	gaps, canRead, err := s.gapsFor(db, t)
	if !canRead {
		return nil, err
	}
	m := &Makeshift{shape: s, table: t, wanted: shapeWith(t, gaps, s.Loose)}
	m.IsUsable = !slices.ContainsFunc(m.wanted.Indexes, func(ix schema.StoredIndex) bool { return ix.Unique && s.lacks(ix) })
	if m.IsUsable && len(t.ForeignKeys) > 0 && s.LacksIndexOf(t) {
		if m.IsUsable, err = m.keepSpares(db); err != nil {
			return nil, err
		}
	}
	m.wanted.Indexes = slices.DeleteFunc(m.wanted.Indexes, s.lacks)
	for i, f := range m.wanted.FullTexts {
		if !slices.Contains(s.FullTexts, f) {
			m.wanted.FullTexts[i].Fill = ""
		}
	}
	return m, nil
}

// keepSpares plans to keep every index that the catalog no longer has, and reports whether it can.
// A new foreign key gets an index too. Its columns are new and NULL, so an index of only the other rows starts empty.
func (m *Makeshift) keepSpares(db *sqlite3.Conn) (bool, error) {
	for _, ix := range m.shape.Indexes {
		if !m.wanted.lacks(ix) {
			continue
		}
		columns, err := m.respellColumns(db, ix)
		isPartial := hasWord(ix.SQL, "WHERE")
		if err != nil || columns == nil || isPartial && !strings.HasPrefix(ix.Name, sparePrefix) {
			return false, err
		}
		if err := m.addSpare(db, ix.Name, columns, isPartial); err != nil {
			return false, err
		}
	}
	for _, fk := range m.table.ForeignKeys {
		first := m.table.Columns[fk.Columns[0]]
		if !m.shape.Records.Lacks(first) {
			continue
		}
		err := db.Exec("CREATE TABLE main._tw_empty (a); CREATE INDEX main._tw_empty_index ON _tw_empty (a)")
		if err == nil {
			err = m.addSpare(db, "_tw_empty_index", []indexedColumn{{name: first.Name}}, true)
		}
		if err := cmp.Or(err, editSchema(db, abandonTable("_tw_empty"))); err != nil || first.Default.Type() != op.TypeNull {
			return false, err
		}
	}
	return true, nil
}

const sparePrefix = "_tw_spare_"

type indexedColumn struct{ name, order string }

// addSpare takes the pages of an index for a spare. A partial one leaves out the rows whose first column is NULL.
func (m *Makeshift) addSpare(db *sqlite3.Conn, from string, columns []indexedColumn, isPartial bool) error {
	var spare spareIndex
	err := eachRow(db, "SELECT rootpage FROM main.sqlite_schema WHERE type = 'index' AND name = "+literal(op.Text(from)), func(row *sqlite3.Stmt) {
		spare.root = row.ColumnInt64(0)
	})
	var parts []string
	for _, c := range columns {
		parts = append(parts, Quote(c.name)+c.order)
	}
	spare.Name = fmt.Sprint(sparePrefix, spare.root)
	spare.SQL = fmt.Sprintf("CREATE INDEX %s ON %s (%s)", spare.Name, Quote(m.table.Name), strings.Join(parts, ", "))
	if isPartial {
		spare.SQL += " WHERE " + Quote(columns[0].name) + " IS NOT NULL"
	}
	m.spares = append(m.spares, spare)
	return err
}

// respellColumns lists an index's columns by their new names. It gives nil unless all are plain columns that stay.
func (m *Makeshift) respellColumns(db *sqlite3.Conn, ix schema.StoredIndex) (columns []indexedColumn, err error) {
	names, parts, isPlain := m.table.ListedNames(), shapeOf(m.table, m.shape.Loose).Records.Parts[1:], true
	err = eachRow(db, "PRAGMA main.index_xinfo("+Quote(ix.Name)+")", func(row *sqlite3.Stmt) {
		const column, isDescending, collation, isInKey = 1, 3, 4, 5
		if !row.ColumnBool(isInKey) {
			return
		}
		place := -1
		if was := row.ColumnInt(column); was >= 0 {
			place = slices.Index(parts, m.shape.Records.Parts[1+was])
		}
		if isPlain = isPlain && place >= 0; !isPlain {
			return
		}
		c := indexedColumn{names[place], " COLLATE " + row.ColumnText(collation)}
		if row.ColumnBool(isDescending) {
			c.order += " DESC"
		}
		columns = append(columns, c)
	})
	if !isPlain {
		return nil, err
	}
	return columns, err
}

// Shed abandons what the table no longer wants, and frees the names that it does not need.
func (m *Makeshift) Shed(db *sqlite3.Conn) error {
	s, script := m.shape, ""
	s.FullTexts = slices.DeleteFunc(s.FullTexts, func(f schema.StoredFullText) bool {
		isStale := !slices.Contains(m.wanted.FullTexts, f)
		if isStale {
			script += abandonFullText(f)
		}
		return isStale
	})
	s.Indexes = slices.DeleteFunc(s.Indexes, func(ix schema.StoredIndex) bool {
		if m.wanted.lacks(ix) {
			script += "DELETE FROM main.sqlite_schema WHERE type = 'index' AND name = " + literal(op.Text(ix.Name)) + ";\n"
		}
		return m.wanted.lacks(ix)
	})
	if err := editSchema(db, script); err != nil || s.Name == m.wanted.Name {
		return err
	}
	return db.Exec(s.rename("_tw_renamed_" + s.Name))
}

// Complete gives the table its new definition.
func (m *Makeshift) Complete(db *sqlite3.Conn) error {
	err, script := m.shape.complete(db, m.table, m.wanted, nil), ""
	for _, spare := range m.spares {
		script += fmt.Sprintf("INSERT INTO main.sqlite_schema VALUES ('index', '%s', %s, %d, %s);\n",
			spare.Name, literal(op.Text(m.table.Name)), spare.root, literal(op.Text(spare.SQL)))
		m.shape.Indexes = append(m.shape.Indexes, spare.StoredIndex)
	}
	if err != nil {
		return err
	}
	return editSchema(db, script)
}

// Abandon is Drop for a database that will be thrown away. It reads none of the table's pages.
func (s *Shape) Abandon(db *sqlite3.Conn) error {
	if s.Name == "" {
		return nil
	}
	script := abandonTable(s.Name)
	for _, f := range s.FullTexts {
		script += abandonFullText(f)
	}
	*s = Shape{}
	return editSchema(db, script)
}

// abandonTable abandons a table with its indexes.
func abandonTable(name string) string {
	return "DELETE FROM main.sqlite_schema WHERE tbl_name = " + literal(op.Text(name)) + ";\n"
}

func abandonFullText(f schema.StoredFullText) (script string) {
	for _, name := range f.Tables() {
		script += abandonTable(name)
	}
	return script
}

// eachRow visits the rows of a query of our own.
func eachRow(db *sqlite3.Conn, sql string, visit func(*sqlite3.Stmt)) error {
	stmt, _, err := db.Prepare(sql)
	if err != nil {
		return err
	}
	for stmt.Step() {
		visit(stmt)
	}
	return cmp.Or(stmt.Err(), stmt.Close())
}
