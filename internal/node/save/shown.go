package save

import (
	"context"
	"sync"

	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Shown holds the latest snapshot, which is all that readers see, and wakes
// those who wait for a later one. It has a lock of its own, so that a read
// never waits for a step.
type Shown struct {
	mu       sync.Mutex
	latest   *replica.Snapshot
	watchers map[*Watcher]struct{}
}

// NewShown takes over the caller's reference to the first snapshot.
func NewShown(first *replica.Snapshot) *Shown {
	return &Shown{latest: first, watchers: map[*Watcher]struct{}{}}
}

// A Watcher waits for the first snapshot that it wants. The publisher asks, so
// a live query sleeps through the changes that do not concern it.
type Watcher struct {
	shown *Shown
	wants func(*replica.Snapshot) bool // must be quick, and take no lock of the node's
	got   chan *replica.Snapshot
}

// publish takes over the caller's reference to next.
func (s *Shown) publish(next *replica.Snapshot) {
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
func (s *Shown) wakeWatchers() {
	for w := range s.watchers {
		if w.wants(s.latest) {
			delete(s.watchers, w)
			w.got <- s.latest.Retain()
		}
	}
}

// AskAgain wakes the watchers that now want the latest snapshot, after a change that no snapshot brings.
func (s *Shown) AskAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeWatchers()
}

// Current returns the latest snapshot, which the caller releases.
func (s *Shown) Current() *replica.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest.Retain()
}

// Last is the latest snapshot, for a caller that does not read its tables.
func (s *Shown) Last() *replica.Snapshot {
	latest := s.Current()
	latest.Release()
	return latest
}

// Position is how much of the log the latest snapshot shows.
func (s *Shown) Position() replica.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest.Position()
}

// Watch begins waiting. The caller must call Wait.
func (s *Shown) Watch(wants func(*replica.Snapshot) bool) *Watcher {
	w := &Watcher{s, wants, make(chan *replica.Snapshot, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if wants(s.latest) {
		w.got <- s.latest.Retain()
	} else {
		s.watchers[w] = struct{}{}
	}
	return w
}

// Wait returns the snapshot, which the caller releases.
func (w *Watcher) Wait(ctx context.Context) (*replica.Snapshot, error) {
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

// Reaches wants a snapshot in which p is visible.
func Reaches(p replica.Pos) func(*replica.Snapshot) bool {
	return func(s *replica.Snapshot) bool { return s.Position() >= p }
}

// Await waits until there has been a snapshot that is wanted.
func (s *Shown) Await(ctx context.Context, wants func(*replica.Snapshot) bool) error {
	snapshot, err := s.Watch(wants).Wait(ctx)
	if err == nil {
		snapshot.Release()
	}
	return err
}

// Reach waits until p is visible.
func (s *Shown) Reach(ctx context.Context, p replica.Pos) error { return s.Await(ctx, Reaches(p)) }
