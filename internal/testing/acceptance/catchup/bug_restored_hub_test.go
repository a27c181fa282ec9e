package catchup_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The absent phone has only what the keeper has too, and the keeper is back.
func TestBugARestoredHubWaitsForEveryPhoneThatItHasMet(t *testing.T) {
	knownbug.Expect(t, "restored-hub-waits-for-every-phone")
	fakeclock.Test(t, func(t *testing.T) {
		c := newHub(t, clerksNotes)
		keeper, _ := c.Enrol("clerk", "*")
		note := addNote(t, c.Hub, 1, "kept")
		awaitAck(t, c.Hub)
		phone, _ := c.Enrol("clerk", "*")
		awaitOp(t, phone, note)
		awaitOp(t, keeper, addNote(t, phone, 2, "the phone's last"))
		must(0, errors.Join(phone.Close(), c.Hub.Close()))

		hub := c.Open(BackUp(t, c.Dir), tidewatch.Options{Copied: true})
		Link(keeper, hub)
		wantAnswer(t, hub)
	})
}
