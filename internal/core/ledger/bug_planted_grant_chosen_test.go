package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The thief is the volunteer's own coordinator, whose key was stolen after it had enrolled her.
func TestBugATopUpIsUsedBeforeAGrantThatHerEnrollersThiefPlanted(t *testing.T) {
	knownbug.Expect(t, "planted-grant-chosen")
	g := newGroup()
	g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	g.enrol(g.lead, "volunteer", "volunteer", "a")
	topUp := g.last()
	wantUses(t, spendOneAllowance(g.replica(t), g.volunteer.Signer), topUp)
}
