package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// pastViews keeps the last few past views for a while, since one question about the past leads to another.
type pastViews struct {
	life context.Context
	busy *sync.WaitGroup // the node's, which counts each view that is kept

	rewinding sync.Mutex // is held while a view is built for a stream of rows

	mu   sync.Mutex
	kept []*keptView // the one that was used last comes last
}

// A keptView is view(at, from), until its life ends.
type keptView struct {
	at, from []op.ID
	life     context.Context
	end      func()
	idle     *time.Timer // calls end

	turn chan struct{}     // holds a token while someone uses the field below
	view *replica.PastView // nil until a query has begun it
}

// find gives the place of q's view, and makes room for it if it is new.
func (p *pastViews) find(q *Query) *keptView {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = slices.DeleteFunc(p.kept, func(k *keptView) bool { return k.life.Err() != nil })
	for i, k := range p.kept {
		if slices.Equal(k.at, q.At) && slices.Equal(k.from, q.From) {
			p.kept = append(slices.Delete(p.kept, i, i+1), k)
			return k
		}
	}
	if len(p.kept) == limit.PastViews {
		p.kept[0].end()
	}
	k := &keptView{at: slices.Clone(q.At), from: slices.Clone(q.From), turn: make(chan struct{}, 1)}
	k.life, k.end = context.WithCancel(p.life)
	k.idle = time.AfterFunc(limit.PastViewTime+limit.PastViewIdle, k.end)
	p.busy.Go(func() {
		<-k.life.Done()
		k.turn <- struct{}{}
		k.leave()
	})
	p.kept = append(p.kept, k)
	return k
}

// snapshotFor gives a snapshot on which to run q, whose view is judged as of latest or later. Begin begins that view.
func (p *pastViews) snapshotFor(ctx context.Context, q *Query, latest *replica.Snapshot, begin func(context.Context, *Query) (*replica.PastView, error)) (_ *replica.Snapshot, err error) {
	k := p.find(q)
	select {
	case k.turn <- struct{}{}:
		defer k.leave()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	k.idle.Stop()
	if k.view != nil && basisOf(k.view.Present()).isOutdatedFor(q, latest) {
		k.drop()
	}
	if k.view == nil {
		if k.view, err = begin(ctx, q); err != nil {
			return nil, err
		}
	}
	return k.view.For(ctx, q.Statement)
}

// leave ends a turn.
func (k *keptView) leave() {
	if k.idle.Reset(limit.PastViewIdle); k.life.Err() != nil {
		k.idle.Stop()
		k.drop()
	}
	<-k.turn
}

func (k *keptView) drop() {
	if k.view != nil {
		k.view.Close()
	}
	k.view = nil
}

// A pastBasis is what a past view takes from the present.
type pastBasis struct {
	position   replica.Pos
	generation uint64
	following  ledger.Following
}

func basisOf(s *replica.Snapshot) pastBasis {
	return pastBasis{s.Position(), s.View().Generation, s.View().Following}
}

// isOutdatedFor reports whether q's view may be another as of a snapshot, whose tables need not be held.
func (b pastBasis) isOutdatedFor(q *Query, s *replica.Snapshot) bool {
	hasMore := len(q.At) == 0 && s.Position() > b.position
	return hasMore || s.View().Generation != b.generation || !s.View().Following.Equal(b.following)
}
