package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A local write descends from the whole log, so once a revocation is saved, writes
// wait until the tables show its effects. If those are many, it is therefore not
// saved yet. The change is applied speculatively on a copy of the tables, while writes
// go on and are concurrent with the revocation, as if it had come a little later. Then
// it is staged again, and the copy is shown with it.
//
// The same goes for a peer's row change that would show or hide many other rows. Both
// are judged by the rows that they touch, which one operation can make any number.
//
// This changes only when an operation is admitted, and never what is shown with it.

// speculator holds the one speculation that there may be.
type speculator struct {
	// These are of the step in progress, and guarded by the step's lock.
	foresight time.Duration
	postponed hold
	estimator replica.Estimator
	// cascading counts the rows that the changes admitted since the tables were at
	// cascadingAt will show or hide.
	cascading   int
	cascadingAt replica.Pos
	// costly has the last few operations that were found so, which are offered again and again.
	costly []op.ID
	// unshown is a costly operation that has been let through. Until it is shown, the tables
	// say nothing of what another would cost.
	unshown op.ID

	mu       sync.Mutex
	running  hold
	ready    *replica.Speculation // it has ended, and waits for its barrier
	readyFor op.ID                // the operation that it has folded ahead, or zero
	claimed  chan struct{}        // closed when that is taken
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
func (s *speculator) endStep() hold {
	postponed := s.postponed
	s.foresight, s.postponed = 0, nil
	return postponed
}

// postpone reports whether an operation should wait for a speculation.
func (n *Node) postpone(v ledger.Valid) bool {
	if v.Revises() {
		return n.postponeStaged(v)
	}
	return n.isCostly(v) && n.postponeCascade(v)
}

// isCostly reports whether a row change would show or hide too many rows, together with
// the others that have yet to be shown. A replica that is catching up does not ask.
func (n *Node) isCostly(v ledger.Valid) bool {
	s, id := &n.speculator, v.Op().ID
	rows, _ := v.Op().Body.(op.Rows)
	latest := n.shown.current()
	defer latest.Release()
	if !latest.MayCascade(v.Catalog(), rows) || !n.saves.current && !n.saves.wroteLately() {
		return false
	}
	if slices.Contains(s.costly, id) || n.awaitsCascade() {
		return true
	}
	if s.cascadingAt != latest.Position() {
		s.cascading, s.cascadingAt = 0, latest.Position()
	}
	room := limit.CostlyRows - s.cascading
	if cascade := s.estimator.Cascade(latest, v.Catalog(), rows, room); cascade < room {
		s.cascading += cascade
		return false
	}
	const remembered = 64
	s.costly = append(s.costly[max(0, len(s.costly)+1-remembered):], id)
	return true
}

// awaitsCascade reports whether a row change that was applied speculatively is in the log, and not yet shown.
func (n *Node) awaitsCascade() bool {
	s := &n.speculator
	if s.unshown == (op.ID{}) {
		return false
	}
	latest := n.shown.current()
	defer latest.Release()
	if n.replica.Log.Find(s.unshown) <= latest.Position() {
		s.unshown = op.ID{}
	}
	return s.unshown != op.ID{}
}

// postponeCascade reports whether a costly row change must wait, and begins its speculation if its turn has come.
func (n *Node) postponeCascade(v ledger.Valid) bool {
	s, id := &n.speculator, v.Op().ID
	s.mu.Lock()
	running, ready, readyFor := s.running, s.ready != nil, s.readyFor
	s.mu.Unlock()
	switch {
	case ready && readyFor == id:
		s.unshown = id
		s.costly = slices.DeleteFunc(s.costly, func(other op.ID) bool { return other == id })
		return false
	case running != nil:
		s.postponed = running
	case ready || n.awaitsCascade():
		s.postponed = holdFor(limit.Step)
	default:
		s.postponed = n.speculate(n.replica.Ledger.Cancelled(), v.Op(), v.Catalog())
	}
	return s.postponed != nil
}

func holdFor(d time.Duration) hold {
	h := make(hold)
	time.AfterFunc(d, func() { close(h) })
	return h
}

// postponeStaged is that for what is staged, together with next.
//
// After a speculation every barrier is let through, until that has been shown. So those
// that arrive together cost one speculation, and are still judged together.
func (n *Node) postponeStaged(next ...ledger.Valid) bool {
	s := &n.speculator
	s.mu.Lock()
	running, ready := s.running, s.ready != nil
	s.mu.Unlock()
	// With no writes to spare, the barrier is better saved at once.
	if running == nil && !ready && n.saves.wroteLately() && s.foresight < limit.ForesightTime {
		start, l := time.Now(), n.replica.Ledger
		foreseen := l.Foresee(next...)
		if n.changesManyRows(slices.Concat(bitmap.Diff(l.Cancelled(), foreseen))) {
			running = n.speculate(foreseen, nil, nil)
		}
		s.foresight += time.Since(start)
	}
	s.postponed = running
	return running != nil
}

func (n *Node) changesManyRows(changed []replica.Pos) bool {
	latest := n.shown.current()
	defer latest.Release()
	return len(changed) > limit.CostlyVerdicts || n.speculator.estimator.VerdictChanges(latest, changed, limit.CostlyRows) == limit.CostlyRows
}

// speculate starts a speculation of some verdicts and, unless it is nil, of an operation whose
// catalog is c. If it cannot, the tables will do the work themselves, and meet any error that
// matters.
func (n *Node) speculate(cancelled bitmap.Set, o *op.Op, c *schema.Catalog) hold {
	if n.projector.settle() != nil {
		return nil
	}
	r, err := n.replica.Speculate(cancelled)
	if err != nil {
		n.logger.Warn("writes will wait for a large change", "error", err)
		return nil
	}
	s, running := &n.speculator, make(hold)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running, s.readyFor = running, op.ID{}
	if o != nil {
		s.readyFor = o.ID
	}
	n.busy.Go(func() { // whoever takes a step is busy already
		if err := n.catchUp(r, o, c); err != nil && n.life.Err() == nil {
			n.logger.Warn("writes will wait for a large change", "error", err)
		}
		s.offer(n.life, r)
	})
	return running
}

// catchUp does the costly work, and then what has been shown meanwhile.
func (n *Node) catchUp(r *replica.Speculation, o *op.Op, c *schema.Catalog) error {
	for round := range limit.SpeculationRounds {
		latest := n.shown.current()
		latest.Release()
		if round > 0 && latest.Position()-r.Position() <= limit.SpeculationLag {
			break
		}
		err := r.Follow(n.life, latest)
		if err == nil && round == 0 && o != nil {
			err = r.ApplyAhead(n.life, o, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// offer lets the barriers through, and closes the speculation if it is not claimed soon.
func (s *speculator) offer(life context.Context, r *replica.Speculation) {
	claimed := make(chan struct{})
	s.mu.Lock()
	close(s.running)
	s.running, s.ready, s.claimed = nil, r, claimed
	s.mu.Unlock()
	select {
	case <-claimed:
		return
	case <-life.Done():
	case <-time.After(limit.SpeculationLife):
	}
	if s.claim(func(ready *replica.Speculation) bool { return ready == r }) != nil {
		r.Close()
	}
}

// claim hands over the speculation, if one is ready and wanted.
func (s *speculator) claim(wanted func(*replica.Speculation) bool) *replica.Speculation {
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
// and made anew after the speculation, so it descends from the writes saved meanwhile.
func (n *Node) saveAct(ctx context.Context, stage func(now time.Time) (replica.Result, error)) (replica.Result, error) {
	for {
		var postponed hold
		result, err := n.saveOne(func(now time.Time) (replica.Result, error) {
			defer func() { postponed = n.speculator.endStep() }()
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
