package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief deletes a shelter, and the founder types its stock in again from memory.
// In TestCountersComeBackWithARetypedRow the same statement records a new delivery, which must be added.
func TestBugATotalThatIsTypedInAgainIsAddedToTheOldOne(t *testing.T) {
	knownbug.Expect(t, "retyped-total-adds-up")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 400)
	thief := w.enrol("coordinator")
	w.exec(thief, closeShelters)
	w.carry(thief, w.hq)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 400)
	w.revoke(thief.Key())
	w.want(`[["water" 400]]`, selectSupplies)
}
