package groups_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// readRootAheadOfGroup asks the north's phone for a state that the hub never had. The root has reached that phone by way of the south's.
func readRootAheadOfGroup(t *testing.T) tidewatch.Rows {
	c := NewCounty(t)
	south, _ := c.Enrol("volunteer", "south")
	north, dir := c.Enrol("volunteer", "north")
	north = OnlyNorth(c, north, dir)
	must(AddTask(t, c.Hub, "north", "evacuate"))
	Spread(c, must(c.Hub.Exec(t.Context(), `UPDATE shelters SET name = 'Evacuated'`)), south)
	Carry(t, south, north)
	return must(north.Query(t.Context(),
		`SELECT name FROM shelters WHERE name = 'Evacuated' AND NOT EXISTS (SELECT 1 FROM tasks WHERE id = 'evacuate')`))
}

func TestBugAWriteToTheRootShowsBeforeItsAuthorsEarlierWriteToAGroup(t *testing.T) {
	knownbug.Expect(t, "root-not-after-group")
	WantRows(t, `[]`, readRootAheadOfGroup(t))
}

func TestAnAnswerWhoseRootIsAheadOfAGroupNamesThatGroupAsUnsynced(t *testing.T) {
	if rows := readRootAheadOfGroup(t); !slices.Contains(rows.UnsyncedGroups, "north") {
		t.Errorf("the answer is %+v", rows)
	}
}

func TestBugADeviceLearnsTheVolunteersOfAnotherGroup(t *testing.T) {
	knownbug.Expect(t, "membership-leaks")
	c := NewCounty(t)
	grant := must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south"}))
	north, _ := c.Enrol("volunteer", "north")
	if _, err := north.Op(t.Context(), *grant.Op); err == nil {
		t.Error("a volunteer of the north holds the grant of a volunteer of the south")
	}
}
