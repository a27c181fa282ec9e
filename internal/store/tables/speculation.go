package tables

import (
	"context"
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// A Speculation is a private copy of the tables that follows the same log under other
// verdicts: those that a barrier is expected to bring. It does a large change of verdicts on
// another goroutine while the tables go on, and takes their place once the barrier
// is saved. It can do the same for an operation with a large cascade: see ApplyAhead.
//
// It is only a guess, and a wrong one costs only time. Nobody reads it, no checkpoint
// holds it, and AdvanceFrom takes it to the true verdicts before anything is shown.
//
// A rebuild is a Speculation too, though no guess: see Tables.Rebuild.
type Speculation struct {
	store     *pages.Store
	conn      *pages.Conn // nil once it is closed or adopted
	fold      *fold
	cancelled bitmap.Set
	rowIDs    *rowIDBatch // the last that the tables had kept when it began
	origin    *origin     // the tables' when it began; it is of no use under another
	isRebuild bool
}

// Speculate begins a speculation, which must be closed before the tables are.
func (t *Tables) Speculate(cancelled bitmap.Set) (*Speculation, error) {
	s, err := t.Flush()
	if err != nil {
		return nil, err
	}
	defer s.Release()
	r, err := t.branch(s, t.keptRowIDs)
	if err == nil {
		r.cancelled = cancelled
	}
	return r, err
}

// branch begins a speculation from a flushed state.
func (t *Tables) branch(s *State, rowIDs *rowIDBatch) (*Speculation, error) {
	conn, err := t.store.Branch(s.Snapshot)
	if err != nil {
		return nil, fmt.Errorf("begin a speculation: %w", err)
	}
	f := newFold(conn, t.fold.options)
	if err := f.resume(s, t.fold.log); err != nil {
		return nil, fmt.Errorf("begin a speculation: %w", errors.Join(err, conn.Close()))
	}
	f.workers.ready(s.Snapshot.Retain(), &f.rows)
	return &Speculation{store: t.store, conn: conn, fold: f, rowIDs: rowIDs, origin: t.origin}, nil
}

// Position is how much of the log it has folded.
func (r *Speculation) Position() Pos { return r.fold.position }

// Advance is that of the tables, but for the verdicts. It may run on any one
// goroutine. An error is lasting, and means that the speculation will not be used.
func (r *Speculation) Advance(ctx context.Context, log *oplog.Reader, v ledger.View) error {
	f := r.fold
	if f.log = log; !r.isRebuild {
		v.Cancelled = r.cancelled
	}
	return r.transact(ctx, func() {
		if !r.isRebuild && f.needsStandIn(v.Catalog) {
			f.db.ok(errNeedsStandIn)
		}
		f.judge(v)
		f.replay(ctx, v.Len)
		f.settle()
		f.purges.review(f)
		if r.isRebuild {
			f.parted.review(f)
			f.settlements.review(f)
		}
	})
}

// ApplyAhead folds a valid operation that is not in the log yet, and whose catalog is c.
// It may be called once, after Advance. The speculation then helps only with a view that has it.
func (r *Speculation) ApplyAhead(ctx context.Context, o *op.Op, c *schema.Catalog) error {
	return r.transact(ctx, func() { r.fold.foldProvisional(o, c) })
}

// Unsaved is that of the tables, were they to adopt it.
func (r *Speculation) Unsaved() int { return r.fold.unsaved }

// WriteOut does ahead of time most of the work of the checkpoint that will follow its adoption.
func (r *Speculation) WriteOut(ctx context.Context) error {
	f := r.fold
	if err := r.transact(ctx, func() { f.rows.flush(f.options.CacheBytes) }); err != nil {
		return err
	}
	_ = r.store.WriteOut(r.conn) // The checkpoint will try again, and report what fails.
	return nil
}

func (r *Speculation) transact(ctx context.Context, work func()) error {
	f := r.fold
	defer r.conn.SetInterrupt(r.conn.SetInterrupt(yielding{ctx}))
	defer f.workers.stop()
	f.db.begin()
	f.db.guard(work)
	f.db.ok(f.log.Err())
	f.db.commit()
	if f.db.err != nil {
		return fmt.Errorf("speculate: %w", r.conn.Cause(f.db.err))
	}
	return nil
}

// yielding lets a browser's other work run while SQLite does, which asks for Err now and then.
type yielding struct{ context.Context }

func (y yielding) Err() error {
	turn.Yield()
	return y.Context.Err()
}

// Close frees it, unless the tables have adopted it.
func (r *Speculation) Close() {
	if r.conn != nil {
		r.fold.workers.stop()
		_ = r.conn.Close() // nothing of it is kept
		r.conn = nil
	}
}

// Helps reports whether less work leads to v from the speculation than from the tables.
func (t *Tables) Helps(r *Speculation, log *oplog.Reader, v ledger.View) bool {
	switch {
	case r.conn == nil || r.fold.db.err != nil || r.origin != t.origin:
		return false
	case r.fold.provisional != nil:
		return r.fold.findProvisional(log, v) != 0
	}
	return r.fold.verdictChangeCount(v) < t.fold.verdictChangeCount(v)
}

// verdictChangeCount is how many verdicts an advance to v would change.
func (f *fold) verdictChangeCount(v ledger.View) int {
	cancelled, revived := f.verdictChanges(v.Cancelled)
	return len(cancelled) + len(revived)
}

// AdvanceFrom is Advance by way of a speculation that has not failed, which it closes.
// The state's Cancelled and Revived are only what the speculation had got wrong.
func (t *Tables) AdvanceFrom(r *Speculation, log *oplog.Reader, v ledger.View, fresh ledger.Batch) (*State, error) {
	defer r.Close()
	if r.origin != t.origin || errors.Is(r.fold.db.err, errNeedsStandIn) {
		return t.Advance(log, v, fresh)
	}
	if f := r.fold; f.provisional != nil {
		if f.findProvisional(log, v) == 0 {
			return t.Advance(log, v, fresh)
		}
		f.log = log
		_ = r.transact(context.Background(), func() { f.confirm(v) }) // an error is lasting
	}
	if t.fold.db.ok(r.fold.db.err) {
		t.store.Adopt(r.conn)
		r.fold.workers.stop()
		r.fold.changed = t.fold.changed.adopting(&r.fold.changed)
		t.fold, t.flushed, r.conn = r.fold, false, nil
		t.rowIDs = append(r.rowIDs.later(), t.rowIDs...)
		if r.isRebuild {
			t.origin.state.Release()
			t.origin = nil
		}
	}
	return t.Advance(log, v, fresh)
}
