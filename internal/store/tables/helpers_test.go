package tables

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var founder = op.NewSigner([32]byte{1})

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is for what fails only if the test itself is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func genesis(text string) op.Verified { return genesisUnder(limit.Rules, text) }

func genesisUnder(rules uint32, text string) op.Verified {
	return must(ledgertest.Sign(founder, op.Draft{Seq: 1, Body: op.Genesis{Rules: rules, Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: text}}))
}

// A replica is a ledger and its tables. The tables have a folder of their own,
// so that it can crash or fill up alone.
type replica struct {
	t       testing.TB
	ledger  *ledger.Ledger
	fs      disk.FS
	options Options
	tables  *Tables
	state   *State
	// flushes are the states that flushed has returned since the tables were opened. Each keeps its disk in memory.
	flushes []*State
}

func newReplica(t testing.TB, o Options) *replica {
	return newReplicaOn(t, disktest.New(), disktest.New(), o)
}

func newReplicaOn(t testing.TB, logFS, fs disk.FS, o Options) *replica {
	log := must(oplog.Open(logFS, oplog.Options{}))
	r := &replica{t: t, ledger: must(ledger.Open(log, op.ID{})), options: o}
	r.reopen(fs)
	t.Cleanup(func() {
		r.releaseFlushes()
		_ = r.tables.Close()
		_ = log.Close()
		*r, log = replica{}, nil // Package testing keeps this function until all tests have ended, and these hold whole disks.
	})
	return r
}

// founded is a replica that holds a genesis.
func founded(t testing.TB, text string) *replica { return foundedUnder(t, limit.Rules, text) }

func foundedUnder(t testing.TB, rules uint32, text string) *replica {
	r := newReplica(t, Options{})
	r.admit(genesisUnder(rules, text))
	r.commit()
	return r
}

func (r *replica) log() *oplog.Reader { return r.ledger.Log().Snapshot() }

func (r *replica) reopen(fs disk.FS) {
	r.t.Helper()
	if r.tables != nil {
		_ = r.tables.Close()
		r.releaseFlushes()
	}
	tables, err := Open(fs, r.log(), r.options)
	check(r.t, err)
	r.fs, r.tables, r.state = fs, tables, nil
}

func (r *replica) admit(v op.Verified) Pos {
	parents, _ := r.ledger.Resolve(v.Op())
	return r.ledger.Append(must(r.ledger.Check(v, parents)))
}

func (r *replica) advance(v ledger.View, fresh ledger.Batch) {
	r.t.Helper()
	s, err := r.tables.Advance(r.log(), v, fresh)
	check(r.t, err)
	if r.state != nil {
		r.state.Release()
	}
	r.state = s
}

func (r *replica) commit() {
	r.t.Helper()
	fresh := must(r.ledger.Commit(0))
	r.advance(r.ledger.View(), fresh)
}

// write makes and applies a local write.
func (r *replica) write(s *op.Signer, time int64, body op.Body) Pos {
	r.t.Helper()
	if rows, ok := body.(op.Rows); ok {
		body, _ = r.stamp(rows, time)
	}
	p := must(author.New(r.ledger.Desk()).Write(s, time, body))
	r.commit()
	return p
}

// stamp takes every insert to be of a row that does not show. It first raises earlier rules, as a node does.
func (r *replica) stamp(rows op.Rows, time int64) (stamped op.Rows, keep func()) {
	r.t.Helper()
	if desk := r.ledger.Desk(); desk.IsRaiseDue() {
		check(r.t, desk.StageRaise())
		r.commit()
	}
	tx := Transaction{Catalog: r.ledger.Catalog(), Basis: r.tables.Position(), TimeMs: time}
	for _, c := range rows {
		tx.Edits = append(tx.Edits, merge.Edit{Change: c})
	}
	s, err := r.tables.Stamp(tx)
	check(r.t, err)
	return s.Rows, func() { s.Keep(op.ID{}, r.log().Entry(r.log().Len()).Depth+1) }
}

func (r *replica) flushed() *State {
	s := must(r.tables.Flush())
	r.flushes = append(r.flushes, s)
	return s
}

func (r *replica) releaseFlushes() {
	for _, s := range slices.Backward(r.flushes) {
		s.Release()
	}
	r.flushes = nil
}

func (r *replica) expect(sql string, want ...string) {
	r.t.Helper()
	expect(r.t, r.state, sql, want...)
}

func expect(t testing.TB, s *State, sql string, want ...string) {
	t.Helper()
	if got := selectRows(t, s, sql)[0][1:]; !slices.Equal(got, want) {
		t.Fatalf("%s:\n got %q\nwant %q", sql, got, want)
	}
	check(t, s.Audit(context.Background()))
}

// selectRows gives, for each query, its columns' names and then its rows, sorted.
func selectRows(t testing.TB, s *State, queries ...string) (results [][]string) {
	t.Helper()
	conn := must(s.Snapshot.Store().NewConn())
	defer conn.Close()
	check(t, conn.Attach(s.Snapshot))
	for _, sql := range queries {
		stmt, _, err := conn.Prepare(sql)
		check(t, err)
		var names []string
		for i := range stmt.ColumnCount() {
			names = append(names, stmt.ColumnName(i))
		}
		lines, d := []string{strings.Join(names, " ")}, newDB(conn)
		d.run(stmt, func(s *sqlite3.Stmt) { lines = append(lines, spell(readColumns(nil, s))) }, nil)
		check(t, d.err)
		slices.Sort(lines[1:])
		results = append(results, lines)
	}
	return results
}

func spell(values []op.Value) string { return strings.Trim(fmt.Sprint(values), "[]") }
