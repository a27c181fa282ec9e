package sqldriver_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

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
	db.SetMaxIdleConns(0) // Each statement gets a new connection.
	closed := must(db.Conn(t.Context()))
	must(closed.ExecContext(t.Context(), `BEGIN; INSERT INTO t VALUES ('first half')`))
	must(0, closed.Close())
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

func TestACallOnThePoolCannotLeaveATransactionOpen(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	for _, script := range []string{`BEGIN`, `BEGIN; INSERT INTO t VALUES ('debit')`, `SAVEPOINT s; INSERT INTO t VALUES ('debit')`} {
		_, byExec := db.Exec(script)
		_, byStatement := must(db.Prepare(script)).Exec()
		for _, err := range []error{byExec, byStatement, db.QueryRow(script).Scan()} {
			if !errors.Is(err, tidewatch.ErrBadRequest) || !strings.Contains(err.Error(), "cannot leave") {
				t.Errorf("%s gave %v", script, err)
			}
		}
	}
	must(db.Exec(`INSERT INTO t VALUES ('later')`))

	conn := must(db.Conn(t.Context()))
	defer conn.Close()
	for _, statement := range []string{`BEGIN`, `INSERT INTO t VALUES ('prepared')`, `COMMIT`} {
		must(must(conn.PrepareContext(t.Context(), statement)).Exec())
	}
	wantSaved(t, replica, `[["later"] ["prepared"]]`)
}

func TestATimeComparesWithSQLitesOwn(t *testing.T) {
	db, _ := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, at DATETIME DEFAULT CURRENT_TIMESTAMP)`)
	must(db.Exec(`INSERT INTO t (id) VALUES ('now'); INSERT INTO t VALUES ('fraction', datetime('2027-01-09 06:40:30.5', 'subsec'))`))
	for _, id := range []string{"now", "fraction"} {
		var at time.Time
		must(0, db.QueryRow(`SELECT at FROM t WHERE id = ?`, id).Scan(&at))
		for _, shift := range []time.Duration{-time.Minute, -time.Millisecond, -1, 0, 1, time.Millisecond, time.Minute} {
			other, order := at.Add(shift).In(time.FixedZone("", 7200)), 0
			must(0, db.QueryRow(`SELECT (at > ?1) - (at < ?1) FROM t WHERE id = ?2`, other, id).Scan(&order))
			if order != at.Compare(other) {
				t.Errorf("%v compares with %v as %d", at, other, order)
			}
		}
	}
	if _, err := db.Exec(`SELECT ?`, time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Errorf("a time that would sort before all others gave %v", err)
	}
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
