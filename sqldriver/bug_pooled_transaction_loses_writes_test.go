package sqldriver_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/sqldriver"
)

// The brief: "A write is saved once its origin replica has fsynced it", and a call that returns says so. A script that
// fails between its BEGIN and its COMMIT leaves its connection in the pool with the transaction open. The next caller's
// write joins that transaction, succeeds, is read back, and is never saved.
func TestBugPooledTransactionLosesWrites(t *testing.T) {
	knownbug.Expect(t, "pooled-transaction-loses-writes")
	for name, script := range map[string]string{
		"control: the script passes": `BEGIN; INSERT INTO t VALUES ('a'); INSERT INTO t VALUES ('b'); COMMIT`,
		"the script fails":           `BEGIN; INSERT INTO t VALUES ('a'); INSERT INTO t VALUES ('a'); COMMIT`,
	} {
		t.Run(name, func(t *testing.T) {
			replica := pooledTxFound(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
			db := sqldriver.Wrap(replica)
			db.Exec(script) // the app hears of any failure, and carries on

			if _, err := db.Exec(`INSERT INTO t VALUES ('later')`); err != nil {
				t.Fatal(err)
			}
			db.Close()
			if got := pooledTxRows(t, replica, `SELECT id FROM t WHERE id = 'later'`); got != `[["later"]]` {
				t.Fatalf("a write outside any transaction succeeded, and is not there: %s", got)
			}
		})
	}
}

// pooledTxFound founds a database that stays off the network.
func pooledTxFound(t *testing.T, schema string) *tidewatch.DB {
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

func pooledTxRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
