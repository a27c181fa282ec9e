package groups_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests hold that a device reads all that its grants allow, and hears when they have ended.

const stock = `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES ('south', 'north', 'gym', ?)`

// A volunteer was enrolled by a coordinator, who is then revoked with a cut that cancels the volunteer's grant.
func TestAVolunteerHearsThatItsGrantInAGroupIsCancelled(t *testing.T) {
	for name, hubHasGrant := range map[string]bool{"the hub has the grant": true, "the hub never took it": false} {
		t.Run(name, func(t *testing.T) {
			c := NewCounty(t)
			coordinator, _ := c.Enrol("coordinator", "south")
			if !hubHasGrant {
				must(0, c.Hub.Pause())
			}
			dir := t.TempDir()
			must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
			phone := c.Open(dir, tidewatch.Options{Peers: must(coordinator.Status()).Addrs})
			must(0, phone.Ready(t.Context()))
			write := must(phone.Exec(t.Context(), stock, "cots"))
			if hubHasGrant {
				Await(t, c.Hub, write)
				must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
				Eventually(t, "the phone is linked to the hub", func() bool { return len(must(phone.Status()).Peers) == 2 })
			}
			must(0, coordinator.Close())

			must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
			secret := must(c.Hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`))
			must(0, c.Hub.Resume())
			must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
			Within(t, 20*time.Second, "the phone hears", func() bool { return must(phone.Op(t.Context(), *write.Op)).Status == tidewatch.Cancelled })
			if second(phone.Exec(t.Context(), stock, "water")) == nil {
				t.Error("the phone goes on taking writes")
			}
			if second(phone.Op(t.Context(), *secret.Op)) == nil {
				t.Error("the phone has read beyond the revocation")
			}
		})
	}
}

// A lead's grant was made in the south, so its revocation is there too,
// which a list to a member of the north does not cover.
func TestAMemberHearsThatItsOtherGrantFellInItsGroup(t *testing.T) {
	t.Parallel()
	const schema = `CREATE ROLE lead GRANTED BY founder ALLOWANCE 100 MB; CREATE ROLE clerk GRANTED BY lead ALLOWANCE 1 MB;
		CREATE TABLE tasks (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY anything ON tasks USING (has_role('clerk', org));`
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, schema))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "clerk", "south") // so that the lead's grant is in the group
	lead, _ := c.Enrol("lead", "south")
	phone, _ := c.Enrol("clerk", "north")
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "south"}))
	Eventually(t, "the phone follows both groups", Follows(t, phone, "north", "south"))

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
	Within(t, 20*time.Second, "the phone has lost the south", Follows(t, phone, "north"))
}

// A clerk who has never written loses its grant with its lead's, in a database without groups.
func TestADeviceWhoseGrantFallsHearsOfItAndIsNoLongerSynced(t *testing.T) {
	const schema = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
		CREATE TABLE notes (id TEXT PRIMARY KEY); CREATE POLICY anything ON notes USING (has_role('clerk'));`
	// The cases differ in how long the link has been quiet, and so in when the phone last looked at its peers.
	for quiet := 2500 * time.Millisecond; quiet <= 4500*time.Millisecond; quiet += 500 * time.Millisecond {
		t.Run(fmt.Sprint(quiet), func(t *testing.T) {
			t.Parallel()
			dir, phoneDir := t.TempDir(), t.TempDir()
			c := &County{T: t, Id: must(tidewatch.Init(dir, schema))}
			c.Hub = c.Open(dir, tidewatch.Options{})
			lead, _ := c.Enrol("lead", "*")
			must(lead.Exec(t.Context(), `INSERT INTO notes VALUES ('stolen')`))
			Await(t, c.Hub, must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "clerk", Scope: "*"})))
			must(0, lead.Close())
			phone := c.Open(phoneDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
			must(0, phone.Ready(t.Context()))

			time.Sleep(quiet)
			must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
			must(c.Hub.Exec(t.Context(), `INSERT INTO notes VALUES ('never sent')`))
			Within(t, 10*time.Second, "the phone is refused", func() bool {
				s := must(phone.Status())
				return len(s.Peers) == 1 && s.Peers[0].Refusal != ""
			})
			Within(t, 8*time.Second, "the phone is not synced", func() bool { return !must(phone.Status()).Synced })
			Within(t, 20*time.Second, "the thief's row has gone", func() bool { return len(must(phone.Query(t.Context(), `SELECT * FROM notes`)).Rows) == 0 })
		})
	}
}

// Two volunteers of north are each also enrolled in south, by a different coordinator, and the coordinators
// have not met. The volunteers are members of both groups, and are linked to each other.
func TestTwoMembersOfTwoGroupsTradeTheSecond(t *testing.T) {
	c := NewCounty(t)
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "north")
	}
	first, _ := c.Enrol("coordinator", "*")
	other, _ := c.Enrol("coordinator", "*")
	Eventually(t, "the coordinators are level", func() bool { return must(first.Status()).Position == must(other.Status()).Position })
	must(0, c.Hub.Close())

	var phones []*tidewatch.DB
	for i, coordinator := range []*tidewatch.DB{first, other} {
		second := must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dirs[i])), Role: "volunteer", Scope: "south"}))
		phone := c.Open(dirs[i], tidewatch.Options{Peers: must(coordinator.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		must(0, phone.Accept(t.Context(), *second.Op))
		must(0, coordinator.Close())
		must(phone.Exec(t.Context(), stock, fmt.Sprint(i)))
		phones = append(phones, phone)
	}

	must(0, phones[0].AddPeer(must(phones[1].Status()).Addrs[0]))
	items := func(db *tidewatch.DB) int { return len(must(db.Query(t.Context(), `SELECT item FROM supplies`)).Rows) }
	Within(t, Convergence, "two linked members of south converge", func() bool { return items(phones[0]) == 2 && items(phones[1]) == 2 })
}

// A volunteer of south has been promoted to coordinator, and runs with --follow south. Revoking it takes one
// operation in south, and then one in the root.
func TestANarrowedDeviceHearsTheLastOfItsRevocations(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south", "south")
	promoted := must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "coordinator", Scope: "south"}))
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*promoted.Op}}))
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	Within(t, 20*time.Second, "the phone follows no group", func() bool { return len(TasksOf(t, phone).Groups) == 0 })
}

// A device has a grant in south, and a later one in the root. It has heard the root's revocation before its link is made.
func TestARevokedDeviceAsksForItsOtherGroupOnANewLink(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "coordinator", "north")
	Within(t, 20*time.Second, "the phone follows both groups", Follows(t, phone, "north", "south"))
	must(0, phone.Pause())
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	must(c.Hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)) // so the hub has no head that the phone may be told of
	must(0, phone.Resume())
	Within(t, 20*time.Second, "the phone follows no group", func() bool { return len(TasksOf(t, phone).Groups) == 0 })
}

// A peer first acknowledges the root and north, and later follows south too, and saves the write there.
func TestAnAcknowledgementCountsWhenOnlyItsScopeHasGrown(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*", "north")
	write := *must(AddTask(t, c.Hub, "south", "second")).Op
	last := *must(AddTask(t, c.Hub, "north", "second")).Op
	Within(t, 30*time.Second, "the north is acknowledged", func() bool { return len(must(c.Hub.Op(t.Context(), last)).AckedBy) > 0 })

	must(0, laptop.Close())
	laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(laptop.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{write}}))
	Within(t, 15*time.Second, "every write is acknowledged", func() bool { return must(c.Hub.Status()).Unacknowledged == 0 })
}

// A volunteer has been moved from north to south, and has written there. Its phone is restored from a backup that
// was made before the move. The hub delivers 50 kB a second throughout, so the phone must wait for it.
func TestARestoredDeviceWaitsForTheGroupThatItWasMovedTo(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("volunteer", "north")
	must(0, phone.Close())
	backup := t.TempDir() + "/backup"
	must(0, CopyUnnoticed(backup, dir))

	fill(c, "south", 2500)
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	c.Grant(phone.Key(), "volunteer", "south")
	must(c.Hub.Exec(t.Context(), `UPDATE tasks SET title = hex(randomblob(90)) WHERE org = 'south' AND CAST(id AS INTEGER) % 4 = 0`))
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the phone has moved", Follows(t, phone, "south"))
	own := *must(phone.Exec(t.Context(), stock, "cots")).Op
	must(c.Hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{own}}))
	must(0, phone.Close())

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	phone = c.Open(backup, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 50_000)}})
	must(0, phone.Ready(ctx))
	if second(phone.Op(ctx, own)) != nil {
		t.Errorf("it is ready without its own write, though the hub has sent it %d bytes and is still sending", must(phone.Status()).Peers[0].BytesIn)
	}
}

// A phone has seen its revocation lifted. When that is undone, it must hear so, and nothing later.
func TestADeviceHearsThatItsRevocationIsInForceAgain(t *testing.T) {
	for _, how := range []string{"the withdrawal is cancelled", "the revoker is reinstated"} {
		t.Run(how, func(t *testing.T) {
			c := NewCounty(t)
			ctx := t.Context()
			lead, _ := c.Enrol("lead", "*")
			phone, _ := c.Enrol("coordinator", "south")
			Await(t, lead, must(c.Hub.Exec(ctx, `UPDATE shelters SET capacity = 80`)))
			revoked := must(lead.Revoke(ctx, tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
			Await(t, phone, revoked)

			undo := tidewatch.Action{Revoke: &tidewatch.Revocation{Key: lead.Key(), KeepNone: true}}
			var lifted tidewatch.Result
			if how == "the withdrawal is cancelled" {
				other, _ := c.Enrol("lead", "*")
				lifted = must(other.Do(ctx, tidewatch.Action{Withdraw: revoked.Op}))
				undo.Revoke.Key = other.Key()
			} else {
				lifted = must(c.Hub.Do(ctx, undo))
				undo = tidewatch.Action{Withdraw: lifted.Op}
			}
			Await(t, phone, lifted)
			Eventually(t, "the phone is a member again", Follows(t, phone, "south"))

			must(0, phone.Pause())
			must(c.Hub.Do(ctx, undo))
			secret := must(c.Hub.Exec(ctx, `UPDATE shelters SET capacity = 90`))
			must(0, phone.Resume())
			Within(t, Convergence, "the phone follows no group", func() bool { return len(TasksOf(t, phone).Groups) == 0 })
			if second(phone.Op(ctx, *secret.Op)) == nil {
				t.Error("the phone has read beyond the end of its right")
			}
		})
	}
}

// The phone declines the list of the south, of which it knows nothing, and asks for the north alone. It must not go on asking for only that.
func TestADeviceThatHasDeclinedAGroupHearsOfALaterGrant(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "north")
	must(0, phone.Pause())
	c.Grant(phone.Key(), "volunteer", "south")
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	must(0, phone.Resume())
	Within(t, Convergence, "the phone follows no group", func() bool { return len(TasksOf(t, phone).Groups) == 0 })

	c.Grant(phone.Key(), "volunteer", "east")
	Within(t, Convergence, "the phone follows the east", Follows(t, phone, "east"))
}

// The phone was once revoked in the south, and has the south again by a grant in the root. It declines a list
// of the north, and asks for the south alone. That list must not end at the old revocation.
func TestADeviceThatWasRevokedBeforeHearsOfItsNextRevocation(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "south")
	followsNone := func() bool { return len(TasksOf(t, phone).Groups) == 0 }
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	Within(t, Convergence, "the phone follows no group", followsNone)
	c.Grant(phone.Key(), "coordinator", "south")
	Within(t, Convergence, "the phone follows the south", Follows(t, phone, "south"))

	must(0, phone.Pause())
	c.Grant(phone.Key(), "volunteer", "north")
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepAll: true}))
	secret := must(AddTask(t, c.Hub, "south", "secret"))
	must(0, phone.Resume())
	Within(t, Convergence, "the phone follows no group again", followsNone)
	if second(phone.Op(t.Context(), *secret.Op)) == nil {
		t.Error("the phone has read beyond the revocation")
	}
}

// Two volunteers of north are each enrolled in the same many groups, by coordinators who have not met since.
func TestTwoMembersOfManyGroupsTradeThemAll(t *testing.T) {
	long.Test(t)
	t.Run("under rules 1, on one link", func(t *testing.T) { tradeManyGroups(NewOldCounty(t), "coordinator", 64, 0) })
	t.Run("under rules 1, after many that are not shared", func(t *testing.T) { tradeManyGroups(NewOldCounty(t), "coordinator", 4, 70) })
	t.Run("under rules 1, hundreds", func(t *testing.T) { tradeManyGroups(NewOldCounty(t), "coordinator", 270, 0) })
	t.Run("after many that are not shared", func(t *testing.T) { tradeManyGroups(NewCounty(t), "coordinator", 4, 70) })
	// One membership counter cannot pay for so many volunteers.
	t.Run("hundreds", func(t *testing.T) { tradeManyGroups(NewCounty(t), "lead", 270, 0) })
}

// tradeManyGroups also gives each volunteer some groups of its own, whose names sort first.
func tradeManyGroups(c *County, granter string, groups, unshared int) {
	t := c.T
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "north")
	}
	for g := range groups {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", fmt.Sprint(g))
	}
	own := func(phone, g int) string { return fmt.Sprintf("0-%d-%d", phone, g) }
	for g := range 2 * unshared {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", own(g%2, g/2))
	}
	first, _ := c.Enrol(granter, "*")
	other, _ := c.Enrol(granter, "*")
	Eventually(t, "the coordinators are level", func() bool { return must(first.Status()).Position == must(other.Status()).Position })
	must(0, c.Hub.Close())

	tasks := func(db *tidewatch.DB) int { return len(must(db.Query(t.Context(), `SELECT id FROM tasks`)).Rows) }
	var phones []*tidewatch.DB
	for i, coordinator := range []*tidewatch.DB{first, other} {
		for g := range groups {
			c.GrantAt(coordinator, "volunteer", fmt.Sprint(g), must(tidewatch.DeviceKey(dirs[i])))
			must(AddTask(t, coordinator, fmt.Sprint(g), fmt.Sprint(i)))
		}
		for g := range unshared {
			c.GrantAt(coordinator, "volunteer", own(i, g), must(tidewatch.DeviceKey(dirs[i])))
		}
		phone := c.Open(dirs[i], tidewatch.Options{Peers: must(coordinator.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		Eventually(t, "the phone has its groups", func() bool { return tasks(phone) == 1+groups })
		must(0, coordinator.Close())
		phones = append(phones, phone)
	}

	must(0, phones[0].AddPeer(must(phones[1].Status()).Addrs[0]))
	Within(t, Convergence, "two linked members converge", func() bool { return tasks(phones[0]) == 1+2*groups && tasks(phones[1]) == 1+2*groups })
}

// A lead of every group hears from a northern device that the east has been opened, and cannot fetch it.
func TestARevokerIsToldOfANewGroupThatItHasNeverFetched(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	volunteer := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(volunteer, "volunteer", "north")
	lead, dir := c.Enrol("lead", "*")
	must(0, lead.Close())

	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "east")
	c.Grant(volunteer, "volunteer", "east")
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('east', 'hall', 'Hall', 50, 1, 100, 'open')`))
	hasHeard := func(db *tidewatch.DB) func() bool {
		return func() bool {
			rows, err := db.Query(t.Context(), `SELECT id FROM shelters`)
			return err == nil && len(rows.Rows) == 2
		}
	}
	Eventually(t, "the north has heard", hasHeard(north))
	must(0, c.Hub.Close())
	lead = c.Open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	Eventually(t, "the lead has heard", hasHeard(lead))

	revocation := tidewatch.Revocation{Key: volunteer, KeepNone: true}
	wantRefusal := func(when string) {
		t.Helper()
		if _, err := lead.Revoke(t.Context(), revocation); !errors.Is(err, tidewatch.ErrForbidden) {
			t.Fatalf("%s, the revocation, which leaves the eastern grant live, gives %v", when, err)
		}
	}
	wantRefusal("at first")
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "east"}))
	must(0, lead.Close())
	lead = c.Open(dir, tidewatch.Options{Offline: true})
	wantRefusal("after a write there and a restart")
	revocation.Partial = true
	if result := must(lead.Revoke(t.Context(), revocation)); !strings.Contains(result.Warning, "east") {
		t.Errorf("the partial revocation warns %q", result.Warning)
	}
}

// The founder has opened the east, and the lead has synced it. It stays empty, so neither log has anything of it.
func TestAnEmptyGroupThatARevokerHasOpenedOrSyncedRefusesNothing(t *testing.T) {
	c := NewCounty(t)
	volunteer := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(volunteer, "volunteer", "north")
	lead, dir := c.Enrol("lead", "*")
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "east")
	Eventually(t, "the lead has synced the east", func() bool {
		isEast := func(p tidewatch.Partition) bool { return p.Group != nil && *p.Group == "east" && p.Synced }
		return slices.ContainsFunc(must(lead.Status()).Partitions, isEast)
	})
	must(0, lead.Close())
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "west")
	revocation := tidewatch.Revocation{Key: volunteer, KeepNone: true}
	must(c.Hub.Revoke(t.Context(), revocation))
	must(c.Open(dir, tidewatch.Options{Offline: true}).Revoke(t.Context(), revocation))
}
