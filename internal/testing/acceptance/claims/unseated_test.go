package claims_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func TestARevokedVoterNamesItsOwnSeat(t *testing.T) {
	for seat, voter := range map[string]func(*town) *device{
		"decider": func(w *town) *device { return w.desk },
		"witness": func(w *town) *device { return w.office },
	} {
		t.Run(seat, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				w := newTown(t)
				w.claim("confirmed", w.vera, "roof")
				w.settle()
				w.revoke(w.lead, voter(w), tidewatch.Revocation{KeepAll: true, ChangeAnswers: true})
				w.awaitHalt(voter(w), "its "+seat+", key "+voter(w).Key().Short())
			})
		})
	}
}
