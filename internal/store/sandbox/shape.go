package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Shape is what a SQLite database has of one table. The zero Shape is nothing.
//
// To bring a database up to a catalog, call DropDerived, then Shed for every table that it
// has, then Complete for every table of the catalog, and last CreateDerived. The connection
// must not be enforcing the schema.
type Shape struct {
	Name      string
	Loose     bool        // see schema.Table.StoredWith
	Gaps      schema.Gaps `json:",omitempty"` // only a makeshift has any, or a table between Shed and Complete
	Body      string
	Records   schema.Records
	Indexes   []schema.StoredIndex
	FullTexts []schema.StoredFullText
}

func shapeOf(t *schema.Table, loose bool) Shape { return shapeWith(t, nil, loose) }

func shapeWith(t *schema.Table, gaps schema.Gaps, loose bool) Shape {
	stored := t.StoredWith(gaps, loose)
	return Shape{Name: t.Name, Loose: loose, Gaps: gaps, Body: stored.Body, Records: stored.Records, Indexes: stored.Indexes, FullTexts: t.StoredFullTexts()}
}

func (s Shape) clone() Shape {
	s.Indexes, s.FullTexts = slices.Clone(s.Indexes), slices.Clone(s.FullTexts)
	return s
}

// keepsRows reports whether a table of the wanted shape can read the rows as they are.
func (s *Shape) keepsRows(wanted *Shape) bool { return wanted.Records.CanRead(s.Records) }

// LacksIndexOf reports whether Complete would have to index the rows that the table has.
func (s *Shape) LacksIndexOf(t *schema.Table) bool {
	return s.Name != "" && slices.ContainsFunc(shapeOf(t, s.Loose).Indexes, s.lacks)
}

func (s *Shape) lacks(ix schema.StoredIndex) bool {
	return !slices.ContainsFunc(s.Indexes, ix.HasEntriesOf)
}

// Fits reports whether Shed and Complete would leave every page of the table and of its indexes as it is.
func (s *Shape) Fits(t *schema.Table) bool {
	wanted := shapeOf(t, s.Loose)
	hasSameIndexes := !slices.ContainsFunc(wanted.Indexes, s.lacks) && !slices.ContainsFunc(s.Indexes, wanted.lacks)
	return s.keepsRows(&wanted) && hasSameIndexes && slices.Equal(s.FullTexts, wanted.FullTexts)
}

// Drop removes the table, if there is one.
func (s *Shape) Drop(db *sqlite3.Conn) error { return s.shed(db, &Shape{}) }

// Shed drops what the catalog's table t does not want, and frees the names that it does
// not need. If the rows cannot stay as they are, it drops the whole table.
func (s *Shape) Shed(db *sqlite3.Conn, t *schema.Table) error {
	gaps, canRead, err := s.gapsFor(db, t)
	if err != nil {
		return err
	}
	wanted := shapeWith(t, gaps, s.Loose)
	if canRead {
		s.Gaps, s.Records = gaps, wanted.Records
	}
	return s.shed(db, &wanted)
}

// gapsFor finds the gaps with which the catalog's table t can read the rows as they are, if it can.
func (s *Shape) gapsFor(db *sqlite3.Conn, t *schema.Table) (gaps schema.Gaps, canRead bool, err error) {
	if wanted := shapeOf(t, s.Loose); s.Name == "" || s.keepsRows(&wanted) {
		return nil, s.Name != "", nil
	}
	var isVirtual []bool
	err = eachRow(db, "PRAGMA main.table_xinfo("+Quote(s.Name)+")", func(row *sqlite3.Stmt) {
		const hidden, virtual = 6, 2
		isVirtual = append(isVirtual, row.ColumnInt(hidden) == virtual)
	})
	if err != nil {
		return nil, false, err
	}
	gaps, canRead = t.GapsIn(s.Records, isVirtual, s.Loose)
	return gaps, canRead, nil
}

func (s *Shape) shed(db *sqlite3.Conn, wanted *Shape) error {
	if s.Name == "" {
		return nil
	}
	var script []string
	keepsRows := s.keepsRows(wanted)
	s.FullTexts = slices.DeleteFunc(s.FullTexts, func(f schema.StoredFullText) bool {
		stale := !keepsRows || !slices.Contains(wanted.FullTexts, f)
		if stale {
			script = append(script, dropFullText(f))
		}
		return stale
	})
	s.Indexes = slices.DeleteFunc(s.Indexes, func(ix schema.StoredIndex) bool {
		stale := keepsRows && wanted.lacks(ix)
		if stale {
			script = append(script, "DROP INDEX IF EXISTS main."+Quote(ix.Name))
		}
		return stale
	})
	switch {
	case !keepsRows:
		script = append(script, "DROP TABLE main."+Quote(s.Name))
		*s = Shape{}
	case s.Name != wanted.Name:
		script = append(script, s.rename("_tw_renamed_"+s.Name))
	}
	return db.Exec(strings.Join(script, ";\n"))
}

func dropFullText(f schema.StoredFullText) string {
	return "DROP TABLE IF EXISTS main." + Quote(f.Name)
}

// rename leaves other tables' references alone, since Complete spells those anew.
func (s *Shape) rename(name string) string {
	script := fmt.Sprintf("PRAGMA legacy_alter_table=ON; ALTER TABLE main.%s RENAME TO %s; PRAGMA legacy_alter_table=OFF", Quote(s.Name), Quote(name))
	s.Name, s.Body = name, ""
	return script
}

// Complete makes what the database lacks of the catalog's table t. If it has to create
// the table, it calls fill once the empty table has its indexes. If SQLite found a clash while it made
// an index, that could not be taken back, and sorting long values takes memory without bound.
func (s *Shape) Complete(db *sqlite3.Conn, t *schema.Table, fill func()) error {
	if err := s.complete(db, t, shapeWith(t, s.Gaps, s.Loose), fill); err != nil || len(s.Gaps) == 0 {
		return err
	}
	return s.closeGaps(db, t)
}

// closeGaps copies the rows, in the order of their keys, to a tree without gaps, and swaps the two trees.
// The rows keep their rowids, so the indexes stay as they are.
func (s *Shape) closeGaps(db *sqlite3.Conn, t *schema.Table) error {
	const copyName = "_tw_copy"
	wanted := shapeOf(t, s.Loose)
	columns := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		columns[i] = c.Name
	}
	if t.HasLocalRowID() {
		columns = append(columns, "rowid")
	}
	err := db.Exec(fmt.Sprintf("CREATE TABLE main.%s %s; INSERT INTO main.%[1]s (%[3]s) SELECT %[3]s FROM main.%s",
		copyName, wanted.body(db, t), quoteAll(columns), Quote(t.Name)))
	if err != nil {
		return err
	}
	both := fmt.Sprintf("type = 'table' AND name IN ('%s', %s)", copyName, literal(op.Text(t.Name)))
	var sum int64
	err = eachRow(db, "SELECT rootpage FROM main.sqlite_schema WHERE "+both, func(row *sqlite3.Stmt) { sum += row.ColumnInt64(0) })
	if err == nil {
		err = editSchema(db, fmt.Sprintf("UPDATE main.sqlite_schema SET rootpage = %d - rootpage WHERE %s;\n", sum, both))
	}
	if err == nil {
		err = s.complete(db, t, wanted, nil)
	}
	if err != nil {
		return err
	}
	return db.Exec("DROP TABLE main." + copyName)
}

func (s *Shape) complete(db *sqlite3.Conn, t *schema.Table, wanted Shape, fill func()) error {
	var err error
	switch {
	case s.Name == "":
		if err = s.create(db, t, &wanted); err == nil {
			fill()
		}
	case s.Name != t.Name:
		err = errors.Join(db.Exec(s.rename(t.Name)), s.redefine(db, t, &wanted))
	case s.Body != wanted.Body:
		err = s.redefine(db, t, &wanted)
	}
	for _, ix := range wanted.Indexes {
		if err == nil && s.lacks(ix) {
			err = execUnlessRefused(db, ix.SQL)
		}
	}
	for _, f := range wanted.FullTexts {
		if err == nil && !slices.Contains(s.FullTexts, f) {
			err = createFullText(db, f)
		}
	}
	*s = wanted
	return err
}

// create makes an empty table with its indexes.
func (s *Shape) create(db *sqlite3.Conn, t *schema.Table, wanted *Shape) error {
	err := db.Exec(wanted.createTable(db, t))
	for _, ix := range wanted.Indexes {
		if err == nil {
			err = execUnlessRefused(db, ix.SQL)
			s.Indexes = append(s.Indexes, ix)
		}
	}
	return err
}

func (s *Shape) createTable(db *sqlite3.Conn, t *schema.Table) string {
	return "CREATE TABLE " + Quote(t.Name) + " " + s.body(db, t)
}

// body spells the whole definition if this SQLite takes it. The writer of a schema
// has checked that its own does, but a valid schema must never stop another replica.
func (s *Shape) body(db *sqlite3.Conn, t *schema.Table) string {
	stored := t.StoredWith(s.Gaps, s.Loose)
	probe, _, err := db.Prepare("CREATE TABLE _tw_probe " + stored.Body)
	_ = probe.Close()
	if errors.Is(err, sqlite3.ERROR) {
		return stored.BareBody
	}
	return stored.Body
}

// execUnlessRefused creates something that a replica can do without, for the same reason.
// SQLite must refuse it before it has written anything.
func execUnlessRefused(db *sqlite3.Conn, script string) error {
	if err := db.Exec(script); !errors.Is(err, sqlite3.ERROR) {
		return err
	}
	return nil
}

// createFullText creates and fills an index, unless SQLite refuses it. SQLite does that only
// after it has begun to write, which a connection without a journal cannot take back. So
// the index is first tried in an empty database.
func createFullText(db *sqlite3.Conn, f schema.StoredFullText) error {
	trial, err := sqlite3.Open(":memory:")
	if err != nil {
		return err
	}
	defer trial.Close()
	if err := fts5.Register(trial); err != nil {
		return err
	}
	switch err := execOne(trial, f.SQL); {
	case errors.Is(err, sqlite3.ERROR):
		return nil
	case err != nil:
		return err
	}
	return db.Exec(f.SQL + ";\n" + f.Fill)
}

// redefine changes the text of a table and of its indexes, and no rows. This is what
// ALTER TABLE does inside, without its limits.
func (s *Shape) redefine(db *sqlite3.Conn, t *schema.Table, wanted *Shape) error {
	script := ""
	set := func(name, sql string) {
		script += fmt.Sprintf("UPDATE main.sqlite_schema SET sql = %s WHERE type <> 'trigger' AND name = %s;\n", literal(op.Text(sql)), literal(op.Text(name)))
	}
	set(t.Name, wanted.createTable(db, t))
	for _, ix := range wanted.Indexes {
		if !s.lacks(ix) {
			set(ix.Name, ix.SQL)
		}
	}
	return editSchema(db, script)
}

// editSchema runs a script, which may be empty, that writes to sqlite_schema. Creating a view then tells every connection that the schema has changed.
func editSchema(db *sqlite3.Conn, script string) error {
	if script == "" {
		return nil
	}
	return db.Exec("PRAGMA writable_schema=ON;\n" + script + "PRAGMA writable_schema=RESET; CREATE VIEW main._tw_touch AS SELECT 1; DROP VIEW main._tw_touch")
}
