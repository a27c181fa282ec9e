package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// shown holds the latest snapshot, which is all that readers see, and wakes
// those who wait for a later one. It has a lock of its own, so that a read
// never waits for a step.
type shown struct {
	mu       sync.Mutex
	latest   *replica.Snapshot
	watchers map[*watcher]struct{}

	streams atomic.Int64 // how many live queries and change streams are open
	// valueChanges counts the times that a small erasable value has come or gone.
	valueChanges atomic.Uint64
	// These are the places of Deferred and ReadOnly transactions. An Immediate transaction queues for the write lock instead.
	deferred, readOnly txPlaces
}

// A watcher waits for the first snapshot that it wants. The publisher asks, so
// a live query sleeps through the changes that do not concern it.
type watcher struct {
	shown *shown
	wants func(*replica.Snapshot) bool // must be quick, and take no lock of the node's
	got   chan *replica.Snapshot
}

// publish takes over the caller's reference to next.
func (s *shown) publish(next *replica.Snapshot) {
	s.mu.Lock()
	old := s.latest
	s.latest = next
	s.wakeWatchers()
	s.mu.Unlock()
	if old != nil {
		old.Release()
	}
}

// wakeWatchers needs s.mu.
func (s *shown) wakeWatchers() {
	for w := range s.watchers {
		if w.wants(s.latest) {
			delete(s.watchers, w)
			w.got <- s.latest.Retain()
		}
	}
}

// noteValues wakes the live queries that have read erasable values.
func (s *shown) noteValues() {
	s.valueChanges.Add(1)
	s.askAgain()
}

// askAgain wakes the watchers that now want the latest snapshot, after a change that no snapshot brings.
func (s *shown) askAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeWatchers()
}

// current returns the latest snapshot, which the caller releases.
func (s *shown) current() *replica.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest.Retain()
}

// last is the latest snapshot, for a caller that does not read its tables.
func (s *shown) last() *replica.Snapshot {
	latest := s.current()
	latest.Release()
	return latest
}

func (s *shown) position() replica.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest.Position()
}

// upgradeNeeded reports whether the database has moved to rules that this build lacks.
func (s *shown) upgradeNeeded() bool {
	latest := s.current()
	defer latest.Release()
	return latest.View().UpgradeNeeded()
}

// watch begins waiting. The caller must call wait.
func (s *shown) watch(wants func(*replica.Snapshot) bool) *watcher {
	w := &watcher{s, wants, make(chan *replica.Snapshot, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if wants(s.latest) {
		w.got <- s.latest.Retain()
	} else {
		s.watchers[w] = struct{}{}
	}
	return w
}

// wait returns the snapshot, which the caller releases.
func (w *watcher) wait(ctx context.Context) (*replica.Snapshot, error) {
	select {
	case snapshot := <-w.got:
		return snapshot, nil
	case <-ctx.Done():
	}
	w.shown.mu.Lock()
	defer w.shown.mu.Unlock()
	delete(w.shown.watchers, w)
	select {
	case snapshot := <-w.got:
		return snapshot, nil
	default:
		return nil, context.Cause(ctx)
	}
}

func reaches(p replica.Pos) func(*replica.Snapshot) bool {
	return func(s *replica.Snapshot) bool { return s.Position() >= p }
}

// await waits until there has been a snapshot that is wanted.
func (s *shown) await(ctx context.Context, wants func(*replica.Snapshot) bool) error {
	snapshot, err := s.watch(wants).wait(ctx)
	if err == nil {
		snapshot.Release()
	}
	return err
}

// reach waits until p is visible.
func (s *shown) reach(ctx context.Context, p replica.Pos) error { return s.await(ctx, reaches(p)) }

// AsStream runs a live query or a change stream, which keeps its place among those until it ends.
func AsStream(n *Node, follow func()) error {
	defer n.shown.streams.Add(-1)
	if n.shown.streams.Add(1) > limit.Streams {
		return fmt.Errorf("%w: %d streams are open", ErrOverloaded, limit.Streams)
	}
	follow()
	return nil
}

// newDraft begins a transaction on the latest snapshot.
func (s *shown) newDraft(user sandbox.User) (*replica.Draft, error) {
	latest := s.current()
	defer latest.Release()
	return latest.NewDraftFor(user)
}
