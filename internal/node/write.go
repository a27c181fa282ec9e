package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// Execute runs a transaction and saves it as one operation. If it succeeds, every
// later read sees the write.
func (n *Node) Execute(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string) (replica.Result, error) {
	return n.execute(ctx, statements, after, requestID, n.mayRunSQL)
}

// ExecuteStale is Execute, but is also taken while the replica is catching up, once it is
// known that the write will not fork this device's chain. Until the replica has caught up,
// a lack of rights or of a table is not final, since the grant or the schema change may be among what has yet to arrive.
func (n *Node) ExecuteStale(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string) (replica.Result, error) {
	wasBehind := n.CatchingUp() != nil
	result, err := n.execute(ctx, statements, after, requestID, n.mayWriteStale)
	lacksRights := errors.Is(err, schema.ErrForbidden) || errors.Is(err, ledger.ErrAllowanceSpent)
	isAhead := func(st sandbox.Statement) bool { return mayNeedLaterSchema(st, err) }
	if wasBehind && (lacksRights || slices.ContainsFunc(statements, isAhead)) {
		return result, fmt.Errorf("%w: what has arrived so far does not allow this write (%v); try again", ErrCatchingUp, err)
	}
	return result, err
}

func (n *Node) execute(ctx context.Context, statements []sandbox.Statement, after []op.ID, requestID string, may func() error) (replica.Result, error) {
	if err := sandbox.RefuseForgottenPragma(statements...); err != nil {
		return replica.Result{}, err
	}
	prepare := func(ctx context.Context) error { return n.prepareIf(ctx, after, may) }
	result, err := n.once(ctx, requestID, prepare, func(ctx context.Context) (replica.Result, error) {
		w := &write{ctx: ctx, statements: statements, requestID: requestID}
		if slices.ContainsFunc(statements, changesSchema) {
			return migrating(ctx, &n.shown, func() (_ replica.Result, err error) {
				if w.ctx, err = scanAheadOf(ctx, &n.shown, statements); err != nil {
					return replica.Result{}, err
				}
				return n.writeSlowly(w)
			})
		}
		if len(statements) > limit.QuickStatements {
			return n.writeSlowly(w)
		}
		result, err := n.writeQuickly(w)
		if errors.Is(err, save.ErrTooSlow) {
			return n.writeSlowly(w)
		}
		return result, err
	})
	if err != nil {
		return replica.Result{}, err
	}
	return warnIfDisowned(result.WithResultsFor(statements), n.engine), nil
}

// A write is a transaction that was sent whole.
type write struct {
	ctx        context.Context
	statements []sandbox.Statement
	requestID  string
}

// writeQuickly runs w's SQL within the next save.
func (n *Node) writeQuickly(w *write) (replica.Result, error) {
	if err := n.writeLock.acquire(w.ctx, shared); err != nil {
		return replica.Result{}, err
	}
	defer n.writeLock.release(shared)
	return n.saver.Queue.Write(w.ctx, w.statements, w.requestID)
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
	err = n.projector.WithTables(func(latest *replica.Snapshot) error {
		draft, err := latest.NewDraftFor(sandbox.Writer)
		if err != nil {
			return err
		}
		defer draft.Close()
		ctx, cancel := context.WithTimeout(w.ctx, limit.StatementTime)
		defer cancel()
		n.saver.Aside(func() { err = draft.RunAll(ctx, w.statements) })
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
		if err := n.projector.Settle(); err != nil {
			return replica.Result{}, err
		}
		return draft.Stage(ctx, n.replica, now, requestID)
	})
}

// save makes a save, and waits until what stage staged or saw is shown. If the
// node stops first, it is saved all the same, and shown before the next read.
func (n *Node) save(stage save.Stage) error {
	var last replica.Pos
	err := n.saver.Save(func(now time.Time) error {
		err := stage(now)
		last = n.replica.Log.Len()
		return err
	})
	if err == nil {
		n.shown.Reach(n.life, last)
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
		n.replica.Postpones = n.saves.WroteLately()
		result, err := stage(now)
		n.replica.Postpones = false
		if postponed, ok := errors.AsType[*replica.PostponedError](err); ok {
			costly = &change{forecast: postponed.Forecast}
		}
		if err == nil && n.replica.Ledger.Revising() && n.saves.WroteLately() {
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
	case n.saver.Queue.Turn <- struct{}{}:
		defer func() { <-n.saver.Queue.Turn }()
		return f()
	case <-ctx.Done():
		return out, ctx.Err()
	}
}
