package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: a full-text index "keeps itself up to date". Within a transaction, and so for the writes that
// share its save, it goes on finding a row that REPLACE has removed.
func TestBugFullTextKeepsReplacedRow(t *testing.T) {
	knownbug.Expect(t, "fulltext-keeps-replaced-row")
	const schema = `
		CREATE TABLE notes (name TEXT PRIMARY KEY, body TEXT);
		CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes');
		CREATE TABLE alerts (body TEXT PRIMARY KEY);`
	for name, sql := range map[string]string{
		"control: UPDATE": `UPDATE notes SET body = 'the road is open'`,
		"REPLACE":         `REPLACE INTO notes VALUES ('road', 'the road is open')`,
	} {
		t.Run(name, func(t *testing.T) {
			db := fullTextReplaceFound(t, schema)
			must(db.Exec(t.Context(), `INSERT INTO notes VALUES ('road', 'the road is flooded')`))
			must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
				{SQL: sql},
				{SQL: `INSERT INTO alerts SELECT body FROM search WHERE search MATCH 'flooded'`},
			}}))
			if got := fullTextReplaceRows(t, db, `SELECT * FROM alerts`); got != "[]" {
				t.Fatalf("no note says flooded any more, and the search found %s", got)
			}
		})
	}
}

// fullTextReplaceFound founds a database that stays off the network.
func fullTextReplaceFound(t *testing.T, schema string) *tidewatch.DB {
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

func fullTextReplaceRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
