package pages

import (
	"context"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestABorrowedConnectionKeepsNothingOfItsLastUse(t *testing.T) {
	s := open(t, disktest.New())
	borrow := func() *Conn {
		conn, err := s.BorrowConn()
		must(t, err)
		return conn
	}
	before := commit(t, s, `CREATE TABLE t (a); INSERT INTO t VALUES (1)`)
	defer before.Release()
	first := borrow()
	must(t, first.Attach(before))
	must(t, first.Exec(`INSERT INTO t VALUES (2); BEGIN; INSERT INTO t VALUES (3)`))
	unfinished, _, err := first.Prepare(`SELECT a FROM t`)
	must(t, err)
	unfinished.Step()
	ctx, cancel := context.WithCancel(t.Context())
	first.SetInterrupt(ctx)
	cancel()
	s.ReturnConn(first)

	after := commit(t, s, `ALTER TABLE t ADD COLUMN b DEFAULT 10`)
	defer after.Release()
	second, meanwhile := borrow(), borrow()
	if second != first || meanwhile == first {
		t.Errorf("the spare connection was lent again: %v; and twice at once: %v", second == first, meanwhile == first)
	}
	if got, want := ask(t, second, after, `SELECT sum(a + b) FROM t`), ask(t, meanwhile, after, `SELECT 11`); got != want {
		t.Errorf("the sum is %q", got)
	}
	s.ReturnConn(meanwhile)
	s.ReturnConn(second)

	must(t, s.Checkpoint(after))
	if s.spare.conn != nil {
		t.Error("a checkpoint has left a spare connection")
	}
	late := borrow()
	s.spare.close()
	if s.ReturnConn(late); s.spare.conn != nil {
		t.Error("a closed store keeps a connection")
	}
}
