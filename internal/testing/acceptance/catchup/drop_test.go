package catchup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A write has reached one peer, and the hub is away. Whichever of the two leaves south last must keep it.
func TestTwoDropsDoNotDeleteEveryCopyOfAWrite(t *testing.T) {
	for _, first := range []string{"writer", "peer", "neither"} {
		fakeclock.Run(t, first, func(t *testing.T) {
			c := NewCounty(t)
			leaver, leaverDir := c.Enrol("lead", "*")
			last, lastDir := c.Enrol("lead", "*")
			must(0, c.Hub.Close())
			Link(leaver, last)
			writer := last
			if first == "writer" {
				writer = leaver
			}
			write := *must(AddTask(t, writer, "south", "evacuate")).Op
			Eventually(t, "the write is acknowledged", func() bool { return must(writer.Status()).Unacknowledged == 0 })

			leaver = OnlyNorth(c, leaver, leaverDir, last)
			if first != "neither" { // Otherwise both have the write, and each could drop it on the other's word.
				Eventually(t, "the first has dropped south", func() bool { return leaver.DropGroup(t.Context(), "south") == nil })
			}
			last = OnlyNorth(c, last, lastDir, leaver)
			Eventually(t, "they have met again", func() bool { return must(last.Status()).Synced })
			WantCode(t, tidewatch.ErrConstraint, last.DropGroup(t.Context(), "south"))
			must(last.Op(t.Context(), write))
		})
	}
}

// The hub follows south, but lacks a write that this device has acknowledged. It can get that only from this device.
func TestAGroupIsDroppedOnlyOnceAPeerHasOthersWritesToo(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	writer, _ := c.Enrol("volunteer", "south")
	must(0, laptop.Pause())
	must(0, writer.Pause())
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	Carry(t, writer, laptop)
	backup := filepath.Join(dir, "ops.backup")
	must(0, os.WriteFile(backup, nil, 0o600))

	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "the laptop is synced", func() bool { return must(laptop.Status()).Synced })
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(c.Hub.Op(t.Context(), write))
	must(os.Stat(backup))
}

// The hub confirms that it has the write, and then does not keep it.
func TestADropSetsTheDevicesOwnWritesAside(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	other, _ := c.Enrol("lead", "*")
	must(0, other.Pause())
	write := *must(AddTask(t, laptop, "south", "evacuate")).Op
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, c.Hub.Close())

	for _, path := range must(filepath.Glob(filepath.Join(dir, "dropped.*.ops"))) {
		must(other.Import(t.Context(), bytes.NewReader(must(os.ReadFile(path))), 0, nil))
	}
	if _, err := other.Op(t.Context(), write); err != nil {
		t.Fatalf("the write is gone: %v", err)
	}
}

// A proposal is signed by a key of its own, and is in the group of the grant that it revokes.
func TestASubmittedProposalIsTheDevicesOwnToLookAfter(t *testing.T) {
	for _, then := range []string{"a restart", "a repair"} {
		t.Run(then, func(t *testing.T) {
			c := NewCounty(t)
			thief := must(tidewatch.DeviceKey(t.TempDir()))
			c.Grant(thief, "volunteer", "south")
			laptop, dir := c.Enrol("lead", "*")
			awaitOp(t, laptop, *must(AddTask(t, c.Hub, "north", decaying)).Op)
			must(0, laptop.Pause())
			proposal := must(c.Hub.Propose(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief, KeepAll: true}}))
			revocation := *must(laptop.Submit(t.Context(), proposal.File)).Op
			if count := must(laptop.Status()).Unacknowledged; count != 1 {
				t.Errorf("the revocation is on this device alone, and %d operations are unacknowledged", count)
			}
			must(0, laptop.Close())

			if then == "a repair" { // With no index, only what stands alone in the log can be salvaged.
				decay(dir, decaying)
				must(0, os.Remove(filepath.Join(dir, "ops.checkpoint")))
			}
			laptop = OnlyNorth(c, laptop, dir)
			if then == "a repair" {
				Carry(t, c.Hub, laptop)
			}
			Eventually(t, "the log is whole", func() bool { return must(laptop.Status()).Reason == "" })
			WantCode(t, tidewatch.ErrConstraint, laptop.DropGroup(t.Context(), "south"))
			if count := must(laptop.Status()).Unacknowledged; count != 1 {
				t.Errorf("after %s, %d operations are unacknowledged", then, count)
			}
			Link(laptop, c.Hub)
			awaitOp(t, c.Hub, revocation)
			Eventually(t, "it is acknowledged", func() bool { return must(laptop.Status()).Unacknowledged == 0 })
		})
	}
}

// One request wrote in south. The other wrote nothing, and so rests on the last operation before it.
func TestADropForgetsNoRequestID(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	run := func(id, sql string) tidewatch.Result {
		return must(laptop.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: sql}}, RequestID: id}))
	}
	const inSouth, inNorth = `UPDATE tasks SET priority = 1 WHERE org = 'south'`, `DELETE FROM tasks WHERE org = 'north' AND id = 'later'`
	wrote := run("south", inSouth)
	run("north", inNorth)
	must(AddTask(t, laptop, "north", "later"))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Ready(t.Context()))

	if again := run("north", inNorth); again.Op != nil {
		t.Error("the retry of a request that wrote nothing ran afresh")
	}
	if again := run("south", inSouth); again.Op == nil || *again.Op != *wrote.Op {
		t.Errorf("the retry of a write in the dropped group got %+v", again)
	}
}

func TestARetryGetsItsWholeFirstAnswerAfterItsGroupIsDropped(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	write := tidewatch.Transaction{
		Statements: []tidewatch.Statement{{SQL: `UPDATE tasks SET priority = 1 WHERE org = 'south' RETURNING id`}},
		RequestID:  "south",
	}
	action := tidewatch.Action{RequestID: "both"}
	for _, group := range []string{"north", "south"} {
		action.Grants = append(action.Grants, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: group, Name: "Vera"})
	}
	answers := func() string {
		must(0, laptop.Ready(t.Context()))
		written, done := must(laptop.Write(t.Context(), write)), must(laptop.Do(t.Context(), action))
		return fmt.Sprint(written.Op, written.Results, done.Op, done.Ops)
	}
	first := answers()
	Await(t, c.Hub, must(laptop.Do(t.Context(), action)))
	Await(t, c.Hub, must(laptop.Write(t.Context(), write)))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if again := answers(); again != first {
		t.Fatalf("the retries get %s, and the first answers were %s", again, first)
	}
	must(0, laptop.Close())
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	if again := answers(); again != first {
		t.Fatalf("with the south back, the retries get %s, and the first answers were %s", again, first)
	}
}

func TestADropTakesBackItsAcknowledgements(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	away, awayDir := c.Enrol("coordinator", "south")
	key := laptop.Key()
	must(0, away.AddPeer(must(laptop.Status()).Addrs[0]))
	south, north := must(AddTask(t, c.Hub, "south", "evacuate")), must(AddTask(t, c.Hub, "north", "stay"))
	ofAway := must(AddTask(t, away, "south", "leave"))
	isNamed := func(writer *tidewatch.DB, write tidewatch.Result) bool {
		return slices.Contains(must(writer.Op(t.Context(), *write.Op)).AckedBy, key)
	}
	Eventually(t, "the laptop acknowledges the writes", func() bool {
		return isNamed(c.Hub, south) && isNamed(c.Hub, north) && isNamed(away, ofAway)
	})
	Await(t, c.Hub, ofAway)
	must(0, away.Close())

	wantOnlyNorthNamed := func(when string) {
		if isNamed(c.Hub, south) || !isNamed(c.Hub, north) {
			t.Fatalf("%s, acked_by names a peer that has deleted the write, or not one that has kept it", when)
		}
	}
	// On the laptop's next link the hub learns that its log has got shorter, and forgets all its acknowledgements until it repeats them.
	// So that link is put off, and the hub has only the drop's own word.
	laptop = OnlyNorth(c, laptop, dir)
	proxy := Proxy(t, must(c.Hub.Status()).Addrs[0], 1e9)
	must(0, errors.Join(laptop.Resume(), laptop.AddPeer(proxy.Addr().String())))
	Eventually(t, "the laptop is linked", func() bool { return len(must(laptop.Status()).Peers) > 0 })
	proxy.Close()
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	wantOnlyNorthNamed("after the drop")

	Link(laptop, c.Hub)
	later := must(AddTask(t, c.Hub, "north", "rest"))
	Eventually(t, "the laptop acknowledges on its next link", func() bool { return isNamed(c.Hub, later) })
	wantOnlyNorthNamed("on the next link")

	away = c.Open(awayDir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
	Eventually(t, "the writer that was away hears of it", func() bool { return !isNamed(away, ofAway) })

	must(0, laptop.Close())
	c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the laptop has the write again", func() bool { return isNamed(c.Hub, south) })
}

// The laptop follows the south again while it is offline. A write there would begin its chain afresh, and so fork its key.
func TestADeviceDoesNotWriteInADroppedGroupUntilItsOwnWritesAreBack(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	Await(t, c.Hub, must(AddTask(t, laptop, "south", "evacuate")))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	must(0, laptop.Ready(t.Context()))
	WantCode(t, tidewatch.ErrCatchingUp, second(AddTask(t, laptop, "south", "return")))
	grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south", Name: "Kim"}
	WantCode(t, tidewatch.ErrCatchingUp, second(laptop.Grant(t.Context(), grant)))
	must(AddTask(t, laptop, "north", "return"))

	Link(laptop, c.Hub)
	var written tidewatch.Result
	Eventually(t, "it may write in the south", func() bool {
		written, _ = AddTask(t, laptop, "south", "return")
		return written.Op != nil
	})
	Await(t, c.Hub, written)
	if forked := must(c.Hub.Status()).Forked; len(forked) > 0 {
		t.Fatalf("the keys %v have forked", forked)
	}
}

// A laptop's last write is in the south, which it then drops. Its next write must still lead back to that one.
func TestKeepingThroughAWriteKeepsEarlierWorkInAGroupThatWasDropped(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	must(AddTask(t, laptop, "north", "prepare"))
	Await(t, c.Hub, must(AddTask(t, laptop, "south", "evacuate")))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	must(0, laptop.Ready(t.Context()))
	last := must(AddTask(t, laptop, "north", "return"))
	Await(t, c.Hub, last)

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: laptop.Key(), KeepThrough: []tidewatch.ID{*last.Op}}))
	if cancelled := must(c.Hub.Status()).Cancelled; cancelled != 0 {
		t.Errorf("%d earlier operations are cancelled", cancelled)
	}
}

// A command without serve opens the folder offline, and follows every group. It must not take what it has of south for all of it.
func TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched(t *testing.T) {
	for _, how := range []string{"dropped", "left out", "dropped and restored", "dropped and met by a newcomer", "dropped and met by a newcomer twice"} {
		fakeclock.Run(t, how, func(t *testing.T) {
			fakeclock.Parallel(t)
			dir := t.TempDir()
			c := &County{T: t, Id: must(tidewatch.Init(dir, examples.FloodGroups))}
			c.Hub = c.Open(dir, tidewatch.Options{})
			lead, _ := c.Enrol("lead", "*")
			c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "south")
			must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
			Carry(t, c.Hub, lead)
			write := *must(AddTask(t, lead, "south", "first")).Op
			awaitOp(t, c.Hub, write)

			founder := OnlyNorth(c, c.Hub, dir, lead)
			if how != "left out" {
				Eventually(t, "south is dropped", func() bool { return founder.DropGroup(t.Context(), "south") == nil })
			}
			var backup bytes.Buffer
			must(0, founder.Export(t.Context(), &backup, tidewatch.Holdings{}))
			must(0, founder.Close())
			must(0, lead.Pause())
			if how == "dropped and restored" {
				key := must(os.ReadFile(filepath.Join(dir, "key")))
				dir = t.TempDir()
				must(0, os.WriteFile(filepath.Join(dir, "key"), key, 0o600))
			}
			founder = reopenWith(c, dir, &backup, strings.HasSuffix(how, "restored"))
			if strings.Contains(how, "newcomer") {
				// The newcomer is told that the south has more, and would wait for that.
				newcomer := c.Open(t.TempDir(), tidewatch.Options{Offline: true, AcceptOldDisk: true})
				must(founder.Grant(t.Context(), tidewatch.Grant{Key: newcomer.Key(), Role: "lead", Scope: "*"}))
				Carry(t, founder, newcomer)
				Link(founder, newcomer)
				awaitAllButSouth := func() {
					Eventually(t, "only the south is unsynced", func() bool {
						rows := TasksOf(t, founder)
						return isRootSynced(founder) && slices.Equal(rows.UnsyncedGroups, []string{"south"})
					})
				}
				awaitAllButSouth()
				if strings.HasSuffix(how, "twice") {
					later := *must(AddTask(t, newcomer, "south", "later")).Op
					awaitOp(t, founder, later)
					founder = OnlyNorth(c, founder, dir, newcomer)
					Eventually(t, "south is dropped again", func() bool { return founder.DropGroup(t.Context(), "south") == nil })
					must(0, founder.Close())
					founder = c.Open(dir, tidewatch.Options{Peers: must(newcomer.Status()).Addrs})
					awaitOp(t, founder, later)
					awaitAllButSouth()
				}
			}
			changes := []string{
				`ALTER TABLE tasks ADD kind AS (title ->> 'kind')`,
				`DROP POLICY manage ON tasks`,
			}
			for _, change := range changes {
				_, err := founder.Do(t.Context(), tidewatch.Action{Schema: change})
				WantCode(t, tidewatch.ErrForbidden, err)
			}

			Link(founder, lead)
			Eventually(t, "the policy is dropped", func() bool {
				_, err := founder.Do(t.Context(), tidewatch.Action{Schema: changes[1]})
				return err == nil
			})
			if rows := TasksOf(t, founder).Rows; len(rows) != 1 {
				t.Errorf("the tasks by group are %v", rows)
			}
		})
	}
}

// The hub has revoked the writer without having seen the write, so only the laptop has it, cancelled.
func TestADropSetsCancelledWorkAside(t *testing.T) { dropCancelledWork(t, false) }

// The second drop has the same last operation to set aside, and not the cancelled one.
func TestASecondDropKeepsWhatTheFirstSetAside(t *testing.T) { dropCancelledWork(t, true) }

func dropCancelledWork(t *testing.T, isDroppedTwice bool) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	writer, _ := c.Enrol("volunteer", "south")
	must(0, laptop.Pause())
	must(0, writer.Pause())
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	Carry(t, writer, laptop)
	must(c.Hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: writer.Key(), KeepAll: true}}))
	Carry(t, c.Hub, laptop)
	drop := func() {
		laptop = OnlyNorth(c, laptop, dir, c.Hub)
		Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	}
	if isDroppedTwice {
		own := *must(AddTask(t, laptop, "south", "own")).Op
		drop()
		must(0, laptop.Close())
		laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
		awaitOp(t, laptop, own)
	}
	drop()

	for _, path := range must(filepath.Glob(filepath.Join(dir, "dropped.*.ops"))) {
		must(c.Hub.Import(t.Context(), bytes.NewReader(must(os.ReadFile(path))), 0, nil))
	}
	if _, err := c.Hub.Op(t.Context(), write); err != nil {
		t.Fatalf("the write is gone: %v", err)
	}
}

// A laptop receives a write in the south, drops that group, and fetches it again after the writer's key has been stolen.
func TestARevocationByTimeKeepsWorkThatWasReceivedBeforeItsGroupWasDropped(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	phone, _ := c.Enrol("coordinator", "south")
	honest := must(AddTask(t, phone, "south", "honest"))
	Await(t, c.Hub, honest)
	Await(t, laptop, honest)
	time.Sleep(20 * time.Millisecond)
	theft := time.Now()
	time.Sleep(20 * time.Millisecond)
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Await(t, laptop, must(AddTask(t, phone, "south", "stolen")))

	effect := must(laptop.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}}))
	if effect.Cancelled != 1 || effect.Warning != "" {
		t.Errorf("one operation came after that time, and the revocation would cancel %d, with the warning %q", effect.Cancelled, effect.Warning)
	}
}

// A copy of the laptop's key has signed a longer branch in the south, which reaches the hub first.
func TestADeviceKeepsToItsOwnBranchInAGroupThatItHasDropped(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Pause())
	must(AddTask(t, laptop, "south", "common"))
	thiefDir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(thiefDir, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	thief := c.Open(thiefDir, tidewatch.Options{DB: must(laptop.Status()).DB, Offline: true, AcceptOldDisk: true})
	Carry(t, laptop, thief)
	must(0, thief.Ready(t.Context()))
	must(AddTask(t, laptop, "south", "honest"))
	for _, id := range []string{"stolen 1", "stolen 2", "stolen 3"} {
		must(AddTask(t, thief, "south", id))
	}
	Carry(t, thief, c.Hub)
	Carry(t, laptop, c.Hub)

	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, c.Hub, laptop)
	Link(laptop, c.Hub)
	Eventually(t, "south is back", func() bool { return must(laptop.Status()).Synced })
	must(0, laptop.Ready(t.Context()))
	last := *must(AddTask(t, laptop, "south", "last")).Op
	awaitOp(t, c.Hub, last)

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: laptop.Key(), KeepThrough: []tidewatch.ID{last}}))
	WantRows(t, `[["common"] ["first"] ["honest"] ["last"]]`, must(c.Hub.Query(t.Context(), `SELECT id FROM tasks WHERE org = 'south' ORDER BY id`)))
}

// The phone has a write that the hub took only after the phone's revocation, and so would not let it read.
func TestADeviceThatHasLostItsGrantDropsWhatCameAfterItsRevocation(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "volunteer", "north")
	coordinator, _ := c.Enrol("coordinator", "south")
	neighbour, _ := c.Enrol("volunteer", "south")
	must(0, phone.Pause())
	must(0, neighbour.Pause())
	late := *must(neighbour.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	Carry(t, neighbour, phone)
	revocation := *must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true})).Op
	awaitOp(t, c.Hub, revocation)
	must(0, neighbour.Resume())
	awaitOp(t, c.Hub, late)

	must(0, phone.Resume())
	awaitOp(t, phone, revocation)
	phone = OnlyNorth(c, phone, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return phone.DropGroup(t.Context(), "south") == nil })
}

func TestADropOutlastsTheLossOfTheListOfPeers(t *testing.T) {
	c := NewCounty(t)
	sam := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(sam, "coordinator", "south")
	laptop, dir := c.Enrol("lead", "*")
	Await(t, c.Hub, must(AddTask(t, laptop, "south", "evacuate")))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, errors.Join(laptop.Close(), os.Remove(filepath.Join(dir, "peers.json"))))

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	WantCode(t, tidewatch.ErrCatchingUp, second(AddTask(t, laptop, "south", "return")))
	WantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam, KeepAll: true})))
	Link(laptop, c.Hub)
	Eventually(t, "it can write", func() bool { return second(AddTask(t, laptop, "south", "return")) == nil })
}

// The south's last write is cancelled after the laptop has dropped it, so no peer offers it again.
func TestADroppedGroupIsFetchedAgainThoughItsOldHeadIsCancelled(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	volunteer, _ := c.Enrol("volunteer", "north")
	thief, _ := c.Enrol("coordinator", "south")
	stolen := must(AddTask(t, thief, "south", "stolen"))
	Await(t, c.Hub, stolen)
	Await(t, laptop, stolen)
	thiefKey := thief.Key()
	must(0, thief.Close())
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thiefKey, KeepNone: true}))

	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the laptop may revoke", func() bool {
		_, err := laptop.Revoke(t.Context(), tidewatch.Revocation{Key: volunteer.Key(), KeepAll: true})
		return err == nil
	})
}

// The founder holds the south's first task, and runs narrowed while a second settles. It then loses what it remembers of its peers.
func TestAGroupThatWasLeftOutStaysSoWithoutTheListOfPeers(t *testing.T) {
	for _, how := range []string{"removed", "restored"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			c := &County{T: t, Id: must(tidewatch.Init(dir, examples.FloodGroups))}
			c.Hub = c.Open(dir, tidewatch.Options{})
			lead, _ := c.Enrol("lead", "*")
			c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "south")
			must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
			Carry(t, c.Hub, lead)
			Await(t, c.Hub, must(AddTask(t, lead, "south", "first")))
			founder := OnlyNorth(c, c.Hub, dir, lead)
			must(AddTask(t, lead, "south", "second"))
			var backup bytes.Buffer
			must(0, founder.Export(t.Context(), &backup, tidewatch.Holdings{}))
			must(0, founder.Close())

			must(0, os.Remove(filepath.Join(dir, "peers.json")))
			if how == "restored" {
				key := must(os.ReadFile(filepath.Join(dir, "key")))
				dir = t.TempDir()
				must(0, os.WriteFile(filepath.Join(dir, "key"), key, 0o600))
			}
			founder = reopenWith(c, dir, &backup, strings.HasSuffix(how, "restored"))
			revocation := tidewatch.Revocation{Key: lead.Key(), KeepAll: true}
			_, err := founder.Revoke(t.Context(), revocation)
			WantCode(t, tidewatch.ErrForbidden, err)

			Link(founder, lead)
			Eventually(t, "the lead is revoked", func() bool {
				_, err := founder.Revoke(t.Context(), revocation)
				return err == nil
			})
			if rows := must(founder.Query(t.Context(), `SELECT 1 FROM tasks`)).Rows; len(rows) != 2 {
				t.Errorf("%d tasks are left", len(rows))
			}
		})
	}
}

// A lead of every group gets its first copy in a file from the north, and then one from the south.
func TestAFirstFileDoesNotFetchAGroupThatItsWriterLacked(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	south, _ := c.Enrol("coordinator", "south")
	Await(t, c.Hub, must(AddTask(t, south, "south", "settled")))
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	Await(t, north, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))

	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, north, lead)
	revocation := tidewatch.Revocation{Key: south.Key(), KeepAll: true}
	_, err := lead.Revoke(t.Context(), revocation)
	WantCode(t, tidewatch.ErrForbidden, err)

	Carry(t, south, lead)
	must(lead.Revoke(t.Context(), revocation))
	if rows := must(lead.Query(t.Context(), `SELECT 1 FROM tasks WHERE id = 'settled'`)).Rows; len(rows) != 1 {
		t.Error("the settled task is gone")
	}
}

// A lead of every group has had only the north. It writes in the south, and later gets a file from there.
func TestADevicesOwnWriteDoesNotFetchAGroup(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	south, _ := c.Enrol("coordinator", "south")
	Await(t, c.Hub, must(AddTask(t, south, "south", "settled")))
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	Await(t, north, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, north, lead)
	must(AddTask(t, lead, "south", "own"))
	must(0, lead.Close())

	lead = c.Open(dir, tidewatch.Options{Offline: true})
	revocation := tidewatch.Revocation{Key: south.Key(), KeepAll: true}
	_, err := lead.Revoke(t.Context(), revocation)
	WantCode(t, tidewatch.ErrForbidden, err)
	_, err = lead.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), KeepAll: true, Partial: true})
	WantCode(t, tidewatch.ErrForbidden, err)

	Carry(t, south, lead)
	must(lead.Revoke(t.Context(), revocation))
	if rows := must(lead.Query(t.Context(), `SELECT 1 FROM tasks WHERE id = 'settled'`)).Rows; len(rows) != 1 {
		t.Error("the settled task is gone")
	}
}

// The laptop drops the south with a write of its own, and follows it again from a device that has been off since before that write.
func TestAStalePeerDoesNotSyncADroppedGroup(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	stale, staleDir := c.Enrol("lead", "*")
	must(0, stale.Close())
	Await(t, c.Hub, must(AddTask(t, laptop, "south", "own")))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(0, c.Hub.Pause())

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	Link(laptop, c.Open(staleDir, tidewatch.Options{Offline: true}))
	var rows tidewatch.Rows
	Eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows = TasksOf(t, laptop)
		return isRootSynced(laptop) && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	if !slices.Contains(rows.UnsyncedGroups, "south") {
		t.Error("the south counts as synced without the laptop's own write")
	}
	if alerts := must(laptop.Status()).Alerts; len(alerts) != 1 || alerts[0].Kind != "incomplete" {
		t.Errorf("the alerts are %+v", alerts)
	}
	_, err := AddTask(t, laptop, "south", "fork")
	WantCode(t, tidewatch.ErrCatchingUp, err)

	Link(laptop, c.Hub)
	Eventually(t, "the south is synced", func() bool { return len(TasksOf(t, laptop).UnsyncedGroups) == 0 })
	must(AddTask(t, laptop, "south", "later"))
}

// The last write uses a grant that was made in the south, and a column is added after the drop. The only peer has neither grant nor write.
func TestAMissingGrantDoesNotExcuseADroppedHead(t *testing.T) {
	fakeclock.Test(t, testAMissingGrantDoesNotExcuseADroppedHead)
}

func testAMissingGrantDoesNotExcuseADroppedHead(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	stale, staleDir := c.Enrol("lead", "*")
	must(0, stale.Close())
	volunteer, _ := c.Enrol("volunteer", "south")
	write := must(volunteer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`))
	Await(t, c.Hub, write)
	Await(t, laptop, write)
	key := volunteer.Key()
	must(0, volunteer.Close())
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	Await(t, laptop, must(c.Hub.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE shelters ADD remark TEXT`})))
	must(0, laptop.Close())
	must(0, c.Hub.Pause())

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	Link(laptop, c.Open(staleDir, tidewatch.Options{Offline: true}))
	var rows tidewatch.Rows
	Eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows = TasksOf(t, laptop)
		return isRootSynced(laptop) && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	// A final source counts only from a later review, which may be a second away.
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if !slices.Contains(TasksOf(t, laptop).UnsyncedGroups, "south") {
			t.Fatal("the south counts as synced without the volunteer's write")
		}
	}

	// The volunteer's revocation comes with the grant, and shows that the write will not.
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepNone: true}))
	Link(laptop, c.Hub)
	Eventually(t, "the south is synced", func() bool { return len(TasksOf(t, laptop).UnsyncedGroups) == 0 })
}

// While the founder is away, a lead opens the east and writes there. The founder hears of that from the north, and then from the lead.
func TestANewGroupThatWasNeverFetchedCountsAsUnfollowed(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	lead, _ := c.Enrol("lead", "*")
	must(0, c.Hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(AddTask(t, lead, "east", "settled"))
	Carry(t, lead, north)
	var file bytes.Buffer
	must(0, lead.Export(t.Context(), &file, tidewatch.Holdings{Key: new(north.Key())}))
	must(c.Hub.Import(t.Context(), &file, 0, nil))

	stricter := tidewatch.Action{Schema: `DROP POLICY manage ON tasks`}
	_, err := c.Hub.Do(t.Context(), stricter)
	WantCode(t, tidewatch.ErrForbidden, err)
	_, err = c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepAll: true, Partial: true})
	WantCode(t, tidewatch.ErrForbidden, err)
	must(c.Hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: lead.Key(), KeepLive: true, Partial: true}}))

	// The west is empty, and the lead's file says so.
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "west"}))
	Carry(t, lead, c.Hub)
	must(c.Hub.Do(t.Context(), stricter))
}

// A lead's first file is the north's, and its second the founder's. It then opens a group.
func TestAHubThatFilesHaveFilledIsNotHeldUpByItsOwnEmptyGroup(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	rover := grantInEveryGroup(c)
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	Await(t, north, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, north, lead)
	Carry(t, c.Hub, lead)
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(lead.Revoke(t.Context(), tidewatch.Revocation{Key: rover, KeepAll: true}))
}

// A lead's first file is from a device that has left the south out, and its second from one that has not.
func TestAFileBringsAGroupThatTheFirstFilesWriterHadLeftOut(t *testing.T) {
	c := NewCounty(t)
	c.Enrol("coordinator", "north")
	rover := grantInEveryGroup(c)
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.Enrol("lead", "*")
	laptop = OnlyNorth(c, laptop, laptopDir, c.Hub)
	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, laptop, lead)
	revocation := tidewatch.Revocation{Key: rover, KeepAll: true}
	_, err := lead.Revoke(t.Context(), revocation)
	WantCode(t, tidewatch.ErrForbidden, err)
	Carry(t, c.Hub, lead)
	must(lead.Revoke(t.Context(), revocation))
}

// A lead has an old south from a writer that had left it out. It then imports a file that was made for the founder's holdings.
func TestAFileWhoseOperationsAreRefusedFetchesNoGroup(t *testing.T) {
	c := NewCounty(t)
	south, _ := c.Enrol("coordinator", "south")
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.Enrol("lead", "*")
	laptop = OnlyNorth(c, laptop, laptopDir)
	Await(t, c.Hub, must(AddTask(t, south, "south", "settled")))
	must(0, c.Hub.Pause())
	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, laptop, lead)

	must(AddTask(t, south, "south", "last"))
	var file bytes.Buffer
	must(0, south.Export(t.Context(), &file, must(c.Hub.Holdings())))
	if report, _ := lead.Import(t.Context(), &file, 0, nil); report.Refused == 0 {
		t.Fatalf("the import refused nothing: %+v", report)
	}
	revocation := tidewatch.Revocation{Key: south.Key(), KeepAll: true}
	_, err := lead.Revoke(t.Context(), revocation)
	WantCode(t, tidewatch.ErrForbidden, err)
	Carry(t, c.Hub, lead) // The hub lacks the last write, of which the lead has now heard.
	WantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(t.Context(), revocation)))
	Carry(t, south, lead)
	must(lead.Revoke(t.Context(), revocation))
}

// A lead has an old south. The file was made for the founder's holdings, and its one write does not build on the settled one.
func TestAFileForAnothersHoldingsFetchesNoGroup(t *testing.T) {
	c := NewCounty(t)
	south, _ := c.Enrol("coordinator", "south")
	away, _ := c.Enrol("coordinator", "south")
	must(0, away.Pause())
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.Enrol("lead", "*")
	laptop = OnlyNorth(c, laptop, laptopDir)
	Await(t, c.Hub, must(AddTask(t, south, "south", "settled")))
	must(0, c.Hub.Pause())
	lead := c.Open(dir, tidewatch.Options{Offline: true})
	Carry(t, laptop, lead)
	revocation := tidewatch.Revocation{Key: south.Key(), KeepAll: true}
	WantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(t.Context(), revocation)))

	must(AddTask(t, away, "south", "concurrent"))
	Carry(t, away, south)
	var file bytes.Buffer
	must(0, south.Export(t.Context(), &file, must(c.Hub.Holdings())))
	must(lead.Import(t.Context(), &file, 0, nil))
	if second(lead.Revoke(t.Context(), revocation)) == nil {
		t.Fatal("it revokes a key whose settled write it lacks")
	}

	// A file for its own holdings does fetch the group, though its writer lacks the lead's last write.
	must(AddTask(t, lead, "north", "unsent"))
	file.Reset()
	must(0, south.Export(t.Context(), &file, must(lead.Holdings())))
	must(lead.Import(t.Context(), &file, 0, nil))
	must(lead.Revoke(t.Context(), revocation))
}

// One owner goes on from half of the north. Neither a later run there nor a device that imports its export has accepted that.
func TestAPartThatWasAcceptedIsNotFetched(t *testing.T) {
	fakeclock.Test(t, testAPartThatWasAcceptedIsNotFetched)
}

func testAPartThatWasAcceptedIsNotFetched(t *testing.T) {
	c := NewCounty(t)
	writer, _ := c.Enrol("coordinator", "north")
	halfDir, newDir := t.TempDir(), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(halfDir)), "lead", "*")
	c.Grant(must(tidewatch.DeviceKey(newDir)), "lead", "*")
	for i := range bulkNotes {
		Await(t, c.Hub, must(AddTask(t, writer, "north", fmt.Sprint(i, strings.Repeat("x", 900)))))
	}
	file := exportOf(t, c.Hub)
	wantCutShort(t, importInto(c, halfDir, file[:len(file)/2]))
	half := c.Open(halfDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	wantAnswer(t, half)
	must(0, importInto(c, newDir, exportOf(t, half)))
	must(0, half.Close())

	revocation := tidewatch.Revocation{Key: writer.Key(), KeepAll: true}
	for dir, refusal := range map[string]tidewatch.Code{newDir: tidewatch.ErrCatchingUp, halfDir: tidewatch.ErrForbidden} {
		lead := c.Open(dir, tidewatch.Options{Offline: true})
		WantCode(t, refusal, second(lead.Revoke(t.Context(), revocation)))
		Carry(t, c.Hub, lead)
		must(lead.Revoke(t.Context(), revocation))
	}
}

// A revocation cancels the last of a member's dropped writes and keeps the first. The only peer has the revocation and neither write.
func TestARevokedHeadDoesNotExcuseTheWritesThatAreKept(t *testing.T) {
	fakeclock.Test(t, testARevokedHeadDoesNotExcuseTheWritesThatAreKept)
}

func testARevokedHeadDoesNotExcuseTheWritesThatAreKept(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	writer, _ := c.Enrol("coordinator", "south")
	stale, staleDir := c.Enrol("lead", "*")
	must(0, stale.Close())
	kept := must(AddTask(t, writer, "south", "kept"))
	last := must(AddTask(t, writer, "south", "cancelled"))
	Await(t, c.Hub, last)
	Await(t, laptop, last)
	key := writer.Key()
	must(0, writer.Close())
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepThrough: []tidewatch.ID{*kept.Op}}))
	Await(t, laptop, must(AddTask(t, c.Hub, "north", "after")))
	must(0, laptop.Close())
	must(0, c.Hub.Pause())

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	Link(laptop, c.Open(staleDir, tidewatch.Options{Offline: true}))
	Eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows := TasksOf(t, laptop)
		return isRootSynced(laptop) && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	// A final source counts only from a later review, which may be a second away.
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if !slices.Contains(TasksOf(t, laptop).UnsyncedGroups, "south") {
			t.Fatal("the south counts as synced without the write that was kept")
		}
	}
	Link(laptop, c.Hub)
	Eventually(t, "the south is synced", func() bool { return len(TasksOf(t, laptop).UnsyncedGroups) == 0 })
}

// A lead has only heard of the east, and runs with AcceptOldDisk when it exports for the founder.
func TestAcceptOldDiskDoesNotChangeWhatAnExportSaysItLacks(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	lead, _ := c.Enrol("lead", "*")
	other, otherDir := c.Enrol("lead", "*")
	must(0, other.Close())
	must(0, c.Hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(AddTask(t, lead, "east", "settled"))
	var file bytes.Buffer
	must(0, lead.Export(t.Context(), &file, tidewatch.Holdings{Key: new(north.Key())}))
	other = c.Open(otherDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	must(other.Import(t.Context(), &file, 0, nil))

	Carry(t, other, c.Hub)
	_, err := c.Hub.Do(t.Context(), tidewatch.Action{Schema: `DROP POLICY manage ON tasks`})
	WantCode(t, tidewatch.ErrForbidden, err)
}

// reopenWith imports a backup into a folder, whose owner accepts it if it is restored, and opens the folder for an ordinary run.
func reopenWith(c *County, dir string, backup *bytes.Buffer, isRestored bool) *tidewatch.DB {
	db := c.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: isRestored})
	must(db.Import(c.T.Context(), backup, 0, nil))
	must(0, db.Close())
	return c.Open(dir, tidewatch.Options{Offline: true})
}

// isRootSynced is for a hub that is known to lack something in a group, and so is not synced as a whole.
func isRootSynced(db *tidewatch.DB) bool {
	s, err := db.Status()
	return err == nil && len(s.Partitions) > 0 && s.Partitions[0].Synced
}
