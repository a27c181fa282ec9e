package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "Where SQLite's function would fail on a value ... the writer fails too. A migration fails if a row
// already has such a value." SQLite refuses 'now' in a generated column or an index, but the migration tries the
// expression in a plain SELECT, which allows it. The row then reads NULL there.
func TestBugAMigrationAcceptsARowThatHoldsNow(t *testing.T) {
	knownbug.Expect(t, "migration-accepts-now")
	for name, c := range map[string]struct{ value, change string }{
		"control":  {`{`, `ALTER TABLE tasks ADD COLUMN day AS (due ->> 'day')`},
		"a column": {`now`, `ALTER TABLE tasks ADD COLUMN day AS (date(due))`},
		"an index": {`now`, `CREATE INDEX by_day ON tasks (date(due))`},
	} {
		t.Run(name, func(t *testing.T) {
			db, _ := migrationNowFound(t, `CREATE TABLE tasks (id INTEGER PRIMARY KEY, due TEXT, title TEXT)`)
			must(db.Exec(t.Context(), `INSERT INTO tasks VALUES (1, ?, 'Sandbags')`, c.value))
			if _, err := db.Exec(t.Context(), c.change); err == nil {
				t.Errorf("the migration succeeded; the table reads %v",
					must(db.Query(t.Context(), `SELECT * FROM tasks`)).Rows)
			}
		})
	}
}

// migrationNowFound founds a database that stays off the network.
func migrationNowFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}
