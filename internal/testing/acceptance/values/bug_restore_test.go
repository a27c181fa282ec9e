package values_test

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// rememberedWait reads the folder's file, since no call reports the wait.
func (d *device) rememberedWait() time.Duration {
	var saved struct{ Settings tidewatch.ValueOptions }
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(d.dir, "values", "erasure")))[sha256.Size:], &saved))
	return saved.Settings.EraseAfter
}

func TestBugARestoreDoesNotShortenTheWaitForErasure(t *testing.T) {
	knownbug.Expect(t, "restore-resets-erase-after")
	const chosen = 9000 * time.Hour
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	hub.admit("north", "ana", []byte("asthma"))
	hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: chosen}})
	backup := hub.backUp()
	hub.loseDisk()
	must(hub.take(backup))
	if wait := hub.rememberedWait(); wait < chosen {
		t.Errorf("the restored device erases after %v, and its owner chose %v", wait, chosen)
	}
}

func TestBugAnOldBackupBringsNoErasedValueBackToARestoredDevice(t *testing.T) {
	knownbug.Expect(t, "old-backup-revives-erased-value")
	c := newCamp(t, tidewatch.ValueOptions{})
	hub := c.hub
	handle := hub.admit("north", "ana", []byte("diabetes"))
	old := hub.backUp()
	hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	hub.hurry()
	c.eventually("the value is erased", func() bool { return !hub.has(handle) })
	hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: time.Hour}}) // No second erasure may hide the bug.
	latest := hub.backUp()
	hub.loseDisk()
	must(hub.take(latest))
	must(hub.take(old))
	if names := hub.filesWith("diabetes"); names != nil {
		t.Errorf("an old backup has brought back %v", names)
	}
}
