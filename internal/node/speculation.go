package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// What is visible is a prefix of the log, and a local write descends from all of it. So once
// a revocation is saved, every later write waits until the tables show its effects. If those
// are many, it is therefore not saved yet. The change is first applied speculatively, on a
// copy of the tables, while writes go on and are concurrent with the revocation, as if it
// had come a little later. Then it is saved, and the copy is shown with it.
//
// The same goes for a suspension, a policy change, and a peer's row change that would show or hide many other rows. Package
// history relays a peer's operation meanwhile, so that all replicas speculate at once.
//
// If very many grants change, or very many rows must be read, even the verdicts are first worked out on a copy: see ledger.Speculation.
//
// This changes only when an operation is saved, and never what is shown with it.

// A speculator has the one speculation that there may be at a time.
type speculator struct {
	turn chan struct{} // holds a token while there is one
	due  chan struct{} // holds a token if the history has a costly operation

	mu    sync.Mutex
	ready *replica.Speculation // it has ended, and what it was for is being saved

	// The step's lock guards these.
	local   int             // how many actions and imports have the turn or wait for it
	working *history.Costly // the peer's operation that has the turn, or nil
	abandon func()          // ends the speculation of that
}

func newSpeculator() *speculator {
	return &speculator{turn: make(chan struct{}, 1), due: make(chan struct{}, 1)}
}

// claim hands over the speculation, if one is ready and wanted.
func (s *speculator) claim(wanted func(*replica.Speculation) bool) *replica.Speculation {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.ready
	if r == nil || !wanted(r) {
		return nil
	}
	s.ready = nil
	return r
}

// offer makes a speculation the one that is ready, or none if it is nil. It closes any
// that has not been claimed.
func (s *speculator) offer(r *replica.Speculation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready.Close()
	s.ready = r
}

// reviewCostly sets showCostly to work if it has any. It abandons a speculation that a more
// urgent one is waiting for, or that is of no use any more. The caller holds the step's lock.
func (n *Node) reviewCostly() {
	s := n.speculator
	next, found := n.history.NextCostly()
	if s.working != nil {
		isSame := found && next.Op() == s.working.Op() && next.Wanted
		if !isSame || s.local > 0 {
			s.abandon()
		}
	} else if found {
		select {
		case s.due <- struct{}{}:
		default:
		}
	}
}

// showCostly shows the peers' costly operations, one after another.
func (n *Node) showCostly() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.speculator.due:
		}
		if n.speculator.inTurn(n.life, n.showNextCostly) != nil {
			n.sleep(limit.FailureGap)
		}
		n.inbox.wake()
	}
}

func (s *speculator) inTurn(ctx context.Context, f func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) showNextCostly() error {
	ctx, abandon := context.WithCancel(n.life)
	defer abandon()
	next, costly := n.beginNextCostly(abandon)
	if next == nil {
		return nil
	}
	defer n.stopWorking()

	var speculation *replica.Speculation
	var took time.Duration
	if costly != nil {
		began := time.Now()
		speculation = n.speculate(ctx, costly)
		took = time.Since(began)
		n.awaitOtherReplicas(ctx, speculation, min(took, limit.CostlyPatience))
		if ctx.Err() != nil {
			speculation.Close()
			return nil
		}
	}
	defer n.offerVerdicts(costly)()
	return n.showWith(speculation, next.Op().Author, func() error {
		return n.appendWith(func(now time.Time) error {
			n.speculator.working = nil
			if err := n.history.StageCostly(now, next.Op().ID, took); err != nil {
				return err
			}
			n.admitAppending(now)
			return nil
		})
	})
}

// beginNextCostly gives the turn to the next costly operation, if there is one. It also
// returns what that would change, unless it has ceased to be much.
func (n *Node) beginNextCostly(abandon func()) (next *history.Costly, costly *change) {
	_, _ = settled(n, func() (struct{}, error) {
		if c, found := n.history.NextCostly(); found && n.speculator.local == 0 {
			next = &c
			n.speculator.working, n.speculator.abandon = next, abandon
		}
		if next != nil && next.Wanted {
			costly = n.forecaster.reconsider(next.Valid)
		}
		return struct{}{}, nil
	})
	return next, costly
}

func (n *Node) stopWorking() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.speculator.working = nil
}

// awaitOtherReplicas keeps a finished speculation up to date for a while, unless its operation
// is urgent. Whoever shows that first makes writes that nobody else can show without it, so
// the quickest replica gives the slower ones time.
func (n *Node) awaitOtherReplicas(ctx context.Context, speculation *replica.Speculation, patience time.Duration) {
	isUrgent := func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		next, found := n.history.NextCostly()
		return !found || next.Urgent
	}
	for end := time.Now().Add(patience); speculation != nil && time.Now().Before(end) && !isUrgent(); {
		n.sleep(limit.Step)
		if ctx.Err() != nil || n.advanceSpeculation(ctx, speculation) != nil {
			return
		}
	}
}

// speculate applies a change to a copy of the tables. If it cannot, it returns nil. The
// tables will then do the work themselves, and meet any error that matters.
func (n *Node) speculate(ctx context.Context, c *change) *replica.Speculation {
	var speculation *replica.Speculation
	err := n.speculateOnVerdicts(ctx, c)
	if err == nil {
		speculation, err = n.branch(c)
	}
	if err == nil {
		err = speculation.Follow(ctx, n.lastShown())
	}
	if err == nil && c.cascade != nil {
		err = speculation.ApplyAhead(ctx, c.cascade.Op(), c.cascade.Catalog())
	}
	if err == nil {
		err = speculation.WriteOut(ctx)
	}
	if err == nil {
		err = n.advanceSpeculation(ctx, speculation)
	}
	if err == nil {
		return speculation
	}
	if ctx.Err() == nil {
		n.logger.Warn("writes will wait for a large change", "error", err)
	}
	speculation.Close()
	return nil
}

// speculateOnVerdicts works out a change's verdicts on a copy of the ledger's state, if it has only a forecast.
func (n *Node) speculateOnVerdicts(ctx context.Context, c *change) error {
	if c.forecast == nil {
		return nil
	}
	verdicts, _ := locked(n, func() (*ledger.Speculation, error) { return n.replica.Ledger.Speculate(c.forecast), nil })
	cancelled, err := verdicts.Run(ctx)
	if err == nil {
		c.cancelled, c.verdicts = cancelled, verdicts
	}
	return err
}

// previewAside is the dry run of a change of very many grants. It takes the turn, so that there is one copy at a time.
func (n *Node) previewAside(ctx context.Context, forecast *ledger.Forecast) (replica.Effect, error) {
	var effect ledger.Effect
	err := n.speculator.inTurn(ctx, func() (err error) {
		c := &change{forecast: forecast}
		if err = n.speculateOnVerdicts(ctx, c); err == nil {
			effect, err = c.verdicts.Effect()
		}
		return err
	})
	if err != nil {
		return replica.Effect{}, err
	}
	return locked(n, func() (replica.Effect, error) { return n.replica.EffectOf(effect), nil })
}

// offerVerdicts hands the ledger what has been worked out for a change, which may be nil, until withdraw is called.
func (n *Node) offerVerdicts(c *change) (withdraw func()) {
	offer := func(s *ledger.Speculation) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.replica.Ledger.Offer(s)
	}
	if c == nil || c.verdicts == nil {
		return func() {}
	}
	offer(c.verdicts)
	return func() { offer(nil) }
}

func (n *Node) branch(c *change) (*replica.Speculation, error) {
	n.saveMu.Lock()
	defer n.saveMu.Unlock()
	if err := n.projector.settle(); err != nil {
		return nil, err
	}
	return n.replica.Speculate(c.cancelled)
}

// lastShown is the latest snapshot, for a caller that does not read its tables.
func (n *Node) lastShown() *replica.Snapshot {
	latest := n.shown.current()
	latest.Release()
	return latest
}

// advanceSpeculation has a speculation follow what has been shown meanwhile, until it is close behind.
func (n *Node) advanceSpeculation(ctx context.Context, speculation *replica.Speculation) error {
	for range limit.SpeculationRounds {
		latest := n.lastShown()
		if latest.Position()-speculation.Position() <= limit.SpeculationLag {
			break
		}
		if err := speculation.Follow(ctx, latest); err != nil {
			return err
		}
	}
	return nil
}

// showWith runs save, and has the tables show what that saves by way of a speculation, if
// there is one and it helps. It closes the speculation. Author is that of what was speculated on.
func (n *Node) showWith(speculation *replica.Speculation, author op.Key, save func() error) error {
	if speculation == nil {
		return save()
	}
	n.forecaster.adopting.Store(&author)
	defer n.forecaster.adopting.Store(nil)
	n.speculator.offer(speculation)
	defer n.speculator.offer(nil)
	err := save()
	n.mu.Lock()
	saved := n.history.Logged()
	n.mu.Unlock()
	n.shown.reach(n.life, saved)
	return err
}

// speculateLocally speculates on the change that an action or an import would make, ahead of
// any peer's, and then runs save, which should make it.
func (n *Node) speculateLocally(ctx context.Context, c *change, save func() error) error {
	addLocal := func(delta int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.speculator.local += delta
		n.reviewCostly()
	}
	addLocal(1)
	defer addLocal(-1)
	return n.speculator.inTurn(ctx, func() error {
		speculation := n.speculate(ctx, c)
		if err := ctx.Err(); err != nil {
			speculation.Close()
			return err
		}
		defer n.offerVerdicts(c)()
		return n.showWith(speculation, c.author, save)
	})
}

var errCostly = errors.New("the change must be applied speculatively first")

// saveAct is saveOne for what may be a barrier. If that is costly it is forgotten, and
// made anew after the speculation, so it descends from the writes saved meanwhile.
func (n *Node) saveAct(ctx context.Context, stage func(now time.Time) (replica.Result, error)) (replica.Result, error) {
	var costly *change
	result, err := n.saveOne(func(now time.Time) (replica.Result, error) {
		n.replica.Postpones = n.saves.wroteLately()
		result, err := stage(now)
		n.replica.Postpones = false
		if postponed, ok := errors.AsType[*replica.PostponedError](err); ok {
			costly = &change{forecast: postponed.Forecast}
		}
		if err == nil && n.replica.Ledger.Revising() && n.saves.wroteLately() {
			costly = n.forecaster.ofStaged()
		}
		if costly != nil {
			err = errCostly
		}
		return result, err
	})
	if !errors.Is(err, errCostly) {
		return result, err
	}
	result = replica.Result{}
	err = n.speculateLocally(ctx, costly, func() (err error) {
		result, err = n.saveOne(stage)
		return err
	})
	return result, err
}
