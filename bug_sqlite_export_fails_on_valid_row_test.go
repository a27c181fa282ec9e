package tidewatch_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: if "a liar, or a device that has not heard of the migration" writes a value on which an index's or
// a generated column's function would fail, "the function gives NULL". docs/api.md: the export "answers with a plain
// SQLite database of the tables as they are now".
func TestBugSQLiteExportFailsOnValidRow(t *testing.T) {
	knownbug.Expect(t, "export-fails")
	const schema = `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE reports (id TEXT PRIMARY KEY, doc TEXT);
		CREATE POLICY anyone ON reports USING (has_role('member'));`
	const index, column = `CREATE INDEX by_kind ON reports (json_extract(doc, '$.kind'))`, `ALTER TABLE reports ADD COLUMN day AS (date(doc))`
	for name, test := range map[string]struct{ migration, doc string }{
		"control":            {index, `{"kind": 1}`},
		"an index":           {index, `not JSON`},
		"a generated column": {column, `now`},
	} {
		t.Run(name, func(t *testing.T) {
			a := exportValidRowFound(t, schema)
			b := exportValidRowEnrol(t, a)
			must(a.Exec(t.Context(), test.migration))
			must(b.Exec(t.Context(), `INSERT INTO reports VALUES ('1', ?)`, test.doc))
			exportValidRowSend(t, b, a)
			if got := exportValidRowRows(t, a, `SELECT id FROM reports`); got != `[["1"]]` {
				t.Fatalf("the table has %s", got)
			}
			if err := a.ExportSQLite(t.Context(), io.Discard); err != nil {
				t.Fatalf("one row keeps the whole database from being exported: %v", err)
			}
		})
	}
}

// exportValidRowFound founds a database that stays off the network.
func exportValidRowFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// exportValidRowEnrol starts another device, with the role member in every scope. It stays off the network too.
func exportValidRowEnrol(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "member", Scope: "*"}))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	exportValidRowSend(t, founder, db)
	return db
}

// exportValidRowSend carries all of one device's operations to another, and waits until they show.
func exportValidRowSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}

func exportValidRowRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
