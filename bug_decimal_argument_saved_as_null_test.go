package tidewatch_test

import (
	"database/sql/driver"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// decimalNullValue is a decimal as database/sql knows them, and as github.com/cockroachdb/apd makes them.
type decimalNullValue struct{}

func (decimalNullValue) Decompose([]byte) (form byte, negative bool, coefficient []byte, exponent int32) {
	return 0, false, []byte{125}, -1
}

func (decimalNullValue) Value() (driver.Value, error) { return "12.5", nil }

// Statement: "An argument is whatever database/sql takes". One that cannot be converted must be refused.
func TestBugDecimalArgumentSavedAsNull(t *testing.T) {
	knownbug.Expect(t, "decimal-argument-saved-as-null")
	db := decimalNullFound(t, `CREATE TABLE doses (id INT PRIMARY KEY, amount NUMERIC)`)
	if _, err := db.Exec(t.Context(), `INSERT INTO doses VALUES (1, ?)`, decimalNullValue{}); err != nil {
		return // to refuse it is right too
	}
	if got := decimalNullRows(t, db, `SELECT amount FROM doses`); got != "[[12.5]]" {
		t.Fatalf("12.5 was saved as %s", got)
	}
}

// decimalNullFound founds a database that stays off the network.
func decimalNullFound(t *testing.T, schema string) *tidewatch.DB {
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

func decimalNullRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
