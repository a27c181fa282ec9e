package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The renewer fetches a coordinator's enrolment together with a thief's back-dated grant, and no write of its own or the founders' lies between them.
func TestBugAPlantedGrantLowersARenewal(t *testing.T) {
	knownbug.Expect(t, "planted-grant-lowers-renewal")
	g := newGroup()
	renewer := g.enrol(g.founder, "renewer", "lead", "a")
	g.enrol(g.enrol(g.founder, "thief", "coordinator", "a"), "coordinator", "volunteer", "a")
	if got := renewedRoles(g.replica(t), renewer.Key(), g.coordinator.Key()); got != "coordinator" {
		t.Errorf("a top-up renews %q", got)
	}
}
