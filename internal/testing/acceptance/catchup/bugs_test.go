package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugASnapshotAnswersWithoutItsOwnWrite(t *testing.T) {
	knownbug.Expect(t, "rollback-unnoticed")
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, phone.Close())
	snapshot := BackUp(t, dir)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	awaitOp(t, c.Hub, addNote(t, phone, 1, "saved"))
	must(0, errors.Join(phone.Close(), c.Hub.Close()))
	wantNoAnswer(t, c.Open(snapshot, tidewatch.Options{}), time.Minute)
}

// The first caller left before the hub enrolled the phone that has its write.
func TestBugARestoredHubDoesNotWaitForAPeerOfWhichNobodyHasATrace(t *testing.T) {
	knownbug.Expect(t, "untraced-keeper-goes-unasked")
	c := newHub(t, clerksNotes)
	stale, _ := c.Enrol("clerk", "*")
	must(0, stale.Pause())
	keeper, _ := c.Enrol("clerk", "*")
	awaitOp(t, keeper, addNote(t, c.Hub, 1, "saved"))
	must(0, errors.Join(keeper.Close(), c.Hub.Close()))
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{})
	Link(stale, hub)
	wantNoAnswer(t, hub, time.Minute)
}
