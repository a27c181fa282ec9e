package sqldriver_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/sqldriver"
)

// docs/schema.md: last_insert_rowid() "gives an error" after an insert "into a table whose key is not generated".
// The SQL function does. LastInsertId gives the key of an earlier row of another table, and so does libSQL's protocol.
func TestBugLastInsertIDOfAnotherRow(t *testing.T) {
	knownbug.Expect(t, "last-insert-id-of-another-row")
	db := sqldriver.Wrap(staleInsertIDFound(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY); CREATE TABLE beds (id INT PRIMARY KEY)`))
	defer db.Close()
	first, err := db.Exec(`INSERT INTO shelters DEFAULT VALUES`)
	if err != nil {
		t.Fatal(err)
	}
	shelter, _ := first.LastInsertId()
	second, err := db.Exec(`INSERT INTO beds VALUES (7)`)
	if err != nil {
		t.Fatal(err)
	}
	if id, err := second.LastInsertId(); err == nil && id == shelter {
		t.Fatalf("the id of bed 7 is given as %d, which is the shelter's", id)
	}
}

// staleInsertIDFound founds a database that stays off the network.
func staleInsertIDFound(t *testing.T, schema string) *tidewatch.DB {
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
