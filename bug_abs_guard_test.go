package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "On one device, SQL means what it means in SQLite". abs fails only on the INTEGER -2^63, but its guard
// also catches the REAL that equals it. The generated column then reads NULL, where the same expression in a query gives a number.
func TestBugTheGuardOfAbsCatchesAReal(t *testing.T) {
	knownbug.Expect(t, "abs-guard")
	db, _ := absGuardFound(t, `CREATE TABLE readings (id INTEGER PRIMARY KEY, level REAL, size AS (abs(level)))`)
	must(db.Exec(t.Context(), `INSERT INTO readings VALUES (1, -1e19), (2, -9223372036854775808.0)`))
	wantRows(t, `[[1] [1]]`, must(db.Query(t.Context(), `SELECT size IS abs(level) FROM readings ORDER BY id`)))
}

// absGuardFound founds a database that stays off the network.
func absGuardFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}
