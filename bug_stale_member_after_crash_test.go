package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAStaleMemberEndsTheRepairOfAHubThatHasLostItsIndex(t *testing.T) {
	knownbug.Expect(t, "stale-member-ends-unnamed-repair")
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	stale, staleDir := c.enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	c.loseSouthsTail(t, southDir)
	loseIndex(c.dir)

	c.hub = c.open(c.dir, tidewatch.Options{})
	c.open(staleDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}
