package tidewatch_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests hold that what is live, what is taken from peers, what shows and what is hashed agree.

// convergence is the time in which linked replicas are promised to agree.
const convergence = 30 * time.Second

func within(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it did not come about within %s that %s", limit, what)
		}
	}
}

func wantSameTasks(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	within(t, convergence, "two linked hubs show the same tasks", func() bool {
		return fmt.Sprint(tasksOf(t, a).Rows) == fmt.Sprint(tasksOf(t, b).Rows)
	})
}

// writeInClosedGroup has a thief open the east, and a device that is offline write a task there. The
// hub then revokes the thief, and so cancels that grant. The device is left paused.
func (c *county) writeInClosedGroup(role string) (writer *tidewatch.DB) {
	t := c.t
	thief, _ := c.enrol("lead", "*")
	writer, _ = c.enrol(role, "*")
	opened := must(thief.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*opened.Op}}))
	later := must(c.hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)) // so that the grant is no head
	must(writer.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))
	must(0, thief.Close())
	must(0, writer.Pause())
	must(addTask(t, writer, "east", "evacuate"))
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	return writer
}

func TestALiveWriteSpreadsThoughTheGrantThatOpenedItsGroupIsCancelled(t *testing.T) {
	for _, role := range []string{"steward", "coordinator"} {
		t.Run(role, func(t *testing.T) {
			c := newCounty(t)
			writer := c.writeInClosedGroup(role)
			must(0, writer.Resume())
			wantSameTasks(t, c.hub, writer)
			wantRows(t, `[["east" 1] ["north" 1] ["south" 1]]`, tasksOf(t, c.hub))
			must(addTask(t, writer, "north", "later"))
			within(t, 10*time.Second, "the writes are acknowledged", func() bool { return must(writer.Status()).Unacknowledged == 0 })

			must(addTask(t, c.hub, "east", "later"))
			newcomer, _ := c.enrol("lead", "*")
			wantSameTasks(t, c.hub, newcomer)
		})
	}
}

// A thief's puppet opens a group, it writes a task there, and it
// revokes the puppet. It gives one hub the task first, and the other the revocation first.
func TestAThiefCannotSplitHubsByCancellingTheGrantThatOpenedAGroup(t *testing.T) {
	c := newCounty(t)
	ctx := t.Context()
	thief, _ := c.enrol("lead", "*")
	honest, _ := c.enrol("steward", "*")
	puppetDir := t.TempDir()
	must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(puppetDir)), Role: "coordinator", Scope: "*"}))
	puppet := c.open(puppetDir, tidewatch.Options{Peers: must(thief.Status()).Addrs})
	eventually(t, "the puppet is synced", func() bool { return must(puppet.Status()).Synced })
	opened := must(puppet.Grant(ctx, tidewatch.Grant{Key: puppet.Key(), Role: "observer", Scope: "east"}))
	for _, db := range []*tidewatch.DB{c.hub, honest, thief} {
		eventually(t, "the grant has spread", func() bool { return second(db.Op(ctx, *opened.Op)) == nil })
	}

	must(0, honest.Pause())
	task := must(addTask(t, thief, "east", "bogus"))
	eventually(t, "one hub has the task", func() bool { return second(c.hub.Op(ctx, *task.Op)) == nil })
	revocation := must(thief.Revoke(ctx, tidewatch.Revocation{Key: puppet.Key(), KeepNone: true}))
	var all, root bytes.Buffer
	must(0, thief.Export(ctx, &all, tidewatch.Holdings{}))
	r, w := opfile.NewReader(&all), opfile.NewWriter(&root, op.ID(c.id))
	for o, err := r.Next(); err == nil; o, err = r.Next() {
		if o.Partition == "" {
			must(0, w.Write(o))
		}
	}
	must(0, w.Close())
	must(honest.Import(ctx, &root, 0, nil))
	eventually(t, "both hubs have the revocation", func() bool { return second(c.hub.Op(ctx, *revocation.Op)) == nil })
	must(0, honest.Resume())
	wantSameTasks(t, c.hub, honest)
}

func TestTheStateHashCoversEveryRowThatShows(t *testing.T) {
	c := newCounty(t)
	writer := c.writeInClosedGroup("steward")
	before := must(c.hub.Status()).StateHash
	var file bytes.Buffer
	must(0, writer.Export(t.Context(), &file, tidewatch.Holdings{}))
	must(c.hub.Import(t.Context(), &file, 0, nil))
	wantRows(t, `[["east" 1] ["north" 1] ["south" 1]]`, tasksOf(t, c.hub))

	s := must(c.hub.Status())
	if s.StateHash == before {
		t.Error("the state hash is the same with one more row")
	}
	if !slices.ContainsFunc(s.Partitions, func(p tidewatch.Partition) bool { return p.Group != nil && *p.Group == "east" }) {
		t.Errorf("the east is not among %+v", s.Partitions)
	}
	if report := must(c.hub.Verify(t.Context(), nil)); report.StateHash != s.StateHash {
		t.Errorf("status gives the state hash %s, and verify %s", s.StateHash.Short(), report.StateHash.Short())
	}
}

// A stolen coordinator leaves a proof as a head of the north, at the
// founder's hub. The founder tightens a policy, and so marks that head. Meanwhile the north's lead,
// who is offline, revokes the thief and writes a task that the new policy forbids. Once the two are
// linked again the mark must come at the lead's too, so that both cancel the task.
func TestACancelledProofIsTakenIfAPolicyChangeMarksIt(t *testing.T) {
	c := newCounty(t)
	ctx := t.Context()
	thiefSigner, puppetSigner := ledgertest.Signer("marked proof", "thief"), ledgertest.Signer("marked proof", "puppet")
	granted := must(c.hub.Grant(ctx, tidewatch.Grant{Key: tidewatch.Key(thiefSigner.Key()), Role: "coordinator", Scope: "north"}))
	lead, _ := c.enrol("lead", "north")
	must(0, lead.Pause())

	var held bytes.Buffer
	must(0, c.hub.Export(ctx, &held, tidewatch.Holdings{}))
	for r := opfile.NewReader(&held); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	thief := ledgertest.Author{Signer: thiefSigner, DB: op.ID(c.id), Partition: "north", Uses: []op.GrantRef{{Op: op.ID(*granted.Op)}}}
	puppet, puppetGrant := thief.Enrol(puppetSigner, "observer", "north")
	puppet.Partition = "north"
	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *puppet
		branch.Time = i
		evidence = append(evidence, branch.Next(op.Merge{}).Op().SignedHeader())
	}
	head := must(op.NewProof(puppet.Uses[0], puppetGrant.Op().Header(), evidence))
	var file bytes.Buffer
	w := opfile.NewWriter(&file, op.ID(c.id))
	must(0, w.Write(puppetGrant.Op()))
	must(0, w.Write(head))
	must(0, w.Close())
	if report := must(c.hub.Import(ctx, &file, 0, nil)); report.Imported != 2 {
		t.Fatalf("the hub did not take the thief's two operations: %+v", report)
	}

	const manage = "CREATE POLICY manage ON tasks FOR ALL USING (has_role('coordinator', org))"
	tighter := strings.Replace(examples.FloodGroups, manage, manage+" WITH CHECK (title <> 'Sandbags')", 1)
	policy := must(c.hub.Do(ctx, tidewatch.Action{Schema: tighter}))
	must(lead.Revoke(ctx, tidewatch.Revocation{Key: tidewatch.Key(thiefSigner.Key()), KeepNone: true}))
	task := must(addTask(t, lead, "north", "forbidden"))

	must(0, lead.Resume())
	eventually(t, "the policy has spread", func() bool { return second(lead.Op(ctx, *policy.Op)) == nil })
	within(t, convergence, "the lead has cancelled its task", func() bool { return must(lead.Op(ctx, *task.Op)).Status == tidewatch.Cancelled })
	wantRows(t, `[["north" 1]]`, tasksOf(t, lead))
	wantRows(t, `[["north" 1] ["south" 1]]`, tasksOf(t, c.hub))
}

// A volunteer's grant is cancelled, since the coordinator who made it is revoked, and the phone learns that from a file.
// A group that an answer does not list must read as empty.
func TestADeviceWhoseGrantIsCancelledHidesItsGroup(t *testing.T) {
	c := newCounty(t)
	coordinator, _ := c.enrol("coordinator", "south")
	dir := t.TempDir()
	granted := must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	must(0, phone.Pause())

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
	var file bytes.Buffer
	must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	if rows := tasksOf(t, phone); len(rows.Groups) > 0 || len(rows.Rows) > 0 {
		t.Errorf("the answer covers the groups %v, and has the rows %v", rows.Groups, rows.Rows)
	}
}

// A hub that has been narrowed to north hears nothing more of south. So south must read as empty, in the tables that
// describe the network too: they would otherwise call a revoked thief's grant live, in an answer that is synced.
func TestAGroupThatIsNotFollowedReadsAsEmptyInEveryTable(t *testing.T) {
	c := newCounty(t)
	thief := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(thief, "volunteer", "south")
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('south', 'hidden', 'Cots', 'south', 'hall')`))
	must(c.hub.Exec(t.Context(), `DELETE FROM shelters WHERE id = 'hall'`))
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Close())

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief}))
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"north"}})
	must(0, laptop.Ready(t.Context()))
	if rows := must(laptop.Query(t.Context(), `SELECT scope, status FROM tidewatch_grants WHERE key = ?`, thief)); len(rows.Rows) > 0 {
		t.Errorf("an answer that covers %v, with synced %t, has the revoked grant as %v", rows.Groups, rows.Synced, rows.Rows)
	}
	if rows := must(laptop.Query(t.Context(), `SELECT * FROM tidewatch_hidden`)); len(rows.Rows) > 0 {
		t.Errorf("an answer that covers %v has the hidden rows %v", rows.Groups, rows.Rows)
	}
	if report, s := must(laptop.Verify(t.Context(), nil)), must(laptop.Status()); !report.OK || report.StateHash != s.StateHash {
		t.Errorf("status gives the state hash %s, and verify %+v", s.StateHash.Short(), report)
	}

	must(0, laptop.Close())
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(0, laptop.Ready(t.Context()))
	wantRows(t, `[["south" "revoked"]]`, must(laptop.Query(t.Context(), `SELECT scope, status FROM tidewatch_grants WHERE key = ?`, thief)))
}

func TestAPastViewSaysWhichGroupsItCovers(t *testing.T) {
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	rows := must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT org FROM tasks`, At: must(phone.Status()).Heads}))
	if !slices.Equal(rows.Groups, []string{"south"}) || !rows.Synced {
		t.Errorf("the answer is said to cover %+v", rows)
	}
}

func TestARowOfAGroupThatIsNotFollowedHasNoAuthor(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	await(t, laptop, must(addTask(t, c.hub, "south", "second")))
	await(t, laptop, must(addTask(t, c.hub, "north", "third")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	must(0, laptop.Ready(t.Context()))
	wantRows(t, `[[1]]`, must(laptop.Query(t.Context(), `SELECT tidewatch_author('tasks', 'north', 'third') IS NOT NULL`)))
	rows := must(laptop.Query(t.Context(), `SELECT 1 WHERE tidewatch_author('tasks', 'south', 'second') IS NOT NULL`))
	if len(rows.Rows) > 0 {
		t.Fatalf("an answer that covers %v names the author of a row of the south", rows.Groups)
	}
}

// The laptop does not hear of what becomes of its grant in the south, so an answer that rests on that is not synced.
func TestANarrowedDeviceHasTheRolesThatItHoldsInOtherGroups(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("observer", "*")
	await(t, laptop, must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: laptop.Key(), Role: "volunteer", Scope: "south"})))
	const query = `SELECT has_role('volunteer', 'south'), has_role('volunteer')`
	wantRows(t, `[[1 1]]`, must(laptop.Query(t.Context(), query)))

	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "the laptop is synced", func() bool { return must(laptop.Status()).Synced })
	elsewhere := must(laptop.Query(t.Context(), query))
	wantRows(t, `[[1 1]]`, elsewhere)
	here := must(laptop.Query(t.Context(), `SELECT has_role('volunteer', 'north'), has_role('observer', 'south')`))
	wantRows(t, `[[0 1]]`, here)
	if elsewhere.Synced || !here.Synced {
		t.Errorf("synced is %t with the grant in the south, and %t without it", elsewhere.Synced, here.Synced)
	}
}

// The clerk's grant opened the south, so it lies in the root, and the clerk holds nothing of the south. It is
// offered the first write there just before the withdrawal, and passes over it.
func TestADeviceThatIsReinstatedWhileAwayIsNotSyncedWithoutItsGroup(t *testing.T) {
	t.Parallel()
	r := newRandomRun(t, 100226)
	clerk := r.devices[len(r.devices)-1]
	revoked := must(r.hub.Revoke(t.Context(), tidewatch.Revocation{Key: clerk.Key(), KeepNone: true}))
	eventually(t, "the clerk hears of it", func() bool { return r.holds(clerk, *revoked.Op) })
	must(0, clerk.Close())
	write := must(r.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1)`))
	must(r.hub.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	clerk.options.Peers = r.hub.options.Listen
	r.open(clerk)
	eventually(t, "the clerk is synced in the south", func() bool {
		answer := r.read(clerk, `SELECT 1`)
		return answer.Synced && len(answer.Groups) > 0
	})
	if !r.holds(clerk, *write.Op) {
		t.Fatal("it is synced, and lacks the write")
	}
}
