package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A revocation by a time keeps what the replica had received by then. Two bad bits hit the last such write.
func TestBugARevocationByTimeCancelsAWriteWhoseTimeIsDestroyed(t *testing.T) {
	knownbug.Expect(t, "destroyed-time-cuts-early")
	hq, dir := foundNotes(t)
	phone, _ := enrolClerk(t, hq)
	addNote(t, phone, 1, "spoilt, "+decaying)
	carry(t, phone, hq)
	time.Sleep(20 * time.Millisecond)
	theft := time.Now()
	time.Sleep(20 * time.Millisecond)
	addNote(t, phone, 2, "stolen")
	carry(t, phone, hq)
	must(0, hq.Close())
	decay(dir, decaying)
	decay(dir, "spoilt")

	hq = openOffline(t, dir)
	carry(t, phone, hq)
	eventually(t, "the repair is over", func() bool { return must(hq.Status()).Reason == "" })
	effect := must(hq.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}}))
	if effect.Cancelled != 1 {
		t.Errorf("one operation came after that time, and the revocation would cancel %d", effect.Cancelled)
	}
}
