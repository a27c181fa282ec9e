package tidewatch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
)

// absentFollower enrols a member of both groups, and closes it. The function starts it again, off the network.
func (c *county) absentFollower() (start func() *tidewatch.DB) {
	db, dir := c.enrol("lead", "*")
	must(0, db.Close())
	return func() *tidewatch.DB { return c.open(dir, tidewatch.Options{Offline: true}) }
}

func awaitAck(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	eventually(t, "the write is acknowledged", func() bool { return must(db.Status()).Unacknowledged == 0 })
}

func awaitHandover(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	var state tidewatch.SyncState
	eventually(t, "the sync is done", func() bool {
		state = must(db.CheckSync(t.Context(), state.Since))
		return state.Done
	})
}

// Each has taken the other's write in the south, so neither has one that is unacknowledged.
func TestTwoDevicesThatHaveLeftAGroupHandItsWritesToAFollower(t *testing.T) {
	c := newCounty(t)
	startFollower := c.absentFollower()
	a, aDir := c.enrol("lead", "*")
	b, bDir := c.enrol("lead", "*")
	must(0, c.hub.Close())
	link(a, b)
	writes := []op.ID{*must(addTask(t, a, "south", "a")).Op, *must(addTask(t, b, "south", "b")).Op}
	awaitAck(t, a)
	awaitAck(t, b)
	a = c.onlyNorth(a, aDir)
	b = c.onlyNorth(b, bDir, a)

	follower := startFollower()
	link(a, follower)
	link(b, follower)
	for _, write := range writes {
		awaitOpWithin(t, 30*time.Second, follower, write)
	}
}

// The writer is gone for good, and has been told that the relay has its write.
func TestANarrowedDeviceHandsOnWhatItAcknowledgedAsAFollower(t *testing.T) {
	c := newCounty(t)
	startFollower := c.absentFollower()
	writer, _ := c.enrol("volunteer", "south")
	relay, dir := c.enrol("lead", "*")
	must(0, c.hub.Close())
	link(writer, relay)
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	awaitAck(t, writer)
	must(0, writer.Close())

	follower := startFollower()
	relay = c.onlyNorth(relay, dir, follower)
	awaitOpWithin(t, 30*time.Second, follower, write)
	wantRows(t, `[["north" 1]]`, tasksOf(t, relay))
}

func TestANarrowedDeviceSendsAgainWhatARestoredPeerHadAcknowledged(t *testing.T) {
	c := newCounty(t)
	peer, peerDir := c.enrol("lead", "*")
	phone, dir := c.enrol("lead", "*")
	must(0, c.hub.Close())
	must(0, peer.Close())
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(peerDir)))
	peer = c.open(peerDir, tidewatch.Options{Offline: true})
	link(phone, peer)
	write := *must(addTask(t, phone, "south", "evacuate")).Op
	awaitAck(t, phone)
	must(0, peer.Close())

	peer = c.open(backup, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	phone = c.onlyNorth(phone, dir, peer)
	awaitHandover(t, phone)
	must(0, phone.Close())
	awaitOpWithin(t, 30*time.Second, peer, write)
}

// The laptop syncs the south only to hand over a write, and lacks the hub's latest there.
func TestADeviceThatLingersInAGroupVouchesForNothingThere(t *testing.T) {
	c := newCounty(t)
	startFollower := c.absentFollower()
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Pause())
	write := *must(addTask(t, laptop, "south", "unsent")).Op
	must(addTask(t, c.hub, "south", "latest"))
	must(0, c.hub.Close())

	follower := startFollower()
	c.onlyNorth(laptop, dir, follower)
	eventually(t, "the follower has the write, and is synced in the north", func() bool {
		rows := tasksOf(t, follower)
		if !slices.Contains(rows.UnsyncedGroups, "south") {
			t.Fatal("the south is said to be synced")
		}
		return second(follower.Op(t.Context(), write)) == nil && !slices.Contains(rows.UnsyncedGroups, "north")
	})
}

// The hub will never take the thief's write, and the laptop does not know at first that it is cancelled.
func TestAHandoverEndsThoughWhatWasHeldIsCancelled(t *testing.T) {
	c := newCounty(t)
	thief, _ := c.enrol("volunteer", "south")
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Pause())
	must(0, thief.Pause())
	must(thief.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`))
	carry(t, thief, laptop)
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key()}))

	laptop = c.onlyNorth(laptop, dir, c.hub)
	awaitHandover(t, laptop)
	round := 0
	eventually(t, "the laptop takes no more of the south", func() bool {
		round++
		south := *must(addTask(t, c.hub, "south", fmt.Sprint(round))).Op
		awaitOp(t, laptop, *must(addTask(t, c.hub, "north", fmt.Sprint(round))).Op)
		return second(laptop.Op(t.Context(), south)) != nil
	})
}

// The hub has a backlog in the south, behind which the north's writes would wait.
func TestAHandoverFetchesNothingOfTheGroupThatWasLeft(t *testing.T) {
	c := newCounty(t)
	startFollower := c.absentFollower()
	laptop, dir := c.enrol("lead", "*")
	held := *must(addTask(t, c.hub, "south", "held")).Op
	awaitOp(t, laptop, held)
	laptop = c.onlyNorth(laptop, dir, c.hub)
	backlog := *must(addTask(t, c.hub, "south", "backlog")).Op

	follower := startFollower()
	link(laptop, follower)
	awaitOpWithin(t, 30*time.Second, follower, held)
	awaitOp(t, laptop, *must(addTask(t, c.hub, "north", "urgent")).Op)
	if second(laptop.Op(t.Context(), backlog)) == nil {
		t.Fatal("the laptop has fetched the south's backlog")
	}
}

// The hub's write in the north comes after its backlog in the south, where the laptop has yet to send a write.
// There are several rounds, since the hub could acknowledge that write before the laptop has pulled anything.
func TestAnUnsentWriteFetchesNothingOfTheGroupThatWasLeft(t *testing.T) {
	c := newCounty(t)
	for round := range 5 {
		laptop, dir := c.enrol("lead", "*")
		must(0, laptop.Pause())
		must(addTask(t, laptop, "south", fmt.Sprint("unsent", round)))
		backlog := *must(addTask(t, c.hub, "south", fmt.Sprint("backlog", round))).Op
		urgent := *must(addTask(t, c.hub, "north", fmt.Sprint("urgent", round))).Op

		laptop = c.onlyNorth(laptop, dir, c.hub)
		awaitOp(t, laptop, urgent)
		if second(laptop.Op(t.Context(), backlog)) == nil {
			t.Fatal("the north's write has waited behind the south's backlog")
		}
	}
}

// Only the south's own operations can tell the phone that its write counts again.
func TestACancelledWriteInAGroupThatWasLeftIsSentOnceItIsRevived(t *testing.T) {
	c := newCounty(t)
	phone, dir := c.enrol("volunteer", "south")
	c.grant(phone.Key(), "volunteer", "north")
	coordinator, _ := c.enrol("coordinator", "south")
	must(0, phone.Pause())
	write := *must(phone.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	revocation := *must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()})).Op

	phone = c.onlyNorth(phone, dir, c.hub)
	awaitOpWithin(t, 30*time.Second, phone, revocation)
	awaitHandover(t, phone)
	must(coordinator.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	awaitOpWithin(t, 30*time.Second, c.hub, write)
}
