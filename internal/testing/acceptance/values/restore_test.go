package values_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
)

// rememberedWait reads the folder's file, since no call reports the wait.
func (d *device) rememberedWait() time.Duration {
	var saved struct{ Settings tidewatch.ValueOptions }
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(d.dir, "values", "erasure")))[sha256.Size:], &saved))
	return saved.Settings.EraseAfter
}

func TestARestoreDoesNotShortenTheWaitForErasure(t *testing.T) {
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

func TestAnOldBackupBringsNoErasedValueBackToARestoredDevice(t *testing.T) {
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

func TestOnlyADevicesOwnSoundBackupSetsAWaitThatItsOwnerHasNotChosen(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, other := c.hub, c.enrol("*", 0)
	handle := hub.admit("north", "ana", []byte("asthma"))
	backUpWith := func(wait time.Duration) []byte {
		hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: wait}})
		return hub.backUp()
	}
	expectWait := func(what string, d *device, want time.Duration) {
		t.Helper()
		if d.restart(tidewatch.Options{Offline: true}); d.rememberedWait() != want {
			t.Errorf("after %s the wait is %v, and not %v", what, d.rememberedWait(), want)
		}
	}
	long, middling, short := backUpWith(9000*time.Hour), backUpWith(1000*time.Hour), backUpWith(time.Hour)
	must(hub.take(long))
	expectWait("a choice and an older backup", hub, time.Hour)
	must(other.take(middling))
	expectWait("another device's backup", other, 336*time.Hour)

	hub.loseDisk()
	forged := bytes.Replace(middling, []byte("custody 3600"), []byte("custody 7200"), 1)
	if expectCode(t, "a forged backup", second(hub.take(forged)), tidewatch.ErrBadRequest); !hub.has(handle) {
		t.Error("damage to the settings has kept a value out")
	}
	expectWait("a forged backup", hub, 336*time.Hour)
	must(hub.take(short))
	expectWait("a restore of a short wait", hub, 336*time.Hour)
	must(hub.take(middling))
	expectWait("a restore", hub, 1000*time.Hour)
	must(hub.take(long))
	must(hub.take(middling))
	expectWait("two backups", hub, 9000*time.Hour)
}

func TestARestoreEndsAsTheLatestBackupHasItInEitherOrder(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub := c.hub
	handle := hub.admit("north", "ana", []byte("diabetes"))
	named := hub.backUp()
	hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	waiting := hub.backUp()
	hub.hurry()
	c.eventually("the value is erased", func() bool { return !hub.has(handle) })
	hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: time.Hour}})
	erased := hub.backUp()
	hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, handle)
	must(hub.take(named))
	hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	waitingAgain := hub.backUp()

	for i, story := range []struct {
		first, second []byte
		isKept        bool
	}{
		{named, erased, false}, {waiting, erased, false}, {erased, waiting, false},
		{erased, waitingAgain, true}, {waitingAgain, erased, true},
	} {
		hub.loseDisk()
		must(hub.take(story.first))
		if must(hub.take(story.second)); hub.has(handle) != story.isKept {
			t.Errorf("in story %d, whether the value is here is %v", i, hub.has(handle))
		}
	}
}

func TestABadBitInABackupsListOrSettingsKeepsOutNoValue(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handles := []string{hub.admit("north", "ana", []byte("Ana")), hub.admit("north", "ben", []byte("Ben"))}
	hub.hurry()
	hub.outwait()
	backup := hub.backUp()
	for _, text := range []string{"tidewatch values", "erased\n", "\ncustody", "custody ", hub.Key().String() + "\n"} {
		damaged := bytes.Clone(backup)
		damaged[bytes.Index(damaged, []byte(text))] ^= 0x40
		hub.loseDisk()
		expectCode(t, "damage at "+text, second(hub.take(damaged)), tidewatch.ErrBadRequest)
		if !hub.has(handles[0]) || !hub.has(handles[1]) {
			t.Errorf("damage at %q has kept a value out", text)
		}
	}
}

func TestABackupsWaitHoldsIfItsKeyIsPutInAfterTheImport(t *testing.T) {
	const chosen = 9000 * time.Hour
	c := newCamp(t, tidewatch.ValueOptions{EraseAfter: chosen})
	c.hub.admit("north", "ana", []byte("Ana"))
	restored := &device{camp: c, dir: t.TempDir()}
	restored.DB = c.Open(restored.dir, tidewatch.Options{Offline: true})
	must(restored.take(c.hub.backUp()))
	must(0, restored.Close())
	must(0, os.WriteFile(filepath.Join(restored.dir, "key"), must(os.ReadFile(filepath.Join(c.hub.dir, "key"))), 0o600))
	restored.DB = c.Open(restored.dir, tidewatch.Options{Offline: true})
	c.eventually("the folder has the backup's wait", func() bool { return restored.rememberedWait() == chosen })
}

func TestAnOldBackupRevivesNoErasedValueThoughTheKeyCameLate(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	handle := c.hub.admit("north", "ana", []byte("diabetes"))
	old := c.hub.backUp()
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.hub.hurry()
	c.eventually("the value is erased", func() bool { return !c.hub.has(handle) })
	c.hub.restart(tidewatch.Options{Offline: true, Values: tidewatch.ValueOptions{EraseAfter: time.Hour}})

	restored := &device{camp: c, dir: t.TempDir()}
	restored.DB = c.Open(restored.dir, tidewatch.Options{Offline: true})
	must(restored.take(c.hub.backUp()))
	must(0, restored.Close())
	must(0, os.WriteFile(filepath.Join(restored.dir, "key"), must(os.ReadFile(filepath.Join(c.hub.dir, "key"))), 0o600))
	restored.DB = c.Open(restored.dir, tidewatch.Options{Offline: true})
	if must(restored.take(old)); restored.has(handle) {
		t.Error("the erased value is back")
	}
}
