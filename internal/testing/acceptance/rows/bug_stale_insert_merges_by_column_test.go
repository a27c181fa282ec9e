package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator who is offline enters a task at a shelter. That is closed and opened again, and the founder
// enters a task with the same id there before hearing from her.
func TestBugAnUnseenTaskAtAnOldShelterGivesTheNewOneItsAssignments(t *testing.T) {
	knownbug.Expect(t, "stale-insert-merges-by-column")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	carla := w.enrol("coordinator")
	w.exec(carla, enterTask)
	w.exec(carla, assignVera)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.carry(carla, w.hq)
	w.want(`[]`, selectAssignments)
}
