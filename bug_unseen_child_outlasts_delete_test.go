package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A child names a thief's generation, which is greater than that of a delete whose writer holds neither.
func TestBugAnUnseenChildOfAThiefsGenerationOutlastsADelete(t *testing.T) {
	knownbug.Expect(t, "unseen-child-outlasts-delete")
	w := newFloodTown(t, examples.FloodGroups)
	vera := w.deepReference()
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.carry(vera, w.hq)
	w.want(`[]`, selectSupplies)
}
