package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/api.md: /v1/history gives "the last 1,000 writes to a row", and /v1/log takes a row. docs/schema.md lets
// a key be a UUID, a DATE, a NUMERIC or of no type.
func TestBugHistoryOfAnyTypedKey(t *testing.T) {
	knownbug.Expect(t, "history-of-any-typed-key")
	for _, declared := range []string{"TEXT" /* the control */, "UUID", "DATE", ""} {
		t.Run("type "+declared, func(t *testing.T) {
			db := historyAnyKeyFound(t, `CREATE TABLE t (id `+declared+` PRIMARY KEY, v TEXT)`)
			must(db.Exec(t.Context(), `INSERT INTO t VALUES ('2027-01-04', 'a')`))
			key := must(db.Query(t.Context(), `SELECT id FROM t`)).Rows[0]
			if writes, err := db.History(t.Context(), "t", key[0]); err != nil || len(writes) != 1 {
				t.Errorf("the row's history has %d writes: %v", len(writes), err)
			}
			if page, err := db.Log(t.Context(), tidewatch.LogFilter{Table: "t", Row: key}); err != nil || len(page.Ops) != 1 {
				t.Errorf("the row's log has %d operations: %v", len(page.Ops), err)
			}
		})
	}
}

// historyAnyKeyFound founds a database that stays off the network.
func historyAnyKeyFound(t *testing.T, schema string) *tidewatch.DB {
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
