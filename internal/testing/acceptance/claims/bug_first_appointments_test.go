package claims_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugTwoFirstAppointmentsGiveATaskTwice(t *testing.T) {
	knownbug.Expect(t, "confirmed-answer-changes")
	fakeclock.Test(t, func(t *testing.T) {
		w := foundTown(t, examples.Decisions, "north")
		van := w.enrol(w.lead, "decider")
		w.settle()
		w.split(w.founder, van, w.carla, w.sam)
		w.appoint(w.lead, w.desk, w.office)
		w.claim("confirmed", w.vera, "roof")
		_, _ = w.tryAppoint(w.founder, van, w.carla, false) // A refusal would be a fix.
		if w.ask(w.sam, tidewatch.Call{Procedure: "claim", Args: args{"task": "roof"}, Wait: 10 * time.Second}) == "confirmed" {
			t.Error("both Vera and Sam have been told that the roof is theirs")
		}
	})
}
