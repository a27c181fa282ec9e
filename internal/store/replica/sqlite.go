package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// OmittedGroups names the row of tidewatch_omitted that says which groups an export may lack.
const OmittedGroups = "tidewatch_groups"

// WriteSQLite makes in scratch, as SQLiteFile, a plain SQLite database with the tables that s shows.
// That folder is for the export alone. It does not sync the file. If some groups' rows may be missing, lack says which.
func (s *Snapshot) WriteSQLite(ctx context.Context, scratch disk.FS, lack string) (err error) {
	db, release, err := createSQLite(scratch)
	if err != nil {
		return err
	}
	defer release()
	defer func() { err = errors.Join(err, db.Close()) }()
	catalog := s.view.Catalog
	failing, err := s.failingRisks(ctx)
	if err != nil {
		return err
	}
	tables, rest := catalog.Export(failing)
	// The rows have passed their constraints, and a child may come before its parent.
	// The journal lets a statement that fails be taken back, and holds no new page.
	script := []string{"PRAGMA journal_mode=MEMORY; PRAGMA synchronous=OFF; PRAGMA foreign_keys=OFF; PRAGMA ignore_check_constraints=ON; BEGIN"}
	for _, table := range tables {
		script = append(script, table.SQL)
	}
	if err := cmp.Or(fts5.Register(db), db.Exec(strings.Join(script, ";\n"))); err != nil {
		return err
	}
	for _, table := range catalog.Tables {
		if err := s.copyTable(ctx, db, table, table.ExportedColumns(failing)); err != nil {
			return fmt.Errorf("copying %s: %w", table.Name, err)
		}
	}
	rest, unusable, err := sandbox.WithoutFailing(catalog, rest)
	if err != nil {
		return err
	}
	omissions := append(catalog.Omissions(failing), unusable...)
	for _, d := range rest { // Triggers come after the rows, which must not set them off.
		isFullText := catalog.FullText(d.Name) != nil && strings.HasPrefix(d.SQL, "CREATE VIRTUAL")
		if isFullText {
			if _, _, err := s.Query(ctx, sandbox.Statement{SQL: "SELECT 1 FROM " + sandbox.Quote(d.Name) + " LIMIT 0"}); errors.Is(err, op.ErrTooLarge) {
				omissions = append(omissions, schema.Omission{Definition: d, Reason: "it is left out: " + err.Error()})
				continue
			}
		}
		err := db.Exec(d.SQL)
		if errors.Is(err, sqlite3.ERROR) || errors.Is(err, sqlite3.CONSTRAINT) {
			omissions = append(omissions, schema.Omission{Definition: d, Reason: "it is left out, since SQLite refuses it: " + err.Error()})
			continue
		}
		if err == nil && isFullText {
			err = db.Exec(fmt.Sprintf("INSERT INTO %[1]s (%[1]s) VALUES ('rebuild')", sandbox.Quote(d.Name)))
		}
		if err != nil {
			return err
		}
	}
	omissions = append(omissions, beyondSQLite(db, catalog)...)
	if lack != "" {
		omissions = append(omissions, schema.Omission{Definition: schema.Definition{Name: OmittedGroups}, Reason: lack})
	}
	if err := writeOmissions(db, omissions); err != nil {
		return err
	}
	return db.Exec("COMMIT")
}

// beyondSQLite lists what an export holds and a plain SQLite cannot use: the handles of values, and views and triggers that need a replica's own functions or tables.
func beyondSQLite(db *sqlite3.Conn, catalog *schema.Catalog) (omissions []schema.Omission) {
	for _, t := range catalog.Tables {
		for _, c := range t.Columns {
			if value.IsErasable(c) {
				omissions = append(omissions, schema.Omission{Definition: schema.Definition{Name: t.Name + "." + c.Name}, Reason: "it has the handles of erasable values, and not the values"})
			}
		}
		if err := tryWrites(db, t); err != nil {
			omissions = append(omissions, schema.Omission{Definition: schema.Definition{Name: t.Name}, Reason: "only a replica can write it: " + err.Error()})
		}
	}
	for _, v := range catalog.Views {
		query, _, err := db.Prepare("SELECT * FROM " + sandbox.Quote(v.Name))
		_ = query.Close()
		if err != nil && !strings.HasSuffix(err.Error(), "no such table: "+v.Name) {
			omissions = append(omissions, schema.Omission{Definition: schema.Definition{Name: v.Name}, Reason: "only a replica can read it: " + err.Error()})
		}
	}
	return omissions
}

// tryWrites compiles each kind of write to a table, and so its triggers.
func tryWrites(db *sqlite3.Conn, t *schema.Table) error {
	var columns []string
	for _, c := range t.Columns {
		columns = append(columns, sandbox.Quote(c.Name))
	}
	for _, format := range []string{"INSERT INTO %s (%s) SELECT %[2]s FROM %[1]s", "UPDATE %s SET (%s) = (%[2]s)", "DELETE FROM %[1]s"} {
		write, _, err := db.Prepare(fmt.Sprintf(format, sandbox.Quote(t.Name), strings.Join(columns, ", ")))
		_ = write.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// writeOmissions lists in the file what it lacks, if it lacks anything.
func writeOmissions(db *sqlite3.Conn, omissions []schema.Omission) error {
	if len(omissions) == 0 {
		return nil
	}
	if err := db.Exec("CREATE TABLE tidewatch_omitted (name TEXT, reason TEXT, sql TEXT)"); err != nil {
		return err
	}
	insert, _, err := db.Prepare("INSERT INTO tidewatch_omitted VALUES (?, ?, ?)")
	if err != nil {
		return err
	}
	defer insert.Close()
	for _, o := range omissions {
		if err := cmp.Or(insert.BindText(1, o.Name), insert.BindText(2, o.Reason), insert.BindText(3, o.SQL), insert.Exec()); err != nil {
			return err
		}
	}
	return nil
}

// failingRisks finds the generated columns and the indexes that give NULL for some row, where a plain SQLite would fail,
// and those on which it would take very long.
func (s *Snapshot) failingRisks(ctx context.Context) (schema.Failures, error) {
	failing := schema.Failures{}
	for _, t := range s.view.Catalog.Tables {
		for _, risk := range t.ExportRisks() {
			fails, err := s.fails(ctx, "SELECT count("+risk.SQL+") FROM "+sandbox.Quote(t.Name), nil)
			var rows []string
			if fails && slices.ContainsFunc(t.Indexes, func(ix schema.Index) bool { return ix.ID == risk.ID }) {
				rows, err = s.failingRows(ctx, t, risk)
			}
			if err != nil {
				return nil, err
			}
			if fails {
				failing[risk.ID] = append(failing[risk.ID], rows...)
			}
		}
	}
	return failing, nil
}

// fails reports whether a query stops at a function that fails.
func (s *Snapshot) fails(ctx context.Context, sql string, params []op.Value) (bool, error) {
	_, _, err := s.Query(ctx, sandbox.Statement{SQL: sql, Params: params})
	if errors.Is(err, sandbox.ErrSyntax) {
		return true, nil
	}
	return false, err
}

// failingRows names the rows that run a risk. It tries a page of them at a time, and then each row of a page that fails.
func (s *Snapshot) failingRows(ctx context.Context, t *schema.Table, risk schema.Risk) (names []string, err error) {
	const pageRows = 256
	key := strings.Join(mapped(t.Key, func(n int) string { return sandbox.Quote(t.Columns[n].Name) }), ", ")
	marks, table := "?"+strings.Repeat(", ?", len(t.Key)-1), sandbox.Quote(t.Name)
	try := fmt.Sprintf("SELECT count(%s) FROM %s WHERE (%s) >= (%s) AND (%[3]s) <= (%[4]s)", risk.SQL, table, key, marks)
	var after []op.Value
	for where := ""; ; where = fmt.Sprintf("WHERE (%s) > (%s)", key, marks) {
		sql := fmt.Sprintf("SELECT %s, %s FROM %s %s ORDER BY %[2]s LIMIT %[5]d", t.RowName(), key, table, where, pageRows)
		page, _, err := s.Query(ctx, sandbox.Statement{SQL: sql, Params: after})
		if err != nil || len(page.Rows) == 0 {
			return names, err
		}
		after = page.Rows[len(page.Rows)-1][1:]
		pageFails, err := s.fails(ctx, try, slices.Concat(page.Rows[0][1:], after))
		for i := 0; pageFails && err == nil && i < len(page.Rows); i++ {
			var rowFails bool
			if rowFails, err = s.fails(ctx, try, slices.Repeat(page.Rows[i][1:], 2)); rowFails {
				names = append(names, page.Rows[i][0].Text())
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

// copyTable reads a table a page at a time, in the order of its key. It copies the columns that stored names.
func (s *Snapshot) copyTable(ctx context.Context, db *sqlite3.Conn, t *schema.Table, stored []string) error {
	quoted := func(column int) string { return sandbox.Quote(t.Columns[column].Name) }
	marks := func(n int) string { return "?" + strings.Repeat(", ?", n-1) }
	key := strings.Join(mapped(t.Key, quoted), ", ")
	if rowID := t.Columns[t.Key[0]]; rowID.Implicit && !slices.Contains(stored, rowID.Name) {
		stored = append(stored, rowID.Name)
	}
	columns := strings.Join(mapped(stored, sandbox.Quote), ", ")
	insert, _, err := db.Prepare(fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)", sandbox.Quote(t.Name), columns, marks(len(stored))))
	if err != nil {
		return err
	}
	defer insert.Close()

	var after []op.Value
	for pageRows, where := 4096, ""; ; {
		sql := fmt.Sprintf("SELECT %s, %s FROM %s %s ORDER BY %[2]s LIMIT %[5]d", columns, key, sandbox.Quote(t.Name), where, pageRows)
		page, _, err := s.Query(ctx, sandbox.Statement{SQL: sql, Params: after})
		if errors.Is(err, op.ErrTooLarge) && pageRows > 1 {
			pageRows /= 8
			continue
		}
		if err != nil || len(page.Rows) == 0 {
			return err
		}
		for _, row := range page.Rows {
			for i := range stored {
				err = cmp.Or(err, sandbox.Bind(insert, i+1, row[i]))
			}
			if err := cmp.Or(err, insert.Exec()); err != nil {
				return err
			}
			after = row[len(stored):]
		}
		where = fmt.Sprintf("WHERE (%s) > (%s)", key, marks(len(t.Key)))
	}
}
