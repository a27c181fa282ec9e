package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A writeLock makes one replica's transactions serial. Quick writes share the lock, since a save runs them one after another. A
// transaction whose SQL runs outside a save holds the lock alone. The lock is granted in the order of asking, and syncing never needs
// it.
type writeLock struct {
	shares   *semaphore.Weighted
	waiting  atomic.Int64
	releases atomic.Uint64
}

// These are how much of a writeLock one may ask for.
const (
	shared    = 1
	exclusive = limit.QueuedWrites
)

func (l *writeLock) acquire(ctx context.Context, shares int64) error {
	if l.shares.TryAcquire(shares) {
		return nil
	}
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > limit.QueuedWrites {
		return fmt.Errorf("%w: %d writes are queued", ErrOverloaded, limit.QueuedWrites)
	}
	patience, cancel := context.WithTimeout(ctx, limit.WriteLockWait)
	defer cancel()
	err := l.shares.Acquire(patience, shares)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: database is locked: other transactions here have been writing for %v", ErrOverloaded, limit.WriteLockWait)
	}
	return err
}

// release must be called only once the holder's write shows.
func (l *writeLock) release(shares int64) {
	l.releases.Add(1)
	l.shares.Release(shares)
}

// epoch changes after every local write.
func (l *writeLock) epoch() uint64 { return l.releases.Load() }

func (l *writeLock) isContested() bool { return l.waiting.Load() > 0 }
