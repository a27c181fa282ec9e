package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief with many grants in the root revokes a puppet again and again. The plan cancels all that, and so lists none of it.
func TestBugAPlanReadsEachRevocationOnceForEachOfItsKeysGrants(t *testing.T) {
	knownbug.Expect(t, "witness-list-stalls-revoker")
	allocations := func(grants, revocations int) float64 {
		g := newPartitioned()
		thief := in("north", g.enrol(g.founder, "thief", "coordinator", "north"))
		for range grants - 1 {
			g.enrol(g.lead, "thief", "coordinator", "north")
		}
		puppet, planted := thief.Enrol(signer("puppet"), "observer", "north")
		ops := []op.Verified{planted}
		for range revocations {
			ops = append(ops, thief.Revoke(puppet))
		}
		r := g.replica(t)
		r.Add(ops...)
		ledger.NewNotices(r.Ledger).Update()
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), ledger.Keep{None: true})) })
	}
	apart, together := allocations(64, 1)+allocations(1, 300), allocations(64, 300)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the grants and the revocations apart", together, apart)
	}
}
