package tables

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// ErrUnflushed marks a question about the merge state of a State that does not have it.
var ErrUnflushed = errors.New("the state did not come from Flush")

// onFork runs work on a private copy of a flushed state.
func onFork(ctx context.Context, s *State, log *oplog.Reader, work func(*fold, *pages.Conn)) error {
	if err := s.refuseUnlessForkable(); err != nil {
		return err
	}
	conn, err := s.Snapshot.Store().NewLargerConn(s.Catalog.FullTextHeapBytes())
	if err != nil {
		return err
	}
	defer conn.Close()
	return forkOn(ctx, conn, s, log, work)
}

// onBriefFork is onFork for a question that is short and frequent. It may use the connection of the last.
func onBriefFork(ctx context.Context, s *State, log *oplog.Reader, work func(*fold, *pages.Conn)) error {
	if hasTemporaryTriggers := s.Catalog != nil && len(s.Catalog.FullTexts) > 0; hasTemporaryTriggers {
		return onFork(ctx, s, log, work)
	}
	if err := s.refuseUnlessForkable(); err != nil {
		return err
	}
	store := s.Snapshot.Store()
	conn, err := store.BorrowConn()
	if err != nil {
		return err
	}
	isSound := false
	defer func() {
		if isSound {
			store.ReturnConn(conn)
		} else {
			_ = conn.Close() // The work's own error says more.
		}
	}()
	err = forkOn(ctx, conn, s, log, work)
	isSound = err == nil
	return err
}

func (s *State) refuseUnlessForkable() error {
	if !s.flushed {
		return ErrUnflushed
	}
	return s.standIn.refuseIfClosed()
}

func forkOn(ctx context.Context, conn *pages.Conn, s *State, log *oplog.Reader, work func(*fold, *pages.Conn)) error {
	if err := conn.Attach(s.Snapshot); err != nil {
		return err
	}
	f := newFold(conn, Options{}.withDefaults())
	if err := f.resume(s, log); err != nil {
		return err
	}
	conn.SetInterrupt(ctx)
	f.db.guard(func() { work(f, conn) })
	if f.db.ok(log.Err()) {
		return nil
	}
	return cmp.Or(ctx.Err(), conn.Cause(f.db.err))
}

// resume sets up a fold on a copy of a flushed state.
func (f *fold) resume(s *State, log *oplog.Reader) error {
	if err := f.load(log); err != nil {
		return err
	}
	f.rows.open(s.states, f.options)
	f.view, f.changed, f.standIn = s.view, s.changed.fork(), s.standIn
	if s.Catalog != nil {
		f.describe(s.Catalog)
		return sandbox.FeedFullTexts(f.db.conn.Conn, s.Catalog)
	}
	return nil
}

// Past is the database as another view of the same log has it: the operations up
// to v.Len that v does not cancel, under v's schema. S must come from Flush. Past
// is safe on any goroutine, and leaves the replica's tables alone.
//
// It costs the lesser of what differs from s and what is live in v.
func Past(ctx context.Context, s *State, log *oplog.Reader, v ledger.View) (*State, error) {
	return buildPast(ctx, s, log, v, func(f *fold) { f.travel(ctx, v) })
}

// buildPast gives what some work makes of a private copy of a flushed state.
func buildPast(ctx context.Context, s *State, log *oplog.Reader, v ledger.View, work func(*fold)) (*State, error) {
	if err := s.Unready().Err(); err != nil {
		return nil, err
	}
	var past *State
	err := onFork(ctx, s, log, func(f *fold, conn *pages.Conn) {
		f.db.begin()
		work(f)
		f.db.commit()
		if f.db.ok(log.Err()) {
			past = f.state(conn.Freeze())
			past.Position = v.Len
		}
	})
	if err != nil {
		if past != nil {
			past.Release()
		}
		return nil, fmt.Errorf("compute a past view: %w", err)
	}
	return past, nil
}

// Emptying the tables reads every page, which is about this much cheaper
// than folding the operations that filled them.
const emptying = 50

func (f *fold) travel(ctx context.Context, v ledger.View) {
	f.settlements.wake(f)
	next := v.Cancelled
	if v.Len < f.position {
		next = next.With(span(v.Len, f.position), nil)
	}
	cancelled, revived := f.verdictChanges(next)
	if live := int(max(v.Len, f.position)) - next.Len(); live+int(f.position)/emptying < len(cancelled)+len(revived) {
		f.empty()
	} else {
		f.changeVerdicts(next, cancelled, revived)
	}
	f.showAuthority(f.view, v)
	f.view, f.cancelled = v, next
	if v.Catalog != nil {
		f.adopt(v.Catalog, backwards)
	}
	// A fork is never judged again, so it needs no record of what is cancelled. But a barred write may have been applied.
	for from := f.position; from < v.Len && f.db.ok(ctx.Err()); from += stride {
		var live []Pos
		for _, p := range span(from, min(from+stride, v.Len)) {
			if !next.Has(p) || v.IsBarred(p) {
				live = append(live, p)
			}
		}
		f.appendEach(live)
	}
	f.settle()
	f.purges.review(f)
	f.parted.review(f)
	f.settlements.review(f)
}

// empty takes the fold back to nothing.
func (f *fold) empty() {
	for _, l := range f.layouts {
		f.drop(l)
	}
	f.db.script(`DELETE FROM _tw_runs; DELETE FROM _tw_history; DELETE FROM _tw_waiting`)
	f.db.script(`DELETE FROM _tw_retyped; DELETE FROM _tw_causes; DELETE FROM _tw_awaited; DELETE FROM _tw_resting`)
	f.db.script(`DELETE FROM _tw_markers; DELETE FROM _tw_saved; DELETE FROM _tw_suspects; DELETE FROM _tw_vain`)
	f.purges = purges{vain: map[Pos]places{}}
	f.rows.open(lsm.Index{}, f.options)
	f.clearHash()
	f.position, f.cancelled, f.layouts, f.catalog, f.tables = 0, bitmap.Set{}, nil, nil, nil
}
