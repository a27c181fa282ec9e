package catchup_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A member of the north was filled before the bulk was written, and has been switched off since.
func TestAHalfFilledDiskDoesNotTakeAStaleMemberForItsSource(t *testing.T) {
	fakeclock.Test(t, testAHalfFilledDiskDoesNotTakeAStaleMemberForItsSource)
}

func testAHalfFilledDiskDoesNotTakeAStaleMemberForItsSource(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir := newClerk(c, "north")
	stale, staleDir := c.Enrol("clerk", "north")
	must(0, stale.Close())
	addNorthernBulk(c)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())

	stale = c.Open(staleDir, tidewatch.Options{})
	phone := c.Open(halfDir, tidewatch.Options{Peers: must(stale.Status()).Addrs})
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
}
