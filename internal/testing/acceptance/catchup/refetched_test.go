package catchup_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A policy change that has not seen the south's last write bars it, after the laptop has dropped the south. No peer offers that write again.
func TestADroppedGroupWhoseLastWriteIsBarredIsSyncedAgain(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	keeper, _ := c.Enrol("lead", "*")
	must(0, c.Hub.Pause())
	Link(laptop, keeper)
	Await(t, laptop, must(AddTask(t, keeper, "south", "barred")))
	laptop = OnlyNorth(c, laptop, dir, keeper)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(c.Hub.Do(t.Context(), tidewatch.Action{Schema: `DROP POLICY manage ON tasks`}))
	Carry(t, c.Hub, keeper)

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	Link(laptop, keeper)
	isSynced := func(group string) bool { return !slices.Contains(TasksOf(t, laptop).UnsyncedGroups, group) }
	Eventually(t, "the north is synced", func() bool { return TasksOf(t, laptop).Synced && isSynced("north") })
	for until := time.Now().Add(10 * time.Second); !isSynced("south"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the south is unsynced, though the laptop has all of its live rows")
		}
	}
}

// The founder hears of an empty east from a file for the north, and then has a file for its own holdings from the lead who opened it.
func TestAFileForHoldingsFetchesAnEmptyGroup(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	rover := grantInEveryGroup(c)
	lead, _ := c.Enrol("lead", "*")
	must(0, c.Hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	for _, except := range []tidewatch.Holdings{{Key: new(north.Key())}, must(c.Hub.Holdings())} {
		var file bytes.Buffer
		must(0, lead.Export(t.Context(), &file, except))
		must(c.Hub.Import(t.Context(), &file, 0, nil))
	}
	if _, err := c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: rover, KeepAll: true}); err != nil {
		t.Errorf("the revocation is refused: %v", err)
	}
}

// grantInEveryGroup makes a key that could write anywhere, so that its revoker must have the whole of every group.
func grantInEveryGroup(c *County) tidewatch.Key {
	key := must(tidewatch.DeviceKey(c.T.TempDir()))
	c.Grant(key, "volunteer", "*")
	return key
}
