package tidewatch_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// While a laptop is off, a thief opens the east, the founder writes there, and the opening is cancelled. The laptop then meets only the north.
func TestBugAHubNamesAGroupThatItLacksThoughItsOpeningIsCancelled(t *testing.T) {
	knownbug.Expect(t, "closed-group-not-named-unsynced")
	c, ctx := newCounty(t), t.Context()
	north, _ := c.enrol("coordinator", "north")
	thief, _ := c.enrol("lead", "*")
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Close())
	await(t, c.hub, must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"})))
	must(addTask(t, c.hub, "east", "live"))
	must(0, thief.Pause())
	revocation := must(c.hub.Revoke(ctx, tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	await(t, north, revocation)
	must(0, c.hub.Pause())

	laptop = c.open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	await(t, laptop, revocation)
	if rows := tasksOf(t, laptop); !slices.Contains(rows.UnsyncedGroups, "east") {
		t.Errorf("the answer lacks the east's live task, and names only %q as unsynced", rows.UnsyncedGroups)
	}
}
