package node

import (
	"context"
	"errors"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/watch/rowstream"
)

// RowSource is a node as a stream of rows reads it.
func RowSource(n *Node) rowstream.Source { return rowSource{watched{n}} }

type rowSource struct{ watched }

func (s rowSource) Answering(ctx context.Context) (*replica.Snapshot, apitype.RowMark, error) {
	n := s.node
	if err := n.prepare(ctx, nil, false); err != nil {
		return nil, apitype.RowMark{}, err
	}
	covered := n.coverage() // before the snapshot is taken, so that it holds for it
	latest, err := n.shown.Watch(func(s *replica.Snapshot) bool { return !s.LacksHash() }).Wait(ctx)
	if err != nil {
		return nil, apitype.RowMark{}, err
	}
	if err := latest.CheckFence(sandbox.Statement{}); err != nil { // A stream names no group.
		latest.Release()
		return nil, apitype.RowMark{}, err
	}
	covered = covered.of(latest.View().Following)
	return latest, apitype.RowMark{Position: int64(latest.Position()), Synced: covered.Synced, Groups: covered.Groups, UnsyncedGroups: covered.Unsynced}, nil
}

func (s rowSource) Query(ctx context.Context, snapshot *replica.Snapshot, st sandbox.Statement) (sandbox.Result, error) {
	result, _, err := (&Query{Statement: st}).timedOn(ctx, snapshot)
	return result, err
}

func (s rowSource) Rewound(ctx context.Context, length replica.Pos) (*replica.Snapshot, error) {
	return despiteRebuild(ctx, &s.node.shown, func() (*replica.Snapshot, error) { return s.rewind(ctx, length) })
}

func (s rowSource) rewind(ctx context.Context, length replica.Pos) (rewound *replica.Snapshot, err error) {
	r := &s.node.querier
	r.past.rewinding.Lock()
	defer r.past.rewinding.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	latest, past, err := r.beginView(func() (*ledger.Past, error) { return r.replica.Ledger.PrefixView(length) })
	if err != nil {
		return nil, err
	}
	defer latest.Release()
	past.EndAtPrefix()
	err = whileAwake(ctx, limit.PastViewTime, func(ctx context.Context) (err error) {
		rewound, err = latest.Rewound(ctx, past)
		return err
	})
	if _, isOvertime := errors.AsType[overtime](err); isOvertime || errors.Is(err, pages.ErrOverlayFull) {
		return nil, rowstream.ErrTooFarBack
	}
	return rewound, err
}
