package node

import (
	"tidewatch.example/tidewatch/internal/core/phase"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// Execute runs a transaction and saves it as one operation. If it succeeds, every
// later read sees the write.
func (n *Node) Execute(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string) (replica.Result, error) {
	return n.execute(ctx, statements, after, requestID, n.CatchingUp)
}

// ExecuteStale is Execute, but is also taken while the replica is catching up, once it is
// known that the write will not fork this device's chain. Until the replica has caught up,
// a lack of rights is not final, since the grant may be among what has yet to arrive.
func (n *Node) ExecuteStale(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string) (replica.Result, error) {
	wasBehind := n.CatchingUp() != nil
	result, err := n.execute(ctx, statements, after, requestID, n.mayWriteStale)
	lacksRights := errors.Is(err, schema.ErrForbidden) || errors.Is(err, ledger.ErrAllowanceSpent)
	if wasBehind && lacksRights {
		return result, fmt.Errorf("%w: what has arrived so far does not allow this write (%v); try again", ErrCatchingUp, err)
	}
	return result, err
}

func (n *Node) execute(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string, may func() error) (replica.Result, error) {
	defer phase.End("write", time.Now())
	prepare := func(ctx context.Context) error { return n.prepareIf(ctx, after, may) }
	result, err := n.once(ctx, requestID, prepare, func(ctx context.Context) (replica.Result, error) {
		w := &write{ctx: ctx, statements: statements, requestID: requestID, done: make(chan struct{})}
		if len(statements) > limit.QuickStatements || slices.ContainsFunc(statements, changesSchema) {
			return n.writeSlowly(w)
		}
		result, err := n.writes.writeQuickly(w)
		if errors.Is(err, errTooSlow) {
			return n.writeSlowly(w)
		}
		return result, err
	})
	if err != nil {
		return replica.Result{}, err
	}
	return warnIfDisowned(result.WithResultsFor(statements), n.engine), nil
}

func changesSchema(st sandbox.Statement) bool { return sandbox.KindOf(st.SQL) == sandbox.Define }

// writeSlowly runs w's SQL outside any save, while no other local write is in progress.
// It runs it again if what arrives meanwhile keeps it from being saved. The last run is
// within a save, or a member who kept writing one row could keep it out for ever.
func (n *Node) writeSlowly(w *write) (replica.Result, error) {
	if err := n.writeLock.acquire(w.ctx, exclusive); err != nil {
		return replica.Result{}, err
	}
	defer n.writeLock.release(exclusive)
	began := time.Now()
	for runs := 1; runs < limit.SlowWriteRuns && time.Since(began) < limit.StatementTime; runs++ {
		result, err := n.runAndSave(w)
		isOutdated := errors.Is(err, tables.ErrOvertaken) || errors.Is(err, replica.ErrSchemaChanged)
		if !isOutdated {
			return result, err
		}
	}
	return inTurn(w.ctx, n, func() (replica.Result, error) {
		return n.saveAct(w.ctx, func(time.Time) (replica.Result, error) { return n.runAndStage(w) })
	})
}

// runAndStage runs w's SQL within a save, so nothing is shown until it ends.
func (n *Node) runAndStage(w *write) (result replica.Result, err error) {
	err = n.projector.withTables(func(latest *replica.Snapshot) error {
		draft, err := latest.NewDraftFor(sandbox.Writer)
		if err != nil {
			return err
		}
		defer draft.Close()
		ctx, cancel := context.WithTimeout(w.ctx, limit.StatementTime)
		defer cancel()
		n.waitAside(func() { err = draft.RunAll(ctx, w.statements) })
		if err != nil {
			return err
		}
		result, err = draft.Stage(w.ctx, n.replica, time.Now(), w.requestID)
		return err
	})
	return result, err
}

// runAndSave runs w's SQL on the latest snapshot, and saves it. The caller holds the write lock.
func (n *Node) runAndSave(w *write) (replica.Result, error) {
	draft, err := n.shown.newDraft(sandbox.Writer)
	if err != nil {
		return replica.Result{}, err
	}
	defer draft.Close()
	return inTurn(w.ctx, n, func() (replica.Result, error) {
		ctx, cancel := context.WithTimeout(w.ctx, limit.StatementTime)
		defer cancel()
		if err := draft.RunAll(ctx, w.statements); err != nil {
			return replica.Result{}, err
		}
		return n.saveDraft(w.ctx, draft, w.requestID)
	})
}

func (n *Node) saveDraft(ctx context.Context, draft *replica.Draft, requestID string) (replica.Result, error) {
	return n.saveAct(ctx, func(now time.Time) (replica.Result, error) {
		if err := n.projector.settle(); err != nil {
			return replica.Result{}, err
		}
		return draft.Stage(ctx, n.replica, now, requestID)
	})
}

// save makes a save, and waits until what stage staged or saw is shown. If the
// node stops first, it is saved all the same, and shown before the next read.
func (n *Node) save(stage func(now time.Time) error) error {
	var last replica.Pos
	err := n.stepWith(func(now time.Time) error {
		err := stage(now)
		last = n.replica.Log.Len()
		return err
	})
	if err == nil {
		n.shown.reach(n.life, last)
	}
	return err
}

func (n *Node) saveOne(stage func(now time.Time) (replica.Result, error)) (result replica.Result, err error) {
	err = n.save(func(now time.Time) (err error) {
		result, err = stage(now)
		return err
	})
	if err != nil {
		return replica.Result{}, err
	}
	return result, nil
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
	err = n.speculator.speculateLocally(ctx, costly, func() (err error) {
		result, err = n.saveOne(stage)
		return err
	})
	return result, err
}

// inTurn runs f while no other local write is in progress.
func inTurn[T any](ctx context.Context, n *Node, f func() (T, error)) (out T, err error) {
	select {
	case n.writes.turn <- struct{}{}:
		defer func() { <-n.writes.turn }()
		return f()
	case <-ctx.Done():
		return out, ctx.Err()
	}
}

// Do carries out an action.
func (n *Node) Do(ctx context.Context, a replica.Action) (replica.Result, error) {
	prepare := func(ctx context.Context) error { return n.prepare(ctx, a.After, false) }
	result, err := n.once(ctx, a.RequestID, prepare, func(ctx context.Context) (replica.Result, error) {
		if _, raises := a.Raise(); a.Schema != "" && !raises {
			return n.migrate(ctx, a)
		}
		if _, err := n.vet(ctx, a); err != nil {
			return replica.Result{}, err
		}
		return n.saveAct(ctx, func(now time.Time) (replica.Result, error) { return n.stageAction(now, a) })
	})
	if a.Revoke != nil && result.Op != nil {
		result.Disputed, _ = locked(n, func() ([]op.ID, error) { return n.replica.DisputedBy(*result.Op), nil })
	}
	return warnIfDisowned(result, n.engine), err
}

// migrate vets a migration and saves it as one transaction, so no local write comes in between.
// If another founder's schema change does, the migration is vetted again.
func (n *Node) migrate(ctx context.Context, a replica.Action) (replica.Result, error) {
	if err := n.writeLock.acquire(ctx, exclusive); err != nil {
		return replica.Result{}, err
	}
	defer n.writeLock.release(exclusive)
	for runs := 1; ; runs++ {
		vetted, err := n.vet(ctx, a)
		if err != nil {
			return replica.Result{}, err
		}
		result, err := n.saveAct(ctx, func(now time.Time) (replica.Result, error) {
			if err := n.projector.settle(); err != nil {
				return replica.Result{}, err
			}
			if n.replica.Ledger.Catalog().Hash() != vetted {
				return replica.Result{}, replica.ErrSchemaChanged
			}
			return n.stageAction(now, a)
		})
		if !errors.Is(err, replica.ErrSchemaChanged) || runs == limit.SlowWriteRuns {
			return result, err
		}
	}
}

// vet refuses a renewal on a device that may be behind, and a migration that would not work with the rows that are here. It gives the hash of the schema that those had.
func (n *Node) vet(ctx context.Context, a replica.Action) (vetted [32]byte, err error) {
	if a.RenewGroup != "" {
		return vetted, n.coverage().checkRenewal(a.RenewGroup)
	}
	if a.Schema == "" {
		return vetted, nil
	}
	if rules, raises := a.Raise(); raises && rules > limit.Rules {
		return vetted, fmt.Errorf("%w: it has rules %d, so it cannot raise them to %d; run this on a newer one", ErrOldBuild, limit.Rules, rules)
	}
	vetOn := func(s *replica.Snapshot) ([32]byte, error) {
		defer s.Release()
		if err := a.CheckBase(s.View().Catalog); err != nil {
			return [32]byte{}, err
		}
		return s.View().Catalog.Hash(), s.VetSchema(ctx, a.Schema)
	}
	vetted, err = vetOn(n.shown.current())
	if !errors.Is(err, tables.ErrUnflushed) {
		return vetted, err
	}
	flushed, err := locked(n, n.projector.flushed)
	if err != nil {
		return vetted, err
	}
	return vetOn(flushed)
}

// DryRun says what Do would do.
func (n *Node) DryRun(ctx context.Context, a replica.Action) (replica.Effect, error) {
	return ready(ctx, n, a.After, func(ctx context.Context) (replica.Effect, error) {
		if _, err := n.vet(ctx, a); err != nil {
			return replica.Effect{}, err
		}
		effect, err := locked(n, func() (replica.Effect, error) {
			n.replica.Postpones = true
			effect, err := n.replica.DryRun(time.Now(), a)
			n.replica.Postpones = false
			if rules, raises := a.Raise(); raises && len(effect.Steps) > 0 {
				effect.Warning = raiseWarning(n.engine.Peers(), rules)
			}
			if effect.Cut != nil {
				isLevel := func(p engine.PeerStatus) bool { return p.Key == a.Revoke.Key && p.CaughtUp && p.Behind == 0 }
				effect.Cut.IsLinked = slices.ContainsFunc(n.engine.Peers(), isLevel)
			}
			return effect, err
		})
		if postponed, ok := errors.AsType[*replica.PostponedError](err); ok {
			planned := effect
			effect, err = n.speculator.previewAside(ctx, postponed.Forecast)
			effect.Cut, effect.Warning = planned.Cut, planned.Warning
		}
		return effect, err
	})
}

// Propose drafts an action for the founders to sign.
func (n *Node) Propose(ctx context.Context, a replica.Action) (replica.Proposal, error) {
	return ready(ctx, n, a.After, func(ctx context.Context) (replica.Proposal, error) {
		if _, err := n.vet(ctx, a); err != nil {
			return replica.Proposal{}, err
		}
		draft := func() (replica.Proposal, error) {
			proposal, err := n.replica.Propose(time.Now(), a)
			if rules, raises := a.Raise(); raises {
				proposal.Warning = raiseWarning(n.engine.Peers(), rules)
			}
			return proposal, err
		}
		proposal, err := locked(n, draft)
		// A device with no grant of its own cannot merge, and gets the refusal, which says who can.
		if errors.Is(err, author.ErrTooManyHeads) && n.save(n.replica.StageMerge) == nil {
			return locked(n, draft)
		}
		return proposal, err
	})
}

// ReviewProposal says what a proposal would do here.
func (n *Node) ReviewProposal(ctx context.Context, v op.Verified) (replica.Effect, error) {
	effect, err := n.reviewInLedger(ctx, v)
	if err != nil {
		return effect, err
	}
	doubt, err := ready(ctx, n, nil, func(ctx context.Context) (string, error) { return n.doubtAboutRows(ctx, v) })
	effect.Warning = joinWarnings(effect.Warning, doubt)
	return effect, err
}

func joinWarnings(a, b string) string {
	if a == "" || b == "" {
		return a + b
	}
	return a + "; " + b
}

// doubtAboutRows says so if a proposal changes the schema, and a row does not fit it, or is not here to be checked.
// The row may have been written since the proposal was drafted.
func (n *Node) doubtAboutRows(ctx context.Context, v op.Verified) (doubt string, err error) {
	change, changesSchema := v.Op().Body.(op.Schema)
	if !changesSchema {
		return "", nil
	}
	isSubmitted, err := locked(n, func() (bool, error) { return n.replica.Log.Find(v.Op().ID) != 0, nil })
	if err != nil || isSubmitted {
		return "", err
	}
	latest := n.shown.current()
	defer latest.Release()
	err = latest.VetProposedSchema(ctx, change.Text)
	if errors.Is(err, sandbox.ErrUnseenRows) {
		return sandbox.ErrUnseenRows.Error() + "; submit it on one that follows them all", nil
	}
	if errors.Is(err, schema.ErrConstraint) || errors.Is(err, sandbox.ErrSyntax) {
		return "rows that are here do not fit it (" + err.Error() + "); change those rows", nil
	}
	return "", err
}

// reviewInLedger is ReviewProposal without regard to the rows.
func (n *Node) reviewInLedger(ctx context.Context, v op.Verified) (replica.Effect, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (replica.Effect, error) {
		review := func(postpones bool) (replica.Effect, error) {
			return locked(n, func() (replica.Effect, error) {
				n.replica.Postpones = postpones
				defer func() { n.replica.Postpones = false }()
				return n.replica.ReviewProposal(v)
			})
		}
		effect, err := review(true)
		postponed, ok := errors.AsType[*replica.PostponedError](err)
		if !ok {
			return effect, err
		}
		err = n.speculator.withVerdicts(ctx, postponed.Forecast, func() error {
			effect, err = review(false)
			return err
		})
		return effect, err
	})
}

// Submit saves a proposal that they have signed. A schema change takes its turn among the transactions, as in migrate.
func (n *Node) Submit(ctx context.Context, v op.Verified, force bool) (replica.Result, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (replica.Result, error) {
		if v.Op().Body.Kind() == op.KindSchema {
			if err := n.writeLock.acquire(ctx, exclusive); err != nil {
				return replica.Result{}, err
			}
			defer n.writeLock.release(exclusive)
		}
		doubt, err := n.doubtAboutRows(ctx, v)
		if err != nil {
			return replica.Result{}, err
		}
		if doubt != "" && !force {
			return replica.Result{}, fmt.Errorf("%w: nothing was submitted, since %s, or force it", schema.ErrConstraint, doubt)
		}
		return n.saveAct(ctx, func(now time.Time) (replica.Result, error) {
			if err := n.history.StageBefore(v.Op()); err != nil {
				return replica.Result{}, err
			}
			result, err := n.replica.StageProposal(now, v, force)
			result.Warning = joinWarnings(result.Warning, doubt)
			return result, err
		})
	})
}
