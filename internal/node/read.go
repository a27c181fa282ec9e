package node

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A Query is a SELECT, and the version to run it on.
type Query struct {
	sandbox.Statement
	After    []op.ID
	Stale    bool
	At, From []op.ID

	isLive bool // It is a Subscription's.
}

func (q *Query) past() bool { return len(q.At)+len(q.From) > 0 }

// Rows is a query's answer.
type Rows struct {
	Columns []string     `json:"columns"`
	Types   []string     `json:"-"` // each column's declared type, or ""
	Rows    [][]op.Value `json:"rows"`
	// Position counts the operations that were visible.
	Position int64 `json:"position"`
	// Synced is true while the replica has a link to a member that it has caught up with.
	Synced bool `json:"synced"`
	// Groups and UnsyncedGroups are those of a Coverage.
	Groups         []string `json:"groups,omitzero"`
	UnsyncedGroups []string `json:"unsynced_groups,omitempty"`
}

func newRows(r sandbox.Result, position replica.Pos, c Coverage) Rows {
	if r.Rows == nil {
		r.Rows = [][]op.Value{}
	}
	return Rows{r.Columns, r.Types, r.Rows, int64(position), c.Synced, c.Groups, c.Unsynced}
}

// Query runs a SELECT.
func (n *Node) Query(ctx context.Context, q Query) (Rows, error) {
	return call(ctx, n, func(ctx context.Context) (Rows, error) {
		if err := n.prepare(ctx, q.After, q.Stale); err != nil {
			return Rows{}, err
		}
		rows, _, err := n.querier.run(ctx, &q)
		return rows, err
	})
}

func (n *Node) synced() bool { return n.coverage().Synced }

// rootSynced is synced for the root alone, which is all of a database without groups.
func (n *Node) rootSynced() bool {
	s := n.readiness.get()
	return s.inTouch && s.waited && !n.shown.upgradeNeeded()
}

// Schema is the schema's text.
func (n *Node) Schema(ctx context.Context) (string, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (string, error) { return s.View().Catalog.SQL(), nil })
}

// Catalog outlines the schema.
func (n *Node) Catalog(ctx context.Context) (replica.Catalog, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (replica.Catalog, error) { return s.Catalog(), nil })
}

// reading is call for an f that reads the latest snapshot of a ready replica.
func reading[T any](ctx context.Context, n *Node, f func(context.Context, *replica.Snapshot) (T, error)) (T, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (T, error) {
		latest := n.shown.current()
		defer latest.Release()
		return f(ctx, latest)
	})
}
