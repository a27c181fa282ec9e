package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The founder has left the north. A clerk of the south is given that, and writes there before all of it has been handed over.
func TestBugAWriteDuringAHandoverLeavesTheGroupWithNoSource(t *testing.T) {
	knownbug.Expect(t, "write-spoils-handover")
	c := newHub(t, clerksTasks)
	newDir := c.newClerk("north")
	clerk, dir := c.enrol("clerk", "south")
	must(0, clerk.Close())
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	c.addNorthernBulk()
	must(0, c.hub.Close())
	c.hub = c.open(c.dir, tidewatch.Options{Follow: []string{"south"}})
	hub := must(c.hub.Status()).Addrs[0]

	clerk = c.halfFill(dir)
	wantAnswer(t, clerk)
	must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	must(0, clerk.Close())
	clerk = c.open(dir, tidewatch.Options{Peers: []string{hub}})
	wantAnswer(t, clerk)
	eventually(t, "all of the north has come", func() bool {
		return must(clerk.Status()).Position > must(c.hub.Status()).Position
	})

	wantAnswer(t, c.open(newDir, tidewatch.Options{Peers: []string{hub, must(clerk.Status()).Addrs[0]}}))
}
