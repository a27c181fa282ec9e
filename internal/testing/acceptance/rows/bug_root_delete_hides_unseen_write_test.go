package rows_test

import (
	"testing"
	"time"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator who is offline enters a task at the gym. The founder, who has not had that, then deletes the gym.
func TestBugAGroupsUnseenWriteIsListedWhenItsParentInTheRootIsDeletedLater(t *testing.T) {
	knownbug.Expect(t, "root-delete-hides-unseen-write")
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	task := must(AddTask(t, phone, "north", "unseen"))
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	must(c.Hub.Exec(t.Context(), `DELETE FROM shelters`))
	Carry(t, phone, c.Hub)
	WantRows(t, `[["stranded"]]`, must(c.Hub.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts WHERE op = ?`, task.Op.String())))
}
