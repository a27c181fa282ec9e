package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A playedWindow has one unsaved operation, of some partition, unless saved has come to admitted.
type playedWindow struct {
	admitted, saved history.Index
	partition       string
}

func (w *playedWindow) Len() history.Index   { return w.admitted }
func (w *playedWindow) Saved() history.Index { return w.saved }
func (w *playedWindow) Logged() history.Pos  { return history.Pos(w.saved) }

func (w *playedWindow) UnsavedUpTo(last history.Index, yield func(string)) {
	if w.saved < last {
		yield(w.partition)
	}
}

func TestAPartitionIsLateFromWhenAnOperationHasWaitedUntilItShows(t *testing.T) {
	for name, test := range map[string]struct {
		savedAt, shownAt int
		late             []string
	}{
		"held back":  {savedAt: 9, shownAt: 10, late: []string{"north"}},
		"slow fold":  {savedAt: 0, shownAt: 10, late: []string{schema.Root}},
		"never late": {savedAt: 1, shownAt: 2},
	} {
		var watch unshownWatch
		window, shown := &playedWindow{admitted: 1, partition: "north"}, history.Pos(0)
		for second := range 12 {
			window.saved, shown = history.Index(oneIf(second >= test.savedAt)), history.Pos(oneIf(second >= test.shownAt))
			again := watch.review(after(second), window, shown)
			var late, want []string
			if published := watch.published.Load(); published != nil {
				late = slices.Sorted(maps.Keys(*published))
			}
			if second >= 2 && shown == 0 {
				want = test.late
			}
			if !slices.Equal(late, want) || again.IsZero() != (shown == 1) {
				t.Errorf("%s: after %d s, %q are late, and the next look is at %v", name, second, late, again)
			}
		}
	}
}

// linkedPhone is a member that is synced with a hub.
func linkedPhone(t *testing.T) (hub, phone *host) {
	hub = foundHost(t)
	phone = hub.enrol()
	phone.eventually("it is synced", phone.synced)
	return hub, phone
}

func TestAReplicaWhoseDiskHangsIsNotSynced(t *testing.T) {
	hub, phone := linkedPhone(t)
	var isHung atomic.Bool
	isHung.Store(true)
	defer isHung.Store(false)
	phone.fs.SetHook(func(c disktest.Call) error {
		for c.Kind == disktest.Sync && isHung.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	must(hub.noteOnce("first", `INSERT INTO notes (id) VALUES ('first')`))
	phone.eventually("it is not synced", func() bool { return !phone.synced() })
	isHung.Store(false)
	phone.eventually("it is synced again", phone.synced)
}

func TestAReplicaWhoseStepsHangIsNotSynced(t *testing.T) {
	_, phone := linkedPhone(t)
	phone.mu.Lock()
	defer phone.mu.Unlock()
	phone.inbox.Wake()
	phone.eventually("it is not synced", func() bool { return !phone.synced() })
}

func TestAReplicaThatHasSleptIsNotSynced(t *testing.T) {
	_, phone := linkedPhone(t)
	s := phone.syncing()
	if s.lease = leaseAt(phone.Node, time.Now().Add(2*time.Minute)); !s.lease.isSilent || s.everywhere() {
		t.Errorf("its lease is %+v", s.lease)
	}
}
