package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/watch"
)

// Watched is the node as a change stream reads it.
func (n *Node) Watched() watch.Source { return watched{n} }

type watched struct{ node *Node }

func (w watched) Key() op.Key               { return w.node.key }
func (w watched) Life() context.Context     { return w.node.life }
func (w watched) Latest() *replica.Snapshot { return w.node.shown.Current() }

func (w watched) Call(ctx context.Context, f func(context.Context) error) error {
	return w.node.do(ctx, f)
}

func (w watched) Inspect(f func(*replica.Replica)) {
	locked(w.node, func() (struct{}, error) {
		f(w.node.replica)
		return struct{}{}, nil
	})
}

func (w watched) Flushed() (*replica.Snapshot, error) {
	w.node.flushes.await(w.node.life, w.lag)
	return w.node.projector.WithMergeState(w.node.life)
}

func (w watched) lag() time.Duration {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	return w.node.history.Lag(time.Now())
}

func (w watched) Reach(ctx context.Context, p replica.Pos) error { return w.node.shown.Reach(ctx, p) }

func (w watched) Follow(ctx context.Context, wants func(*replica.Snapshot) bool) error {
	return w.node.shown.Await(ctx, wants)
}
