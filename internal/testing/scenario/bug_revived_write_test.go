package scenario

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Carol's cancelled write and the founder's later one both follow Cora's clock, and Carol's is the deeper.
func TestBugALaterWriteBeatsARevivedOneBehindAFastClock(t *testing.T) {
	knownbug.Expect(t, "revived-write-shares-fast-clock")
	const note = "%s: UPDATE sites SET note = '%s' WHERE id = 'gym'"
	d := openPlainDepot(t, false)
	d.say("clock cora 24h")
	d.say(note, "cora", "fast")
	d.meet("founder", "carol", "cora")
	d.say("cut = founder: revoke carol keep none")
	for range 5 {
		d.say(note, "carol", "earlier")
	}
	d.meet("founder", "carol")
	d.say(note, "founder", "later")
	d.say("founder: withdraw cut")
	if got := d.say("SELECT note FROM sites WHERE id = 'gym'")[0]; got != `note="later"` {
		t.Errorf("the gym has %s", got)
	}
}
