package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAMoveCancelsWhatAnOfflineDeviceHadSaved(t *testing.T) {
	knownbug.Expect(t, "move-cancels-unsent-work")
	o := newOffice(t, "REPLACEABLE")
	must(0, o.lost.Pause())
	must(0, o.addToLost(o.lost))
	must(o.Hub.Move(t.Context(), tidewatch.Move{Key: o.lost.Key(), From: "north", To: "south"}))
	acceptance.Carry(t, o.lost, o.Hub)
	acceptance.Play(t, o.Hub, `SELECT hours FROM totals => [[5]]`)
}
