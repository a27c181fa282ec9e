package node

import (
	"context"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A Query is a SELECT, and the version to run it on.
type Query struct {
	sandbox.Statement
	After    []op.ID
	Stale    bool
	At, From []op.ID
	// IsUnmarked is set by a caller who does not pass on which groups are unsynced.
	IsUnmarked bool

	isLive bool // It is a Subscription's.
}

func (q *Query) past() bool { return len(q.At)+len(q.From) > 0 }

// gate says why a node does not take the query.
func (q *Query) gate(n *Node) func() error {
	switch {
	case q.Stale:
		return n.mayReadStale
	case q.past():
		return n.CatchingUp
	}
	return n.mayRunSQL
}

// prepare waits for all that the query must see, or says why the node does not take the query.
func (q *Query) prepare(ctx context.Context, n *Node) error {
	return n.prepareIf(ctx, q.After, q.gate(n))
}

// contextFor lets a stale query take whatever the replica holds.
func (q *Query) contextFor(ctx context.Context) context.Context {
	if q.Stale {
		return receipt.WithoutCheck(ctx)
	}
	return ctx
}

func newRows(r sandbox.Result, position replica.Pos, c Coverage) apitype.Rows {
	if r.Rows == nil {
		r.Rows = [][]op.Value{}
	}
	return apitype.Rows{Columns: r.Columns, Types: r.Types, Rows: r.Rows, Position: int64(position), Synced: c.Synced, Groups: c.Groups, UnsyncedGroups: c.Unsynced}
}

// Query runs a SELECT.
func (n *Node) Query(ctx context.Context, q Query) (apitype.Rows, error) {
	return call(q.contextFor(ctx), n, func(ctx context.Context) (apitype.Rows, error) {
		if err := q.prepare(ctx, n); err != nil {
			return apitype.Rows{}, err
		}
		if q.IsUnmarked {
			if err := n.shown.checkFence(ctx, q.Statement); err != nil {
				return apitype.Rows{}, err
			}
		}
		return despiteRebuild(ctx, &n.shown, func() (apitype.Rows, error) {
			rows, _, err := n.querier.run(ctx, &q)
			return rows, err
		})
	})
}

// checkFence refuses a query as a transaction would.
func (s *shown) checkFence(ctx context.Context, st sandbox.Statement) error {
	latest := s.Current()
	defer latest.Release()
	if !latest.IsFenced() {
		return nil
	}
	draft, err := s.newDraft(sandbox.Reader)
	if err != nil {
		return err
	}
	defer draft.Close()
	return draft.CheckFence(ctx, st)
}

// Schema is the schema's text.
func (n *Node) Schema(ctx context.Context) (string, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (string, error) { return s.View().Catalog.Editable(), nil })
}

// Catalog outlines the schema.
func (n *Node) Catalog(ctx context.Context) (apitype.Catalog, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (apitype.Catalog, error) { return s.Catalog(), nil })
}

// reading is call for an f that reads the latest snapshot of a ready replica.
func reading[T any](ctx context.Context, n *Node, f func(context.Context, *replica.Snapshot) (T, error)) (T, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (T, error) {
		latest := n.shown.Current()
		defer latest.Release()
		return f(ctx, latest)
	})
}
