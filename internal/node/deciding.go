package node

import (
	"context"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/decide"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// deciding is the node as package decide sees it.
type deciding struct {
	*Node
	watched
}

func (d deciding) Key() op.Key { return d.key }

func (d deciding) Past(ctx context.Context, parents []op.ID) (*replica.Snapshot, error) {
	view, err := d.querier.beginPast(ctx, &Query{At: parents, From: parents})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return view.For(ctx, sandbox.Statement{})
}

func (d deciding) Watch(ctx context.Context, query sandbox.Statement, isStale bool, isLast func([][]op.Value) bool) error {
	subscription := d.Subscribe(Query{Statement: query, Stale: isStale})
	defer subscription.Close()
	for {
		update, err := subscription.Next(ctx)
		if err != nil || isLast(update.Answer.Rows) {
			return err
		}
	}
}

func (d deciding) Write(ctx context.Context, st sandbox.Statement, isStale bool) (replica.Result, error) {
	execute := d.Execute
	if isStale {
		execute = d.ExecuteStale
	}
	return execute(ctx, []sandbox.Statement{st}, nil, "")
}

func (d deciding) WriteSeries(ctx context.Context, f func(*replica.Snapshot, decide.Stage) error) error {
	if err := d.writeLock.acquire(ctx, shared); err != nil {
		return err
	}
	defer d.writeLock.release(shared)
	_, err := inTurn(ctx, d.Node, func() (none struct{}, _ error) {
		return none, d.save(func(now time.Time) error {
			if err := d.CatchingUp(); err != nil {
				return err
			}
			return d.projector.WithTables(func(latest *replica.Snapshot) error { return d.stageSeries(ctx, now, latest, f) })
		})
	})
	return err
}

func (d deciding) stageSeries(ctx context.Context, now time.Time, latest *replica.Snapshot, f func(*replica.Snapshot, decide.Stage) error) error {
	g, err := d.replica.NewGroup(latest)
	if err != nil {
		return err
	}
	defer g.Close()
	return f(latest, func(group string, transaction func(context.Context, *replica.Draft) error) error {
		_, err := g.StageWith(now, decided.Permit{Group: group}, func(draft *replica.Draft) error {
			return whileAwake(ctx, limit.StatementTime, func(ctx context.Context) error { return transaction(ctx, draft) })
		})
		return err
	})
}

func (d deciding) OldDiskAcceptedMs() int64 { return d.replica.OldDiskAcceptedMs() }

// warnOfAnswers adds to a dry run what its act would do to the answers of calls.
func (d deciding) warnOfAnswers(ctx context.Context, effect *apitype.Effect) error {
	warning, changesAnswers, err := d.Decisions.Preview(ctx, *effect)
	if effect.ChangesAnswers = changesAnswers; warning != "" {
		addWarning(&effect.Warning, warning)
	}
	return err
}

// guardAnswers refuses what stage stages if that could change the answer of a call, unless it is forced.
func (d deciding) guardAnswers(ctx context.Context, isForced bool, stage stageAct) stageAct {
	if isForced {
		return stage
	}
	return guarded(d.Node, d.Decisions.Guard(ctx), stage)
}

func (d deciding) Attend() (done func()) {
	d.attention.waiters.Add(1)
	return func() { d.attention.waiters.Add(-1) }
}

// attention counts those who wait for a call, a decision or an answer. An answer takes three hops, and would wait at each.
type attention struct{ waiters atomic.Int32 }

// apply has a replica that someone waits for go by its own spare time alone, unless it has a hub's many links.
func (a *attention) apply(c pace.Conditions, links int) pace.Conditions {
	if a.waiters.Load() > 0 && links <= limit.StepLinks {
		c.Cadence.IsThrifty, c.Cadence.IsLastHop, c.MachineLoad = false, false, 0
		c.Cadence.Batch = 0
	}
	return c
}
