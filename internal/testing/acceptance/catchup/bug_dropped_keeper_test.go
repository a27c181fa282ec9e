package catchup_test

import (
	"context"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAKeeperThatHasDroppedAGroupHoldsACopy(t *testing.T) {
	knownbug.Expect(t, "dropped-keeper-holds-copy")
	c := newHub(t, sheltersAndTasks)
	newClerk(c, "north")
	dir := newClerk(c, "south")
	laptop, laptopDir := c.Enrol("lead", "*")
	phone := c.Open(dir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
	wantAnswer(t, phone)
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 'a', NULL)`)))
	awaitAck(t, phone)
	must(0, phone.Close())
	laptop = OnlyNorth(c, laptop, laptopDir, c.Hub)
	Eventually(t, "the south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })

	phone = c.Open(BackUp(t, dir), tidewatch.Options{Copied: true, Peers: must(c.Hub.Status()).Addrs})
	Link(laptop, phone)
	brief, cancel := context.WithTimeout(t.Context(), 4*limit.CatchUpPatience)
	defer cancel()
	if phone.Ready(brief) != nil {
		t.Errorf("every peer is up, and yet: %v", phone.CatchingUp())
	}
}
