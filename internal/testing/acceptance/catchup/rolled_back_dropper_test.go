package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The phone's later write reaches the laptop through a relay, so the laptop has no later note of the phone's progress.
func TestARolledBackDiskWaitsForTheWriteThatItsPeerHasDropped(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	newClerk(c, "north")
	dir, relayDir := newClerk(c, "south"), newClerk(c, "south")
	laptop, laptopDir := c.Enrol("lead", "*")
	open := func(dir string, peer *tidewatch.DB) *tidewatch.DB {
		db := c.Open(dir, tidewatch.Options{Peers: must(peer.Status()).Addrs})
		Eventually(t, "the device is synced", func() bool { return must(db.Status()).Synced })
		return db
	}
	relay := open(relayDir, laptop)
	must(0, errors.Join(open(dir, laptop).Close(), c.Hub.Pause(), laptop.Pause()))
	snapshot, phone := BackUp(t, dir), open(dir, relay)
	write := must(phone.Exec(ctx, `INSERT INTO tasks VALUES ('south', 'later', NULL)`))
	awaitOp(t, relay, *write.Op)
	must(0, phone.Close())
	Link(relay, laptop)
	awaitOp(t, laptop, *write.Op)
	laptop = OnlyNorth(c, laptop, laptopDir, relay)
	Eventually(t, "the south is dropped", func() bool { return laptop.DropGroup(ctx, "south") == nil })
	must(0, relay.Close())

	phone = c.Open(snapshot, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
	Link(phone, c.Hub)
	// Until the laptop has spoken, nothing tells the snapshot from a restart.
	Eventually(t, "the phone has heard from the laptop", func() bool {
		for _, p := range must(phone.Status()).Peers {
			if p.Key == laptop.Key() {
				return p.CaughtUp
			}
		}
		return false
	})
	time.Sleep(limit.CatchUpPatience) // for it to act on what it has heard
	wantNoAnswer(t, phone, time.Minute)
}
