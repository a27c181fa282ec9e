package groups_test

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
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func wantSameTasks(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	Within(t, Convergence, "two linked hubs show the same tasks", func() bool {
		return fmt.Sprint(TasksOf(t, a).Rows) == fmt.Sprint(TasksOf(t, b).Rows)
	})
}

// writeInClosedGroup has a thief open the east, and a device that is offline write a task there. The
// hub then revokes the thief, and so cancels that grant. The device is left paused.
func writeInClosedGroup(c *County, role string) (writer *tidewatch.DB) {
	t := c.T
	thief, _ := c.Enrol("lead", "*")
	writer, _ = c.Enrol(role, "*")
	opened := must(thief.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
	must(c.Hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*opened.Op}}))
	later := must(c.Hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)) // so that the grant is no head
	must(writer.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))
	Eventually(t, "the hub has had all of the east", func() bool {
		return second(c.Hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepNone: true}})) == nil
	})
	must(0, thief.Close())
	must(0, writer.Pause())
	must(AddTask(t, writer, "east", "evacuate"))
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	return writer
}

func TestALiveWriteSpreadsThoughTheGrantThatOpenedItsGroupIsCancelled(t *testing.T) {
	for _, role := range []string{"steward", "coordinator"} {
		t.Run(role, func(t *testing.T) {
			c := NewCounty(t)
			writer := writeInClosedGroup(c, role)
			must(0, writer.Resume())
			wantSameTasks(t, c.Hub, writer)
			WantRows(t, `[["east" 1] ["north" 1] ["south" 1]]`, TasksOf(t, c.Hub))
			must(AddTask(t, writer, "north", "later"))
			Within(t, 10*time.Second, "the writes are acknowledged", func() bool { return must(writer.Status()).Unacknowledged == 0 })

			must(AddTask(t, c.Hub, "east", "later"))
			newcomer, _ := c.Enrol("lead", "*")
			wantSameTasks(t, c.Hub, newcomer)
		})
	}
}

// A thief's puppet opens a group, it writes a task there, and it
// revokes the puppet. It gives one hub the task first, and the other the revocation first.
func TestAThiefCannotSplitHubsByCancellingTheGrantThatOpenedAGroup(t *testing.T) {
	c := NewCounty(t)
	ctx := t.Context()
	thief, _ := c.Enrol("lead", "*")
	honest, _ := c.Enrol("steward", "*")
	puppetDir := t.TempDir()
	must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(puppetDir)), Role: "coordinator", Scope: "*"}))
	puppet := c.Open(puppetDir, tidewatch.Options{Peers: must(thief.Status()).Addrs})
	Eventually(t, "the puppet is synced", func() bool { return must(puppet.Status()).Synced })
	opened := must(puppet.Grant(ctx, tidewatch.Grant{Key: puppet.Key(), Role: "observer", Scope: "east"}))
	for _, db := range []*tidewatch.DB{c.Hub, honest, thief} {
		Eventually(t, "the grant has spread", func() bool { return IsShown(db.Op(ctx, *opened.Op)) })
	}

	must(0, honest.Pause())
	task := must(AddTask(t, thief, "east", "bogus"))
	Eventually(t, "one hub has the task", func() bool { return IsShown(c.Hub.Op(ctx, *task.Op)) })
	ofPuppet := tidewatch.Revocation{Key: puppet.Key(), KeepNone: true}
	revocation, refusal := thief.Revoke(ctx, ofPuppet)
	Eventually(t, "the thief has fetched the new group, and so may revoke", func() bool {
		if refusal != nil {
			revocation, refusal = thief.Revoke(ctx, ofPuppet)
		}
		return refusal == nil
	})
	var all, root bytes.Buffer
	must(0, thief.Export(ctx, &all, tidewatch.Holdings{}))
	r, w := opfile.NewReader(&all), opfile.NewWriter(&root, op.ID(c.Id))
	for o, err := r.Next(); err == nil; o, err = r.Next() {
		if o.Partition == "" {
			must(0, w.Write(o))
		}
	}
	must(0, w.Close())
	must(honest.Import(ctx, &root, 0, nil))
	Eventually(t, "both hubs have the revocation", func() bool { return IsShown(c.Hub.Op(ctx, *revocation.Op)) })
	must(0, honest.Resume())
	wantSameTasks(t, c.Hub, honest)
}

func TestTheStateHashCoversEveryRowThatShows(t *testing.T) {
	c := NewCounty(t)
	writer := writeInClosedGroup(c, "steward")
	before := must(c.Hub.Status()).StateHash
	var file bytes.Buffer
	must(0, writer.Export(t.Context(), &file, tidewatch.Holdings{}))
	must(c.Hub.Import(t.Context(), &file, 0, nil))
	WantRows(t, `[["east" 1] ["north" 1] ["south" 1]]`, TasksOf(t, c.Hub))

	s := must(c.Hub.Status())
	if s.StateHash == before {
		t.Error("the state hash is the same with one more row")
	}
	if !slices.ContainsFunc(s.Partitions, func(p tidewatch.Partition) bool { return p.Group != nil && *p.Group == "east" }) {
		t.Errorf("the east is not among %+v", s.Partitions)
	}
	if report := must(c.Hub.Verify(t.Context(), nil)); report.StateHash != s.StateHash {
		t.Errorf("status gives the state hash %s, and verify %s", s.StateHash.Short(), report.StateHash.Short())
	}
}

// A stolen coordinator leaves a proof as a head of the north, at the
// founder's hub. The founder tightens a policy, and so marks that head. Meanwhile the north's lead,
// who is offline, revokes the thief and writes a task that the new policy forbids. Once the two are
// linked again the mark must come at the lead's too, so that both cancel the task.
func TestACancelledProofIsTakenIfAPolicyChangeMarksIt(t *testing.T) {
	c := NewCounty(t)
	ctx := t.Context()
	thiefSigner, puppetSigner := ledgertest.Signer("marked proof", "thief"), ledgertest.Signer("marked proof", "puppet")
	granted := must(c.Hub.Grant(ctx, tidewatch.Grant{Key: tidewatch.Key(thiefSigner.Key()), Role: "coordinator", Scope: "north"}))
	lead, _ := c.Enrol("lead", "north")
	must(0, lead.Pause())

	var held bytes.Buffer
	must(0, c.Hub.Export(ctx, &held, tidewatch.Holdings{}))
	for r := opfile.NewReader(&held); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	thief := ledgertest.Author{Signer: thiefSigner, DB: op.ID(c.Id), Partition: "north", Uses: []op.GrantRef{{Op: op.ID(*granted.Op)}}}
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
	w := opfile.NewWriter(&file, op.ID(c.Id))
	must(0, w.Write(puppetGrant.Op()))
	must(0, w.Write(head))
	must(0, w.Close())
	if report := must(c.Hub.Import(ctx, &file, 0, nil)); report.Imported != 2 {
		t.Fatalf("the hub did not take the thief's two operations: %+v", report)
	}

	const manage = "CREATE POLICY manage ON tasks FOR ALL USING (has_role('coordinator', org))"
	tighter := strings.Replace(examples.FloodGroups, manage, manage+" WITH CHECK (title <> 'Sandbags')", 1)
	policy := must(c.Hub.Do(ctx, tidewatch.Action{Schema: tighter}))
	must(lead.Revoke(ctx, tidewatch.Revocation{Key: tidewatch.Key(thiefSigner.Key()), KeepNone: true}))
	task := must(AddTask(t, lead, "north", "forbidden"))

	must(0, lead.Resume())
	Eventually(t, "the policy has spread", func() bool { return IsShown(lead.Op(ctx, *policy.Op)) })
	Within(t, Convergence, "the lead has cancelled its task", func() bool { return must(lead.Op(ctx, *task.Op)).Status == tidewatch.Cancelled })
	WantRows(t, `[["north" 1]]`, TasksOf(t, lead))
	WantRows(t, `[["north" 1] ["south" 1]]`, TasksOf(t, c.Hub))
}

// A volunteer's grant is cancelled, since the coordinator who made it is revoked, and the phone learns that from a file.
// A group that an answer does not list must read as empty.
func TestADeviceWhoseGrantIsCancelledHidesItsGroup(t *testing.T) {
	c := NewCounty(t)
	coordinator, _ := c.Enrol("coordinator", "south")
	dir := t.TempDir()
	granted := must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
	must(c.Hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
	phone := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	must(0, phone.Pause())

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	if rows := TasksOf(t, phone); len(rows.Groups) > 0 || len(rows.Rows) > 0 {
		t.Errorf("the answer covers the groups %v, and has the rows %v", rows.Groups, rows.Rows)
	}
}

// A hub that has been narrowed to north hears nothing more of south. So south must read as empty, in the tables that
// describe the network too: they would otherwise call a revoked thief's grant live, in an answer that is synced.
func TestAGroupThatIsNotFollowedReadsAsEmptyInEveryTable(t *testing.T) {
	c := NewCounty(t)
	thief := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(thief, "volunteer", "south")
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('south', 'hidden', 'Cots', 'south', 'hall')`))
	must(c.Hub.Exec(t.Context(), `DELETE FROM shelters WHERE id = 'hall'`))
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Close())

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief, KeepAll: true}))
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"north"}})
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
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(0, laptop.Ready(t.Context()))
	WantRows(t, `[["south" "revoked"]]`, must(laptop.Query(t.Context(), `SELECT scope, status FROM tidewatch_grants WHERE key = ?`, thief)))
}

func TestAPastViewSaysWhichGroupsItCovers(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	rows := must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT org FROM tasks`, At: must(phone.Status()).Heads}))
	if !slices.Equal(rows.Groups, []string{"south"}) || !rows.Synced {
		t.Errorf("the answer is said to cover %+v", rows)
	}
}

func TestARowOfAGroupThatIsNotFollowedHasNoAuthor(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	Await(t, laptop, must(AddTask(t, c.Hub, "south", "second")))
	Await(t, laptop, must(AddTask(t, c.Hub, "north", "third")))
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	must(0, laptop.Ready(t.Context()))
	WantRows(t, `[[1]]`, must(laptop.Query(t.Context(), `SELECT tidewatch_author('tasks', 'north', 'third') IS NOT NULL`)))
	rows := must(laptop.Query(t.Context(), `SELECT 1 WHERE tidewatch_author('tasks', 'south', 'second') IS NOT NULL`))
	if len(rows.Rows) > 0 {
		t.Fatalf("an answer that covers %v names the author of a row of the south", rows.Groups)
	}
}

// The laptop does not hear of what becomes of its grant in the south, so an answer that rests on that is not synced.
func TestANarrowedDeviceHasTheRolesThatItHoldsInOtherGroups(t *testing.T) {
	c := NewOldCounty(t)
	laptop, dir := c.Enrol("observer", "*")
	Await(t, laptop, c.Grant(laptop.Key(), "volunteer", "south"))
	const query = `SELECT has_role('volunteer', 'south'), has_role('volunteer')`
	WantRows(t, `[[1 1]]`, must(laptop.Query(t.Context(), query)))

	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "the laptop is synced", func() bool { return must(laptop.Status()).Synced })
	elsewhere := must(laptop.Query(t.Context(), query))
	WantRows(t, `[[1 1]]`, elsewhere)
	here := must(laptop.Query(t.Context(), `SELECT has_role('volunteer', 'north'), has_role('observer', 'south')`))
	WantRows(t, `[[0 1]]`, here)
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
	Eventually(t, "the clerk hears of it", func() bool { return r.holds(clerk, *revoked.Op) })
	must(0, clerk.Close())
	write := must(r.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1)`))
	must(r.hub.Do(t.Context(), tidewatch.Action{Withdraw: revoked.Op}))
	clerk.options.Peers = r.hub.options.Listen
	r.open(clerk)
	Eventually(t, "the clerk is synced in the south", func() bool {
		answer := r.read(clerk, `SELECT 1`)
		return answer.Synced && len(answer.Groups) > 0
	})
	if !r.holds(clerk, *write.Op) {
		t.Fatal("it is synced, and lacks the write")
	}
}
