package values_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// In these tests a value is missing, or would come to be, and the device has to say so.

func TestAMigrationCannotMakeAnErasableColumnPlain(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	for _, change := range []string{strings.Replace(schema, "photo ERASABLE", "photo", 1), `ALTER TABLE photos ALTER COLUMN photo TO photo TEXT`} {
		if _, err := hub.Do(t.Context(), tidewatch.Action{Schema: change}); err == nil || !strings.Contains(err.Error(), "is ERASABLE") {
			t.Errorf("the change gave %v", err)
		}
	}
}

func TestAnAnswerThatLacksASmallValueIsNotSynced(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	reader, away := c.enrol("north", 0), c.enrol("north", 0)
	must(0, away.Pause())
	c.hub.admit("north", "nobody", nil)
	acceptance.Await(t, reader.DB, c.hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, away.put("north", []byte("Ana"))))
	const count = `SELECT count(contents(details)) FROM people WHERE id = ?`
	c.eventually("an answer with an empty value is synced", func() bool { return must(reader.Query(t.Context(), count, "nobody")).Synced })
	if rows := must(reader.Query(t.Context(), count, "ana")); rows.Synced {
		t.Errorf("the answer is %+v", rows)
	}
}

func TestADryRunDoesNotCallADevicesWorkHereWhileAValueIsNot(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	leaver, photo := c.enrol("north", 0), photoOf("roof", 99_000)
	dryRun := func() tidewatch.Effect {
		return must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: leaver.Key(), KeepAll: true, AbandonValues: true}}))
	}
	c.eventually("the leaver's work is here", func() bool { return dryRun().Cut.Linked })
	handle := leaver.admit("north", "ana", photo)
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	if effect := dryRun(); effect.Cut.Linked || !strings.Contains(effect.Warning, "lacks 1 of the values") {
		t.Errorf("the cut is %+v, with the warning %q", effect.Cut, effect.Warning)
	}
	c.hub.expect(handle, photo)
	c.eventually("the leaver's work is here again", func() bool { return dryRun().Cut.Linked })
}

func TestAnAuthorThatHasLeftStillSyncsOnceItsHubHasErasedAValue(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("*", 0)
	handle := d.admit("south", "ana", []byte("Ana"))
	c.hub.awaitValue(handle)
	c.eventually("the value is shared", func() bool { return d.values().Unshared == 0 })
	d.restart(tidewatch.Options{Follow: []string{"north"}, Offline: true})
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.hub.hurry()
	c.eventually("the hub has erased the value", func() bool { return !c.hub.has(handle) })
	acceptance.Link(d.DB, c.hub.DB)
	var state tidewatch.SyncState
	c.eventually("the sync is done", func() bool {
		state = must(d.CheckSync(t.Context(), state.Since))
		return state.Done
	})
}

func TestANewDeviceFetchesValuesOnceTheLastErasableColumnIsDropped(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("north", 0)
	must(0, d.Pause())
	handle := c.hub.admit("north", "ana", []byte("Ana"))
	for _, sql := range []string{`UPDATE people SET bed = details WHERE id = 'ana'`, `DROP TABLE photos`, `ALTER TABLE people DROP COLUMN details`} {
		c.hub.exec(sql)
	}
	rows, _, _ := bytes.Cut(c.hub.backUp(), []byte("tidewatch values"))
	d.take(rows)
	must(0, d.Close())
	must(0, os.RemoveAll(filepath.Join(d.dir, "values")))
	d.restart(tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	d.awaitValue(handle)
}

func TestABackupDoesNotFailForAHandleThatTheDeviceHasOnlyCopied(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	phone := c.enrol("north", 1<<20)
	handle := c.hub.admit("north", "ana", photoOf("roof", 99_000))
	c.eventually("the phone has the row", func() bool { return second(phone.ValueInfo(t.Context(), handle)) == nil })
	must(0, phone.Pause())
	phone.exec(`UPDATE people SET id = 'anna' WHERE id = 'ana'`)
	if phone.backUp(); !must(phone.Verify(t.Context(), nil)).OK {
		t.Error("verify takes another's value for the phone's own")
	}
}

func TestALostValueIsTheDevicesOwnIfItWasStoredForAPlainColumn(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	logged, own := hub.admit("north", "ana", []byte("Ana")), hub.put("north", []byte("Ben"))
	hub.exec(`UPDATE people SET bed = details, details = NULL WHERE id = 'ana'`)
	hub.exec(`INSERT INTO people (org, id, bed) VALUES ('north', 'ben', ?)`, own)
	must(0, hub.Close())
	must(0, os.Remove(hub.fileOf(logged)))
	must(0, os.Remove(hub.fileOf(own)))
	hub.restart(tidewatch.Options{Offline: true})
	if problems := must(hub.Verify(t.Context(), nil)).Problems; len(problems) != 2 || !strings.Contains(problems[0]+problems[1], own) || !strings.Contains(problems[0]+problems[1], logged) {
		t.Errorf("verify reports %q", problems)
	}
}

func TestABackupFailsForALostValueOfAPlainColumnOnceItsKeyHasChanged(t *testing.T) {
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
