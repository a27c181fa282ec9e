package catchup_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests are of when the repair of a hub's log may end.

// The south trades by files, and the hub's log is damaged among its rows. The hub's only peer is of the north.
func TestAHubsRepairDoesNotEndWithoutAGroupThatItHasLost(t *testing.T) {
	fakeclock.Test(t, testAHubsRepairDoesNotEndWithoutAGroupThatItHasLost)
}

func testAHubsRepairDoesNotEndWithoutAGroupThatItHasLost(t *testing.T) {
	wantRepairToAwaitSouth(t, false, "before", decaying, "after")
}

// No salvaged operation lacks a parent then.
func TestAHubsRepairDoesNotEndWithoutTheLastOperationsOfAGroup(t *testing.T) {
	fakeclock.Test(t, testAHubsRepairDoesNotEndWithoutTheLastOperationsOfAGroup)
}

func testAHubsRepairDoesNotEndWithoutTheLastOperationsOfAGroup(t *testing.T) {
	wantRepairToAwaitSouth(t, false, "first", "before", decaying)
}

// No index names what is lost, as after a crash, and new work of the north gives the log its old length.
func TestAHubsRepairDoesNotTakeNewOperationsForLostOnes(t *testing.T) {
	fakeclock.Test(t, testAHubsRepairDoesNotTakeNewOperationsForLostOnes)
}

func testAHubsRepairDoesNotTakeNewOperationsForLostOnes(t *testing.T) {
	wantRepairToAwaitSouth(t, true, "first", "before", decaying)
}

func wantRepairToAwaitSouth(t *testing.T, isUnindexed bool, tasks ...string) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	must(0, importInto(c, southDir, exportOf(t, c.Hub)))
	south := c.Open(southDir, tidewatch.Options{Offline: true})
	for id, body := range tasks {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		Carry(t, south, c.Hub)
	}
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
	if isUnindexed {
		must(0, os.Remove(filepath.Join(c.Dir, "ops.checkpoint")))
		for id := range tasks {
			must(north.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, 'new')`, id))
		}
	}

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.Hub)
	newcomer := c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantNoAnswer(t, newcomer, 3*limit.CatchUpPatience)
	WantCode(t, tidewatch.ErrCatchingUp, c.Hub.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	if second(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), KeepAll: true})) == nil {
		t.Fatal("it revokes a key whose work it has lost")
	}

	Carry(t, south, c.Hub)
	wantAnswer(t, newcomer)
	WantRows(t, `[["south" 3]]`, TasksOf(t, newcomer))
	Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
}

// loseSouthsTail brings the hub three rows of the south by file, closes it, and damages the last.
func loseSouthsTail(c *County, t *testing.T, southDir string) {
	must(0, importInto(c, southDir, exportOf(t, c.Hub)))
	south := c.Open(southDir, tidewatch.Options{Offline: true})
	for id, body := range []string{"first", "before", decaying} {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		Carry(t, south, c.Hub)
	}
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
}

// The member has been off since before all three rows, so it has less than the hub has kept.
func TestAStaleMemberDoesNotEndAHubsRepair(t *testing.T) {
	fakeclock.Test(t, testAStaleMemberDoesNotEndAHubsRepair)
}

func testAStaleMemberDoesNotEndAHubsRepair(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	stale, staleDir := c.Enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	loseSouthsTail(c, t, southDir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	c.Open(staleDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// No list offers the lost operation, so the hub has to ask the member for it.
func TestAHubsRepairEndsThoughALostOperationOfAGroupIsCancelled(t *testing.T) {
	repairWithoutACancelledOperation(t, func(string) {})
}

// Only the beginning of its id is known, so it cannot be asked for.
func TestAHubsRepairEndsThoughItCannotNameACancelledOperation(t *testing.T) {
	repairWithoutACancelledOperation(t, loseIndex)
}

// loseIndex leaves a log as a crash before its first checkpoint would.
func loseIndex(dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "ops.*"))) {
		if name := filepath.Base(path); name != "ops.log" {
			must(0, os.Remove(path))
		}
	}
}

func repairWithoutACancelledOperation(t *testing.T, alsoDamage func(dir string)) {
	c := newHub(t, clerksTasks)
	thiefDir := newClerk(c, "south")
	member, _ := c.Enrol("clerk", "south")
	must(0, importInto(c, thiefDir, exportOf(t, c.Hub)))
	thief := c.Open(thiefDir, tidewatch.Options{Offline: true})
	Await(t, c.Hub, must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'honest')`)))
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	must(thief.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 2, ?)`, decaying))
	Carry(t, thief, c.Hub)
	Carry(t, thief, member)
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
	alsoDamage(c.Dir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(member.Status()).Addrs})
	Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
}

// The hub follows only the north for one run, which can bring back nothing of the south.
func TestANarrowedRunDoesNotEndTheRepairOfAnotherGroup(t *testing.T) {
	fakeclock.Test(t, testANarrowedRunDoesNotEndTheRepairOfAnotherGroup)
}

func testANarrowedRunDoesNotEndTheRepairOfAnotherGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	loseSouthsTail(c, t, southDir)

	peers := must(north.Status()).Addrs
	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: peers, Follow: []string{"north"}})
	wantAnswer(t, c.Hub)
	Eventually(t, "the north is synced", func() bool { return must(c.Hub.Status()).Synced })
	must(0, c.Hub.Close())

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: peers})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// The linked member is of the north, so nobody brings back the south's last row.
func TestAHubThatKnowsOfALossInOneGroupIsNotSynced(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir := newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	loseSouthsTail(c, t, southDir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.Hub)
	Eventually(t, "only the south is unsynced", func() bool { return len(TasksOf(t, c.Hub).UnsyncedGroups) == 1 })
	if TasksOf(t, c.Hub).Synced || must(c.Hub.Status()).Synced {
		t.Error("it says that it is synced")
	}
	c.Open(BackUp(t, southDir), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "it is synced once the row is back", func() bool { return must(c.Hub.Status()).Synced })
}
