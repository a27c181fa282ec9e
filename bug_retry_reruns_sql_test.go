package tidewatch_test

import (
	"fmt"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/api.md: "A retry with the same request_id gets the first answer and writes nothing, also after a
// crash, and also while the first is still running." A refusal says that the write "has saved nothing".
func TestBugRetryRerunsSQL(t *testing.T) {
	knownbug.Expect(t, "retry-reruns-sql")
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)`
	request := func(sql ...string) (tx tidewatch.Transaction) {
		tx.RequestID = "first"
		for _, each := range sql {
			tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: each})
		}
		return tx
	}
	wantSame := func(t *testing.T, try func() (tidewatch.Result, error)) {
		first := must(try())
		if again, err := try(); err != nil || again.Op == nil || *again.Op != *first.Op {
			t.Fatalf("the write was saved as %s, and its retry got %v, %v", first.Op.Short(), again.Op, err)
		}
	}

	t.Run("control: a quick write", func(t *testing.T) {
		db := retryRerunsFound(t, schema)
		wantSame(t, func() (tidewatch.Result, error) {
			return db.Write(t.Context(), request(`INSERT INTO t VALUES (1, 'a')`))
		})
	})
	t.Run("a write that changes the schema", func(t *testing.T) {
		db := retryRerunsFound(t, schema)
		tx := request(`CREATE TABLE u (id TEXT PRIMARY KEY)`, `INSERT INTO u VALUES ('a')`)
		wantSame(t, func() (tidewatch.Result, error) { return db.Write(t.Context(), tx) })
	})
	t.Run("a migration that renames", func(t *testing.T) {
		db := retryRerunsFound(t, schema)
		action := tidewatch.Action{Schema: `ALTER TABLE t RENAME COLUMN v TO w`, RequestID: "first"}
		wantSame(t, func() (tidewatch.Result, error) { return db.Do(t.Context(), action) })
	})
	t.Run("a slow write, retried while it runs", func(t *testing.T) {
		db := retryRerunsFound(t, schema)
		tx := request(`INSERT INTO t SELECT 1, max(i) FROM (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500000) SELECT i FROM n)`)
		var tries sync.WaitGroup
		for range 2 {
			tries.Go(func() {
				if _, err := db.Write(t.Context(), tx); err != nil {
					t.Errorf("one of two tries of a write that was saved got: %v", err)
				}
			})
		}
		tries.Wait()
		if got := retryRerunsRows(t, db, `SELECT count(*) FROM t`); got != "[[1]]" {
			t.Errorf("the table has %s rows", got)
		}
	})
}

// retryRerunsFound founds a database that stays off the network.
func retryRerunsFound(t *testing.T, schema string) *tidewatch.DB {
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

func retryRerunsRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
