package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugSomeoneWhoLeavesKeepsABarredWriteForAPromotionThatHasYetToArrive(t *testing.T) {
	knownbug.Expect(t, "late-promotion-misses-cut")
	g := newGroup()
	promotion := g.enrol(g.founder, "promoter", "lead", "a").Next(grant("volunteer", "coordinator", "a"))
	g.add(g.volunteer.Next(report("a", "1", 1)))
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), ledger.Keep{})
	r.Add(promotion)
	if r.Cancelled().Len() > 0 {
		t.Error("the write stays cancelled")
	}
}
