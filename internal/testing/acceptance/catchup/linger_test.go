package catchup_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// absentFollower enrols a member of both groups, and closes it. The function starts it again, off the network.
func absentFollower(c *County) (start func() *tidewatch.DB) {
	db, dir := c.Enrol("lead", "*")
	must(0, db.Close())
	return func() *tidewatch.DB { return c.Open(dir, tidewatch.Options{Offline: true}) }
}

func awaitAck(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	Eventually(t, "the write is acknowledged", func() bool { return must(db.Status()).Unacknowledged == 0 })
}

func awaitHandover(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	var state tidewatch.SyncState
	Eventually(t, "the sync is done", func() bool {
		state = must(db.CheckSync(t.Context(), state.Since))
		return state.Done
	})
}

// Each has taken the other's write in the south, so neither has one that is unacknowledged.
func TestTwoDevicesThatHaveLeftAGroupHandItsWritesToAFollower(t *testing.T) {
	fakeclock.Test(t, testTwoDevicesThatHaveLeftAGroupHandItsWritesToAFollower)
}

func testTwoDevicesThatHaveLeftAGroupHandItsWritesToAFollower(t *testing.T) {
	c := NewCounty(t)
	startFollower := absentFollower(c)
	a, aDir := c.Enrol("lead", "*")
	b, bDir := c.Enrol("lead", "*")
	must(0, c.Hub.Close())
	Link(a, b)
	writes := []op.ID{*must(AddTask(t, a, "south", "a")).Op, *must(AddTask(t, b, "south", "b")).Op}
	awaitAck(t, a)
	awaitAck(t, b)
	a = OnlyNorth(c, a, aDir)
	b = OnlyNorth(c, b, bDir, a)

	follower := startFollower()
	Link(a, follower)
	Link(b, follower)
	for _, write := range writes {
		AwaitOpWithin(t, 30*time.Second, follower, write)
	}
}

// The writer is gone for good, and has been told that the relay has its write.
func TestANarrowedDeviceHandsOnWhatItAcknowledgedAsAFollower(t *testing.T) {
	c := NewCounty(t)
	startFollower := absentFollower(c)
	writer, _ := c.Enrol("volunteer", "south")
	relay, dir := c.Enrol("lead", "*")
	must(0, c.Hub.Close())
	Link(writer, relay)
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	awaitAck(t, writer)
	must(0, writer.Close())

	follower := startFollower()
	relay = OnlyNorth(c, relay, dir, follower)
	AwaitOpWithin(t, 30*time.Second, follower, write)
	WantRows(t, `[["north" 1]]`, TasksOf(t, relay))
}

func TestANarrowedDeviceSendsAgainWhatARestoredPeerHadAcknowledged(t *testing.T) {
	fakeclock.Test(t, testANarrowedDeviceSendsAgainWhatARestoredPeerHadAcknowledged)
}

func testANarrowedDeviceSendsAgainWhatARestoredPeerHadAcknowledged(t *testing.T) {
	c := NewCounty(t)
	peer, peerDir := c.Enrol("lead", "*")
	phone, dir := c.Enrol("lead", "*")
	must(0, c.Hub.Close())
	must(0, peer.Close())
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, CopyUnnoticed(backup, peerDir))
	peer = c.Open(peerDir, tidewatch.Options{Offline: true})
	Link(phone, peer)
	write := *must(AddTask(t, phone, "south", "evacuate")).Op
	awaitAck(t, phone)
	must(0, peer.Close())

	peer = c.Open(backup, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	phone = OnlyNorth(c, phone, dir, peer)
	awaitHandover(t, phone)
	must(0, phone.Close())
	AwaitOpWithin(t, 30*time.Second, peer, write)
}

// The laptop syncs the south only to hand over a write, and lacks the hub's latest there.
func TestADeviceThatLingersInAGroupVouchesForNothingThere(t *testing.T) {
	c := NewCounty(t)
	startFollower := absentFollower(c)
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Pause())
	write := *must(AddTask(t, laptop, "south", "unsent")).Op
	must(AddTask(t, c.Hub, "south", "latest"))
	must(0, c.Hub.Close())

	follower := startFollower()
	OnlyNorth(c, laptop, dir, follower)
	Eventually(t, "the follower has the write, and is synced in the north", func() bool {
		rows := TasksOf(t, follower)
		if !slices.Contains(rows.UnsyncedGroups, "south") {
			t.Fatal("the south is said to be synced")
		}
		return IsShown(follower.Op(t.Context(), write)) && !slices.Contains(rows.UnsyncedGroups, "north")
	})
}

// The hub will never take the thief's write, and the laptop does not know at first that it is cancelled.
func TestAHandoverEndsThoughWhatWasHeldIsCancelled(t *testing.T) {
	c := NewCounty(t)
	thief, _ := c.Enrol("volunteer", "south")
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Pause())
	must(0, thief.Pause())
	must(thief.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`))
	Carry(t, thief, laptop)
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))

	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	awaitHandover(t, laptop)
	round := 0
	Eventually(t, "the laptop takes no more of the south", func() bool {
		round++
		south := *must(AddTask(t, c.Hub, "south", fmt.Sprint(round))).Op
		awaitOp(t, laptop, *must(AddTask(t, c.Hub, "north", fmt.Sprint(round))).Op)
		return second(laptop.Op(t.Context(), south)) != nil
	})
}

// The hub has a backlog in the south, behind which the north's writes would wait.
func TestAHandoverFetchesNothingOfTheGroupThatWasLeft(t *testing.T) {
	c := NewCounty(t)
	startFollower := absentFollower(c)
	laptop, dir := c.Enrol("lead", "*")
	held := *must(AddTask(t, c.Hub, "south", "held")).Op
	awaitOp(t, laptop, held)
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	backlog := *must(AddTask(t, c.Hub, "south", "backlog")).Op

	follower := startFollower()
	Link(laptop, follower)
	AwaitOpWithin(t, 30*time.Second, follower, held)
	awaitOp(t, laptop, *must(AddTask(t, c.Hub, "north", "urgent")).Op)
	if second(laptop.Op(t.Context(), backlog)) == nil {
		t.Fatal("the laptop has fetched the south's backlog")
	}
}

// The hub's write in the north comes after its backlog in the south, where the laptop has yet to send a write.
// There are several rounds, since the hub could acknowledge that write before the laptop has pulled anything.
func TestAnUnsentWriteFetchesNothingOfTheGroupThatWasLeft(t *testing.T) {
	c := NewCounty(t)
	for round := range 5 {
		laptop, dir := c.Enrol("lead", "*")
		must(0, laptop.Pause())
		must(AddTask(t, laptop, "south", fmt.Sprint("unsent", round)))
		backlog := *must(AddTask(t, c.Hub, "south", fmt.Sprint("backlog", round))).Op
		urgent := *must(AddTask(t, c.Hub, "north", fmt.Sprint("urgent", round))).Op

		laptop = OnlyNorth(c, laptop, dir, c.Hub)
		awaitOp(t, laptop, urgent)
		if second(laptop.Op(t.Context(), backlog)) == nil {
			t.Fatal("the north's write has waited behind the south's backlog")
		}
	}
}

// Only the south's own operations can tell the phone that its write counts again.
func TestACancelledWriteInAGroupThatWasLeftIsSentOnceItIsRevived(t *testing.T) {
	fakeclock.Test(t, testACancelledWriteInAGroupThatWasLeftIsSentOnceItIsRevived)
}

func testACancelledWriteInAGroupThatWasLeftIsSentOnceItIsRevived(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "volunteer", "north")
	coordinator, _ := c.Enrol("coordinator", "south")
	must(0, phone.Pause())
	write := *must(phone.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	revocation := *must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true})).Op

	phone = OnlyNorth(c, phone, dir, c.Hub)
	AwaitOpWithin(t, 30*time.Second, phone, revocation)
	awaitHandover(t, phone)
	must(coordinator.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	AwaitOpWithin(t, 30*time.Second, c.Hub, write)
}
