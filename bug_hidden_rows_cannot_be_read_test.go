package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "A hidden row is not lost. SELECT * FROM tidewatch_hidden lists each", and docs/apps.md has every
// app follow it with a WHERE. The list keeps all the children that any cascade ever removed. Once those of one table
// take 64 MB, no query of it works again, however little it asks for.
func TestBugHiddenRowsCannotBeRead(t *testing.T) {
	knownbug.Expect(t, "hidden-rows-cannot-be-read")
	db := hiddenTooLargeFound(t, `
		CREATE TABLE shelters (id INT PRIMARY KEY);
		CREATE TABLE photos (id INT PRIMARY KEY, shelter INT REFERENCES shelters ON DELETE CASCADE, image BLOB);`)
	const one = `SELECT reason FROM tidewatch_hidden WHERE table_name = 'photos' AND key = '[0]' LIMIT 1`
	for i := range 110 {
		must(db.Exec(t.Context(), `INSERT INTO shelters VALUES (?)`, i))
		must(db.Exec(t.Context(), `INSERT INTO photos VALUES (?1, ?1, zeroblob(500000))`, i))
		must(db.Exec(t.Context(), `DELETE FROM shelters`))
		if i == 0 && hiddenTooLargeRows(t, db, one) == "[]" { // the control
			t.Fatal("the row is not listed")
		}
	}
	if rows, err := db.Query(t.Context(), one); err != nil || len(rows.Rows) != 1 {
		t.Fatalf("a query for one short value gives %v, %v", rows.Rows, err)
	}
}

// hiddenTooLargeFound founds a database that stays off the network.
func hiddenTooLargeFound(t *testing.T, schema string) *tidewatch.DB {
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

func hiddenTooLargeRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
