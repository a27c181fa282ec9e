package decide

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A Service is one device's part in decisions. Its methods are safe on any goroutine.
type Service struct {
	host   Host
	key    op.Key
	logger *slog.Logger

	appointing lock // makes this device's appointments serial

	// mu guards this block. It comes before the host's locks.
	mu         lock
	audit      audit
	failures   map[string]failure // by group, while its last write has failed
	unseated   map[string]string  // by group, which of its pair has lost the role
	rowsByName map[string]int     // see decider

	// searched has the cancelled operations that awaitTerm has looked through. Only Run uses it.
	searched bitmap.Set

	faults   atomic.Pointer[cachedFaults]
	layout   atomic.Pointer[cachedLayout]
	halts    atomic.Pointer[[]Halt]
	watchers watchers
}

// A lock is a mutex whose wait can be given up. It lets in as many as it has room for, in the order of asking.
type lock chan struct{}

func (l lock) acquire(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l lock) release() { <-l }

// A failure is why this device could not write in a group, and when it will try again.
type failure struct {
	err     error
	retryAt time.Time
}

// A Halt is a group whose calls get no answer.
type Halt struct {
	// Group is empty if the schema halts every group.
	Group, Reason string
	// Command mends the halt. It is empty if the reason says what to do.
	Command string
}

const (
	appointCommand = "tidewatch appoint GROUP --decider DEVICE --witness DEVICE"
	migrateCommand = "tidewatch migrate FILE"
)

const (
	// retryGap is the wait after a failure of the device.
	retryGap = time.Second
	// seriesTime is about how long one save's decisions may hold up showing.
	seriesTime = limit.QuickWriteTime
)

// NewService makes a service, which does nothing by itself until Run.
func NewService(host Host, logger *slog.Logger) *Service {
	return &Service{
		host: host, key: host.Key(), logger: logger, appointing: make(lock, 1), mu: make(lock, 1),
		failures: map[string]failure{}, rowsByName: map[string]int{},
	}
}

// Halts lists those of the groups in which this device decides, witnesses or has made the appointment. Every device lists a fault of the schema.
func (s *Service) Halts() (halts []Halt) {
	if fault := s.schemaFault(); fault != nil {
		halts = append(halts, Halt{Reason: fault.Error(), Command: migrateCommand})
	}
	if own := s.halts.Load(); own != nil {
		halts = append(halts, *own...)
	}
	return halts
}

// Run decides, witnesses and stops as the terms say, until ctx ends. A device that no term names only sleeps.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		err := s.host.Call(ctx, func(ctx context.Context) error {
			if err := s.awaitTerm(ctx); err != nil {
				return err
			}
			return s.serve(ctx)
		})
		if err != nil && ctx.Err() == nil {
			s.searched = bitmap.Set{}
			s.logger.Warn("cannot read the decisions; will try again", "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(retryGap):
			}
		}
	}
}

// serve works for as long as a term names this device.
func (s *Service) serve(ctx context.Context) error {
	var attended func()
	defer func() {
		if attended != nil {
			attended()
		}
	}()
	for {
		if err := s.host.WaitReady(ctx); err != nil {
			return err
		}
		r, err := s.round(ctx)
		if err != nil {
			return err
		}
		if r.isOfPair && attended == nil {
			attended = s.host.Attend()
		} else if !r.isOfPair && attended != nil {
			attended()
			attended = nil
		}
		if !r.hasWorked {
			s.awaitNews(ctx, r.seen, r.retryAt)
		}
		if !r.isVoter {
			return nil
		}
	}
}

// awaitNews waits until the log has grown beyond a view, or the device follows other groups, or until a time if that is not zero.
func (s *Service) awaitNews(ctx context.Context, seen *ledger.View, until time.Time) {
	if !until.IsZero() {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, until)
		defer cancel()
	}
	isNews := func(next *replica.Snapshot) bool {
		return next.Position() > seen.Len || !next.View().Following.HasSameGroups(seen.Following)
	}
	_ = s.host.Follow(ctx, isNews) // It fails only if the wait ends.
}

// A roundReport says what a round has found and done.
type roundReport struct {
	seen              *ledger.View
	isVoter, isOfPair bool // in any group
	hasWorked         bool
	retryAt           time.Time // the first time at which a failed write is due again, or zero
}

// round reads what is new, and makes one save if there is work.
func (s *Service) round(ctx context.Context) (r roundReport, _ error) {
	if err := s.mu.acquire(ctx); err != nil {
		return r, err
	}
	defer s.mu.release()
	latest := s.host.Latest()
	mayHaveGranted := latest.View().Generation != s.audit.generation
	err := s.audit.advance(ctx, latest)
	if err == nil && (s.audit.mayHaveRevoked || mayHaveGranted && len(s.unseated) > 0) {
		err = s.findUnseated(ctx, latest)
	}
	r.seen = latest.View()
	s.publishFaults(latest)
	latest.Release()
	if err != nil {
		return r, err
	}
	for _, g := range s.audit.groups {
		r.isVoter, r.isOfPair = r.isVoter || g.isVoter(s.key), r.isOfPair || g.isOfPair(s.key)
		if !s.hasWork(g, r.seen) {
			delete(s.failures, g.name)
		} else if retryAt := s.failures[g.name].retryAt; !retryAt.After(time.Now()) {
			r.hasWorked = true
		} else if r.retryAt.IsZero() || retryAt.Before(r.retryAt) {
			r.retryAt = retryAt
		}
	}
	s.publishHalts(r.seen)
	if !r.isVoter {
		s.audit = audit{} // to free its memory
	}
	if r.hasWorked {
		s.work(ctx, r.seen)
	}
	return r, nil
}

// isAble reports whether the tables and the schema let a pair work. A device that does not follow a group shows none of the group's rows.
func (s *Service) isAble(g *group, view *ledger.View) bool {
	return s.schemaFault() == nil && follows(view, g.name)
}

func follows(view *ledger.View, group string) bool {
	return !view.Catalog.Partitioned() || view.Following.Has(group)
}

func (s *Service) owedStops(g *group) []string {
	if tags := g.owedStops(s.key); len(tags) > 0 && s.hasVote(g) {
		return tags
	}
	return nil
}

func (s *Service) hasWork(g *group, view *ledger.View) bool {
	isDue := !g.docket.isEmpty() && g.mayDecide(s.key) || len(g.unwitnessed) > 0 && g.mayWitness(s.key)
	return len(s.owedStops(g)) > 0 || isDue && s.isAble(g, view)
}

// writeAudited is Host.WriteSeries for an f that goes by the audit, which has then read all that its operations will descend from. The caller holds s.mu.
func (s *Service) writeAudited(ctx context.Context, f func(*replica.Snapshot, Stage) error) error {
	return s.host.WriteSeries(ctx, func(latest *replica.Snapshot, stage Stage) error {
		if err := s.audit.advance(ctx, latest); err != nil {
			return err
		}
		if s.audit.layout == nil {
			return errNoProcedures
		}
		s.publishFaults(latest)
		return f(latest, stage)
	})
}

// work makes a save of what is due in each group. Groups come in a random order, so none starves when the time is short.
func (s *Service) work(ctx context.Context, view *ledger.View) {
	isDue := func(g *group) bool { return s.hasWork(g, view) && !s.failures[g.name].retryAt.After(time.Now()) }
	outcomes := map[string]error{}
	err := s.writeAudited(ctx, func(latest *replica.Snapshot, stage Stage) error {
		began := time.Now()
		hasTime := func() bool { return time.Since(began) < seriesTime }
		view = latest.View()
		for _, g := range s.audit.groups {
			if isDue(g) && (len(outcomes) == 0 || hasTime()) {
				outcomes[g.name] = s.workIn(g, latest, stage, hasTime)
			}
		}
		return nil
	})
	for _, g := range s.audit.groups {
		failed, wasTried := outcomes[g.name]
		if failed = cmp.Or(err, failed); failed != nil && isDue(g) {
			s.failures[g.name] = failure{failed, time.Now().Add(retryGap)}
		} else if wasTried {
			delete(s.failures, g.name)
		}
	}
}

func (s *Service) workIn(g *group, latest *replica.Snapshot, stage Stage, hasTime func() bool) error {
	for _, tag := range s.owedStops(g) {
		if err := stage.all(g.name, statement(`REPLACE INTO stops VALUES (?, ?, ?)`, g.name, tag, s.key)); err != nil {
			return err
		}
	}
	if !s.isAble(g, latest.View()) {
		return nil
	}
	if g.mayWitness(s.key) {
		if err := witnessSome(g, stage, hasTime); err != nil {
			return err
		}
	}
	if g.mayDecide(s.key) {
		return decideSome(s.audit.reader(latest), g, stage, s.rowsByName, hasTime)
	}
	return nil
}

// witnessSome signs for batches, the earliest first, until there are none left, or no time.
func witnessSome(g *group, stage Stage, hasTime func() bool) error {
	for blocks := range slices.Chunk(g.toWitness(), limit.SmallRows) {
		var statements []sandbox.Statement
		for _, b := range blocks {
			statements = append(statements, statement(`REPLACE INTO witnessed VALUES (?, ?, ?)`, g.name, b.batch, b.last))
		}
		if err := stage.all(g.name, statements...); err != nil || !hasTime() {
			return err
		}
	}
	return nil
}

// findUnseated looks for deciders and witnesses that no longer hold the role.
func (s *Service) findUnseated(ctx context.Context, latest *replica.Snapshot) error {
	s.unseated = map[string]string{}
	for _, g := range s.audit.groups {
		if !g.isVoter(s.key) {
			continue
		}
		for _, seat := range seatsOf(g.terms[0].decider, g.terms[0].witness) {
			held, err := holdingOf(ctx, latest, s.audit.layout, seat.key, g.name)
			if err != nil {
				return err
			}
			// A device that has been revoked may no longer see the other's grant, so its own loss comes first.
			if !held.isEnough() && (seat.key == s.key || s.unseated[g.name] == "") {
				s.unseated[g.name] = fmt.Sprintf("its %s, key %s, has been revoked", seat.title, seat.key.Short())
			}
		}
	}
	s.audit.mayHaveRevoked = false
	return nil
}

func (s *Service) publishHalts(view *ledger.View) {
	var halts []Halt
	for _, g := range s.audit.groups {
		if !g.isVoter(s.key) {
			continue
		}
		switch reason, failed := cmp.Or(g.halt(), s.unseated[g.name]), s.failures[g.name].err; {
		case reason != "" && reason == g.loss():
			halts = append(halts, Halt{g.name, reason + ". " + lossAdvice, appointCommand + " --force"})
		case reason != "":
			halts = append(halts, Halt{g.name, reason, appointCommand})
		case g.isOfPair(s.key) && !follows(view, g.name):
			halts = append(halts, Halt{Group: g.name, Reason: "this device does not follow the group; have it accept its grant, or appoint another"})
		case failed != nil:
			halts = append(halts, Halt{Group: g.name, Reason: "this device cannot write there: " + failed.Error()})
		}
	}
	slices.SortFunc(halts, func(a, b Halt) int { return cmp.Compare(a.Group, b.Group) })
	s.halts.Store(&halts)
	maps.DeleteFunc(s.failures, func(name string, _ failure) bool { return s.audit.groups[name] == nil })
}

// cachedFaults is what decided.Judge has said of a catalog.
type cachedFaults struct {
	catalog *schema.Catalog
	faults  []decided.Fault
}

// publishFaults judges a snapshot's schema, unless that has been done.
func (s *Service) publishFaults(latest *replica.Snapshot) {
	if catalog, cached := latest.View().Catalog, s.faults.Load(); cached == nil || cached.catalog != catalog {
		s.faults.Store(&cachedFaults{catalog, decided.Judge(catalog)})
	}
}

// schemaFault is the first fault of the schema that was last judged, or nil.
func (s *Service) schemaFault() error {
	if cached := s.faults.Load(); cached != nil && len(cached.faults) > 0 {
		return cached.faults[0]
	}
	return nil
}

// A cachedLayout spares each call the search of the catalog.
type cachedLayout struct {
	hash   [32]byte
	layout *decided.Layout
}

func (s *Service) layoutOf(snapshot *replica.Snapshot) *decided.Layout {
	catalog := snapshot.View().Catalog
	if catalog == nil {
		return nil
	}
	cached := s.layout.Load()
	if cached == nil || cached.hash != catalog.Hash() {
		cached = &cachedLayout{catalog.Hash(), decided.LayoutOf(catalog)}
		s.layout.Store(cached)
	}
	return cached.layout
}
