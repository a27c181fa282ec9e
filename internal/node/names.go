package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Names says what each of some devices is called, even while the replica is catching up.
func (n *Node) Names(ctx context.Context, keys []op.Key) (map[op.Key]string, error) {
	return call(ctx, n, func(ctx context.Context) (map[op.Key]string, error) {
		latest := n.shown.Current()
		defer latest.Release()
		ctx, cancel := context.WithTimeout(ctx, limit.NamesTime)
		defer cancel()
		return latest.Names(ctx, keys)
	})
}

// Named lists the devices that bear a name.
func (n *Node) Named(ctx context.Context, name string) ([]apitype.Namesake, error) {
	return ready(ctx, n, nil, func(ctx context.Context) ([]apitype.Namesake, error) {
		latest, err := n.projector.WithMergeState(ctx)
		if err != nil {
			return nil, err
		}
		defer latest.Release()
		found, err := latest.Named(ctx, name)
		if err != nil {
			return nil, err
		}
		isPartial, err := locked(n, func() (bool, error) { return n.replica.Author.LacksManagedGroup(n.key), nil })
		for i := range found {
			found[i].Partial = isPartial
		}
		return found, err
	})
}

// stageAction stages an action within a save.
func (n *Node) stageAction(now time.Time, a replica.Action) (replica.Result, error) {
	if a.WritesNames() || a.Schema != "" {
		if err := n.projector.Settle(); err != nil {
			return replica.Result{}, err
		}
	}
	return n.replica.StageAction(now, a)
}
