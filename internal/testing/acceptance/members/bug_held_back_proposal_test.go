package members_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The third founder's key is stolen. The thief signs an honest proposal last, keeps it while
// people write under the old policy, and then sends it as any other operation.
func TestBugAProposalThatIsHeldBackCancelsNoMoreThanItsSignersSaw(t *testing.T) {
	knownbug.Expect(t, "held-back-proposal")
	c := newCouncil(t, examples.Flood)
	file := must(c.hq.Propose(t.Context(), smallerReports)).File
	held := must(c.third.Cosign(must(op.Verify(must(op.Parse(file))))))
	c.reportCrowd()
	c.receive(held)
	c.wantOccupancy(`[[400]]`)
}
