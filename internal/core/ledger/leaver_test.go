package ledger_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestALateRevocationOfAThiefNeedsForceIfALeaverWouldLoseUnseenWork(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		g := newGroup()
		enrolment := g.last()
		planted := g.enrol(g.coordinator, "planted", "volunteer", "a")
		proposal := g.founder.Next(op.Revocation{Grants: g.coordinator.Uses, Cut: ledgertest.IDs(enrolment)}, g.last())
		work := g.add(planted.Next(report("a", "gym", 1)))
		if hasLeft {
			g.add(g.lead.Next(op.Revocation{Grants: planted.Uses, Cut: ledgertest.IDs(work)}, work))
		}
		_, _, err := g.replica(t).Reviewer().SubmitProposal(proposal, false)
		if hasLeft && !errors.Is(err, schema.ErrConstraint) || !hasLeft && err != nil {
			t.Errorf("the volunteer has left: %v; the submission gives %v", hasLeft, err)
		}
	}
}
