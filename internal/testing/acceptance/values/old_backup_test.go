package values_test

import (
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAnOldBackupBringsBackNoShortWaitForErasure(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, thief := c.hub, c.enrol("*", 1<<20)
	handle := hub.admit("north", "ana", photoOf("roof", 99_000))
	hub.restart(tidewatch.Options{Offline: true, Values: quickly})
	old := hub.backUp()
	hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: 9000 * time.Hour}})
	hub.loseDisk()
	if report := must(hub.take(old)); !strings.Contains(report.Warning, "--erase-after of 1s") {
		t.Errorf("the import does not say that it has left out the wait: %+v", report)
	}
	hub.restart(tidewatch.Options{Peers: must(thief.Status()).Addrs})
	must(0, hub.Ready(t.Context()))
	acceptance.Carry(t, hub.DB, thief.DB)
	thief.exec(`DELETE FROM people WHERE id = 'ana'`)
	acceptance.Carry(t, thief.DB, hub.DB)

	// The new folder cannot know of the 9,000 hours, so only the default is asked of it.
	if wait := hub.rememberedWait(); wait < 336*time.Hour {
		t.Errorf("the restored device erases after %v, which its owner had raised", wait)
		hub.outwait()
	}
	must(hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	if !hub.has(handle) {
		t.Error("the thief was revoked in time, and the photo is erased")
	}
}

func TestAnOldCopyOfAFolderKeepsOnlyALongWaitForErasure(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	for _, c := range []struct{ before, given, want time.Duration }{
		{time.Second, 0, 336 * time.Hour}, {9000 * time.Hour, 0, 9000 * time.Hour}, {9000 * time.Hour, time.Hour, time.Hour},
	} {
		hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: c.before}})
		hub.restart(tidewatch.Options{Offline: true, Copied: true, Values: tidewatch.ValueOptions{EraseAfter: c.given}})
		hub.restart(tidewatch.Options{Offline: true})
		if wait := hub.rememberedWait(); wait != c.want {
			t.Errorf("the wait is %v, in the case %v", wait, c)
		}
	}
}

// A start may end before it has got round to the values, and the next start no longer knows that the folder is a copy.
func TestACopyForgetsAShortWaitBeforeOpenReturns(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	for try := range 20 {
		hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: time.Second}})
		hub.restart(tidewatch.Options{Offline: true, Copied: true})
		if wait := hub.rememberedWait(); wait != 336*time.Hour {
			t.Fatalf("the wait is %v at try %d", wait, try)
		}
	}
}
