package groups_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A volunteer of the south is revoked. Its phone, which is kept from hearing of that, then dials a device of
// the north that is in sync with the hub. That one does not follow the south, where the revocation is under rules 1.
// In the control the key is a coordinator's, whose revocation is in the root under any rules.
func TestARevokedMemberReadsNoMoreOfTheRootInAnotherGroup(t *testing.T) {
	for name, test := range map[string]struct {
		found func(*testing.T) *County
		role  string
	}{
		"a coordinator": {NewOldCounty, "coordinator"}, "a volunteer under rules 1": {NewOldCounty, "volunteer"}, "a volunteer": {NewCounty, "volunteer"},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c, role := test.found(t), test.role
			north, _ := c.Enrol("volunteer", "north")
			stolen, dir := c.Enrol(role, "south")
			key := stolen.Key()
			must(0, stolen.DropPeer(c.Hub.Key()))
			must(0, stolen.Close())

			must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepAll: true}))
			later := must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'secret', 'Secret', 50, 1, 100, 'open')`))
			must(north.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))
			must(0, c.Hub.Close())

			stolen = c.Open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
			query := tidewatch.Query{SQL: `SELECT name FROM shelters WHERE id = 'secret'`, Stale: true}
			for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if rows, err := stolen.Read(t.Context(), query); err == nil && len(rows.Rows) > 0 {
					t.Fatal("the revoked key has read a row that was written after its revocation: " + fmt.Sprint(rows.Rows))
				}
			}
		})
	}
}

// The device of the north hears of the revocation only through another, and is restarted with no peer in reach.
func TestWordOfARevocationIsRelayedAndKeptUntilItIsWithdrawn(t *testing.T) {
	c := NewCounty(t)
	relay, _ := c.Enrol("volunteer", "north")
	north, northDir := c.Enrol("volunteer", "north")
	south, southDir := c.Enrol("volunteer", "south")
	key := south.Key()
	for _, db := range []*tidewatch.DB{north, south} {
		must(0, db.DropPeer(c.Hub.Key()))
		must(0, db.Close())
	}
	awaitRow := func(db *tidewatch.DB, id string) {
		written := must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', ?, 'Hall', 50, 1, 100, 'open')`, id))
		must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*written.Op}}))
	}
	revocation := must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepAll: true}))
	awaitRow(relay, "first")
	north = c.Open(northDir, tidewatch.Options{Peers: must(relay.Status()).Addrs})
	awaitRow(north, "second")
	must(0, north.Close())

	north = c.Open(northDir, tidewatch.Options{})
	south = c.Open(southDir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	Eventually(t, "the revoked device is told why it may not read", func() bool {
		return slices.ContainsFunc(must(south.Status()).Peers, func(p tidewatch.Peer) bool { return strings.Contains(p.Refusal, "revoked") })
	})

	must(c.Hub.Do(t.Context(), tidewatch.Action{Withdraw: revocation.Op}))
	must(0, south.AddPeer(must(c.Hub.Status()).Addrs[0]))
	awaitRow(south, "third")
	must(0, c.Hub.Close())
	Eventually(t, "the reinstated device is let in", func() bool {
		return slices.ContainsFunc(must(south.Status()).Peers, func(p tidewatch.Peer) bool { return p.Key == north.Key() && p.Refusal == "" })
	})
}

// A coordinator revokes a volunteer of the south, and is retired. A device of the north gets the retirement in a file, and is restarted.
func TestARevokedMemberStaysOutWhenItsRevokersRetirementComesInAFile(t *testing.T) {
	c := NewCounty(t)
	north, northDir := c.Enrol("volunteer", "north")
	coordinator, _ := c.Enrol("coordinator", "south")
	south, southDir := c.Enrol("volunteer", "south")
	key, northKey := south.Key(), north.Key()
	must(0, south.DropPeer(c.Hub.Key()))
	must(0, south.Close())
	Await(t, coordinator, must(AddTask(t, c.Hub, "south", "second")))
	Await(t, c.Hub, must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepAll: true})))
	Await(t, north, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	must(0, north.Close())

	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepAll: true}))
	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, tidewatch.Holdings{Key: new(northKey)}))
	must(0, coordinator.Close())
	must(0, c.Hub.Close())
	north = c.Open(northDir, tidewatch.Options{})
	must(north.Import(t.Context(), &file, 0, nil))
	must(0, north.Close())

	north = c.Open(northDir, tidewatch.Options{})
	south = c.Open(southDir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	Eventually(t, "the revoked device is told why it may not read", func() bool {
		return slices.ContainsFunc(must(south.Status()).Peers, func(p tidewatch.Peer) bool { return strings.Contains(p.Refusal, "revoked") })
	})
}

// A volunteer holds grants in the south and then in the east, and loses the first while it is off. It comes back
// with the address of a device of the north, which holds the revocation.
func TestAMemberWhoHasLostItsFirstGroupIsLetInByAnotherGrant(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("volunteer", "north")
	coordinator, _ := c.Enrol("coordinator", "south")
	moved, dir := c.Enrol("volunteer", "south")
	key := moved.Key()
	c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "east") // A group's first grant is in the root.
	c.Grant(key, "volunteer", "east")
	Await(t, moved, must(AddTask(t, c.Hub, "east", "first")))
	must(0, moved.DropPeer(c.Hub.Key()))
	must(0, moved.Close())
	Await(t, coordinator, must(AddTask(t, c.Hub, "south", "second")))
	Await(t, c.Hub, must(coordinator.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepAll: true})))
	later := must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	Await(t, north, later)
	must(0, coordinator.Close())
	must(0, c.Hub.Close())

	moved = c.Open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	AwaitOpWithin(t, 45*time.Second, moved, *later.Op)
}

// Under rules 1 a volunteer's grant is made in its group, and only that group's followers take it.
func TestUnderRulesOneMembersSyncWithTheirGroupAndTheHubs(t *testing.T) {
	c := NewOldCounty(t)
	first, _ := c.Enrol("volunteer", "north")
	outsider, _ := c.Enrol("volunteer", "south")
	Await(t, c.Hub, must(AddTask(t, c.Hub, "north", "second")))
	Await(t, first, must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`)))
	must(0, first.Pause())

	// The first volunteer has not heard of this one, and the hub is out of reach when they meet.
	newcomer, _ := c.Enrol("volunteer", "north")
	task := must(AddTask(t, c.Hub, "north", "third"))
	Await(t, newcomer, task)
	secret := must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'barn', 'Barn', 50, 1, 100, 'open')`))
	Await(t, outsider, secret)
	Await(t, newcomer, secret)
	must(0, c.Hub.Close())
	must(0, first.Resume())

	Link(first, outsider)
	Eventually(t, "the outsider says why it refuses", func() bool {
		return slices.ContainsFunc(must(first.Status()).Peers, func(p tidewatch.Peer) bool { return strings.Contains(p.Refusal, "until it is renewed") })
	})
	Link(first, newcomer)
	Await(t, first, task)
	Await(t, first, secret)
}

// The north's coordinator meets only the south. Under rules 1 the root reaches it that way, and the north's revocations do not.
func TestARevocationInAGroupStopsItsFollowersOnlyOnceTheGroupBringsIt(t *testing.T) {
	fakeclock.Test(t, testARevocationInAGroupStopsItsFollowersOnlyOnceTheGroupBringsIt)
}

func testARevocationInAGroupStopsItsFollowersOnlyOnceTheGroupBringsIt(t *testing.T) {
	c, ctx := NewOldCounty(t), t.Context()
	stolen, _ := c.Enrol("volunteer", "north")
	coordinator, dir := c.Enrol("coordinator", "north")
	southerner, _ := c.Enrol("coordinator", "south")
	must(0, stolen.Pause())
	must(0, coordinator.Pause())
	addShelter := func(id string) tidewatch.Result {
		return must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', ?, 'Hall', 50, 1, 100, 'open')`, id))
	}
	revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: stolen.Key(), KeepNone: true}))
	first := addShelter("first")
	Await(t, southerner, first)
	must(0, c.Hub.Close())
	Link(coordinator, southerner)
	Link(stolen, coordinator)
	Await(t, stolen, first)

	must(0, coordinator.Close())
	must(0, stolen.Pause())
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	coordinator = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(0, c.Hub.Ready(ctx))
	Await(t, coordinator, revocation)
	later := addShelter("later")
	Await(t, coordinator, later)
	Link(stolen, coordinator)
	Await(t, stolen, revocation)
	WantCode(t, tidewatch.ErrNotFound, second(stolen.Op(ctx, *later.Op)))
}
