package catchup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

const sheltersAndTasks = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
	CREATE TABLE shelters (id TEXT PRIMARY KEY);
	CREATE TABLE tasks (org TEXT NOT NULL, id TEXT NOT NULL, shelter TEXT REFERENCES shelters ON DELETE CASCADE, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY work ON tasks USING (has_role('clerk', org));
	CREATE TABLE tallies (org TEXT NOT NULL PRIMARY KEY, n INTEGER) PARTITION BY (org);
	CREATE VIEW busy AS SELECT shelter FROM tasks;`

// SQLite's authorizer is not told that these views and this trigger read tasks, and a statement that uses them need not name that table.
const hiddenJoins = `CREATE VIEW joined AS SELECT shelters.id FROM shelters JOIN tasks USING (id);
	CREATE VIEW natural_joined AS SELECT shelters.id FROM shelters NATURAL JOIN tasks;
	CREATE TABLE chores (id TEXT PRIMARY KEY);
	CREATE TRIGGER tidy AFTER INSERT ON chores BEGIN
		DELETE FROM shelters WHERE id = new.id AND id NOT IN (SELECT shelters.id FROM shelters JOIN tasks USING (id));
	END;`

// The hub comes back with only its key, while the south's only member, who trades by files, is away. Only a query can say that the south is unsynced.
func TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup(t *testing.T) {
	fakeclock.Test(t, testAnOldHubGivesNoUnmarkedAnswerWithoutAGroup)
}

func testAnOldHubGivesNoUnmarkedAnswerWithoutAGroup(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks+hiddenJoins), t.Context()
	north, _ := c.Enrol("clerk", "north")
	south := OpenOffline(t, newClerk(c, "south"))
	Await(t, north, must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('hall')`)))
	must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('south', 'insulin', 'hall')`))
	Carry(t, c.Hub, south)
	must(0, c.Hub.Close())
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, hub)

	session := hub.Session()
	defer session.Close()
	statements := []string{
		`SELECT count(*) FROM tasks`, `SELECT * FROM busy`, `SELECT 1 FROM shelters JOIN tasks USING (id)`,
		`UPDATE tasks SET shelter = 'hall' WHERE id = 'insulin'`, `DELETE FROM shelters WHERE id NOT IN (SELECT shelter FROM tasks)`,
		`DELETE FROM tallies`, `UPDATE tallies SET n = recount(0)`,
		`DELETE FROM shelters WHERE id = 'gym' AND id NOT IN (SELECT id FROM joined)`,
		`DELETE FROM shelters WHERE id = 'gym' AND id NOT IN natural_joined`, `INSERT INTO chores VALUES ('gym')`,
	}
	for _, sql := range statements {
		WantCode(t, tidewatch.ErrCatchingUp, second(hub.Exec(ctx, sql)))
		WantCode(t, tidewatch.ErrCatchingUp, second(session.Run(ctx, sql)))
	}
	must(hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'boats', 'hall')`))
	must(session.Run(ctx, `SELECT * FROM shelters`))
	must(session.Run(ctx, `UPDATE tasks SET shelter = NULL WHERE org = 'north'`))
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
	newClerk(c, "*") // so that not every member who may read the east is heard
	lead, _ := c.Enrol("lead", "*", "east")
	Await(t, c.Hub, must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "clerk", Scope: "east"})))
	Eventually(t, "both are synced in the east", func() bool { return TasksOf(t, lead).Synced && len(TasksOf(t, c.Hub).UnsyncedGroups) == 0 })
}

func TestAWaitingCopyDoesNotCallLiveWhatItHasCancelled(t *testing.T) {
	c := newHub(t, clerksNotes)
	thief, _ := c.Enrol("clerk", "*")
	stolen := addNote(t, thief, 1, "stolen")
	awaitOp(t, c.Hub, stolen)
	must(0, errors.Join(thief.Close(), c.Hub.Close()))
	backup := BackUp(t, c.Dir)
	must(OpenOffline(t, c.Dir).Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	restored := c.Open(backup, tidewatch.Options{Offline: true, Copied: true})
	WantCode(t, tidewatch.ErrCatchingUp, second(restored.Op(t.Context(), stolen)))
}

func TestAGroupWithNoMemberStopsNoneOfARestoredHubsWrites(t *testing.T) {
	fakeclock.Test(t, testAGroupWithNoMemberStopsNoneOfARestoredHubsWrites)
}

func testAGroupWithNoMemberStopsNoneOfARestoredHubsWrites(t *testing.T) {
	c := newHub(t, clerksTasks)
	south, _ := c.Enrol("clerk", "south")
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), KeepNone: true}))
	north, _ := c.Enrol("clerk", "north")
	must(0, errors.Join(south.Close(), c.Hub.Close()))
	hub := c.Open(c.Dir, tidewatch.Options{Copied: true, Peers: must(north.Status()).Addrs})
	wantAnswer(t, hub)
	if _, err := hub.Exec(t.Context(), `DELETE FROM tasks WHERE org = 'north'`); err != nil {
		t.Error(err)
	}
	must(hub.Exec(t.Context(), `DELETE FROM tasks WHERE id = 1`))
}

// The south's member is away, and alone has a delete in the root that has taken a task of the north with it.
func TestAnOldHubAnswersForNoGroupWhileAPeerMayHaveItsWriteInTheRoot(t *testing.T) {
	for name, restore := range map[string]func(*testing.T, string) string{"a copy": BackUp, "the key alone": keyOnly} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c, ctx := newHub(t, sheltersAndTasks), t.Context()
			must(0, c.Hub.Close())
			restored := restore(t, c.Dir)
			c.Hub = c.Open(c.Dir, tidewatch.Options{})
			south, _ := c.Enrol("clerk", "south")
			north, _ := c.Enrol("clerk", "north")
			must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('hall')`))
			Await(t, north, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'boats', 'hall')`)))
			must(0, north.Pause())
			Await(t, south, must(c.Hub.Exec(ctx, `DELETE FROM shelters`)))
			must(0, errors.Join(south.Pause(), c.Hub.Close(), north.Resume()))

			hub := c.Open(restored, tidewatch.Options{Copied: true, Peers: must(north.Status()).Addrs})
			const count = `SELECT count(*) FROM tasks WHERE org = 'north'`
			wantNoAnswer(t, hub, limit.StartPatience+2*time.Second)
			WantCode(t, tidewatch.ErrCatchingUp, second(hub.Query(ctx, count)))
			WantCode(t, tidewatch.ErrCatchingUp, second(hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'cots', 'hall')`)))
			Link(south, hub)
			wantAnswer(t, hub)
			WantRows(t, `[[0]]`, must(hub.Query(ctx, count)))
		})
	}
}

// The hub's own task in the south decays, while the south's member is away.
func TestADamagedHubAnswersForItsWholeGroupsWhileItWaits(t *testing.T) {
	fakeclock.Test(t, testADamagedHubAnswersForItsWholeGroupsWhileItWaits)
}

func testADamagedHubAnswersForItsWholeGroupsWhileItWaits(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	south, _ := c.Enrol("clerk", "south")
	north, _ := c.Enrol("clerk", "north")
	Await(t, north, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'boats', NULL)`)))
	Await(t, south, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('south', ?, NULL)`, decaying)))
	must(0, errors.Join(south.Pause(), c.Hub.Close()))
	decay(c.Dir, decaying)

	hub := c.Open(c.Dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	const ofGroup = `SELECT id FROM tasks WHERE org = ?`
	Eventually(t, "it answers for the north", func() bool { return second(hub.Query(ctx, ofGroup, "north")) == nil })
	if rows := must(hub.Query(ctx, ofGroup, "north")); len(rows.Rows) != 1 || rows.Synced || hub.CatchingUp() == nil {
		t.Errorf("it answers %+v, and is catching up: %v", rows, hub.CatchingUp())
	}
	session := hub.Session()
	defer session.Close()
	for _, sql := range []string{`BEGIN`, `INSERT INTO tasks VALUES ('north', 'cots', NULL)`, `DELETE FROM tasks WHERE org = 'north' AND id = 'boats'`, `COMMIT`} {
		must(session.Run(ctx, sql))
	}
	Await(t, north, session.Saved())
	refused := []string{`SELECT 1`, `SELECT * FROM tasks`, `SELECT * FROM tasks WHERE org = 'south'`, `INSERT INTO tasks VALUES ('south', 'a fork', NULL)`}
	for _, sql := range refused {
		if strings.HasPrefix(sql, "SELECT") {
			WantCode(t, tidewatch.ErrCatchingUp, second(hub.Query(ctx, sql)))
		}
		WantCode(t, tidewatch.ErrCatchingUp, second(hub.Exec(ctx, sql)))
		WantCode(t, tidewatch.ErrCatchingUp, second(session.Run(ctx, sql)))
	}

	Link(south, hub)
	wantAnswer(t, hub)
	for _, sql := range refused {
		must(session.Run(ctx, sql))
	}
	WantRows(t, `[["north" 1] ["south" 2]]`, TasksOf(t, hub))
}

// Only the laptop has the hub's second task, and it has since left the north out.
func TestAnEmptiedHubWaitsForWhatANarrowedKeeperHandsOver(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	stale, _ := c.Enrol("clerk", "north")
	laptop, laptopDir := c.Enrol("lead", "*")
	Await(t, stale, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'earlier', NULL)`)))
	must(0, stale.Pause())
	Await(t, laptop, must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 'later', NULL)`)))
	must(0, errors.Join(laptop.Close(), c.Hub.Close(), stale.Resume()))

	laptop = c.Open(laptopDir, tidewatch.Options{Follow: []string{"south"}})
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{Peers: slices.Concat(must(stale.Status()).Addrs, must(laptop.Status()).Addrs)})
	wantAnswer(t, hub)
	WantRows(t, `[["north" 2]]`, TasksOf(t, hub))
}
