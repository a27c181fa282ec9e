package tidewatch_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The hub's damage takes the only row of the south, and the hub knows that.
func TestBugANewMemberTakesAGroupThatItsHubHasLostForEmpty(t *testing.T) {
	knownbug.Expect(t, "lost-group-passes-for-empty")
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	north, _ := c.enrol("clerk", "north")
	must(0, c.importInto(southDir, exportOf(t, c.hub)))
	south := c.open(southDir, tidewatch.Options{Offline: true})
	must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, ?)`, decaying))
	carry(t, south, c.hub)
	must(0, c.hub.Close())
	decay(c.dir, decaying)
	must(0, os.Remove(filepath.Join(c.dir, "tables.db"))) // so that the start reads the whole log

	c.hub = c.open(c.dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// One owner goes on from half of the north. The device that imports its export has accepted nothing.
func TestBugAPartThatWasAcceptedIsExportedAsWhole(t *testing.T) {
	knownbug.Expect(t, "accepted-part-exported-as-whole")
	c := newHub(t, clerksTasks)
	halfDir, newDir := c.newClerk("north"), c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(halfDir, file[:len(file)/2]))
	half := c.open(halfDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	wantAnswer(t, half)

	must(0, c.importInto(newDir, exportOf(t, half)))
	wantAllOrNoAnswer(t, c.open(newDir, tidewatch.Options{Offline: true}), limit.CatchUpPatience)
}
