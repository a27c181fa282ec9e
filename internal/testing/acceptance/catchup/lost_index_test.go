package catchup_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func TestAStaleMemberDoesNotEndTheRepairOfAHubThatHasLostItsIndex(t *testing.T) {
	fakeclock.Test(t, testAStaleMemberDoesNotEndTheRepairOfAHubThatHasLostItsIndex)
}

func testAStaleMemberDoesNotEndTheRepairOfAHubThatHasLostItsIndex(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	stale, staleDir := c.Enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	loseSouthsTail(c, t, southDir)
	loseIndex(c.Dir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	c.Open(staleDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}
