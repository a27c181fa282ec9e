package tables

import (
	"context"
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// A Rehearsal is a private copy of the tables that follows the same log under other
// verdicts: those that a barrier is expected to bring. It does a large flip on
// another goroutine while the tables go on, and takes their place once the barrier
// is saved.
//
// It is only a guess, and a wrong one costs only time. Nobody reads it, no checkpoint
// holds it, and AdvanceFrom takes it to the true verdicts before anything is shown.
type Rehearsal struct {
	conn      *pages.Conn // nil once it is closed or adopted
	fold      *fold
	cancelled bitmap.Set
}

// Rehearse begins a rehearsal, which must be closed before the tables are.
func (t *Tables) Rehearse(cancelled bitmap.Set) (*Rehearsal, error) {
	s, err := t.Flush()
	if err != nil {
		return nil, err
	}
	defer s.Release()
	conn, err := t.store.Branch(s.Snapshot)
	if err != nil {
		return nil, fmt.Errorf("rehearse a flip: %w", err)
	}
	f := newFold(conn.Conn, t.fold.options)
	if err := f.resume(s, t.fold.log); err != nil {
		return nil, fmt.Errorf("rehearse a flip: %w", errors.Join(err, conn.Close()))
	}
	f.crew.summon(s.Snapshot.Retain(), f.rows.drops)
	return &Rehearsal{conn, f, cancelled}, nil
}

// Position is how much of the log it has folded.
func (r *Rehearsal) Position() Pos { return r.fold.position }

// Advance is that of the tables, but for the verdicts. It may run on any one
// goroutine. An error is lasting, and means that the rehearsal will not be used.
func (r *Rehearsal) Advance(ctx context.Context, log *oplog.Reader, v ledger.View) error {
	f := r.fold
	defer r.conn.SetInterrupt(r.conn.SetInterrupt(ctx))
	defer f.crew.dismiss()
	f.log, v.Cancelled = log, r.cancelled
	f.db.script(`BEGIN`)
	f.db.guard(func() {
		f.judge(v)
		f.replay(ctx, v.Len)
		f.settle()
	})
	f.db.ok(log.Err())
	if f.db.script(`COMMIT`); f.db.err != nil {
		return fmt.Errorf("rehearse a flip: %w", r.conn.Cause(f.db.err))
	}
	return nil
}

// Close frees it, unless the tables have adopted it.
func (r *Rehearsal) Close() {
	if r.conn != nil {
		r.fold.crew.dismiss()
		_ = r.conn.Close() // nothing of it is kept
		r.conn = nil
	}
}

// Helps reports whether less work leads to v from the rehearsal than from the tables.
func (t *Tables) Helps(r *Rehearsal, v ledger.View) bool {
	return r.conn != nil && r.fold.db.err == nil && r.fold.distance(v) < t.fold.distance(v)
}

// distance is how many operations an advance to v would go through.
func (f *fold) distance(v ledger.View) int {
	cancelled, revived := f.flips(v.Cancelled)
	return len(cancelled) + len(revived) + int(v.Len-f.position)
}

// AdvanceFrom is Advance by way of a rehearsal that has not failed, which it closes.
// The state's Cancelled and Revived are only what the rehearsal had got wrong.
func (t *Tables) AdvanceFrom(r *Rehearsal, log *oplog.Reader, v ledger.View, fresh ledger.Batch) (*State, error) {
	defer r.Close()
	if d := t.fold.db; d.ok(r.fold.db.err) && d.ok(t.store.Adopt(r.conn)) {
		r.fold.crew.dismiss()
		t.fold, t.flushed, r.conn = r.fold, false, nil
	}
	return t.Advance(log, v, fresh)
}
