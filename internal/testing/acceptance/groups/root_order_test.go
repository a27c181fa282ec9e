package groups_test

import (
	"context"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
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
