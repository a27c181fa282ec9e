package groups_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// This has a row only in a state that the hub never had.
const rootAheadOfGroup = `SELECT name FROM shelters WHERE name = 'Evacuated' AND NOT EXISTS (SELECT 1 FROM tasks WHERE id = 'evacuate')`

// putRootAheadOfGroup has a client write in the north, and then in the root. The second write reaches the north's phone by way of the south's.
func putRootAheadOfGroup(client context.Context, c *County) (north, south *tidewatch.DB) {
	south, _ = c.Enrol("volunteer", "south")
	north, dir := c.Enrol("volunteer", "north")
	north = OnlyNorth(c, north, dir)
	must(c.Hub.Exec(client, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'evacuate', 'Sandbags', 'north', 'gym')`))
	Spread(c, must(c.Hub.Exec(client, `UPDATE shelters SET name = 'Evacuated'`)), south)
	Carry(c.T, south, north)
	return north, south
}

func TestAClientIsNotShownItsWriteToTheRootBeforeItsEarlierWriteToAGroup(t *testing.T) {
	c, client := NewCounty(t), tidewatch.WithSession(t.Context(), new(tidewatch.SessionToken))
	north, south := putRootAheadOfGroup(client, c)
	must(south.Query(client, `SELECT * FROM tasks`)) // It does not follow the north, and so does not wait.
	WantCode(t, tidewatch.ErrCatchingUp, second(north.Query(client, rootAheadOfGroup)))
	Carry(t, c.Hub, north)
	WantRows(t, `[]`, must(north.Query(client, rootAheadOfGroup)))
}

func TestAnAnswerWhoseRootIsAheadOfAGroupNamesThatGroupAsUnsynced(t *testing.T) {
	north, _ := putRootAheadOfGroup(t.Context(), NewCounty(t))
	if rows := must(north.Query(t.Context(), rootAheadOfGroup)); !slices.Contains(rows.UnsyncedGroups, "north") {
		t.Errorf("the answer is %+v", rows)
	}
}

// staysUnsyncedInTheNorth is for linked devices that have the new name of the shelter, and lack the task.
func staysUnsyncedInTheNorth(t *testing.T, devices ...*tidewatch.DB) {
	t.Helper()
	for _, db := range devices {
		Eventually(t, "the root's write shows", func() bool {
			rows, err := db.Query(t.Context(), rootAheadOfGroup)
			return err == nil && len(rows.Rows) > 0
		})
	}
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, db := range devices {
			if rows := must(db.Query(t.Context(), rootAheadOfGroup)); !slices.Contains(rows.UnsyncedGroups, "north") {
				t.Fatalf("the north is synced without the task: %+v", rows)
			}
		}
	}
}

func awaitSynced(t *testing.T, devices ...*tidewatch.DB) {
	t.Helper()
	for _, db := range devices {
		Eventually(t, "the device is synced", func() bool { return must(db.Status()).Synced })
	}
}

func TestAGroupThatItsRootIsAheadOfIsNotSyncedWithAnotherThatLacksAsMuch(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := NewCounty(t)
		neighbour, dir := c.Enrol("volunteer", "north")
		neighbour = OnlyNorth(c, neighbour, dir)
		north, _ := putRootAheadOfGroup(t.Context(), c)
		Link(north, neighbour)
		staysUnsyncedInTheNorth(t, north, neighbour)

		must(0, neighbour.Close())
		neighbour = c.Open(dir, tidewatch.Options{})
		Link(north, neighbour)
		staysUnsyncedInTheNorth(t, north, neighbour)

		Carry(t, c.Hub, north)
		awaitSynced(t, north, neighbour)
	})
}

// The author's last write before the root's is in the south, so the trace leads to nothing that the north will ever have.
func TestAHubEndsTheLeadOfARootWriteThatCameOnAnOutsidersLink(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := NewCounty(t)
		south, _ := c.Enrol("volunteer", "south")
		neighbour, dir := c.Enrol("volunteer", "north")
		neighbour = OnlyNorth(c, neighbour, dir)
		north, dir := c.Enrol("volunteer", "north")
		north = OnlyNorth(c, north, dir)
		must(c.Hub.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'evacuate', 'Sandbags', 'north', 'gym')`))
		must(AddTask(t, c.Hub, "south", "cook"))
		Spread(c, must(c.Hub.Exec(t.Context(), `UPDATE shelters SET name = 'Evacuated'`)), south)
		Link(north, neighbour)
		Link(south, north)
		staysUnsyncedInTheNorth(t, north, neighbour)

		Link(c.Hub, north)
		awaitSynced(t, north, neighbour)
		WantRows(t, `[]`, must(neighbour.Query(t.Context(), rootAheadOfGroup)))
	})
}

// The hub's link is slow, so each of its writes to the root comes first by way of the south.
func TestAPhoneThatHasAHubStaysSyncedWhileAnOutsiderBringsTheRootSooner(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		if !fakeclock.IsOn() {
			t.Skip("on a crowded machine any replica may be late")
		}
		c := NewCounty(t)
		south, _ := c.Enrol("volunteer", "south")
		dir := t.TempDir()
		Spread(c, c.Grant(must(tidewatch.DeviceKey(dir)), "volunteer", "north"), south)
		north := c.Open(dir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 5000)}})
		awaitSynced(t, north)
		Link(south, north)
		for n := range 5 {
			time.Sleep(2 * time.Second)
			must(AddTask(t, c.Hub, "south", fmt.Sprint("task", n)))
			Await(t, north, must(c.Hub.Exec(t.Context(), `UPDATE shelters SET name = ?`, fmt.Sprint("Gym ", n))))
			if s := must(north.Status()); !s.Synced {
				t.Fatal("the phone is not synced:", s.Reason)
			}
		}
	})
}
