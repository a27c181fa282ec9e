package values_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnOldBackupBringsBackAShortWaitForErasure(t *testing.T) {
	knownbug.Expect(t, "old-backup-shortens-erase-after")
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, thief := c.hub, c.enrol("*", 1<<20)
	handle := hub.admit("north", "ana", photoOf("roof", 99_000))
	hub.hurry()
	old := hub.backUp()
	hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: 9000 * time.Hour}})
	hub.loseDisk()
	must(hub.take(old))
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
