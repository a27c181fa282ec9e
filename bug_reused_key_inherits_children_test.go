package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A shelter goes with the revocation of whoever entered it, and somebody uses its key for another.
func TestBugAKeyWhoseOnlyInsertWasCancelledInheritsChildren(t *testing.T) {
	knownbug.Expect(t, "reused-key-inherits-children")
	w := newFloodTown(t, examples.Flood)
	thief := w.enrol("coordinator")
	w.exec(thief, enterGym)
	w.carry(thief, w.hq)
	w.exec(w.hq, addWater, 40)
	w.revoke(thief.Key())
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Another gym', 51, 2, 30)`)
	w.want(`[]`, selectSupplies)
}
