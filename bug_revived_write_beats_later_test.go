package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// The founder sees a count from a phone whose clock is fast, and recounts while that is cancelled by mistake.
func TestBugARevivedWriteBeatsOneWhoseAuthorHadSeenIt(t *testing.T) {
	knownbug.Expect(t, "revived-write-beats-later")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	phone := w.forger("volunteer", "north")
	phone.Time += time.Hour.Milliseconds()
	w.send(phone.Next(ledgertest.Report("north", "gym", 5)))
	w.exec(w.hq, enterTask) // This keeps the count in the history once it is cancelled.
	mistake := w.revoke(phone.Key())
	w.exec(w.hq, `UPDATE shelters SET occupancy = 40`)
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &mistake}))
	w.want(`[[40]]`, `SELECT occupancy FROM shelters`)
}
