package calls_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/flat"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// TestAClosedDatabaseKeepsNoMemory is not parallel, since it measures the whole process.
func TestAClosedDatabaseKeepsNoMemory(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, Pantry))
	const databases, mostBytes = 10, 32 << 20 // Each maps half of that while it is open.
	before := flat.LiveBytes()
	var closed []*tidewatch.DB
	for range databases {
		db := must(tidewatch.Open(dir, tidewatch.Options{}))
		must(db.Query(t.Context(), `SELECT 1`))
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
		closed = append(closed, db)
	}
	if kept := flat.LiveBytes() - before; kept > mostBytes {
		t.Errorf("%d closed databases keep %d bytes", databases, kept)
	}
	for _, db := range closed {
		WantCode(t, tidewatch.ErrClosed, second(db.Query(t.Context(), `SELECT 1`)))
	}
}

func TestArguments(t *testing.T) {
	db, _ := FoundPantry(t)
	type grams uint16
	rows := must(db.Query(t.Context(), `SELECT ?, ?, ?, ?, ?, ?, ?, :x`,
		grams(7), float32(0.5), true, []byte{1}, (*int)(nil), time.Unix(0, 0), sql.NullString{}, sql.Named("x", "y")))
	WantRows(t, `[[7 0.5 1 x'01' NULL "1970-01-01 00:00:00" NULL "y"]]`, rows)
	WantRows(t, `[[1 NULL]]`, must(db.Query(t.Context(), `SELECT ? < ?, ?`, time.Unix(1, 0), time.Unix(1, 5e8), []byte(nil))))
	WantCode(t, tidewatch.ErrBadRequest, second(tidewatch.ParseKey("12")))
	WantCode(t, tidewatch.ErrBadRequest, second(db.Query(t.Context(), `SELECT ?`, struct{}{})))
}

// A bareDecimal has the method by which database/sql knows a decimal.
type bareDecimal struct{}

func (bareDecimal) Decompose([]byte) (form byte, negative bool, coefficient []byte, exponent int32) {
	return 0, false, []byte{125}, -1
}

type decimal struct{ bareDecimal }

func (decimal) Value() (driver.Value, error) { return "12.5", nil }

func TestADecimalIsNotTakenForNull(t *testing.T) {
	db, _ := FoundPantry(t)
	WantRows(t, `[["12.5" "12.5" NULL]]`, must(db.Query(t.Context(), `SELECT ?, ?, ?`, decimal{}, &decimal{}, (*decimal)(nil))))
	WantCode(t, tidewatch.ErrBadRequest, second(db.Query(t.Context(), `SELECT ?`, bareDecimal{})))
}

func TestFolders(t *testing.T) {
	db, dir := FoundPantry(t)
	WantCode(t, tidewatch.ErrLocked, second(tidewatch.Open(dir, tidewatch.Options{})))
	if key := must(tidewatch.DeviceKey(dir)); key != db.Key() {
		t.Errorf("the key is %s and %s", key, db.Key())
	}
	time.AfterFunc(100*time.Millisecond, func() { db.Close() }) // a brief holder is waited for
	WantCode(t, tidewatch.ErrBadRequest, second(tidewatch.Init(dir, Pantry)))
	WantCode(t, tidewatch.ErrClosed, second(db.Query(t.Context(), `SELECT 1`)))
	WantCode(t, tidewatch.ErrBadRequest, second(tidewatch.Open(dir, tidewatch.Options{DB: tidewatch.ID{1}})))
	WantCode(t, tidewatch.ErrNotFound, second(tidewatch.Open(t.TempDir(), tidewatch.Options{})))
	WantCode(t, tidewatch.ErrSyntax, second(tidewatch.Init(t.TempDir(), `CREATE TABLE`)))
}

func TestInteractiveTransactions(t *testing.T) {
	db, _ := FoundPantry(t)
	ctx := t.Context()
	const all = `SELECT name, count FROM items`
	must(db.Exec(ctx, `INSERT INTO items VALUES ('home', 'rice', 1)`))

	tx := must(db.Begin(ctx))
	must(tx.Exec(ctx, `UPDATE items SET count = count + 10`))
	next := make(chan error)
	go func() { next <- second(db.Exec(ctx, `UPDATE items SET count = count + 100 WHERE count = 11`)) }()
	WantRows(t, `[["rice" 11]]`, must(tx.Query(ctx, all)))
	WantRows(t, `[["rice" 1]]`, must(db.Query(ctx, all)))
	must(tx.Commit())
	must(0, <-next)
	WantRows(t, `[["rice" 111]]`, must(db.Query(ctx, all)))
	WantCode(t, tidewatch.ErrBadRequest, second(tx.Commit()))

	brief, cancel := context.WithCancel(ctx)
	tx = must(db.Begin(brief))
	must(tx.Exec(ctx, `DELETE FROM items`))
	cancel()
	WantCode(t, tidewatch.ErrTimeout, second(tx.Commit()))
	WantRows(t, `[["rice" 111]]`, must(db.Query(ctx, all)))
}

func TestItRepairsItselfWhileOpen(t *testing.T) {
	db, dir := FoundPantry(t)
	ctx := t.Context()
	must(db.Exec(ctx, `INSERT INTO items WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 2000) SELECT 'home', i, 1 FROM n`))
	must(0, db.Close())
	db = must(tidewatch.Open(dir, tidewatch.Options{}))
	defer db.Close()

	must(0, db.SetMetered(true))
	must(0, os.Truncate(filepath.Join(dir, "tables.db"), 0))
	WantCode(t, tidewatch.ErrCatchingUp, second(db.Query(ctx, `SELECT sum(count) FROM items`)))
	must(0, db.Ready(ctx))
	WantRows(t, `[[2000]]`, must(db.Query(ctx, `SELECT sum(count) FROM items`)))
	if !isLeaf(db) {
		t.Error("the repair made it forget that the link is metered")
	}
}

func TestLiveQueriesShareABoundOnMemory(t *testing.T) {
	db, _ := FoundPantry(t)
	open := func(megabytes int) (stop func(), err error) {
		const sql = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT zeroblob(1000000) FROM n`
		next, stop := iter.Pull2(db.Subscribe(t.Context(), tidewatch.Query{SQL: sql, Args: []any{megabytes}}))
		t.Cleanup(stop)
		_, err, _ = next()
		return stop, err
	}
	var stopOne func()
	for range 5 {
		stopOne = must(open(50))
	}
	WantCode(t, tidewatch.ErrOverloaded, second(open(50)))
	must(open(0))
	stopOne()
	must(open(50))
}
