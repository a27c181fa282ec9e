package cli

import (
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// The hub is a copy, and waits for an address at which nobody answers.
func TestSyncWithAWaitingHubSaysThatTheWritesAreSaved(t *testing.T) {
	f, dir := newField(t), t.TempDir()
	key, err := tidewatch.DeviceKey(dir)
	f.check(err)
	_, err = f.office.Grant(t.Context(), tidewatch.Grant{Key: key, Role: "clerk", Scope: "*"})
	f.check(err)
	office, err := f.office.Status()
	f.check(err)
	options := tidewatch.Options{DB: office.DB, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Peers: office.Addrs}
	hub, err := tidewatch.Open(dir, options)
	f.check(err)
	f.check(hub.Ready(t.Context()))
	f.check(hub.Close())
	f.check(f.sync(time.Minute, f.addr(f.office))) // The phone can be ready before it is whole, and would then give that as its reason.
	f.check(f.office.Pause())
	options.Copied = true
	hub, err = tidewatch.Open(dir, options)
	f.check(err)
	defer hub.Close()

	f.write(f.phone, 1, 10)
	const want = "is still catching up itself, and may lack others' work; a peer has saved all this device's writes"
	for deadline := time.Now().Add(30 * time.Second); ; {
		err := f.sync(time.Second, f.addr(hub))
		if err != nil && strings.Contains(err.Error(), want) {
			return
		}
		if err == nil || time.Now().After(deadline) {
			t.Fatalf("sync ends with %v", err)
		}
	}
}

func TestSyncNamesWhatTheDeviceIsKnownToLack(t *testing.T) {
	s := tidewatch.Status{Ready: true, Reason: "ab12 has told of operations", Peers: []tidewatch.Peer{{Member: true, CaughtUp: true}}}
	if err := stalledAt(s, tidewatch.SyncState{}, time.Second); !strings.Contains(err.Error(), s.Reason) {
		t.Errorf("a sync that fails says %q", err)
	}
	var notes strings.Builder
	g := &globals{out: &notes, notes: &notes}
	if err := g.showSynced(s); err != nil || !strings.Contains(notes.String(), s.Reason) {
		t.Errorf("a hub's sync says %q (%v)", &notes, err)
	}
}

func TestADeviceThatHasBeenSyncedIsNotWhileALaterBacklogArrives(t *testing.T) {
	f := newField(t)
	f.check(f.sync(time.Minute, f.addr(f.neighbour)))
	const notes = 100
	f.write(f.office, notes, 10_000)
	f.check(f.phone.AddPeer(f.slowLine(f.office, 50_000)))
	hasSaidSo := false
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(pollGap) {
		rows, err := f.phone.Query(t.Context(), `SELECT id FROM notes`)
		f.check(err)
		hasSaidSo = hasSaidSo || !rows.Synced && len(rows.Rows) > notes/2
		if rows.Synced && len(rows.Rows) == notes {
			if !hasSaidSo {
				t.Error("it has said that it is synced throughout the second half")
			}
			return
		}
	}
	t.Error("it is not synced again")
}

// Each note takes over twelve seconds to arrive. A busy machine only makes that longer.
func TestABacklogOfLargeWritesIsNotCalledSynced(t *testing.T) {
	long.Test(t)
	const notes, size = 6, 500_000
	const grace = 8 * time.Second // The first two or three seconds of any backlog say synced.
	f := newField(t)
	f.check(f.sync(time.Minute, f.slowLine(f.office, 40_000)))
	f.write(f.office, notes, size)
	lastLevel := time.Now()
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(pollGap) {
		status, err := f.phone.Status()
		f.check(err)
		if status.Behind == 0 {
			lastLevel = time.Now()
		}
		behindFor := time.Since(lastLevel)
		rows, err := f.phone.Query(t.Context(), `SELECT id FROM notes`)
		f.check(err)
		if len(rows.Rows) == notes {
			return
		}
		if rows.Synced && behindFor > grace {
			t.Fatalf("it says that it is synced with %d of %d notes, though it has been behind for %v", len(rows.Rows), notes, behindFor.Round(time.Second))
		}
	}
	t.Error("the backlog has not arrived")
}
