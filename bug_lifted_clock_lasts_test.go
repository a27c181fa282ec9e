package tidewatch_test

import (
	"math"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// An honest write takes on the time of a thief's live write, and keeps it after the revocation.
func TestBugAThiefsClockOutlastsItThroughAnHonestWrite(t *testing.T) {
	knownbug.Expect(t, "lifted-clock-lasts")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
	thief.Time = math.MaxInt64 - 1
	w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
	w.exec(w.hq, countIn, 1)
	w.revoke(thief.Key())
	w.carry(w.hq, vera)

	w.exec(w.hq, enterTask)
	w.exec(w.hq, `UPDATE shelters SET occupancy = 40`)
	w.exec(vera, countIn, 60)
	w.carry(vera, w.hq)
	w.want(`[[100]]`, `SELECT occupancy FROM shelters`)
}
