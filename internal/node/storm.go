package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A local write descends from the whole log, so once a revocation is saved, writes
// wait until the tables show its effects. If those are many, it is therefore not
// saved yet. The flip is rehearsed on a copy of the tables, while writes go on and
// are concurrent with the revocation, as if it had come a little later. Then it is
// staged again, and the copy is shown with it.
//
// This changes only when a barrier is admitted, and never what is shown with it.

// storms holds the one rehearsal that there may be.
type storms struct {
	// These are of the step in progress, and guarded by the step's lock.
	foresight time.Duration
	postponed hold

	mu      sync.Mutex
	running hold
	ready   *replica.Rehearsal // it has ended, and waits for its barrier
	claimed chan struct{}      // closed when that is taken
}

// A hold is closed when a postponed barrier may be staged. Nil holds nothing.
type hold chan struct{}

func (h hold) wait(ctx context.Context) error {
	if h == nil {
		return nil
	}
	select {
	case <-h:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// endStep returns what to wait for, if the step postponed a barrier. Every step that
// may have called postpone ends with it.
func (s *storms) endStep() hold {
	postponed := s.postponed
	s.foresight, s.postponed = 0, nil
	return postponed
}

// postpone reports whether a revocation or withdrawal should wait for a rehearsal.
func (n *Node) postpone(barrier ledger.Valid) bool { return n.postponeStaged(barrier) }

// postponeStaged is that for what is staged, together with next.
//
// After a rehearsal every barrier is let through, until that has been shown. So those
// that arrive together cost one rehearsal, and are still judged together.
func (n *Node) postponeStaged(next ...ledger.Valid) bool {
	s := &n.storms
	s.mu.Lock()
	running, ready := s.running, s.ready != nil
	s.mu.Unlock()
	// With no writes to spare, the barrier is better saved at once.
	if running == nil && !ready && n.saves.wroteLately() && s.foresight < limit.ForesightTime {
		start, l := time.Now(), n.replica.Ledger
		foreseen := l.Foresee(next...)
		if cancelled, revived := bitmap.Diff(l.Cancelled(), foreseen); len(cancelled)+len(revived) > limit.StormOps {
			running = n.rehearse(foreseen)
		}
		s.foresight += time.Since(start)
	}
	s.postponed = running
	return running != nil
}

// rehearse starts a rehearsal. If it cannot, the tables will do the flip themselves,
// and meet any error that matters.
func (n *Node) rehearse(cancelled bitmap.Set) hold {
	tuning.Surge()
	if n.projector.settle() != nil {
		return nil
	}
	r, err := n.replica.Rehearse(cancelled)
	if err != nil {
		n.logger.Warn("writes will wait for a revocation", "error", err)
		return nil
	}
	s, running := &n.storms, make(hold)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = running
	n.busy.Go(func() { // whoever takes a step is busy already
		if err := n.catchUp(r); err != nil && n.life.Err() == nil {
			n.logger.Warn("writes will wait for a revocation", "error", err)
		}
		s.offer(n.life, r)
	})
	return running
}

// catchUp does the flip, and then what has been shown meanwhile.
func (n *Node) catchUp(r *replica.Rehearsal) error {
	for round := range limit.RehearsalRounds {
		latest := n.shown.current()
		latest.Release()
		if round > 0 && latest.Position()-r.Position() <= limit.RehearsalLag {
			break
		}
		if err := r.Follow(n.life, latest); err != nil {
			return err
		}
	}
	return nil
}

// offer lets the barriers through, and closes the rehearsal if it is not claimed soon.
func (s *storms) offer(life context.Context, r *replica.Rehearsal) {
	claimed := make(chan struct{})
	s.mu.Lock()
	close(s.running)
	s.running, s.ready, s.claimed = nil, r, claimed
	s.mu.Unlock()
	select {
	case <-claimed:
		return
	case <-life.Done():
	case <-time.After(limit.RehearsalLife):
	}
	if s.claim(func(ready *replica.Rehearsal) bool { return ready == r }) != nil {
		r.Close()
	}
}

// claim hands over the rehearsal, if one is ready and wanted.
func (s *storms) claim(wanted func(*replica.Rehearsal) bool) *replica.Rehearsal {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.ready
	if r == nil || !wanted(r) {
		return nil
	}
	close(s.claimed)
	s.ready = nil
	return r
}

var errPostponed = errors.New("postponed")

// saveAct is saveOne for what may be a barrier. If that is postponed it is forgotten,
// and made anew after the rehearsal, so it descends from the writes saved meanwhile.
func (n *Node) saveAct(ctx context.Context, stage func(now time.Time) (replica.Result, error)) (replica.Result, error) {
	for {
		var postponed hold
		result, err := n.saveOne(func(now time.Time) (replica.Result, error) {
			defer func() { postponed = n.storms.endStep() }()
			result, err := stage(now)
			if err == nil && n.replica.Ledger.Revising() && n.postponeStaged() {
				err = errPostponed
			}
			return result, err
		})
		if !errors.Is(err, errPostponed) {
			return result, err
		}
		if err := postponed.wait(ctx); err != nil {
			return replica.Result{}, err
		}
	}
}
