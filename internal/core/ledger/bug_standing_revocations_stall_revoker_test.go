package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A lead revokes an aide again and again. A coordinator may not revoke aides, so it has no notice to give of that.
func TestBugAPlanReadsEachStandingRevocationOnceForEachOfItsKeysGrants(t *testing.T) {
	knownbug.Expect(t, "standing-revocations-stall-revoker")
	const text = `CREATE ROLE lead GRANTED BY founder;
		CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 10 MB, 1 KB IN ROOT;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 1 KB;
		CREATE ROLE aide GRANTED BY lead ALLOWANCE 1 KB;
		CREATE TABLE tasks (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);`
	allocations := func(grants, revocations int) float64 {
		genesis := ledgertest.Genesis(text, 1, signer("founder"))
		g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
		g.lead = g.enrol(g.founder, "lead", "lead", "north")
		thief := g.enrol(g.lead, "thief", "coordinator", "north")
		for range grants - 1 {
			g.enrol(g.lead, "thief", "coordinator", "north")
		}
		lead := in("north", g.lead)
		aide, planted := lead.Enrol(signer("aide"), "aide", "north")
		ops := []op.Verified{planted}
		for range revocations {
			ops = append(ops, lead.Revoke(aide))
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
