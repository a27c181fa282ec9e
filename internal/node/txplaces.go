package node

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// txPlaces queues the transactions of one kind for the few forks that may be open, so that a burst of short
// transactions is served in turn. The zero txPlaces has every place free.
type txPlaces struct {
	once sync.Once
	free *semaphore.Weighted
}

// take waits for a place, for as long as one idle writer may hold up the transactions that have the places.
func (p *txPlaces) take(ctx context.Context) error {
	p.once.Do(func() { p.free = semaphore.NewWeighted(limit.Scratches) })
	patience, cancel := context.WithTimeout(ctx, limit.ContestedIdleTime)
	defer cancel()
	err := p.free.Acquire(patience, 1)
	if err != nil && ctx.Err() == nil {
		return sandbox.ErrBusy
	}
	return err
}

func (p *txPlaces) leave() { p.free.Release(1) }
