package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/node/tuning"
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
	life       context.Context
	logger     *slog.Logger
	locks      locks
	replica    *replica.Replica
	history    *history.History
	shown      *shown
	projector  *save.Projector
	forecaster *forecaster
	saver      *save.Saver
	wakeStep   func()

	turn chan struct{} // holds a token while there is one
	due  chan struct{} // holds a token if the history has a costly operation

	mu    sync.Mutex
	ready *replica.Speculation // it has ended, and what it was for is being saved

	// The step's lock guards these.
	local   int             // how many actions and imports have the turn or wait for it
	working *history.Costly // the peer's operation that has the turn, or nil
	abandon func()          // ends the speculation of that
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

// offer makes r, which may be nil, the speculation that is ready. It closes an earlier speculation that has not been claimed.
func (s *speculator) offer(r *replica.Speculation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready.Close()
	s.ready = r
}

// reviewCostly wakes showCostly if there is work. It abandons a speculation that holds up more urgent work, or is no longer of use.
// The caller holds the step's lock.
func (s *speculator) reviewCostly() {
	next, found := s.history.NextCostly()
	if s.working != nil {
		isSame := found && next.Op() == s.working.Op() && next.Wanted
		if !isSame || s.local > 0 {
			s.abandon()
		}
	} else if found {
		nudge(s.due)
	}
}

// showCostly shows the peers' costly operations, one after another.
func (s *speculator) showCostly() {
	for {
		select {
		case <-s.life.Done():
			return
		case <-s.due:
		}
		if s.inTurn(s.life, s.showNextCostly) != nil {
			sleep(s.life, limit.FailureGap)
		}
		s.wakeStep()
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

func (s *speculator) showNextCostly() error {
	ctx, abandon := context.WithCancel(s.life)
	defer abandon()
	next, costly := s.beginNextCostly(abandon)
	if next == nil {
		return nil
	}
	defer s.stopWorking()

	var speculation *replica.Speculation
	var took time.Duration
	if costly != nil {
		began := time.Now()
		speculation = s.speculate(ctx, costly)
		took = time.Since(began)
		s.awaitOtherReplicas(ctx, speculation, min(took, limit.CostlyPatience))
		if ctx.Err() != nil {
			speculation.Close()
			return nil
		}
	}
	defer s.offerVerdicts(costly)()
	return s.showWith(speculation, next.Op().Author, func() error {
		return s.saver.Append(func(now time.Time) error {
			s.working = nil
			if err := s.history.StageCostly(now, next.Op().ID, took); err != nil {
				return err
			}
			s.saver.AdmitAppending(now)
			return nil
		})
	})
}

// beginNextCostly gives the turn to the next costly operation, if there is one. It also
// returns what that would change, unless it has ceased to be much.
func (s *speculator) beginNextCostly(abandon func()) (next *history.Costly, costly *change) {
	_, _ = onceShown(s.locks, s.projector, func() (struct{}, error) {
		if c, found := s.history.NextCostly(); found && s.local == 0 {
			next = &c
			s.working, s.abandon = next, abandon
		}
		if next != nil && next.Wanted {
			costly = s.forecaster.reconsider(next.Valid)
		}
		return struct{}{}, nil
	})
	return next, costly
}

func (s *speculator) stopWorking() {
	s.locks.step.Lock()
	defer s.locks.step.Unlock()
	s.working = nil
}

// awaitOtherReplicas keeps a finished speculation up to date for a while, unless its operation
// is urgent. Whoever shows that first makes writes that nobody else can show without it, so
// the quickest replica gives the slower ones time.
func (s *speculator) awaitOtherReplicas(ctx context.Context, speculation *replica.Speculation, patience time.Duration) {
	isUrgent := func() bool {
		s.locks.step.Lock()
		defer s.locks.step.Unlock()
		next, found := s.history.NextCostly()
		return !found || next.Urgent
	}
	for end := time.Now().Add(patience); speculation != nil && time.Now().Before(end) && !isUrgent(); {
		sleep(s.life, limit.Step)
		if ctx.Err() != nil || s.advanceSpeculation(ctx, speculation) != nil {
			return
		}
	}
}

// speculate applies a change to a copy of the tables. If it cannot, it returns nil. The
// tables will then do the work themselves, and meet any error that matters.
func (s *speculator) speculate(ctx context.Context, c *change) *replica.Speculation {
	tuning.ExpectBurst()
	var speculation *replica.Speculation
	err := s.speculateOnVerdicts(ctx, c)
	if err == nil {
		speculation, err = s.branch(c)
	}
	if err == nil {
		err = speculation.Follow(ctx, s.shown.Last())
	}
	if err == nil && c.cascade != nil {
		err = speculation.ApplyAhead(ctx, c.cascade.Op(), c.cascade.Catalog())
	}
	if err == nil {
		err = speculation.WriteOut(ctx)
	}
	if err == nil {
		err = s.advanceSpeculation(ctx, speculation)
	}
	if err == nil {
		return speculation
	}
	if ctx.Err() == nil {
		s.logger.Warn("writes will wait for a large change", "error", err)
	}
	speculation.Close()
	return nil
}

// speculateOnVerdicts works out a change's verdicts on a copy of the ledger's state, if it has only a forecast.
func (s *speculator) speculateOnVerdicts(ctx context.Context, c *change) error {
	if c.forecast == nil {
		return nil
	}
	verdicts, _ := betweenSaves(s.locks, func() (*ledger.Speculation, error) { return s.replica.Ledger.Speculate(c.forecast), nil })
	cancelled, err := verdicts.Run(ctx)
	if err == nil {
		c.cancelled, c.verdicts = cancelled, verdicts
	}
	return err
}

// previewAside is the dry run of a change of very many grants. It takes the turn, so that there is one copy at a time.
func (s *speculator) previewAside(ctx context.Context, forecast *ledger.Forecast) (apitype.Effect, error) {
	var effect ledger.Effect
	err := s.inTurn(ctx, func() (err error) {
		c := &change{forecast: forecast}
		if err = s.speculateOnVerdicts(ctx, c); err == nil {
			effect, err = c.verdicts.Effect()
		}
		return err
	})
	if err != nil {
		return apitype.Effect{}, err
	}
	return betweenSaves(s.locks, func() (apitype.Effect, error) { return s.replica.EffectOf(effect), nil })
}

// offerVerdicts hands the ledger what has been worked out for a change, which may be nil, until withdraw is called.
func (s *speculator) offerVerdicts(c *change) (withdraw func()) {
	offer := func(verdicts *ledger.Speculation) {
		s.locks.step.Lock()
		defer s.locks.step.Unlock()
		s.replica.Ledger.Offer(verdicts)
	}
	if c == nil || c.verdicts == nil {
		return func() {}
	}
	offer(c.verdicts)
	return func() { offer(nil) }
}

func (s *speculator) branch(c *change) (*replica.Speculation, error) {
	return withTablesOf(s, func() (*replica.Speculation, error) { return s.replica.Speculate(c.cancelled) })
}

// advanceSpeculation has a speculation follow what has been shown meanwhile, until it is close behind.
func (s *speculator) advanceSpeculation(ctx context.Context, speculation *replica.Speculation) error {
	for range limit.SpeculationRounds {
		latest := s.shown.Last()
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
func (s *speculator) showWith(speculation *replica.Speculation, author op.Key, save func() error) error {
	if speculation == nil {
		return save()
	}
	s.forecaster.adopting.Store(&author)
	defer s.forecaster.adopting.Store(nil)
	s.offer(speculation)
	defer s.offer(nil)
	err := save()
	s.locks.step.Lock()
	saved := s.history.Logged()
	s.locks.step.Unlock()
	s.shown.Reach(s.life, saved)
	return err
}

// speculateLocally speculates on the change that an action or an import would make, ahead of
// any peer's, and then runs save, which should make it.
func (s *speculator) speculateLocally(ctx context.Context, c *change, save func() error) error {
	addLocal := func(delta int) {
		s.locks.step.Lock()
		defer s.locks.step.Unlock()
		s.local += delta
		s.reviewCostly()
	}
	addLocal(1)
	defer addLocal(-1)
	return s.inTurn(ctx, func() error {
		speculation := s.speculate(ctx, c)
		if err := ctx.Err(); err != nil {
			speculation.Close()
			return err
		}
		defer s.offerVerdicts(c)()
		return s.showWith(speculation, c.author, save)
	})
}

// withVerdicts works out a forecast's verdicts, and runs f while the ledger has them. It takes the turn, as previewAside does.
func (s *speculator) withVerdicts(ctx context.Context, forecast *ledger.Forecast, f func() error) error {
	return s.inTurn(ctx, func() error {
		c := &change{forecast: forecast}
		if err := s.speculateOnVerdicts(ctx, c); err != nil {
			return err
		}
		defer s.offerVerdicts(c)()
		return f()
	})
}
