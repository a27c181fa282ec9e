package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestAPlanReadsAKeysGrantsOnceHoweverManyRevocationsItHas(t *testing.T) {
	allocations := func(groups, grants int) float64 {
		g := newPartitioned()
		planter := g.enrol(g.founder, "planter", "lead", "*")
		thief := in("north", g.enrol(g.founder, "thief", "coordinator", "north"))

		// The chain begins under another grant, so each later operation has to be read to learn which it uses.
		usual := thief.Uses
		thief.Uses = g.enrol(g.founder, "thief", "coordinator", "north").Uses
		ops := []op.Verified{thief.Next(op.Merge{})}
		thief.Uses = usual
		for i := range groups {
			name := fmt.Sprint("group", i)
			ops = append(ops, in(name, planter).Next(grant("thief", "volunteer", name)))
		}
		for i := range grants {
			ops = append(ops, thief.Next(grant(fmt.Sprint("puppet", i), "observer", "north")))
		}
		r := g.replica(t)
		r.Add(ops...)
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), author.Keep{None: true})) })
	}
	apart, together := allocations(100, 1)+allocations(1, 500), allocations(100, 500)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the groups and the grants apart", together, apart)
	}
}

func TestAPlanReadsAStandingRevocationOnceHoweverManyGrantsItsKeyHas(t *testing.T) {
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
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), author.Keep{None: true})) })
	}
	apart, together := allocations(64, 1)+allocations(1, 300), allocations(64, 300)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the grants and the revocations apart", together, apart)
	}
}
