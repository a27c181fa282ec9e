package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The hub comes back with only its key. A phone that is out of date links first, and the one with the hub's write is away.
func TestBugARestoredHubGoesByItsFirstCaller(t *testing.T) {
	knownbug.Expect(t, "restored-hub-goes-by-first-caller")
	c := newHub(t, clerksNotes)
	keeper, _ := c.Enrol("clerk", "*")
	stale, _ := c.Enrol("clerk", "*")
	must(0, stale.Pause())
	awaitOp(t, keeper, addNote(t, c.Hub, 1, "saved"))
	must(0, errors.Join(keeper.Close(), c.Hub.Close()))
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{})
	Link(stale, hub)
	wantNoAnswer(t, hub, time.Minute)
}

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

func TestBugAWaitingCopyCallsLiveWhatItHasCancelled(t *testing.T) {
	knownbug.Expect(t, "explain-answers-from-old-copy")
	c := newHub(t, clerksNotes)
	thief, _ := c.Enrol("clerk", "*")
	stolen := addNote(t, thief, 1, "stolen")
	awaitOp(t, c.Hub, stolen)
	must(0, errors.Join(thief.Close(), c.Hub.Close()))
	backup := BackUp(t, c.Dir)
	must(OpenOffline(t, c.Dir).Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	restored := c.Open(backup, tidewatch.Options{Offline: true, Copied: true})
	WantCode(t, tidewatch.ErrCatchingUp, second(restored.Op(t.Context(), stolen)))
}

func TestBugFollowersThatHaveAllLeftAGroupOnceNeverSyncItAgain(t *testing.T) {
	knownbug.Expect(t, "narrowed-followers-never-refill")
	c := newHub(t, clerksTasks)
	newClerk(c, "north", "south")
	other, otherDir := c.Enrol("clerk", "*")
	must(0, errors.Join(OnlyNorth(c, c.Hub, c.Dir).Close(), OnlyNorth(c, other, otherDir).Close()))
	hub := c.Open(c.Dir, tidewatch.Options{})
	Link(c.Open(otherDir, tidewatch.Options{}), hub)
	Eventually(t, "the root is synced", func() bool { return must(hub.Status()).Synced })
	Within(t, 10*time.Second, "the south is synced", func() bool { return len(TasksOf(t, hub).UnsyncedGroups) == 0 })
}

func TestBugAGroupWithNoMemberStopsARestoredHubsWritesElsewhere(t *testing.T) {
	knownbug.Expect(t, "retired-group-stops-restored-hub")
	c := newHub(t, clerksTasks)
	south, _ := c.Enrol("clerk", "south")
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), KeepNone: true}))
	north, _ := c.Enrol("clerk", "north")
	must(0, errors.Join(south.Close(), c.Hub.Close()))
	hub := c.Open(c.Dir, tidewatch.Options{Copied: true, Peers: must(north.Status()).Addrs})
	wantAnswer(t, hub)
	if _, err := hub.Exec(t.Context(), `DELETE FROM tasks WHERE org = 'north'`); err != nil {
		t.Error(err)
	}
}

// The phone's write went through the relay to the hub, which is away. The phone and the relay are both restored, and a stale member links.
func TestBugACopyGoesByARelayThatWaitsItself(t *testing.T) {
	knownbug.Expect(t, "copy-goes-by-waiting-relay")
	c := newHub(t, clerksNotes)
	dir := newClerk(c, "*")
	relay, relayDir := c.Enrol("clerk", "*")
	stale, _ := c.Enrol("clerk", "*")
	other, _ := c.Enrol("clerk", "*")
	throughRelay := func(dir string, isCopied bool) *tidewatch.DB {
		return c.Open(dir, tidewatch.Options{Peers: must(relay.Status()).Addrs, Copied: isCopied})
	}
	phone := throughRelay(dir, false)
	wantAnswer(t, phone)
	awaitOp(t, stale, addNote(t, phone, 1, "earlier"))
	must(0, errors.Join(phone.Close(), relay.Close(), stale.Pause(), other.Pause()))
	oldPhone, oldRelay := BackUp(t, dir), BackUp(t, relayDir)
	relay = c.Open(relayDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	phone = throughRelay(dir, false)
	wantAnswer(t, phone)
	awaitOp(t, c.Hub, addNote(t, phone, 2, "saved"))
	must(0, errors.Join(phone.Close(), relay.Close(), c.Hub.Close()))

	relay = c.Open(oldRelay, tidewatch.Options{Copied: true})
	phone = throughRelay(oldPhone, true)
	Link(stale, phone)
	Link(other, phone)
	wantNoAnswer(t, phone, time.Minute)
}
