package node

import (
	"context"
	"fmt"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

var errTxDone = fmt.Errorf("%w: the transaction has ended", replica.ErrBadRequest)

// A Tx is an interactive transaction. It holds no lock until Commit.
type Tx struct {
	node   *Node
	ctx    context.Context
	synced bool

	mu      sync.Mutex
	draft   *replica.Draft // nil once it has ended
	unwatch func()
}

// Begin starts a transaction on the latest snapshot. It is rolled back if ctx
// ends or the node stops.
func (n *Node) Begin(ctx context.Context) (*Tx, error) {
	return ready(ctx, n, nil, func(context.Context) (*Tx, error) {
		synced := n.synced()
		draft, err := n.newDraft()
		if err != nil {
			return nil, err
		}
		t := &Tx{node: n, ctx: ctx, synced: synced, draft: draft}
		n.busy.Add(1) // until end
		t.mu.Lock()
		defer t.mu.Unlock()
		caller, node := context.AfterFunc(ctx, t.Rollback), context.AfterFunc(n.life, t.Rollback)
		t.unwatch = func() { caller(); node() }
		return t, nil
	})
}

func within[T any](ctx context.Context, t *Tx, f func(context.Context) (T, error)) (T, error) {
	return call(ctx, t.node, func(ctx context.Context) (out T, err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if err := t.ctx.Err(); err != nil {
			return out, err
		}
		if t.draft == nil {
			return out, errTxDone
		}
		defer tuning.Watch()()
		ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
		defer cancel()
		return f(ctx)
	})
}

// Exec runs a statement, and says how many rows it affected.
func (t *Tx) Exec(ctx context.Context, st sandbox.Statement) (int64, error) {
	return within(ctx, t, func(ctx context.Context) (int64, error) { return t.draft.Exec(ctx, st) })
}

// Query runs a statement that returns rows.
func (t *Tx) Query(ctx context.Context, st sandbox.Statement) (Rows, error) {
	return within(ctx, t, func(ctx context.Context) (Rows, error) {
		result, err := t.draft.Query(ctx, st)
		return newRows(result, t.draft.Position(), t.synced), err
	})
}

// Commit saves the transaction as one operation. It ends it either way.
func (t *Tx) Commit() (replica.Result, error) {
	return within(t.ctx, t, func(ctx context.Context) (replica.Result, error) {
		defer t.end()
		return inTurn(ctx, t.node, func() (replica.Result, error) { return t.node.saveDraft(ctx, t.draft, "") })
	})
}

// Rollback discards the transaction, unless it has ended.
func (t *Tx) Rollback() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.draft != nil {
		t.end()
	}
}

func (t *Tx) end() {
	t.unwatch()
	t.draft.Close()
	t.draft = nil
	t.node.busy.Done()
}
