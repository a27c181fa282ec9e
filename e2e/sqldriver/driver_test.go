package sqldriver_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/jmoiron/sqlx"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/sqldriver"
)

const pantry = `
CREATE ROLE cook GRANTED BY founder;
CREATE TABLE items (
  kitchen TEXT NOT NULL,
  name    TEXT NOT NULL,
  count   COUNTER NOT NULL DEFAULT 0,
  price   REAL,
  photo   BLOB,
  bought  TEXT,
  PRIMARY KEY (kitchen, name)
);
CREATE POLICY stock ON items FOR ALL USING (has_role('cook', kitchen));`

const add = `INSERT INTO items (kitchen, name, count) VALUES (?, ?, ?)`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func second[T any](_ T, err error) error { return err }

// A pair is the founder's laptop, wrapped, and a cook's phone, opened by name.
type pair struct {
	replica       *tidewatch.DB // the laptop's
	laptop, phone *sqlx.DB
}

func newPair(t *testing.T) (p pair) {
	t.Parallel()
	laptopDir, phoneDir := t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(laptopDir, pantry))
	p.replica = must(tidewatch.Open(laptopDir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	must(p.replica.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "cook", Scope: "home"}))
	p.laptop = sqlx.NewDb(sqldriver.Wrap(p.replica), sqldriver.Name)
	p.phone = sqlx.MustOpen(sqldriver.Name, fmt.Sprintf("%s?db=%s&discovery=off&peer=%s", phoneDir, id, must(p.replica.Status()).Addrs[0]))
	t.Cleanup(func() { must(0, errors.Join(p.phone.Close(), p.laptop.Close(), p.replica.Close())) })
	return p
}

func (p pair) position() int64 { return must(p.replica.Status()).Position }

// await waits until the laptop shows a write.
func (p pair) await(t *testing.T, r tidewatch.Result) {
	must(p.replica.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*r.Op}}))
}

func wantStock(t *testing.T, db sqlx.Queryer, want string) {
	t.Helper()
	var got []string
	must(0, sqlx.Select(db, &got, `SELECT name || '=' || count FROM items ORDER BY name`))
	if fmt.Sprint(got) != want {
		t.Fatalf("%v, want %s", got, want)
	}
}

func wantCode(t *testing.T, want tidewatch.Code, err error) {
	t.Helper()
	if e, ok := errors.AsType[*tidewatch.Error](err); !ok || e.Code != want {
		t.Errorf("%v, want %s", err, want)
	}
}

func TestStructsCrossBetweenReplicas(t *testing.T) {
	type item struct {
		Kitchen, Name string
		Count         int64
		Price         *float64
		Photo         []byte
		Bought        sqldriver.Time
	}
	p := newPair(t)
	want := []item{
		{"home", "eggs", 1<<53 + 1, new(2.5), []byte{0, 255}, sqldriver.Time{Time: time.Unix(1e9, 5).UTC()}},
		{Kitchen: "home", Name: "tea"},
	}
	var wrote tidewatch.Result
	result := must(p.phone.NamedExecContext(sqldriver.WithResult(t.Context(), &wrote),
		`INSERT INTO items (kitchen, name, count, price, photo, bought) VALUES (:kitchen, :name, :count, :price, :photo, :bought)`, want))
	if n := must(result.RowsAffected()); n != 2 {
		t.Errorf("%d rows affected", n)
	}
	p.await(t, wrote)

	var got []item
	query, args, _ := sqlx.In(`SELECT * FROM items WHERE name IN (?) ORDER BY name`, []string{"eggs", "tea"})
	must(0, p.laptop.Select(&got, query, args...))
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%+v, want %+v", got, want)
	}
	var one item
	byName := must(p.laptop.Preparex(`SELECT * FROM items WHERE kitchen = ? AND name = @name`))
	defer byName.Close()
	if err := byName.Get(&one, "home", sql.Named("name", "tea")); err != nil || one.Name != "tea" {
		t.Errorf("%+v, %v", one, err)
	}
	if err := byName.Get(&one, "home", sql.Named("name", "jam")); !errors.Is(err, sql.ErrNoRows) {
		t.Errorf("%v, want no rows", err)
	}
}

func TestCommitIsOneOperation(t *testing.T) {
	p := newPair(t)
	before := p.position()
	var wrote tidewatch.Result
	tx := p.phone.MustBeginTx(sqldriver.WithResult(t.Context(), &wrote), nil)
	tx.MustExec(add, "home", "eggs", 12)
	tx.MustExec(add, "home", "tea", 1)
	tx.MustExec(`UPDATE items SET count = count + 1`)
	wantStock(t, tx, "[eggs=13 tea=2]")
	wantStock(t, p.phone, "[]")
	must(0, tx.Commit())
	wantStock(t, p.phone, "[eggs=13 tea=2]")
	p.await(t, wrote)
	wantStock(t, p.laptop, "[eggs=13 tea=2]")
	if n := p.position() - before; n != 1 {
		t.Errorf("%d operations", n)
	}
}

func TestUnfinishedTransactionsWriteNothing(t *testing.T) {
	p := newPair(t)
	p.laptop.SetMaxOpenConns(1) // so that a connection left in a transaction would show
	before := p.position()

	tx := p.laptop.MustBegin()
	tx.MustExec(add, "home", "eggs", 1)
	must(0, tx.Rollback())

	ctx, cancel := context.WithCancel(t.Context())
	tx = p.laptop.MustBeginTx(ctx, nil)
	tx.MustExec(add, "home", "eggs", 1)
	cancel()
	if tx.Commit() == nil {
		t.Error("committed after its context ended")
	}

	tx = p.laptop.MustBeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
	wantCode(t, tidewatch.ErrBadRequest, second(tx.Exec(add, "home", "eggs", 1)))
	wantCode(t, tidewatch.ErrBadRequest, second(tx.Query(add+` RETURNING name`, "home", "eggs", 1)))
	must(0, tx.Commit())

	tx = p.phone.MustBegin()
	tx.MustExec(add, "home", "eggs", 1)
	tx.MustExec(add, "work", "tea", 1)
	wantCode(t, tidewatch.ErrForbidden, tx.Commit())

	wantStock(t, p.phone, "[]")
	wantStock(t, p.laptop, "[]")
	if n := p.position() - before; n != 0 {
		t.Errorf("%d operations", n)
	}
}

func TestConcurrentTransactionsTakeTurns(t *testing.T) {
	p := newPair(t)
	var count int
	must(0, p.laptop.Get(&count, add+` RETURNING count`, "home", "eggs", 100))
	reader := p.laptop.MustBegin()
	defer reader.Rollback()
	var writers sync.WaitGroup
	for range 8 {
		tx := p.laptop.MustBegin()
		writers.Go(func() {
			tx.MustExec(`UPDATE items SET count = count - 1`)
			must(0, tx.Commit())
		})
	}
	writers.Wait()
	wantStock(t, p.laptop, fmt.Sprintf("[eggs=%d]", count-8))
	wantStock(t, reader, "[eggs=100]")
}

func TestErrorsAreTyped(t *testing.T) {
	p := newPair(t)
	p.phone.MustExec(add, "home", "eggs", 1)
	wantCode(t, tidewatch.ErrConstraint, second(p.phone.Exec(add, "home", "eggs", 1)))
	wantCode(t, tidewatch.ErrForbidden, second(p.phone.Exec(add, "work", "eggs", 1)))
	wantCode(t, tidewatch.ErrForbidden, second(p.phone.Query(add+` RETURNING name`, "work", "eggs", 1)))
	wantCode(t, tidewatch.ErrSyntax, second(p.phone.Query(`SELEC 1`)))
	wantCode(t, tidewatch.ErrBadRequest, second(p.phone.Query(`SELECT ?`, struct{}{})))
	wantCode(t, tidewatch.ErrBadRequest, second(p.phone.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelSerializable})))
	wantCode(t, tidewatch.ErrNotFound, second(sql.Open(sqldriver.Name, t.TempDir())))
	for _, options := range []string{"?peers=a:1", "?db=12", "?offline=maybe", "?%"} {
		wantCode(t, tidewatch.ErrBadRequest, second(sql.Open(sqldriver.Name, t.TempDir()+options)))
	}
}

func TestContextEndsARunawayQuery(t *testing.T) {
	p := newPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(100*time.Millisecond, cancel)
	err := p.laptop.GetContext(ctx, new(int), `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n) SELECT count(*) FROM n`)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("%v, want it cancelled", err)
	}
	wantStock(t, p.laptop, "[]")
}

func TestCallsWaitForADatabaseThatHasNotCome(t *testing.T) {
	db := sqlx.MustOpen(sqldriver.Name, fmt.Sprintf("%s?discovery=off&db=%s", t.TempDir(), tidewatch.ID{1}))
	defer db.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := db.GetContext(ctx, new(int), `SELECT 1`); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v, want it to wait", err)
	}
}
