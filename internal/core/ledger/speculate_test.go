package ledger_test

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// withManyGrants is a replica at which a lead has made that many operations full of grants.
func withManyGrants(t *testing.T, operations int) (*group, *ledgertest.Replica) {
	g := newGroup()
	for range operations {
		g.add(g.lead.Next(slices.Repeat(grant("lead", "observer", "a"), limit.Grants)))
	}
	return g, g.replica(t)
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// No write is saved during the steps that plan, foresee and save a revocation, so those must not
// unmake every grant. The work is counted in allocated bytes.
func TestSavingARevocationTakesNoMoreForMoreGrants(t *testing.T) {
	allocated := func(operations int) (bytes uint64) {
		g, r := withManyGrants(t, operations)
		revocation := g.founder.Revoke(g.lead)
		parents, _ := r.Resolve(revocation.Op())
		var forecast *ledger.Forecast
		bytes += allocatedBy(func() {
			must(r.PlanRevocation(g.founder.Key(), g.lead.Key(), ledger.Keep{None: true}))
			_, forecast = r.ForeseeWithin(limit.Grants, must(r.Check(revocation, parents)))
		})
		speculation := r.Speculate(forecast)
		foreseen := must(speculation.Run(t.Context()))
		r.Do(g.founder.Signer, grant("newcomer", "volunteer", "a"))
		r.Offer(speculation)
		bytes += allocatedBy(func() { r.Add(revocation) })

		plain := ledgertest.New(t, r.Ops()...)
		wantCancelled(t, r, g.ops[2:]...)
		if r.View().AuthorityHash != plain.View().AuthorityHash || foreseen.Len() != plain.Cancelled().Len() {
			t.Error("the copy has come to other verdicts")
		}
		return bytes
	}
	if few, many := allocated(2), allocated(20); many > 3*few {
		t.Errorf("saving it allocates %d bytes with 8,192 grants, and %d with ten times as many", few, many)
	}
}

func TestASpeculationCanBeGivenUp(t *testing.T) {
	g, r := withManyGrants(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := r.Speculate(r.ForecastBeyond(limit.Grants, g.founder.Revoke(g.lead).Op().Body)).Run(ctx)
	wantErr(t, err, context.Canceled)
	wantCancelled(t, r)
}

// A copy takes the prev of an expected mark for the mark. That must leave no trace on which
// cancelled operations the replica offers to its peers.
func TestAMarkThatIsWorkedOutOnACopyLeavesTheSameHistory(t *testing.T) {
	g := newPartitioned()
	owner := in("north", g.lead)
	g.add(owner.Next(op.Merge{}))
	thief := *owner
	g.add(thief.Next(grant("puppet", "volunteer", "north")))
	marked := owner.Next(op.Merge{})
	mistake := g.add(g.founder.Next(op.Revocation{Grants: g.lead.Uses, Marks: []op.Mark{marked.Op().Mark()}}))
	r := g.replica(t)
	parents, _ := r.Resolve(marked.Op())
	_, forecast := r.ForeseeWithin(-1, must(r.Check(marked, parents)))
	speculation := r.Speculate(forecast)
	must(speculation.Run(t.Context()))
	r.Offer(speculation)
	r.Add(marked)
	if r.Adoptions() != 1 {
		t.Fatal("the copy was not used")
	}

	r.Add(g.founder.Next(withdraw(mistake)), g.founder.Revoke(g.lead))
	plain := ledgertest.New(t, r.Ops()...)
	if got, want := r.Heads(), plain.Heads(); !slices.Equal(got, want) {
		t.Errorf("the heads are %v, and %v at a replica that made no copy", got, want)
	}
}
