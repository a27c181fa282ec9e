package tidewatch_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// loseSouthsTail brings the hub three rows of the south by file, closes it, and damages the last.
func (c *county) loseSouthsTail(t *testing.T, southDir string) {
	must(0, c.importInto(southDir, exportOf(t, c.hub)))
	south := c.open(southDir, tidewatch.Options{Offline: true})
	for id, body := range []string{"first", "before", decaying} {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		carry(t, south, c.hub)
	}
	must(0, c.hub.Close())
	decay(c.dir, decaying)
	must(0, os.Remove(filepath.Join(c.dir, "tables.db"))) // so that the start reads the whole log
}

// The member has been off since before all three rows, so it has less than the hub has kept.
func TestBugAStaleMemberEndsAHubsRepair(t *testing.T) {
	knownbug.Expect(t, "stale-member-ends-hub-repair")
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	stale, staleDir := c.enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	c.loseSouthsTail(t, southDir)

	c.hub = c.open(c.dir, tidewatch.Options{})
	c.open(staleDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// The hub follows only the north for one run, which can bring back nothing of the south.
func TestBugANarrowedRunEndsTheRepairOfAnotherGroup(t *testing.T) {
	knownbug.Expect(t, "narrowed-repair-loses-groups-tail")
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	north, _ := c.enrol("clerk", "north")
	c.loseSouthsTail(t, southDir)

	peers := must(north.Status()).Addrs
	c.hub = c.open(c.dir, tidewatch.Options{Peers: peers, Follow: []string{"north"}})
	wantAnswer(t, c.hub)
	eventually(t, "the north is synced", func() bool { return must(c.hub.Status()).Synced })
	must(0, c.hub.Close())

	c.hub = c.open(c.dir, tidewatch.Options{Peers: peers})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}
