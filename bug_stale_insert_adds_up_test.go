package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer who is offline enters stock at a shelter. It is closed and opened again, and the founder
// enters the same item there before hearing from her.
func TestBugAnUnseenInsertUnderAnOldParentIsAddedToTheNewRow(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera := w.enrol("volunteer")
	w.exec(vera, addWater, 400)
	w.exec(w.hq, addWater, 7)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 5)
	w.carry(vera, w.hq)
	w.want(`[["water" 5]]`, selectSupplies)
}
