package tidewatch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A policy change that has not seen the south's last write bars it, after the laptop has dropped the south. No peer offers that write again.
func TestBugADroppedGroupWhoseLastWriteIsBarredStaysUnsynced(t *testing.T) {
	knownbug.Expect(t, "barred-head-keeps-group-unsynced")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	keeper, _ := c.enrol("lead", "*")
	must(0, c.hub.Pause())
	link(laptop, keeper)
	await(t, laptop, must(addTask(t, keeper, "south", "barred")))
	laptop = c.onlyNorth(laptop, dir, keeper)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(c.hub.Do(t.Context(), tidewatch.Action{Schema: `DROP POLICY manage ON tasks`}))
	carry(t, c.hub, keeper)

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	link(laptop, keeper)
	isSynced := func(group string) bool { return !slices.Contains(tasksOf(t, laptop).UnsyncedGroups, group) }
	eventually(t, "the north is synced", func() bool { return tasksOf(t, laptop).Synced && isSynced("north") })
	for until := time.Now().Add(10 * time.Second); !isSynced("south"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the south is unsynced, though the laptop has all of its live rows")
		}
	}
}

// The founder hears of an empty east from a file for the north, and then has a file for its own holdings from the lead who opened it.
func TestBugAFileForHoldingsLeavesAnEmptyGroupUnfetched(t *testing.T) {
	knownbug.Expect(t, "holdings-files-leave-empty-group-unmet")
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	lead, _ := c.enrol("lead", "*")
	must(0, c.hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	for _, except := range []tidewatch.Holdings{{Key: new(north.Key())}, must(c.hub.Holdings())} {
		var file bytes.Buffer
		must(0, lead.Export(t.Context(), &file, except))
		must(c.hub.Import(t.Context(), &file, 0, nil))
	}
	if _, err := c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: north.Key()}); err != nil {
		t.Errorf("the revocation is refused: %v", err)
	}
}
