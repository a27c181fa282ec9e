package catchup_test

import (
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const sheltersAndTasks = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
	CREATE TABLE shelters (id TEXT PRIMARY KEY);
	CREATE TABLE tasks (org TEXT NOT NULL, id TEXT NOT NULL, shelter TEXT REFERENCES shelters ON DELETE CASCADE, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY work ON tasks USING (has_role('clerk', org));
	CREATE VIEW busy AS SELECT shelter FROM tasks;`

// The hub comes back with only its key, while the south's only member is away. Only a query can say that the south is unsynced.
func TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	north, _ := c.Enrol("clerk", "north")
	south, _ := c.Enrol("clerk", "south")
	Await(t, north, must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('hall')`)))
	Await(t, south, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('south', 'insulin', 'hall')`)))
	must(0, errors.Join(south.Pause(), c.Hub.Close()))
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, hub)

	session := hub.Session()
	defer session.Close()
	statements := []string{
		`SELECT count(*) FROM tasks`, `SELECT * FROM busy`, `SELECT 1 FROM shelters JOIN tasks USING (id)`,
		`UPDATE tasks SET shelter = 'hall' WHERE id = 'insulin'`, `DELETE FROM shelters WHERE id NOT IN (SELECT shelter FROM tasks)`,
	}
	for _, sql := range statements {
		WantCode(t, tidewatch.ErrCatchingUp, second(hub.Exec(ctx, sql)))
		WantCode(t, tidewatch.ErrCatchingUp, second(session.Run(ctx, sql)))
	}
	must(hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'boats', 'hall')`))
	must(session.Run(ctx, `SELECT * FROM shelters`))
	if rows := must(hub.Query(ctx, `SELECT * FROM tasks`)); len(rows.Rows) != 1 || !slices.Contains(rows.UnsyncedGroups, "south") {
		t.Errorf("a query gives %+v", rows)
	}

	Link(south, hub)
	Eventually(t, "the south is back", func() bool { return len(TasksOf(t, hub).UnsyncedGroups) == 0 })
	for _, sql := range statements {
		must(session.Run(ctx, sql))
	}
	WantRows(t, `[["north" 1] ["south" 1]]`, TasksOf(t, hub))
}

// openTheEast has a lead open the east while the hub is paused, and tell a member of the north.
func openTheEast(c *County) (lead, north *tidewatch.DB) {
	t, ctx := c.T, c.T.Context()
	lead, _ = c.Enrol("lead", "*")
	north, _ = c.Enrol("clerk", "north")
	Await(t, lead, must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('hall')`)))
	must(0, c.Hub.Pause())
	Link(north, lead)
	Await(t, north, must(lead.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "clerk", Scope: "east"})))
	return lead, north
}

func TestAHubThatHasNeverFetchedAGroupChangesNoKeyOfTheRoot(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	lead, north := openTheEast(c)
	must(lead.Exec(ctx, `INSERT INTO tasks VALUES ('east', 'insulin', 'hall')`))
	must(0, lead.Close())
	Link(c.Hub, north)
	Eventually(t, "the hub has heard of the east", func() bool { return slices.Equal(TasksOf(t, c.Hub).UnsyncedGroups, []string{"east"}) })
	WantCode(t, tidewatch.ErrForbidden, second(c.Hub.Exec(ctx, `UPDATE shelters SET id = 'gym'`)))
}

// The opening of the east is cancelled, so no member of the north offers it. The hub's own task there stays.
func TestAnOldHubThatMayNotHaveHeardOfAGroupCancelsNothingThere(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	lead, _ := c.Enrol("lead", "*")
	Await(t, c.Hub, must(lead.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "clerk", Scope: "east"})))
	must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('east', 'insulin', NULL)`))
	Eventually(t, "the hub has fetched the east", func() bool { return len(TasksOf(t, c.Hub).UnsyncedGroups) == 0 })
	must(0, lead.Close())
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
	north, _ := c.Enrol("clerk", "north")
	must(0, c.Hub.Close())
	c.Hub = c.Open(keyOnly(t, c.Dir), tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.Hub)
	Eventually(t, "only unknown groups are unsynced", func() bool { return slices.Equal(TasksOf(t, c.Hub).UnsyncedGroups, []string{"*"}) })

	WantCode(t, tidewatch.ErrForbidden, second(c.Hub.Exec(ctx, `DROP POLICY work ON tasks`)))
	newClerk(c, "east")
	WantCode(t, tidewatch.ErrCatchingUp, second(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('east', 'a fork', NULL)`)))
}

func TestAPeerThatHasLostItsDiskHasAcknowledgedNothing(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	north, _ := c.Enrol("clerk", "north")
	south, _ := c.Enrol("clerk", "south")
	must(south.Exec(ctx, `INSERT INTO tasks VALUES ('south', 'insulin', NULL)`))
	awaitAck(t, south)
	must(0, c.Hub.Close())
	c.Open(keyOnly(t, c.Dir), tidewatch.Options{Peers: slices.Concat(must(north.Status()).Addrs, must(south.Status()).Addrs), Follow: []string{"north"}})
	Eventually(t, "the write counts as unacknowledged", func() bool { return must(south.Status()).Unacknowledged == 1 })
}

func TestADeviceIsSyncedInAGroupThatNobodyHasOpenedAndInOneThatItOpens(t *testing.T) {
	c := newHub(t, sheltersAndTasks)
	lead, _ := c.Enrol("lead", "*", "east")
	Await(t, c.Hub, must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "clerk", Scope: "east"})))
	Eventually(t, "both are synced in the east", func() bool { return TasksOf(t, lead).Synced && len(TasksOf(t, c.Hub).UnsyncedGroups) == 0 })
}
