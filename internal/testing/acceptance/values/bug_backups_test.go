package values_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugABackupExcusesALostValueOfAPlainColumnOnceItsKeyHasChanged(t *testing.T) {
	knownbug.Expect(t, "rekeyed-plain-value-passes-verify")
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handle := hub.put("north", []byte("Ana"))
	hub.exec(`INSERT INTO people (org, id, bed) VALUES ('north', 'ana', ?)`, handle)
	hub.exec(`UPDATE people SET id = 'moved' WHERE id = 'ana'`)
	must(0, os.Remove(hub.fileOf(handle)))
	hub.restart(tidewatch.Options{Offline: true})
	if hub.Export(t.Context(), io.Discard, tidewatch.Holdings{}) == nil {
		t.Error("the backup passes for a whole one")
	}
}

func TestBugAnOldBackupRevivesAnErasedValueIfTheKeyCameLate(t *testing.T) {
	knownbug.Expect(t, "late-key-revives-erased-value")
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
