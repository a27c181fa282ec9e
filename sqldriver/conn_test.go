package sqldriver_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"runtime"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/sqldriver"
)

// found founds a database that stays off the network.
func found(t *testing.T, schema string) (*sql.DB, *tidewatch.DB) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	replica := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	db := sqldriver.Wrap(replica)
	t.Cleanup(func() {
		db.Close()
		replica.Close()
	})
	return db, replica
}

func wantSaved(t *testing.T, replica *tidewatch.DB, want string) {
	t.Helper()
	if got := fmt.Sprint(must(replica.Query(t.Context(), `SELECT id FROM t ORDER BY id`)).Rows); got != want {
		t.Fatalf("%s is saved, want %s", got, want)
	}
}

func TestAWriteAfterAFailedScriptIsSaved(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	for _, begin := range []string{"BEGIN", "SAVEPOINT s"} {
		if _, err := db.Exec(begin + `; INSERT INTO t VALUES ('a'); INSERT INTO t VALUES ('a'); COMMIT`); !errors.Is(err, tidewatch.ErrConstraint) {
			t.Fatal(err)
		}
		must(db.Exec(`INSERT INTO t VALUES (?)`, begin))
	}
	wantSaved(t, replica, `[["BEGIN"] ["SAVEPOINT s"]]`)
}

func TestATransactionDoesNotSpanThePool(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	must(db.Exec(`BEGIN; INSERT INTO t VALUES ('first half')`))
	if _, err := db.Exec(`INSERT INTO t VALUES ('second half')`); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Fatalf("a statement of a transaction that was rolled back: %v", err)
	}
	must(db.Exec(`INSERT INTO t VALUES ('later')`))

	conn := must(db.Conn(t.Context()))
	defer conn.Close()
	for _, statement := range []string{`BEGIN`, `INSERT INTO t VALUES ('whole')`, `COMMIT`} {
		must(conn.ExecContext(t.Context(), statement))
	}
	wantSaved(t, replica, `[["later"] ["whole"]]`)
}

func TestLastInsertIDIsNeverThatOfAnEarlierRow(t *testing.T) {
	db, _ := found(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY); CREATE TABLE beds (id INT PRIMARY KEY)`)
	for _, shelter := range []int64{5, 6} {
		if id := must(must(db.Exec(`INSERT INTO shelters VALUES (?)`, shelter)).LastInsertId()); id != shelter {
			t.Errorf("the id of shelter %d is given as %d", shelter, id)
		}
		if id, err := must(db.Exec(`INSERT INTO beds VALUES (?)`, 10*shelter)).LastInsertId(); err == nil {
			t.Errorf("the id of a bed is given as %d", id)
		}
	}
}

// Package database/sql closes an answer once its context has ended, whatever the driver says.
func TestWithResultTellsOfAWriteWhoseAnswerWasClosed(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	var result tidewatch.Result
	ctx, cancel := context.WithCancel(sqldriver.WithResult(t.Context(), &result))
	defer cancel()
	rows := must(db.QueryContext(ctx, `INSERT INTO t VALUES ('a') RETURNING id`))
	defer rows.Close()
	cancel()
	for rows.Err() == nil {
		runtime.Gosched()
	}
	wantSaved(t, replica, `[["a"]]`)
	if result.Op == nil {
		t.Errorf("the rows failed with %v, and nothing says that the write was saved", rows.Err())
	}
}
