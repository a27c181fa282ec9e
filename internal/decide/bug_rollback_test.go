package decide

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The decider's disk is rolled back unnoticed, and the decider then votes in a handover that the witness takes no part in.
func TestBugADeciderThatIsRolledBackVotesAWitnessedDecisionAway(t *testing.T) {
	knownbug.Expect(t, "confirmed-answer-changes")
	collectSeldom(t)
	if c := search(rules{mostWrites: 7, hasTwin: true}); c.violation != "" {
		t.Error(c.violation)
	}
}
