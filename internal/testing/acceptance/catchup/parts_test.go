package catchup_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// The hub's damage takes the only row of the south, and the hub knows that.
func TestANewMemberDoesNotTakeAGroupThatItsHubHasLostForEmpty(t *testing.T) {
	fakeclock.Test(t, testANewMemberDoesNotTakeAGroupThatItsHubHasLostForEmpty)
}

func testANewMemberDoesNotTakeAGroupThatItsHubHasLostForEmpty(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	must(0, importInto(c, southDir, exportOf(t, c.Hub)))
	south := c.Open(southDir, tidewatch.Options{Offline: true})
	must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, ?)`, decaying))
	Carry(t, south, c.Hub)
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// One owner goes on from half of the north. The device that imports its export has accepted nothing.
func TestAPartThatWasAcceptedIsNotExportedAsWhole(t *testing.T) {
	fakeclock.Test(t, testAPartThatWasAcceptedIsNotExportedAsWhole)
}

func testAPartThatWasAcceptedIsNotExportedAsWhole(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	wantCutShort(t, importInto(c, halfDir, file[:len(file)/2]))
	half := c.Open(halfDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	wantAnswer(t, half)

	must(0, importInto(c, newDir, exportOf(t, half)))
	wantAllOrNoAnswer(t, c.Open(newDir, tidewatch.Options{Offline: true}), limit.CatchUpPatience)
}
