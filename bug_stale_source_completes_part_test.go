package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A member of the north was filled before the bulk was written, and has been switched off since.
func TestBugAHalfFilledDiskTakesAStaleMemberForItsSource(t *testing.T) {
	knownbug.Expect(t, "stale-source-completes-part")
	c := newHub(t, clerksTasks)
	halfDir := c.newClerk("north")
	stale, staleDir := c.enrol("clerk", "north")
	must(0, stale.Close())
	c.addNorthernBulk()
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())

	stale = c.open(staleDir, tidewatch.Options{})
	phone := c.open(halfDir, tidewatch.Options{Peers: must(stale.Status()).Addrs})
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
}
