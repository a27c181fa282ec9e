package groups_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func TestAPhoneHoldsOnlyItsOwnGroup(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	rows := TasksOf(t, phone)
	WantRows(t, `[["south" 1]]`, rows)
	if !slices.Equal(rows.Groups, []string{"south"}) || len(rows.UnsyncedGroups) > 0 || !rows.Synced {
		t.Errorf("the answer is said to cover %+v", rows)
	}
	ours, theirs := must(phone.Status()).Partitions, must(c.Hub.Status()).Partitions
	if len(ours) != 2 || len(theirs) != 3 || ours[0].Group != nil || *ours[1].Group != "south" {
		t.Fatalf("the phone follows %+v, and the hub %+v", ours, theirs)
	}
	for i, p := range []tidewatch.Partition{theirs[0], theirs[2]} {
		if ours[i].StateHash != p.StateHash || ours[i].Position != p.Position || !ours[i].Synced {
			t.Errorf("the phone has %+v where the hub has %+v", ours[i], p)
		}
	}

	if allowance := must(phone.Status()).Allowance; allowance == nil || allowance.Left != 4e6 {
		t.Errorf("before its first write, the phone's allowance is %+v", allowance)
	}

	// A file is no way round.
	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, tidewatch.Holdings{}))
	phone.Import(t.Context(), &file, 0, nil)
	WantRows(t, `[["south" 1]]`, TasksOf(t, phone))
}

func TestAnExportForADeviceHasOnlyItsGroups(t *testing.T) {
	c := NewCounty(t)
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "south")
	phone := c.Open(dir, tidewatch.Options{Offline: true})
	carry := func() tidewatch.ImportReport {
		var file bytes.Buffer
		must(0, c.Hub.Export(t.Context(), &file, must(phone.Holdings())))
		if bytes.Contains(file.Bytes(), []byte("secret")) {
			t.Error("the file has another group's row")
		}
		return must(phone.Import(t.Context(), &file, 0, nil))
	}
	must(AddTask(t, c.Hub, "north", "secret"))
	carry()
	must(AddTask(t, c.Hub, "south", "second"))
	if report := carry(); report.Imported != 1 || report.Known+report.Refused > 0 {
		t.Errorf("the second file gave %+v", report)
	}
	WantRows(t, `[["south" 2]]`, TasksOf(t, phone))
}

func TestAGroupWithNoPeerIsNotPassedOffAsSynced(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("volunteer", "north")
	south, _ := c.Enrol("volunteer", "south")
	must(0, south.AddPeer(must(north.Status()).Addrs[0]))
	must(0, c.Hub.Close())
	Eventually(t, "the root alone is synced", func() bool {
		s := must(south.Status())
		return s.Partitions[0].Synced && !s.Partitions[1].Synced
	})
	if rows := TasksOf(t, south); rows.Synced || !slices.Equal(rows.UnsyncedGroups, []string{"south"}) {
		t.Errorf("the answer is said to cover %+v", rows)
	}
}

// The device whose address they all have does not know their grants, and has no room for so many outsiders.
func TestVolunteersFindTheirGroupFromOneCrowdedAddress(t *testing.T) {
	c := NewCounty(t)
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "coordinator", "*")
	discover := func(dir string, peers ...string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: c.Id, Listen: []string{"127.0.0.1:0"}, Peers: peers}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	enrolled := func(group string) string {
		phone, dir := c.Enrol("volunteer", group)
		must(0, errors.Join(phone.Close(), os.Remove(filepath.Join(dir, "peers.json"))))
		return dir
	}
	hub := discover(dir, must(c.Hub.Status()).Addrs...)
	crowded := discover(enrolled("north"), must(hub.Status()).Addrs...)
	var dirs []string
	for i := range 9 {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", fmt.Sprint(i))
		dirs = append(dirs, enrolled(fmt.Sprint(i)))
	}
	for i, dir := range dirs {
		phone := discover(dir, must(crowded.Status()).Addrs...)
		Eventually(t, "a phone's group is synced", Follows(t, phone, fmt.Sprint(i)))
	}
}

func TestFollowingCanBeNarrowed(t *testing.T) {
	c := NewCounty(t)
	laptop, _ := c.Enrol("lead", "*", "north")
	WantRows(t, `[["north" 1]]`, TasksOf(t, laptop))
	must(AddTask(t, laptop, "north", "second"))
	WantCode(t, tidewatch.ErrForbidden, second(AddTask(t, laptop, "south", "second")))
	WantCode(t, tidewatch.ErrCrossPartition, second(c.Hub.Exec(t.Context(), `UPDATE tasks SET priority = 1`)))
	WantCode(t, tidewatch.ErrBadRequest, second(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: c.Id, Follow: []string{"*"}})))
}

func TestTheStatusListsTheHeadsOfWhatItHashes(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	whole := must(laptop.Status())
	must(0, laptop.Close())
	narrowed := must(c.Open(dir, tidewatch.Options{Offline: true, Follow: []string{"north"}}).Status())
	if narrowed.StateHash == whole.StateHash {
		t.Fatal("the south is still hashed")
	}
	if slices.Equal(narrowed.Heads, whole.Heads) {
		t.Fatalf("the heads %v have two hashes", whole.Heads)
	}
	if len(narrowed.Heads) != 2 {
		t.Errorf("the heads are %v, and not those of the root and the north", narrowed.Heads)
	}
}

// fill adds so many tasks to a group, each in an operation of its own.
func fill(c *County, group string, tasks int) {
	var writers sync.WaitGroup
	const atOnce = 50
	for writer := range atOnce {
		writers.Go(func() {
			for i := writer; i < tasks; i += atOnce {
				must(AddTask(c.T, c.Hub, group, fmt.Sprint(i)))
			}
		})
	}
	writers.Wait()
}

const gainedTasks = 5000 // more than a list has before any credit

// A coordinator's grant is in the root, and so comes before its group. A volunteer's is in the group.
func TestAGainedGroupIsSyncedOnlyOnceItHasCome(t *testing.T) {
	for _, role := range []string{"coordinator", "volunteer"} {
		t.Run(role, func(t *testing.T) {
			c := NewCounty(t)
			phone, _ := c.Enrol("volunteer", "south")
			fill(c, "north", gainedTasks)
			c.Grant(phone.Key(), role, "north")
			var rows tidewatch.Rows
			Eventually(t, "the phone follows both groups", func() bool {
				rows = TasksOf(t, phone)
				return len(rows.Groups) == 2 && rows.Synced
			})
			WantRows(t, fmt.Sprintf(`[["north" %d] ["south" 1]]`, gainedTasks+1), rows)
			for _, m := range phone.Metrics() {
				if m.Label == "unwanted" && m.Value > 0 {
					t.Errorf("the phone fetched %v operations only to pass them over", m.Value)
				}
			}
		})
	}
}

func TestARevokedDeviceStopsFollowingAndKeepsItsData(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	before := must(phone.Status()).Position
	revoked := must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	must(AddTask(t, c.Hub, "south", "secret"))
	Eventually(t, "the phone follows and shows no group", func() bool {
		rows := TasksOf(t, phone)
		return len(rows.Groups) == 0 && len(rows.Rows) == 0
	})
	if position := must(phone.Status()).Position; position != before+1 {
		t.Errorf("it had %d operations, and with its revocation has %d", before, position)
	}

	must(c.Hub.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	Eventually(t, "the phone follows south again", Follows(t, phone, "south"))
	WantRows(t, `[["south" 2]]`, TasksOf(t, phone))
}

func TestQueriesSeeOnlyTheGroupsThatAreFollowed(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	past := tidewatch.Query{SQL: `SELECT org FROM tasks`, At: must(laptop.Status()).Heads}
	reopen := func(follow ...string) {
		must(0, laptop.Close())
		laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: follow})
		must(0, laptop.Ready(t.Context()))
		if report := must(laptop.Verify(t.Context(), nil)); !report.OK {
			t.Fatalf("following %q: %+v", follow, report)
		}
	}
	reopen("north")
	WantRows(t, `[["north" 1]]`, TasksOf(t, laptop))
	WantRows(t, `[["north"]]`, must(laptop.Read(t.Context(), past)))

	// The root goes on deciding which of the hidden rows exist, and which columns they have.
	must(c.Hub.Exec(t.Context(), `ALTER TABLE supplies ADD COLUMN unit TEXT`))
	must(c.Hub.Exec(t.Context(), `DELETE FROM shelters`))
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	must(AddTask(t, c.Hub, "south", "second"))
	reopen("north")
	reopen("south")
	WantRows(t, `[["south" 1]]`, TasksOf(t, laptop))
	WantRows(t, `[["south"]]`, must(laptop.Read(t.Context(), past)))
	reopen()
	if ours, theirs := must(laptop.Status()).StateHash, must(c.Hub.Status()).StateHash; ours != theirs {
		t.Errorf("following all again, its hash is %v and not %v", ours, theirs)
	}
}

// The peers of a device that keeps another grant no longer list it the group that has its revocation.
func TestADeviceLosesOneOfTwoGroupsAndDropsIt(t *testing.T) {
	c := NewCounty(t)
	fill(c, "south", 500)
	coordinator, _ := c.Enrol("coordinator", "south")
	phone, dir := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "volunteer", "north")
	Eventually(t, "the phone follows both groups", Follows(t, phone, "north", "south"))
	WantCode(t, tidewatch.ErrConstraint, phone.DropGroup(t.Context(), "south"))
	WantCode(t, tidewatch.ErrNotFound, phone.DropGroup(t.Context(), "east"))

	Eventually(t, "the coordinator has heard of the phone's grant", func() bool {
		query := tidewatch.Query{SQL: fmt.Sprintf(`SELECT 1 FROM tidewatch_grants WHERE key = '%v' AND scope = 'south'`, phone.Key())}
		return len(must(coordinator.Read(t.Context(), query)).Rows) > 0
	})

	must(0, phone.Pause())
	revoked := must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	must(c.Hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*revoked.Op}}))
	must(AddTask(t, c.Hub, "south", "secret"))
	must(AddTask(t, c.Hub, "north", "second"))
	must(0, phone.Resume())
	Eventually(t, "the phone follows north alone", Follows(t, phone, "north"))
	must(AddTask(t, c.Hub, "north", "third"))
	Eventually(t, "north still flows", func() bool { return fmt.Sprint(TasksOf(t, phone).Rows) == `[["north" 3]]` })

	logBytes := func() int64 { return must(os.Stat(filepath.Join(dir, "ops.log"))).Size() }
	before, hash := logBytes(), must(phone.Status()).StateHash
	must(0, phone.DropGroup(t.Context(), "south"))
	WantRows(t, `[["north" 3]]`, TasksOf(t, phone))
	if after := logBytes(); after > before/2 || must(phone.Status()).StateHash != hash {
		t.Errorf("the log went from %d bytes to %d, or the hash of what is followed changed", before, after)
	}

	// To a peer in south alone the phone is a former member, who may read south up to the revocation.
	must(0, phone.AddPeer(must(coordinator.Status()).Addrs[0]))
	Eventually(t, "the phone has read all that the coordinator offers", func() bool {
		return slices.ContainsFunc(must(phone.Status()).Peers, func(p tidewatch.Peer) bool { return p.Key == coordinator.Key() && p.CaughtUp })
	})
	Eventually(t, "the phone is synced", Follows(t, phone, "north"))
	WantCode(t, tidewatch.ErrNotFound, phone.DropGroup(t.Context(), "south"))
}

func TestAGroupIsNotDroppedWhileAWriteThereHasReachedNoPeer(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	reopen := func(follow ...string) {
		must(0, laptop.Close())
		laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: follow})
		must(0, laptop.Ready(t.Context()))
	}
	must(0, laptop.Pause())
	must(AddTask(t, laptop, "south", "unsent"))
	must(0, laptop.Close())
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"north"}, Offline: true})
	WantCode(t, tidewatch.ErrConstraint, laptop.DropGroup(t.Context(), "south"))

	must(0, laptop.Resume())
	Eventually(t, "the hub has the write", func() bool { return must(laptop.Status()).Unacknowledged == 0 })
	WantRows(t, `[["north" 1]]`, TasksOf(t, laptop))
	must(0, laptop.DropGroup(t.Context(), "south"))

	// It gets its own write back with the rest, and so does not fork its chain.
	reopen()
	must(AddTask(t, laptop, "south", "later"))
	WantRows(t, `[["north" 1] ["south" 3]]`, TasksOf(t, laptop))
	if forked := must(laptop.Status()).Forked; len(forked) > 0 {
		t.Errorf("%v has forked", forked)
	}
}

func TestAnEmptiedDeviceDoesNotAnswerWithOnlyTheRoot(t *testing.T) {
	fakeclock.Test(t, testAnEmptiedDeviceDoesNotAnswerWithOnlyTheRoot)
}

func testAnEmptiedDeviceDoesNotAnswerWithOnlyTheRoot(t *testing.T) {
	c := NewCounty(t)
	outsider, _ := c.Enrol("volunteer", "north")
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "coordinator", "south")
	root := func(db *tidewatch.DB) tidewatch.ID {
		if partitions := must(db.Status()).Partitions; len(partitions) > 0 {
			return partitions[0].StateHash
		}
		return tidewatch.ID{}
	}
	Eventually(t, "the outsider knows of the grant", func() bool { return root(outsider) == root(c.Hub) })

	opened := time.Now()
	phone := c.Open(dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	Eventually(t, "the phone gives up on its group", func() bool { return must(phone.Status()).Ready })
	if waited := time.Since(opened); waited < limit.CatchUpPatience {
		t.Errorf("it was ready after %v, without its group", waited)
	}
}

func TestAnExportForAFormerMemberEndsWithItsRevocation(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	must(0, phone.Pause())
	revocation := *must(c.Hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), KeepAll: true}})).Op
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'secret', 'Hall', 50, 1, 100, 'open')`))
	must(AddTask(t, c.Hub, "south", "secret"))

	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, must(phone.Holdings())))
	if bytes.Contains(file.Bytes(), []byte("secret")) {
		t.Error("the file has what was written after the revocation")
	}
	must(phone.Import(t.Context(), &file, 0, nil))
	if _, err := phone.Op(t.Context(), revocation); err != nil {
		t.Errorf("the phone has not heard of its revocation: %v", err)
	}
}

func TestTheSQLiteExportSaysWhichGroupsItLacks(t *testing.T) {
	c := NewCounty(t)
	laptop, _ := c.Enrol("lead", "*", "north")
	var file bytes.Buffer
	must(0, laptop.ExportSQLite(t.Context(), &file))
	if !bytes.Contains(file.Bytes(), []byte(`this device follows only ["north"]`)) {
		t.Error("the file does not say that it lacks south")
	}
}

// The exporter has not heard of the grant, which the holdings show.
func TestAnExportIsRefusedToAKeyWithNoGrantThatIsKnown(t *testing.T) {
	c := NewCounty(t)
	stranger := must(tidewatch.DeviceKey(t.TempDir()))
	WantCode(t, tidewatch.ErrForbidden, c.Hub.Export(t.Context(), new(bytes.Buffer), tidewatch.Holdings{Key: &stranger}))

	north, _ := c.Enrol("volunteer", "north")
	coordinator, _ := c.Enrol("coordinator", "south")
	Await(t, north, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	must(0, north.Pause())
	south := c.Open(t.TempDir(), tidewatch.Options{Offline: true})
	must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: south.Key(), Role: "volunteer", Scope: "south"}))
	Carry(t, coordinator, south)
	held := must(south.Holdings())
	must(0, north.Export(t.Context(), new(bytes.Buffer), held))
	held.Credentials = nil
	WantCode(t, tidewatch.ErrForbidden, north.Export(t.Context(), new(bytes.Buffer), held))
}

// A keep-all cut promises to keep a leaver's work. A device that has left out the group cannot.
func TestTheDefaultCutIsRefusedWhereItWouldKeepNothingOfAGroup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, examples.FloodGroups))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	leaver, _ := c.Enrol("coordinator", "south")
	founder := OnlyNorth(c, c.Hub, dir)

	revocation := tidewatch.Revocation{Key: leaver.Key(), KeepAll: true}
	_, err := founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})
	WantCode(t, tidewatch.ErrForbidden, err)
	revocation.Partial = true // Without this, every cut is refused.
	_, err = founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})
	WantCode(t, tidewatch.ErrForbidden, err)
	revocation.KeepAll, revocation.KeepLive = false, true
	if result := must(founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})); result.Warning == "" {
		t.Error("the chosen cut does not warn")
	}
}

func TestALivePastViewFollowsTheDevicesGroups(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "north")
	c.Grant(phone.Key(), "volunteer", "south")
	last := *must(AddTask(t, c.Hub, "north", "second")).Op
	Eventually(t, "the phone has both groups", func() bool {
		return len(TasksOf(t, phone).Rows) == 2 && must(phone.Status()).Position == must(c.Hub.Status()).Position
	})
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	c.Grant(phone.Key(), "volunteer", "south")
	Eventually(t, "the phone has left the north", func() bool { return slices.Equal(TasksOf(t, phone).Groups, []string{"south"}) })

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	past := tidewatch.Query{SQL: `SELECT id FROM tasks WHERE org = 'north'`, At: []tidewatch.ID{last}, From: []tidewatch.ID{last}, Stale: true}
	for update, err := range phone.Subscribe(ctx, past) {
		switch {
		case err != nil:
			t.Fatal(err)
		case update.Reset:
			WantRows(t, `[]`, update.Answer)
			c.Grant(phone.Key(), "volunteer", "north")
		case len(update.Added) > 0:
			WantRows(t, `[["first"] ["second"]]`, update.Answer)
			return
		}
	}
}

func TestAnEmptyListOfOperationsToKeepIsNotTheDefaultCut(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "north")
	_, err := c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepThrough: []tidewatch.ID{}})
	WantCode(t, tidewatch.ErrBadRequest, err)
}

func TestATimeFromBeforeTheFolderWasFilledWarns(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "south")
	write := *must(AddTask(t, phone, "south", "honest")).Op
	Carry(t, phone, c.Hub)
	must(c.Hub.Op(t.Context(), write))
	time.Sleep(5 * time.Millisecond)
	revocation := tidewatch.Revocation{Key: phone.Key(), Since: time.Now()}
	time.Sleep(5 * time.Millisecond)
	newcomer, _ := c.Enrol("lead", "*")
	Carry(t, c.Hub, newcomer)
	for db, warns := range map[*tidewatch.DB]bool{c.Hub: false, newcomer: true} {
		effect := must(db.DryRun(t.Context(), tidewatch.Action{Revoke: &revocation}))
		if strings.Contains(effect.Warning, "on one side of that time") != warns || (len(effect.Cut.Disputed) == 1) != warns {
			t.Errorf("it cancels %d operations, and its warning is %q", effect.Cancelled, effect.Warning)
		}
	}
}

// The hub's policy change marks a task in the south. Another folder of the founder's holds the change, and not the task.
func TestOnlyItsOwnOptionGivesUpWorkThatAPolicyChangeHasKept(t *testing.T) {
	c := NewCounty(t)
	northerner, _ := c.Enrol("volunteer", "north")
	must(c.Hub.Exec(t.Context(), `CREATE POLICY extra ON shelters USING (has_role('lead'))`))
	change := must(c.Hub.Exec(t.Context(), `CREATE OR REPLACE POLICY extra ON shelters USING (has_role('steward'))`))
	must(northerner.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*change.Op}}))

	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "key"), must(os.ReadFile(filepath.Join(c.Dir, "key"))), 0o600))
	founder := c.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	Carry(t, northerner, founder)
	for _, givesUp := range []bool{false, true} {
		must(0, founder.Close())
		founder = c.Open(dir, tidewatch.Options{Offline: true, GiveUpLostWork: givesUp})
		must(0, founder.AcceptOldDisk(t.Context()))
		_, err := founder.Exec(t.Context(), `DROP POLICY extra ON shelters`)
		if givesUp && err != nil || !givesUp && !errors.Is(err, tidewatch.ErrConstraint) {
			t.Errorf("with GiveUpLostWork %v, the change gives %v", givesUp, err)
		}
	}
}
