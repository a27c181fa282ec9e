package tidewatch_test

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
	"tidewatch.example/tidewatch/internal/core/op"
)

// onlyNorth starts a device again so that it no longer follows south, linked to some peers.
func (c *county) onlyNorth(db *tidewatch.DB, dir string, peers ...*tidewatch.DB) *tidewatch.DB {
	must(0, db.Close())
	db = c.open(dir, tidewatch.Options{Follow: []string{"north"}, Offline: true})
	for _, peer := range peers {
		link(db, peer)
	}
	return db
}

// A write has reached one peer, and the hub is away. Whichever of the two leaves south last must keep it.
func TestTwoDropsDoNotDeleteEveryCopyOfAWrite(t *testing.T) {
	for _, first := range []string{"writer", "peer", "neither"} {
		t.Run(first, func(t *testing.T) {
			c := newCounty(t)
			leaver, leaverDir := c.enrol("lead", "*")
			last, lastDir := c.enrol("lead", "*")
			must(0, c.hub.Close())
			link(leaver, last)
			writer := last
			if first == "writer" {
				writer = leaver
			}
			write := *must(addTask(t, writer, "south", "evacuate")).Op
			eventually(t, "the write is acknowledged", func() bool { return must(writer.Status()).Unacknowledged == 0 })

			leaver = c.onlyNorth(leaver, leaverDir, last)
			if first != "neither" { // Otherwise both have the write, and each could drop it on the other's word.
				eventually(t, "the first has dropped south", func() bool { return leaver.DropGroup(t.Context(), "south") == nil })
			}
			last = c.onlyNorth(last, lastDir, leaver)
			eventually(t, "they have met again", func() bool { return must(last.Status()).Synced })
			wantCode(t, tidewatch.ErrConstraint, last.DropGroup(t.Context(), "south"))
			must(last.Op(t.Context(), write))
		})
	}
}

// The hub follows south, but lacks a write that this device has acknowledged. It can get that only from this device.
func TestAGroupIsDroppedOnlyOnceAPeerHasOthersWritesToo(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	writer, _ := c.enrol("volunteer", "south")
	must(0, laptop.Pause())
	must(0, writer.Pause())
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	carry(t, writer, laptop)
	backup := filepath.Join(dir, "ops.backup")
	must(0, os.WriteFile(backup, nil, 0o600))

	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "the laptop is synced", func() bool { return must(laptop.Status()).Synced })
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(c.hub.Op(t.Context(), write))
	must(os.Stat(backup))
}

// The hub confirms that it has the write, and then does not keep it.
func TestADropSetsTheDevicesOwnWritesAside(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	other, _ := c.enrol("lead", "*")
	must(0, other.Pause())
	write := *must(addTask(t, laptop, "south", "evacuate")).Op
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, c.hub.Close())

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
			c := newCounty(t)
			thief := must(tidewatch.DeviceKey(t.TempDir()))
			c.grant(thief, "volunteer", "south")
			laptop, dir := c.enrol("lead", "*")
			awaitOp(t, laptop, *must(addTask(t, c.hub, "north", decaying)).Op)
			must(0, laptop.Pause())
			proposal := must(c.hub.Propose(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief}}))
			revocation := *must(laptop.Submit(t.Context(), proposal.File)).Op
			if count := must(laptop.Status()).Unacknowledged; count != 1 {
				t.Errorf("the revocation is on this device alone, and %d operations are unacknowledged", count)
			}
			must(0, laptop.Close())

			if then == "a repair" { // With no index, only what stands alone in the log can be salvaged.
				decay(dir, decaying)
				must(0, os.Remove(filepath.Join(dir, "ops.checkpoint")))
			}
			laptop = c.onlyNorth(laptop, dir)
			if then == "a repair" {
				carry(t, c.hub, laptop)
			}
			eventually(t, "the log is whole", func() bool { return must(laptop.Status()).Reason == "" })
			wantCode(t, tidewatch.ErrConstraint, laptop.DropGroup(t.Context(), "south"))
			if count := must(laptop.Status()).Unacknowledged; count != 1 {
				t.Errorf("after %s, %d operations are unacknowledged", then, count)
			}
			link(laptop, c.hub)
			awaitOp(t, c.hub, revocation)
			eventually(t, "it is acknowledged", func() bool { return must(laptop.Status()).Unacknowledged == 0 })
		})
	}
}

// One request wrote in south. The other wrote nothing, and so rests on the last operation before it.
func TestADropForgetsNoRequestID(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	run := func(id, sql string) tidewatch.Result {
		return must(laptop.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: sql}}, RequestID: id}))
	}
	const inSouth, inNorth = `UPDATE tasks SET priority = 1 WHERE org = 'south'`, `DELETE FROM tasks WHERE org = 'north' AND id = 'later'`
	wrote := run("south", inSouth)
	run("north", inNorth)
	must(addTask(t, laptop, "north", "later"))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Ready(t.Context()))

	if again := run("north", inNorth); again.Op != nil {
		t.Error("the retry of a request that wrote nothing ran afresh")
	}
	if again := run("south", inSouth); again.Op == nil || *again.Op != *wrote.Op {
		t.Errorf("the retry of a write in the dropped group got %+v", again)
	}
}

func TestARetryGetsItsWholeFirstAnswerAfterItsGroupIsDropped(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	write := tidewatch.Transaction{
		Statements: []tidewatch.Statement{{SQL: `UPDATE tasks SET priority = 1 WHERE org = 'south' RETURNING id`}},
		RequestID:  "south",
	}
	action := tidewatch.Action{RequestID: "both"}
	for _, group := range []string{"north", "south"} {
		action.Grants = append(action.Grants, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: group})
	}
	answers := func() string {
		must(0, laptop.Ready(t.Context()))
		written, done := must(laptop.Write(t.Context(), write)), must(laptop.Do(t.Context(), action))
		return fmt.Sprint(written.Op, written.Results, done.Op, done.Ops)
	}
	first := answers()
	await(t, c.hub, must(laptop.Do(t.Context(), action)))
	await(t, c.hub, must(laptop.Write(t.Context(), write)))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if again := answers(); again != first {
		t.Fatalf("the retries get %s, and the first answers were %s", again, first)
	}
	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	if again := answers(); again != first {
		t.Fatalf("with the south back, the retries get %s, and the first answers were %s", again, first)
	}
}

func TestADropTakesBackItsAcknowledgements(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	away, awayDir := c.enrol("coordinator", "south")
	key := laptop.Key()
	must(0, away.AddPeer(must(laptop.Status()).Addrs[0]))
	south, north := must(addTask(t, c.hub, "south", "evacuate")), must(addTask(t, c.hub, "north", "stay"))
	ofAway := must(addTask(t, away, "south", "leave"))
	isNamed := func(writer *tidewatch.DB, write tidewatch.Result) bool {
		return slices.Contains(must(writer.Op(t.Context(), *write.Op)).AckedBy, key)
	}
	eventually(t, "the laptop acknowledges the writes", func() bool {
		return isNamed(c.hub, south) && isNamed(c.hub, north) && isNamed(away, ofAway)
	})
	await(t, c.hub, ofAway)
	must(0, away.Close())

	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if isNamed(c.hub, south) || !isNamed(c.hub, north) {
		t.Fatal("acked_by names a peer that has deleted the write, or not one that has kept it")
	}
	away = c.open(awayDir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
	eventually(t, "the writer that was away hears of it", func() bool { return !isNamed(away, ofAway) })

	must(0, laptop.Close())
	c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	eventually(t, "the laptop has the write again", func() bool { return isNamed(c.hub, south) })
}

// The laptop follows the south again while it is offline. A write there would begin its chain afresh, and so fork its key.
func TestADeviceDoesNotWriteInADroppedGroupUntilItsOwnWritesAreBack(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	await(t, c.hub, must(addTask(t, laptop, "south", "evacuate")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	must(0, laptop.Ready(t.Context()))
	wantCode(t, tidewatch.ErrCatchingUp, second(addTask(t, laptop, "south", "return")))
	grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south"}
	wantCode(t, tidewatch.ErrCatchingUp, second(laptop.Grant(t.Context(), grant)))
	must(addTask(t, laptop, "north", "return"))

	link(laptop, c.hub)
	var written tidewatch.Result
	eventually(t, "it may write in the south", func() bool {
		written, _ = addTask(t, laptop, "south", "return")
		return written.Op != nil
	})
	await(t, c.hub, written)
	if forked := must(c.hub.Status()).Forked; len(forked) > 0 {
		t.Fatalf("the keys %v have forked", forked)
	}
}

// A laptop's last write is in the south, which it then drops. Its next write must still lead back to that one.
func TestKeepingThroughAWriteKeepsEarlierWorkInAGroupThatWasDropped(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	must(addTask(t, laptop, "north", "prepare"))
	await(t, c.hub, must(addTask(t, laptop, "south", "evacuate")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	laptop = c.onlyNorth(laptop, dir, c.hub)
	must(0, laptop.Ready(t.Context()))
	last := must(addTask(t, laptop, "north", "return"))
	await(t, c.hub, last)

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: laptop.Key(), KeepThrough: []tidewatch.ID{*last.Op}}))
	if cancelled := must(c.hub.Status()).Cancelled; cancelled != 0 {
		t.Errorf("%d earlier operations are cancelled", cancelled)
	}
}

// An insert in the north has a cause that names a write in the root, or one in the south, which is never live for it.
func TestACauseThatNamesAnotherGroupSplitsNoReplicas(t *testing.T) {
	c := newCounty(t)
	w := &floodTown{t: t, id: c.id, hq: c.hub}
	laptop, dir := c.enrol("lead", "*")
	phone, _ := c.enrol("volunteer", "north")
	southern := *must(addTask(t, c.hub, "south", "evacuate")).Op
	inRoot := *must(c.hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)).Op
	liar := w.forger("volunteer", "north")
	liar.Partition, liar.Time = "north", liar.Time+60_000
	for item, term := range map[string]op.Term{"cots": {Op: southern}, "rice": {Op: southern, Cancelled: true}, "soap": {Op: inRoot}} {
		stocked := *must(c.hub.Exec(t.Context(), `INSERT INTO supplies VALUES ('north', 'north', 'gym', ?, 7, '')`, item)).Op
		again := forgedSupplies("north", item)
		again[0].Table, again[0].Entry = 2, op.Again
		again[0].Ends, again[0].Cause = op.MakeSeen(op.Dot{Tag: stocked.Word()}), op.Cause{{term}}
		w.send(liar.Next(again))
	}
	last := must(addTask(t, c.hub, "north", "last"))
	agrees := func(db *tidewatch.DB, partitions int) {
		t.Helper()
		await(t, db, last)
		eventually(t, "its partitions have the hub's hashes", func() bool {
			own, hubs := must(db.Status()).Partitions, must(c.hub.Status()).Partitions
			differs := func(p tidewatch.Partition) bool {
				return !slices.ContainsFunc(hubs, func(q tidewatch.Partition) bool { return q.StateHash == p.StateHash })
			}
			return len(own) == partitions && !slices.ContainsFunc(own, differs)
		})
		const query = `SELECT item, quantity FROM supplies WHERE item IN ('cots', 'rice', 'soap') ORDER BY item`
		wantRows(t, `[["cots" 7] ["rice" 0] ["soap" 0]]`, must(db.Query(t.Context(), query)))
	}
	agrees(phone, 2)
	agrees(laptop, 3)

	laptop = c.onlyNorth(laptop, dir, c.hub)
	agrees(laptop, 2)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	agrees(laptop, 2)

	must(0, laptop.Close())
	agrees(c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 3)
}

// A command without serve opens the folder offline, and follows every group. It must not take what it has of south for all of it.
func TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched(t *testing.T) {
	for _, how := range []string{"dropped", "left out", "dropped and restored", "dropped and met by a newcomer", "dropped and met by a newcomer twice"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			c := &county{t: t, id: must(tidewatch.Init(dir, examples.FloodGroups))}
			c.hub = c.open(dir, tidewatch.Options{})
			lead, _ := c.enrol("lead", "*")
			c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "south")
			must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
			carry(t, c.hub, lead)
			write := *must(addTask(t, lead, "south", "first")).Op
			awaitOp(t, c.hub, write)

			founder := c.onlyNorth(c.hub, dir, lead)
			if how != "left out" {
				eventually(t, "south is dropped", func() bool { return founder.DropGroup(t.Context(), "south") == nil })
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
			founder = c.open(dir, tidewatch.Options{Offline: true})
			must(founder.Import(t.Context(), &backup, 0, nil))
			if strings.Contains(how, "newcomer") {
				newcomer := c.open(t.TempDir(), tidewatch.Options{Offline: true})
				must(founder.Grant(t.Context(), tidewatch.Grant{Key: newcomer.Key(), Role: "lead", Scope: "*"}))
				carry(t, founder, newcomer)
				link(founder, newcomer)
				awaitAllButSouth := func() {
					eventually(t, "only the south is unsynced", func() bool {
						rows := tasksOf(t, founder)
						return rows.Synced && slices.Equal(rows.UnsyncedGroups, []string{"south"})
					})
				}
				awaitAllButSouth()
				if strings.HasSuffix(how, "twice") {
					later := *must(addTask(t, newcomer, "south", "later")).Op
					awaitOp(t, founder, later)
					founder = c.onlyNorth(founder, dir, newcomer)
					eventually(t, "south is dropped again", func() bool { return founder.DropGroup(t.Context(), "south") == nil })
					must(0, founder.Close())
					founder = c.open(dir, tidewatch.Options{Peers: must(newcomer.Status()).Addrs})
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
				wantCode(t, tidewatch.ErrForbidden, err)
			}

			link(founder, lead)
			eventually(t, "the policy is dropped", func() bool {
				_, err := founder.Do(t.Context(), tidewatch.Action{Schema: changes[1]})
				return err == nil
			})
			if rows := tasksOf(t, founder).Rows; len(rows) != 1 {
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
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	writer, _ := c.enrol("volunteer", "south")
	must(0, laptop.Pause())
	must(0, writer.Pause())
	write := *must(writer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	carry(t, writer, laptop)
	must(c.hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: writer.Key()}}))
	carry(t, c.hub, laptop)
	drop := func() {
		laptop = c.onlyNorth(laptop, dir, c.hub)
		eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	}
	if isDroppedTwice {
		own := *must(addTask(t, laptop, "south", "own")).Op
		drop()
		must(0, laptop.Close())
		laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
		awaitOp(t, laptop, own)
	}
	drop()

	for _, path := range must(filepath.Glob(filepath.Join(dir, "dropped.*.ops"))) {
		must(c.hub.Import(t.Context(), bytes.NewReader(must(os.ReadFile(path))), 0, nil))
	}
	if _, err := c.hub.Op(t.Context(), write); err != nil {
		t.Fatalf("the write is gone: %v", err)
	}
}

// A laptop receives a write in the south, drops that group, and fetches it again after the writer's key has been stolen.
func TestARevocationByTimeKeepsWorkThatWasReceivedBeforeItsGroupWasDropped(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	phone, _ := c.enrol("coordinator", "south")
	honest := must(addTask(t, phone, "south", "honest"))
	await(t, c.hub, honest)
	await(t, laptop, honest)
	time.Sleep(20 * time.Millisecond)
	theft := time.Now()
	time.Sleep(20 * time.Millisecond)
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	await(t, laptop, must(addTask(t, phone, "south", "stolen")))

	effect := must(laptop.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}}))
	if effect.Cancelled != 1 || effect.Warning != "" {
		t.Errorf("one operation came after that time, and the revocation would cancel %d, with the warning %q", effect.Cancelled, effect.Warning)
	}
}

// A copy of the laptop's key has signed a longer branch in the south, which reaches the hub first.
func TestADeviceKeepsToItsOwnBranchInAGroupThatItHasDropped(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Pause())
	must(addTask(t, laptop, "south", "common"))
	thiefDir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(thiefDir, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	thief := c.open(thiefDir, tidewatch.Options{DB: must(laptop.Status()).DB, Offline: true})
	carry(t, laptop, thief)
	must(0, thief.Ready(t.Context()))
	must(addTask(t, laptop, "south", "honest"))
	for _, id := range []string{"stolen 1", "stolen 2", "stolen 3"} {
		must(addTask(t, thief, "south", id))
	}
	carry(t, thief, c.hub)
	carry(t, laptop, c.hub)

	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Offline: true})
	carry(t, c.hub, laptop)
	link(laptop, c.hub)
	eventually(t, "south is back", func() bool { return must(laptop.Status()).Synced })
	must(0, laptop.Ready(t.Context()))
	last := *must(addTask(t, laptop, "south", "last")).Op
	awaitOp(t, c.hub, last)

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: laptop.Key(), KeepThrough: []tidewatch.ID{last}}))
	wantRows(t, `[["common"] ["first"] ["honest"] ["last"]]`, must(c.hub.Query(t.Context(), `SELECT id FROM tasks WHERE org = 'south' ORDER BY id`)))
}

// The phone has a write that the hub took only after the phone's revocation, and so would not let it read.
func TestADeviceThatHasLostItsGrantDropsWhatCameAfterItsRevocation(t *testing.T) {
	c := newCounty(t)
	phone, dir := c.enrol("volunteer", "south")
	c.grant(phone.Key(), "volunteer", "north")
	coordinator, _ := c.enrol("coordinator", "south")
	neighbour, _ := c.enrol("volunteer", "south")
	must(0, phone.Pause())
	must(0, neighbour.Pause())
	late := *must(neighbour.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`)).Op
	carry(t, neighbour, phone)
	revocation := *must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()})).Op
	awaitOp(t, c.hub, revocation)
	must(0, neighbour.Resume())
	awaitOp(t, c.hub, late)

	must(0, phone.Resume())
	awaitOp(t, phone, revocation)
	phone = c.onlyNorth(phone, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return phone.DropGroup(t.Context(), "south") == nil })
}

func TestADropOutlastsTheLossOfTheListOfPeers(t *testing.T) {
	c := newCounty(t)
	sam := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(sam, "coordinator", "south")
	laptop, dir := c.enrol("lead", "*")
	await(t, c.hub, must(addTask(t, laptop, "south", "evacuate")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, errors.Join(laptop.Close(), os.Remove(filepath.Join(dir, "peers.json"))))

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	wantCode(t, tidewatch.ErrCatchingUp, second(addTask(t, laptop, "south", "return")))
	wantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam})))
	link(laptop, c.hub)
	eventually(t, "it can write", func() bool { return second(addTask(t, laptop, "south", "return")) == nil })
}

// The south's last write is cancelled after the laptop has dropped it, so no peer offers it again.
func TestADroppedGroupIsFetchedAgainThoughItsOldHeadIsCancelled(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	volunteer, _ := c.enrol("volunteer", "north")
	thief, _ := c.enrol("coordinator", "south")
	stolen := must(addTask(t, thief, "south", "stolen"))
	await(t, c.hub, stolen)
	await(t, laptop, stolen)
	thiefKey := thief.Key()
	must(0, thief.Close())
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thiefKey, KeepNone: true}))

	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	eventually(t, "the laptop may revoke", func() bool {
		_, err := laptop.Revoke(t.Context(), tidewatch.Revocation{Key: volunteer.Key()})
		return err == nil
	})
}

// The founder holds the south's first task, and runs narrowed while a second settles. It then loses what it remembers of its peers.
func TestAGroupThatWasLeftOutStaysSoWithoutTheListOfPeers(t *testing.T) {
	for _, how := range []string{"removed", "restored"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			c := &county{t: t, id: must(tidewatch.Init(dir, examples.FloodGroups))}
			c.hub = c.open(dir, tidewatch.Options{})
			lead, _ := c.enrol("lead", "*")
			c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "south")
			must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
			carry(t, c.hub, lead)
			await(t, c.hub, must(addTask(t, lead, "south", "first")))
			founder := c.onlyNorth(c.hub, dir, lead)
			must(addTask(t, lead, "south", "second"))
			var backup bytes.Buffer
			must(0, founder.Export(t.Context(), &backup, tidewatch.Holdings{}))
			must(0, founder.Close())

			must(0, os.Remove(filepath.Join(dir, "peers.json")))
			if how == "restored" {
				key := must(os.ReadFile(filepath.Join(dir, "key")))
				dir = t.TempDir()
				must(0, os.WriteFile(filepath.Join(dir, "key"), key, 0o600))
			}
			founder = c.open(dir, tidewatch.Options{Offline: true})
			must(founder.Import(t.Context(), &backup, 0, nil))
			revocation := tidewatch.Revocation{Key: lead.Key()}
			_, err := founder.Revoke(t.Context(), revocation)
			wantCode(t, tidewatch.ErrForbidden, err)

			link(founder, lead)
			eventually(t, "the lead is revoked", func() bool {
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
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	south, _ := c.enrol("coordinator", "south")
	await(t, c.hub, must(addTask(t, south, "south", "settled")))
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	await(t, north, must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))

	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, north, lead)
	revocation := tidewatch.Revocation{Key: south.Key()}
	_, err := lead.Revoke(t.Context(), revocation)
	wantCode(t, tidewatch.ErrForbidden, err)

	carry(t, south, lead)
	must(lead.Revoke(t.Context(), revocation))
	if rows := must(lead.Query(t.Context(), `SELECT 1 FROM tasks WHERE id = 'settled'`)).Rows; len(rows) != 1 {
		t.Error("the settled task is gone")
	}
}

// A lead of every group has had only the north. It writes in the south, and later gets a file from there.
func TestADevicesOwnWriteDoesNotFetchAGroup(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	south, _ := c.enrol("coordinator", "south")
	await(t, c.hub, must(addTask(t, south, "south", "settled")))
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	await(t, north, must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, north, lead)
	must(addTask(t, lead, "south", "own"))
	must(0, lead.Close())

	lead = c.open(dir, tidewatch.Options{Offline: true})
	revocation := tidewatch.Revocation{Key: south.Key()}
	_, err := lead.Revoke(t.Context(), revocation)
	wantCode(t, tidewatch.ErrForbidden, err)
	_, err = lead.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), Partial: true})
	wantCode(t, tidewatch.ErrForbidden, err)

	carry(t, south, lead)
	must(lead.Revoke(t.Context(), revocation))
	if rows := must(lead.Query(t.Context(), `SELECT 1 FROM tasks WHERE id = 'settled'`)).Rows; len(rows) != 1 {
		t.Error("the settled task is gone")
	}
}

// The laptop drops the south with a write of its own, and follows it again from a device that has been off since before that write.
func TestAStalePeerDoesNotSyncADroppedGroup(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	stale, staleDir := c.enrol("lead", "*")
	must(0, stale.Close())
	await(t, c.hub, must(addTask(t, laptop, "south", "own")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Close())
	must(0, c.hub.Pause())

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	link(laptop, c.open(staleDir, tidewatch.Options{Offline: true}))
	var rows tidewatch.Rows
	eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows = tasksOf(t, laptop)
		return rows.Synced && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	if !slices.Contains(rows.UnsyncedGroups, "south") {
		t.Error("the south counts as synced without the laptop's own write")
	}
	_, err := addTask(t, laptop, "south", "fork")
	wantCode(t, tidewatch.ErrCatchingUp, err)

	link(laptop, c.hub)
	eventually(t, "the south is synced", func() bool { return len(tasksOf(t, laptop).UnsyncedGroups) == 0 })
	must(addTask(t, laptop, "south", "later"))
}

// The last write uses a grant that was made in the south, and a column is added after the drop. The only peer has neither grant nor write.
func TestAMissingGrantDoesNotExcuseADroppedHead(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	stale, staleDir := c.enrol("lead", "*")
	must(0, stale.Close())
	volunteer, _ := c.enrol("volunteer", "south")
	write := must(volunteer.Exec(t.Context(), `INSERT INTO supplies VALUES ('south', 'north', 'gym', 'cots', 7, '')`))
	await(t, c.hub, write)
	await(t, laptop, write)
	key := volunteer.Key()
	must(0, volunteer.Close())
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	await(t, laptop, must(c.hub.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE shelters ADD remark TEXT`})))
	must(0, laptop.Close())
	must(0, c.hub.Pause())

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	link(laptop, c.open(staleDir, tidewatch.Options{Offline: true}))
	var rows tidewatch.Rows
	eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows = tasksOf(t, laptop)
		return rows.Synced && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	// A final source counts only from a later review, which may be a second away.
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if !slices.Contains(tasksOf(t, laptop).UnsyncedGroups, "south") {
			t.Fatal("the south counts as synced without the volunteer's write")
		}
	}

	// The volunteer's revocation comes with the grant, and shows that the write will not.
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepNone: true}))
	link(laptop, c.hub)
	eventually(t, "the south is synced", func() bool { return len(tasksOf(t, laptop).UnsyncedGroups) == 0 })
}

// While the founder is away, a lead opens the east and writes there. The founder hears of that from the north, and then from the lead.
func TestANewGroupThatWasNeverFetchedCountsAsUnfollowed(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	lead, _ := c.enrol("lead", "*")
	must(0, c.hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(addTask(t, lead, "east", "settled"))
	carry(t, lead, north)
	var file bytes.Buffer
	must(0, lead.Export(t.Context(), &file, tidewatch.Holdings{Key: new(north.Key())}))
	must(c.hub.Import(t.Context(), &file, 0, nil))

	stricter := tidewatch.Action{Schema: `DROP POLICY manage ON tasks`}
	_, err := c.hub.Do(t.Context(), stricter)
	wantCode(t, tidewatch.ErrForbidden, err)
	_, err = c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), Partial: true})
	wantCode(t, tidewatch.ErrForbidden, err)
	must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: lead.Key(), KeepLive: true, Partial: true}}))

	// The west is empty, and the lead's file says so.
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "west"}))
	carry(t, lead, c.hub)
	must(c.hub.Do(t.Context(), stricter))
}

// A lead's first file is the north's, and its second the founder's. It then opens a group.
func TestAHubThatFilesHaveFilledIsNotHeldUpByItsOwnEmptyGroup(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	await(t, north, must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, north, lead)
	carry(t, c.hub, lead)
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(lead.Revoke(t.Context(), tidewatch.Revocation{Key: north.Key()}))
}

// A lead's first file is from a device that has left the south out, and its second from one that has not.
func TestAFileBringsAGroupThatTheFirstFilesWriterHadLeftOut(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.enrol("lead", "*")
	laptop = c.onlyNorth(laptop, laptopDir, c.hub)
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, laptop, lead)
	revocation := tidewatch.Revocation{Key: north.Key()}
	_, err := lead.Revoke(t.Context(), revocation)
	wantCode(t, tidewatch.ErrForbidden, err)
	carry(t, c.hub, lead)
	must(lead.Revoke(t.Context(), revocation))
}

// A lead has an old south from a writer that had left it out. It then imports a file that was made for the founder's holdings.
func TestAFileWhoseOperationsAreRefusedFetchesNoGroup(t *testing.T) {
	c := newCounty(t)
	south, _ := c.enrol("coordinator", "south")
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.enrol("lead", "*")
	laptop = c.onlyNorth(laptop, laptopDir)
	await(t, c.hub, must(addTask(t, south, "south", "settled")))
	must(0, c.hub.Pause())
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, laptop, lead)

	must(addTask(t, south, "south", "last"))
	var file bytes.Buffer
	must(0, south.Export(t.Context(), &file, must(c.hub.Holdings())))
	if report, _ := lead.Import(t.Context(), &file, 0, nil); report.Refused == 0 {
		t.Fatalf("the import refused nothing: %+v", report)
	}
	revocation := tidewatch.Revocation{Key: south.Key()}
	_, err := lead.Revoke(t.Context(), revocation)
	wantCode(t, tidewatch.ErrForbidden, err)
	carry(t, c.hub, lead)
	must(lead.Revoke(t.Context(), revocation))
}

// A lead has an old south. The file was made for the founder's holdings, and its one write does not build on the settled one.
func TestAFileForAnothersHoldingsFetchesNoGroup(t *testing.T) {
	c := newCounty(t)
	south, _ := c.enrol("coordinator", "south")
	away, _ := c.enrol("coordinator", "south")
	must(0, away.Pause())
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.enrol("lead", "*")
	laptop = c.onlyNorth(laptop, laptopDir)
	await(t, c.hub, must(addTask(t, south, "south", "settled")))
	must(0, c.hub.Pause())
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, laptop, lead)
	revocation := tidewatch.Revocation{Key: south.Key()}
	wantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(t.Context(), revocation)))

	must(addTask(t, away, "south", "concurrent"))
	carry(t, away, south)
	var file bytes.Buffer
	must(0, south.Export(t.Context(), &file, must(c.hub.Holdings())))
	must(lead.Import(t.Context(), &file, 0, nil))
	if second(lead.Revoke(t.Context(), revocation)) == nil {
		t.Fatal("it revokes a key whose settled write it lacks")
	}

	// A file for its own holdings does fetch the group, though its writer lacks the lead's last write.
	must(addTask(t, lead, "north", "unsent"))
	file.Reset()
	must(0, south.Export(t.Context(), &file, must(lead.Holdings())))
	must(lead.Import(t.Context(), &file, 0, nil))
	must(lead.Revoke(t.Context(), revocation))
}

// One owner goes on from half of the north. Neither a later run there nor a device that imports its export has accepted that.
func TestAPartThatWasAcceptedIsNotFetched(t *testing.T) {
	c := newCounty(t)
	writer, _ := c.enrol("coordinator", "north")
	halfDir, newDir := t.TempDir(), t.TempDir()
	c.grant(must(tidewatch.DeviceKey(halfDir)), "lead", "*")
	c.grant(must(tidewatch.DeviceKey(newDir)), "lead", "*")
	for i := range bulkNotes {
		await(t, c.hub, must(addTask(t, writer, "north", fmt.Sprint(i, strings.Repeat("x", 900)))))
	}
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(halfDir, file[:len(file)/2]))
	half := c.open(halfDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	wantAnswer(t, half)
	must(0, c.importInto(newDir, exportOf(t, half)))
	must(0, half.Close())

	revocation := tidewatch.Revocation{Key: writer.Key()}
	for _, dir := range []string{newDir, halfDir} {
		lead := c.open(dir, tidewatch.Options{Offline: true})
		wantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(t.Context(), revocation)))
		carry(t, c.hub, lead)
		must(lead.Revoke(t.Context(), revocation))
	}
}

// A revocation cancels the last of a member's dropped writes and keeps the first. The only peer has the revocation and neither write.
func TestARevokedHeadDoesNotExcuseTheWritesThatAreKept(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	writer, _ := c.enrol("coordinator", "south")
	stale, staleDir := c.enrol("lead", "*")
	must(0, stale.Close())
	kept := must(addTask(t, writer, "south", "kept"))
	last := must(addTask(t, writer, "south", "cancelled"))
	await(t, c.hub, last)
	await(t, laptop, last)
	key := writer.Key()
	must(0, writer.Close())
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepThrough: []tidewatch.ID{*kept.Op}}))
	await(t, laptop, must(addTask(t, c.hub, "north", "after")))
	must(0, laptop.Close())
	must(0, c.hub.Pause())

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	link(laptop, c.open(staleDir, tidewatch.Options{Offline: true}))
	eventually(t, "the laptop has caught up with the stale peer", func() bool {
		rows := tasksOf(t, laptop)
		return rows.Synced && !slices.Contains(rows.UnsyncedGroups, "north") && len(rows.Rows) == 2
	})
	// A final source counts only from a later review, which may be a second away.
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if !slices.Contains(tasksOf(t, laptop).UnsyncedGroups, "south") {
			t.Fatal("the south counts as synced without the write that was kept")
		}
	}
	link(laptop, c.hub)
	eventually(t, "the south is synced", func() bool { return len(tasksOf(t, laptop).UnsyncedGroups) == 0 })
}

// A lead has only heard of the east, and runs with AcceptOldDisk when it exports for the founder.
func TestAcceptOldDiskDoesNotChangeWhatAnExportSaysItLacks(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	lead, _ := c.enrol("lead", "*")
	other, otherDir := c.enrol("lead", "*")
	must(0, other.Close())
	must(0, c.hub.Pause())
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(addTask(t, lead, "east", "settled"))
	var file bytes.Buffer
	must(0, lead.Export(t.Context(), &file, tidewatch.Holdings{Key: new(north.Key())}))
	other = c.open(otherDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	must(other.Import(t.Context(), &file, 0, nil))

	carry(t, other, c.hub)
	_, err := c.hub.Do(t.Context(), tidewatch.Action{Schema: `DROP POLICY manage ON tasks`})
	wantCode(t, tidewatch.ErrForbidden, err)
}
