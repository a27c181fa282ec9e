package groups_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A hub that has not heard of the task sends the same bytes as one that withholds it.
func TestBugAPhoneIsNotSyncedBeforeItHasAskedTheHubThatHasItsTask(t *testing.T) {
	knownbug.Expect(t, "withholding-hubs-leave-phone-synced")
	c := NewCounty(t)
	withholding, _ := c.Enrol("coordinator", "*")
	phone, dir := c.Enrol("volunteer", "north")
	phone = OnlyNorth(c, phone, dir)
	must(0, c.Hub.Pause())
	must(AddTask(t, c.Hub, "north", "evacuate"))
	Link(phone, withholding)
	awaitSynced(t, phone)
	WantRows(t, `[[1]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM tasks WHERE id = 'evacuate'`)))
}
