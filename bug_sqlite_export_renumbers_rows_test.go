package tidewatch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "A table with no primary key has its rowid for one". docs/api.md: the export is "a plain SQLite
// database of the tables as they are now, with their indexes, views and triggers". It gives those rows other keys.
func TestBugSQLiteExportRenumbersRows(t *testing.T) {
	knownbug.Expect(t, "sqlite-export-renumbers-rows")
	for name, key := range map[string]string{"control: a declared key": "id INTEGER PRIMARY KEY,", "no declared key": ""} {
		t.Run(name, func(t *testing.T) {
			db := exportRowIDFound(t, `CREATE TABLE people (`+key+` name TEXT); CREATE TABLE beds (id TEXT PRIMARY KEY, person INTEGER);
				CREATE VIEW sleeping AS SELECT name FROM beds JOIN people ON people.rowid = person`)
			must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
				{SQL: `INSERT INTO people (name) VALUES ('Ann')`},
				{SQL: `INSERT INTO beds VALUES ('7', last_insert_rowid())`},
			}}))
			const sql = `SELECT count(*) FROM sleeping`
			if got := exportRowIDRows(t, db, sql); got != "[[1]]" {
				t.Fatalf("the replica counts %s", got)
			}

			var file bytes.Buffer
			path := filepath.Join(t.TempDir(), "export.sqlite")
			must(0, db.ExportSQLite(t.Context(), &file))
			must(0, os.WriteFile(path, file.Bytes(), 0o600))
			exported := must(sqlite3.Open(path))
			defer exported.Close()
			query, _, err := exported.Prepare(sql)
			must(0, err)
			defer query.Close()
			if !query.Step() || query.ColumnInt(0) != 1 {
				t.Fatalf("the view has 1 row in the replica, and %d in the export", query.ColumnInt(0))
			}
		})
	}
}

// exportRowIDFound founds a database that stays off the network.
func exportRowIDFound(t *testing.T, schema string) *tidewatch.DB {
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

func exportRowIDRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
