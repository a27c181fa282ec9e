package rows_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// closeGym deletes the parent of every task, later by the clock than all that has been written.
func closeGym(t *testing.T, db *tidewatch.DB) {
	time.Sleep(2 * time.Millisecond)
	must(db.Exec(t.Context(), `DELETE FROM shelters`))
}

// wantListed has the devices trade all they hold with the first, and checks the conflicts on each.
func wantListed(t *testing.T, want string, devices ...*tidewatch.DB) {
	t.Helper()
	for _, db := range devices[1:] {
		Carry(t, db, devices[0])
	}
	for _, db := range devices[1:] {
		Carry(t, devices[0], db)
	}
	for _, db := range devices {
		WantRows(t, want, must(db.Query(t.Context(), `SELECT kind, key ->> 1 FROM tidewatch_conflicts`)))
	}
}

// A coordinator who is offline enters a task at the gym. The founder, who has not had that, then deletes the gym.
func TestAGroupsUnseenWriteIsListedWhenItsParentInTheRootIsDeletedLater(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(AddTask(t, phone, "north", "seen"))
	Carry(t, phone, c.Hub)
	task := must(AddTask(t, phone, "north", "unseen"))
	closeGym(t, c.Hub)
	Carry(t, phone, c.Hub)
	WantRows(t, `[["stranded"]]`, must(c.Hub.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts WHERE op = ?`, task.Op.String())))

	// What the founder writes in the group afterwards has seen the task, but is no witness of the delete.
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	must(AddTask(t, c.Hub, "north", "later"))
	wantListed(t, `[["stranded" "unseen"]]`, c.Hub, phone)
}

func TestADeleteInTheRootListsNoWriteThatItsAuthorHad(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	south, _ := c.Enrol("coordinator", "south")
	for group, phone := range map[string]*tidewatch.DB{"north": north, "south": south} {
		must(0, phone.Pause())
		must(AddTask(t, phone, group, "seen"))
		Carry(t, phone, c.Hub)
	}
	closeGym(t, c.Hub)
	wantListed(t, `[]`, c.Hub, north, south)
}

// The northern coordinator does not follow the south, so it has seen none of the south's tasks.
func TestADeleteInTheRootListsTheWritesOfAGroupThatItsAuthorDoesNotFollow(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	must(0, north.Pause())
	closeGym(t, north)
	Carry(t, north, c.Hub)
	WantRows(t, `[["stranded" "south"]]`, must(c.Hub.Query(t.Context(), `SELECT kind, key ->> 0 FROM tidewatch_conflicts`)))
	WantRows(t, `[]`, must(north.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts`)))
}

// Writers under rules 1 sign no witnesses, and what is listed there cannot be dismissed.
func TestUnderRulesOneADeleteInTheRootListsNoEarlierWrite(t *testing.T) {
	c := NewOldCounty(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(AddTask(t, phone, "north", "seen"))
	Carry(t, phone, c.Hub)
	closeGym(t, c.Hub)
	wantListed(t, `[]`, c.Hub, phone)
}
