package sqldriver_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/sqldriver"
)

func TestAReadLeavesTheResultOfTheCallersWrite(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(tidewatch.Init(dir, `CREATE TABLE notes (id INTEGER PRIMARY KEY)`))
	db, err := sql.Open("tidewatch", dir+"?offline=on")
	check(db, err)
	defer db.Close()
	db.SetMaxOpenConns(1)

	var result tidewatch.Result
	ctx := sqldriver.WithResult(t.Context(), &result)
	check(db.ExecContext(ctx, `INSERT INTO notes VALUES (1)`))
	own := *result.Op
	check(db.Exec(`INSERT INTO notes VALUES (2)`))
	check(db.ExecContext(ctx, `SELECT count(*) FROM notes`))
	if *result.Op != own {
		t.Error("the result is that of another caller's write")
	}
}

// Package database/sql makes this error without asking the driver, so no driver can keep it from a write that is saved.
func TestTheResultTellsOfAWriteWhoseAnswerFailsWithItsContext(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	var result tidewatch.Result
	ctx, cancel := context.WithCancel(sqldriver.WithResult(t.Context(), &result))
	rows := must(db.QueryContext(ctx, `INSERT INTO t VALUES ('a') RETURNING id`))
	defer rows.Close()
	cancel()
	for began := time.Now(); rows.Err() == nil && time.Since(began) < time.Minute; {
		time.Sleep(time.Millisecond) // Package database/sql closes the answer from a goroutine of its own.
	}
	if _, isOurs := errors.AsType[*tidewatch.Error](rows.Err()); !errors.Is(rows.Err(), context.Canceled) || isOurs || result.Op == nil {
		t.Errorf("the answer fails with %v, and the operation is %v", rows.Err(), result.Op)
	}
	wantSaved(t, replica, `[["a"]]`)

	result = tidewatch.Result{}
	if _, err := db.ExecContext(ctx, `INSERT INTO t VALUES ('b')`); err == nil || result.Op != nil {
		t.Errorf("a write under a context that has ended gives %v, and the operation %v", err, result.Op)
	}
	wantSaved(t, replica, `[["a"]]`)
}

func TestTheResultTellsOfAWriteBeforeTheStatementThatFails(t *testing.T) {
	db, replica := found(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`)
	var result tidewatch.Result
	_, err := db.ExecContext(sqldriver.WithResult(t.Context(), &result), `INSERT INTO t VALUES ('a'); INSERT INTO t VALUES ('a')`)
	if !errors.Is(err, tidewatch.ErrConstraint) || result.Op == nil {
		t.Errorf("the script gives %v, and the operation %v", err, result.Op)
	}
	wantSaved(t, replica, `[["a"]]`)
}
