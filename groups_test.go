package tidewatch_test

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
	"tidewatch.example/tidewatch/internal/testing/ports"
)

// A county is a database with the groups north and south, each with a task, and its founder's replica.
type county struct {
	dir string // the hub's
	t   *testing.T
	id  tidewatch.ID
	hub *tidewatch.DB
}

func newCounty(t *testing.T) *county {
	t.Parallel()
	dir := t.TempDir()
	c := &county{t: t, dir: dir, id: must(tidewatch.Init(dir, examples.FloodGroups))}
	c.hub = c.open(dir, tidewatch.Options{})
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	for _, group := range []string{"north", "south"} {
		c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", group)
		must(addTask(t, c.hub, group, "first"))
	}
	return c
}

func (c *county) open(dir string, o tidewatch.Options) *tidewatch.DB {
	o.DB, o.Listen, o.AnyPort, o.NoDiscovery = c.id, ports.Listen(), true, true
	db := must(tidewatch.Open(dir, o))
	c.t.Cleanup(func() { db.Close() })
	return db
}

func (c *county) grant(key tidewatch.Key, role, scope string) {
	must(c.hub.Grant(c.t.Context(), tidewatch.Grant{Key: key, Role: role, Scope: scope}))
}

// enrol starts a device that is linked to the hub, and returns it and its folder once it is synced.
func (c *county) enrol(role, scope string, follow ...string) (*tidewatch.DB, string) {
	dir := c.t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), role, scope)
	db := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: follow})
	eventually(c.t, "the device is synced", func() bool { return must(db.Status()).Synced })
	return db, dir
}

func addTask(t *testing.T, db *tidewatch.DB, group, id string) (tidewatch.Result, error) {
	return db.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES (?, ?, 'Sandbags', 'north', 'gym')`, group, id)
}

func tasksOf(t *testing.T, db *tidewatch.DB) tidewatch.Rows {
	return must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT org, count(*) FROM tasks GROUP BY org`, Stale: true}))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func TestAPhoneHoldsOnlyItsOwnGroup(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	rows := tasksOf(t, phone)
	wantRows(t, `[["south" 1]]`, rows)
	if !slices.Equal(rows.Groups, []string{"south"}) || len(rows.UnsyncedGroups) > 0 || !rows.Synced {
		t.Errorf("the answer is said to cover %+v", rows)
	}
	ours, theirs := must(phone.Status()).Partitions, must(c.hub.Status()).Partitions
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
	must(0, c.hub.Export(t.Context(), &file, tidewatch.Holdings{}))
	phone.Import(t.Context(), &file, 0, nil)
	wantRows(t, `[["south" 1]]`, tasksOf(t, phone))
}

func TestAnExportForADeviceHasOnlyItsGroups(t *testing.T) {
	c := newCounty(t)
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "volunteer", "south")
	phone := c.open(dir, tidewatch.Options{Offline: true})
	carry := func() tidewatch.ImportReport {
		var file bytes.Buffer
		must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
		if bytes.Contains(file.Bytes(), []byte("secret")) {
			t.Error("the file has another group's row")
		}
		return must(phone.Import(t.Context(), &file, 0, nil))
	}
	must(addTask(t, c.hub, "north", "secret"))
	carry()
	must(addTask(t, c.hub, "south", "second"))
	if report := carry(); report.Imported != 1 || report.Known+report.Refused > 0 {
		t.Errorf("the second file gave %+v", report)
	}
	wantRows(t, `[["south" 2]]`, tasksOf(t, phone))
}

func TestAGroupWithNoPeerIsNotPassedOffAsSynced(t *testing.T) {
	c := newCounty(t)
	north, _ := c.enrol("volunteer", "north")
	south, _ := c.enrol("volunteer", "south")
	must(0, south.AddPeer(must(north.Status()).Addrs[0]))
	must(0, c.hub.Close())
	eventually(t, "the root alone is synced", func() bool {
		s := must(south.Status())
		return s.Partitions[0].Synced && !s.Partitions[1].Synced
	})
	if rows := tasksOf(t, south); rows.Synced || !slices.Equal(rows.UnsyncedGroups, []string{"south"}) {
		t.Errorf("the answer is said to cover %+v", rows)
	}
}

// The device whose address they all have does not know their grants, and has no room for so many outsiders.
func TestVolunteersFindTheirGroupFromOneCrowdedAddress(t *testing.T) {
	c := newCounty(t)
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "coordinator", "*")
	discover := func(dir string, peers ...string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: c.id, Listen: []string{"127.0.0.1:0"}, Peers: peers}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	enrolled := func(group string) string {
		phone, dir := c.enrol("volunteer", group)
		must(0, errors.Join(phone.Close(), os.Remove(filepath.Join(dir, "peers.json"))))
		return dir
	}
	hub := discover(dir, must(c.hub.Status()).Addrs...)
	crowded := discover(enrolled("north"), must(hub.Status()).Addrs...)
	var dirs []string
	for i := range 9 {
		c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", fmt.Sprint(i))
		dirs = append(dirs, enrolled(fmt.Sprint(i)))
	}
	for i, dir := range dirs {
		phone := discover(dir, must(crowded.Status()).Addrs...)
		eventually(t, "a phone's group is synced", follows(t, phone, fmt.Sprint(i)))
	}
}

func TestFollowingCanBeNarrowed(t *testing.T) {
	c := newCounty(t)
	laptop, _ := c.enrol("lead", "*", "north")
	wantRows(t, `[["north" 1]]`, tasksOf(t, laptop))
	must(addTask(t, laptop, "north", "second"))
	wantCode(t, tidewatch.ErrForbidden, second(addTask(t, laptop, "south", "second")))
	wantCode(t, tidewatch.ErrCrossPartition, second(c.hub.Exec(t.Context(), `UPDATE tasks SET priority = 1`)))
	wantCode(t, tidewatch.ErrBadRequest, second(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: c.id, Follow: []string{"*"}})))
}

func TestTheStatusListsTheHeadsOfWhatItHashes(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	whole := must(laptop.Status())
	must(0, laptop.Close())
	narrowed := must(c.open(dir, tidewatch.Options{Offline: true, Follow: []string{"north"}}).Status())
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

func follows(t *testing.T, db *tidewatch.DB, groups ...string) func() bool {
	return func() bool {
		rows := tasksOf(t, db)
		return slices.Equal(rows.Groups, groups) && rows.Synced
	}
}

// fill adds so many tasks to a group, each in an operation of its own.
func (c *county) fill(group string, tasks int) {
	var writers sync.WaitGroup
	const atOnce = 50
	for writer := range atOnce {
		writers.Go(func() {
			for i := writer; i < tasks; i += atOnce {
				must(addTask(c.t, c.hub, group, fmt.Sprint(i)))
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
			c := newCounty(t)
			phone, _ := c.enrol("volunteer", "south")
			c.fill("north", gainedTasks)
			c.grant(phone.Key(), role, "north")
			var rows tidewatch.Rows
			eventually(t, "the phone follows both groups", func() bool {
				rows = tasksOf(t, phone)
				return len(rows.Groups) == 2 && rows.Synced
			})
			wantRows(t, fmt.Sprintf(`[["north" %d] ["south" 1]]`, gainedTasks+1), rows)
			for _, m := range phone.Metrics() {
				if m.Label == "unwanted" && m.Value > 0 {
					t.Errorf("the phone fetched %v operations only to pass them over", m.Value)
				}
			}
		})
	}
}

func TestARevokedDeviceStopsFollowingAndKeepsItsData(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	before := must(phone.Status()).Position
	revoked := must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	must(addTask(t, c.hub, "south", "secret"))
	eventually(t, "the phone follows and shows no group", func() bool {
		rows := tasksOf(t, phone)
		return len(rows.Groups) == 0 && len(rows.Rows) == 0
	})
	if position := must(phone.Status()).Position; position != before+1 {
		t.Errorf("it had %d operations, and with its revocation has %d", before, position)
	}

	must(c.hub.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	eventually(t, "the phone follows south again", follows(t, phone, "south"))
	wantRows(t, `[["south" 2]]`, tasksOf(t, phone))
}

func TestQueriesSeeOnlyTheGroupsThatAreFollowed(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	past := tidewatch.Query{SQL: `SELECT org FROM tasks`, At: must(laptop.Status()).Heads}
	reopen := func(follow ...string) {
		must(0, laptop.Close())
		laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: follow})
		must(0, laptop.Ready(t.Context()))
		if report := must(laptop.Verify(t.Context(), nil)); !report.OK {
			t.Fatalf("following %q: %+v", follow, report)
		}
	}
	reopen("north")
	wantRows(t, `[["north" 1]]`, tasksOf(t, laptop))
	wantRows(t, `[["north"]]`, must(laptop.Read(t.Context(), past)))

	// The root goes on deciding which of the hidden rows exist, and which columns they have.
	must(c.hub.Exec(t.Context(), `ALTER TABLE supplies ADD COLUMN unit TEXT`))
	must(c.hub.Exec(t.Context(), `DELETE FROM shelters`))
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	must(addTask(t, c.hub, "south", "second"))
	reopen("north")
	reopen("south")
	wantRows(t, `[["south" 1]]`, tasksOf(t, laptop))
	wantRows(t, `[["south"]]`, must(laptop.Read(t.Context(), past)))
	reopen()
	if ours, theirs := must(laptop.Status()).StateHash, must(c.hub.Status()).StateHash; ours != theirs {
		t.Errorf("following all again, its hash is %v and not %v", ours, theirs)
	}
}

// The peers of a device that keeps another grant no longer list it the group that has its revocation.
func TestADeviceLosesOneOfTwoGroupsAndDropsIt(t *testing.T) {
	c := newCounty(t)
	c.fill("south", 500)
	coordinator, _ := c.enrol("coordinator", "south")
	phone, dir := c.enrol("volunteer", "south")
	c.grant(phone.Key(), "volunteer", "north")
	eventually(t, "the phone follows both groups", follows(t, phone, "north", "south"))
	wantCode(t, tidewatch.ErrConstraint, phone.DropGroup(t.Context(), "south"))
	wantCode(t, tidewatch.ErrNotFound, phone.DropGroup(t.Context(), "east"))

	eventually(t, "the coordinator has heard of the phone's grant", func() bool {
		query := tidewatch.Query{SQL: fmt.Sprintf(`SELECT 1 FROM tidewatch_grants WHERE key = '%v' AND scope = 'south'`, phone.Key())}
		return len(must(coordinator.Read(t.Context(), query)).Rows) > 0
	})

	must(0, phone.Pause())
	revoked := must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*revoked.Op}}))
	must(addTask(t, c.hub, "south", "secret"))
	must(addTask(t, c.hub, "north", "second"))
	must(0, phone.Resume())
	eventually(t, "the phone follows north alone", follows(t, phone, "north"))
	must(addTask(t, c.hub, "north", "third"))
	eventually(t, "north still flows", func() bool { return fmt.Sprint(tasksOf(t, phone).Rows) == `[["north" 3]]` })

	logBytes := func() int64 { return must(os.Stat(filepath.Join(dir, "ops.log"))).Size() }
	before, hash := logBytes(), must(phone.Status()).StateHash
	must(0, phone.DropGroup(t.Context(), "south"))
	wantRows(t, `[["north" 3]]`, tasksOf(t, phone))
	if after := logBytes(); after > before/2 || must(phone.Status()).StateHash != hash {
		t.Errorf("the log went from %d bytes to %d, or the hash of what is followed changed", before, after)
	}

	// To a peer in south alone the phone is a former member, who may read south up to the revocation.
	must(0, phone.AddPeer(must(coordinator.Status()).Addrs[0]))
	eventually(t, "the phone has read all that the coordinator offers", func() bool {
		return slices.ContainsFunc(must(phone.Status()).Peers, func(p tidewatch.Peer) bool { return p.Key == coordinator.Key() && p.CaughtUp })
	})
	eventually(t, "the phone is synced", follows(t, phone, "north"))
	wantCode(t, tidewatch.ErrNotFound, phone.DropGroup(t.Context(), "south"))
}

func TestAGroupIsNotDroppedWhileAWriteThereHasReachedNoPeer(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	reopen := func(follow ...string) {
		must(0, laptop.Close())
		laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: follow})
		must(0, laptop.Ready(t.Context()))
	}
	must(0, laptop.Pause())
	must(addTask(t, laptop, "south", "unsent"))
	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"north"}, Offline: true})
	wantCode(t, tidewatch.ErrConstraint, laptop.DropGroup(t.Context(), "south"))

	must(0, laptop.Resume())
	eventually(t, "the hub has the write", func() bool { return must(laptop.Status()).Unacknowledged == 0 })
	wantRows(t, `[["north" 1]]`, tasksOf(t, laptop))
	must(0, laptop.DropGroup(t.Context(), "south"))

	// It gets its own write back with the rest, and so does not fork its chain.
	reopen()
	must(addTask(t, laptop, "south", "later"))
	wantRows(t, `[["north" 1] ["south" 3]]`, tasksOf(t, laptop))
	if forked := must(laptop.Status()).Forked; len(forked) > 0 {
		t.Errorf("%v has forked", forked)
	}
}

func TestAnEmptiedDeviceDoesNotAnswerWithOnlyTheRoot(t *testing.T) {
	c := newCounty(t)
	outsider, _ := c.enrol("volunteer", "north")
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "coordinator", "south")
	root := func(db *tidewatch.DB) tidewatch.ID {
		if partitions := must(db.Status()).Partitions; len(partitions) > 0 {
			return partitions[0].StateHash
		}
		return tidewatch.ID{}
	}
	eventually(t, "the outsider knows of the grant", func() bool { return root(outsider) == root(c.hub) })

	opened := time.Now()
	phone := c.open(dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	eventually(t, "the phone gives up on its group", func() bool { return must(phone.Status()).Ready })
	if waited := time.Since(opened); waited < limit.CatchUpPatience {
		t.Errorf("it was ready after %v, without its group", waited)
	}
}

func TestAnExportForAFormerMemberEndsWithItsRevocation(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	must(0, phone.Pause())
	revocation := *must(c.hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key()}})).Op
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'secret', 'Hall', 50, 1, 100, 'open')`))
	must(addTask(t, c.hub, "south", "secret"))

	var file bytes.Buffer
	must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
	if bytes.Contains(file.Bytes(), []byte("secret")) {
		t.Error("the file has what was written after the revocation")
	}
	must(phone.Import(t.Context(), &file, 0, nil))
	if _, err := phone.Op(t.Context(), revocation); err != nil {
		t.Errorf("the phone has not heard of its revocation: %v", err)
	}
}

func TestTheSQLiteExportSaysWhichGroupsItLacks(t *testing.T) {
	c := newCounty(t)
	laptop, _ := c.enrol("lead", "*", "north")
	var file bytes.Buffer
	must(0, laptop.ExportSQLite(t.Context(), &file))
	if !bytes.Contains(file.Bytes(), []byte(`this device follows only ["north"]`)) {
		t.Error("the file does not say that it lacks south")
	}
}

// Nothing here tells a key whose grant lies in another group from one that has lost it there.
func TestAnExportIsRefusedToAKeyWithNoGrantThatIsKnown(t *testing.T) {
	c := newCounty(t)
	stranger := must(tidewatch.DeviceKey(t.TempDir()))
	wantCode(t, tidewatch.ErrForbidden, c.hub.Export(t.Context(), new(bytes.Buffer), tidewatch.Holdings{Key: &stranger}))

	north, _ := c.enrol("volunteer", "north")
	coordinator, _ := c.enrol("coordinator", "south")
	south := c.open(t.TempDir(), tidewatch.Options{Offline: true})
	must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: south.Key(), Role: "volunteer", Scope: "south"}))
	carry(t, coordinator, south)
	held := must(south.Holdings())
	must(0, north.Export(t.Context(), new(bytes.Buffer), held))
	held.Credentials = nil
	wantCode(t, tidewatch.ErrForbidden, north.Export(t.Context(), new(bytes.Buffer), held))
}

// The default cut promises to keep a leaver's work. A device that has left out the group cannot.
func TestTheDefaultCutIsRefusedWhereItWouldKeepNothingOfAGroup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := &county{t: t, id: must(tidewatch.Init(dir, examples.FloodGroups))}
	c.hub = c.open(dir, tidewatch.Options{})
	leaver, _ := c.enrol("coordinator", "south")
	founder := c.onlyNorth(c.hub, dir)

	revocation := tidewatch.Revocation{Key: leaver.Key()}
	_, err := founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})
	wantCode(t, tidewatch.ErrForbidden, err)
	revocation.Partial = true // Without this, every cut is refused.
	_, err = founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})
	wantCode(t, tidewatch.ErrForbidden, err)
	revocation.KeepLive = true
	if result := must(founder.Do(t.Context(), tidewatch.Action{Revoke: &revocation})); result.Warning == "" {
		t.Error("the chosen cut does not warn")
	}
}

func TestALivePastViewFollowsTheDevicesGroups(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "north")
	c.grant(phone.Key(), "volunteer", "south")
	last := *must(addTask(t, c.hub, "north", "second")).Op
	eventually(t, "the phone has both groups", func() bool {
		return len(tasksOf(t, phone).Rows) == 2 && must(phone.Status()).Position == must(c.hub.Status()).Position
	})
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	c.grant(phone.Key(), "volunteer", "south")
	eventually(t, "the phone has left the north", func() bool { return slices.Equal(tasksOf(t, phone).Groups, []string{"south"}) })

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	past := tidewatch.Query{SQL: `SELECT id FROM tasks WHERE org = 'north'`, At: []tidewatch.ID{last}, From: []tidewatch.ID{last}, Stale: true}
	for update, err := range phone.Subscribe(ctx, past) {
		switch {
		case err != nil:
			t.Fatal(err)
		case update.Reset:
			wantRows(t, `[]`, update.Answer)
			c.grant(phone.Key(), "volunteer", "north")
		default:
			wantRows(t, `[["first"] ["second"]]`, update.Answer)
			return
		}
	}
}

func TestAnEmptyListOfOperationsToKeepIsNotTheDefaultCut(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "north")
	_, err := c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepThrough: []tidewatch.ID{}})
	wantCode(t, tidewatch.ErrBadRequest, err)
}

func TestATimeFromBeforeTheFolderWasFilledWarns(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("coordinator", "south")
	write := *must(addTask(t, phone, "south", "honest")).Op
	carry(t, phone, c.hub)
	must(c.hub.Op(t.Context(), write))
	time.Sleep(5 * time.Millisecond)
	revocation := tidewatch.Revocation{Key: phone.Key(), Since: time.Now()}
	time.Sleep(5 * time.Millisecond)
	newcomer, _ := c.enrol("lead", "*")
	carry(t, c.hub, newcomer)
	for db, warns := range map[*tidewatch.DB]bool{c.hub: false, newcomer: true} {
		effect := must(db.DryRun(t.Context(), tidewatch.Action{Revoke: &revocation}))
		if strings.Contains(effect.Warning, "first filled") != warns {
			t.Errorf("it cancels %d operations, and its warning is %q", effect.Cancelled, effect.Warning)
		}
	}
}

// The hub's policy change marks a task in the south. Another folder of the founder's holds the change, and not the task.
func TestOnlyItsOwnOptionGivesUpWorkThatAPolicyChangeHasKept(t *testing.T) {
	c := newCounty(t)
	northerner, _ := c.enrol("volunteer", "north")
	must(c.hub.Exec(t.Context(), `CREATE POLICY extra ON shelters USING (has_role('lead'))`))
	change := must(c.hub.Exec(t.Context(), `CREATE OR REPLACE POLICY extra ON shelters USING (has_role('steward'))`))
	must(northerner.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*change.Op}}))

	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "key"), must(os.ReadFile(filepath.Join(c.dir, "key"))), 0o600))
	founder := c.open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	carry(t, northerner, founder)
	for _, givesUp := range []bool{false, true} {
		must(0, founder.Close())
		founder = c.open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true, GiveUpLostWork: givesUp})
		_, err := founder.Exec(t.Context(), `DROP POLICY extra ON shelters`)
		if givesUp && err != nil || !givesUp && !errors.Is(err, tidewatch.ErrConstraint) {
			t.Errorf("with GiveUpLostWork %v, the change gives %v", givesUp, err)
		}
	}
}
