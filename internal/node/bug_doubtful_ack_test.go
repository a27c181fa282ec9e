package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A peer's fsync fails, and it is killed before it has cut the batch off again. It starts on a disk that
// refuses writes, as a full copy-on-write disk does, so it cannot write that batch again. It acknowledges
// the batch all the same, and a power cut then takes it away. In the control the disk takes writes.
func TestBugABatchWhoseFsyncFailedIsAcknowledgedAfterARestart(t *testing.T) {
	knownbug.Expect(t, "doubtful-batch")
	for name, refusesWrites := range map[string]bool{"control": false, "full disk": true} {
		t.Run(name, func(t *testing.T) {
			origin := foundHost(t)
			peer := origin.enrol()
			peer.wantNotes("a", origin.note("a"))

			var failed atomic.Bool
			killed := make(chan *disktest.FS, 1)
			peer.fs.SetHook(func(c disktest.Call) error {
				switch {
				case c.Name != logFile || c.Kind == disktest.Read:
					return nil
				case failed.Load():
					select {
					case killed <- peer.fs.Kill():
					default:
					}
					return disk.ErrFull
				case c.Kind == disktest.Sync:
					failed.Store(true)
					return disk.ErrFull
				}
				return nil
			})
			write := origin.note("b")
			left := <-killed
			peer.Close()

			if refusesWrites {
				left.SetHook(func(c disktest.Call) error {
					if c.Kind == disktest.Write {
						return disk.ErrFull
					}
					return nil
				})
			}
			peer = startHost(t, left, peer.config)
			isAcknowledged := func() bool { return slices.Contains(must(origin.Op(origin.ctx(), write)).AckedBy, peer.key) }
			for end := time.Now().Add(10 * time.Second); !isAcknowledged(); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(end) {
					if !refusesWrites {
						t.Fatal("a peer with a sound disk did not acknowledge the write")
					}
					return // That is right, for a peer that cannot make sure of it.
				}
			}

			afterCut := startHost(t, left.Crash(nil), Config{Signer: peer.config.Signer, Offline: true})
			if notes, err := afterCut.notes(); notes != "ab" {
				t.Errorf("the peer is in the write's acked_by, and after a power cut its notes are %q (%v), not \"ab\"", notes, err)
			}
		})
	}
}
