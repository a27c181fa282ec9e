package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "On one device, SQL means what it means in SQLite ..., or it is refused with an error", and a
// statement that reads sqlite_master "can read no other table".
func TestBugSQLiteMasterJoinReadsNothing(t *testing.T) {
	knownbug.Expect(t, "sqlite-master-join-reads-nothing")
	db := masterJoinFound(t, `CREATE TABLE backed_up (name TEXT PRIMARY KEY); CREATE TABLE shelters (id TEXT PRIMARY KEY)`)
	must(db.Exec(t.Context(), `INSERT INTO backed_up VALUES ('shelters')`))
	for _, sql := range []string{
		`SELECT m.name FROM sqlite_master m JOIN backed_up b ON b.name = m.name`, // the control
		`SELECT name FROM sqlite_master JOIN backed_up USING (name)`,
		`SELECT name FROM sqlite_master NATURAL JOIN backed_up`,
	} {
		rows, err := db.Query(t.Context(), sql)
		if got := fmt.Sprint(rows.Rows); err == nil && got != `[["shelters"]]` {
			t.Errorf("%s is not refused, and gives %s", sql, got)
		}
	}
}

// masterJoinFound founds a database that stays off the network.
func masterJoinFound(t *testing.T, schema string) *tidewatch.DB {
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
