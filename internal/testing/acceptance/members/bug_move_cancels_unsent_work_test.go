package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugALeaversRevocationCancelsWhatAnOfflineDeviceHadSaved(t *testing.T) {
	knownbug.Expect(t, "move-cancels-unsent-work")
	o := newOffice(t, "REPLACEABLE")
	must(0, o.lost.Pause())
	must(0, o.addToLost(o.lost))
	_, _ = o.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: o.lost.Key(), KeepAll: true}) // A refusal would be a fix.
	acceptance.Carry(t, o.lost, o.Hub)
	acceptance.Play(t, o.Hub, `SELECT hours FROM totals => [[5]]`)
}
