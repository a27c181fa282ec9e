package values_test

import (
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
		return must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: leaver.Key(), KeepAll: true}}))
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
