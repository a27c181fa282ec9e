package catchup_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// While a laptop is off, a thief opens the east, the founder writes there, and the opening is cancelled. The laptop then meets only the north.
func TestAHubSaysThatItMayLackAGroupWhoseOpeningIsCancelled(t *testing.T) {
	fakeclock.Test(t, testAHubSaysThatItMayLackAGroupWhoseOpeningIsCancelled)
}

func testAHubSaysThatItMayLackAGroupWhoseOpeningIsCancelled(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	north, _ := c.Enrol("coordinator", "north")
	thief, _ := c.Enrol("lead", "*")
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Close())
	Await(t, c.Hub, must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"})))
	must(AddTask(t, c.Hub, "east", "live"))
	Eventually(t, "the hub has had all of the east", func() bool {
		return second(c.Hub.DryRun(ctx, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepNone: true}})) == nil
	})
	must(0, thief.Pause())
	revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	Await(t, north, revocation)
	must(0, c.Hub.Pause())

	laptop = c.Open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	Await(t, laptop, revocation)
	if rows := TasksOf(t, laptop); !slices.Contains(rows.UnsyncedGroups, "*") {
		t.Errorf("the answer lacks the east's live task, and names only %q as unsynced", rows.UnsyncedGroups)
	}
}
