package ledger_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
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
			must(r.PlanRevocation(g.founder.Key(), g.lead.Key(), author.Keep{None: true}))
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

// No write is saved during the steps that foresee a policy change and that save it, so neither may judge every
// row change that it bars. The work is counted in allocated bytes. More writes come during the speculation.
func TestTheRowsThatAPolicyChangeBarsAreNotJudgedUnderTheLock(t *testing.T) {
	for _, isProposal := range []bool{false, true} {
		allocated := func(rowsInEach int) (foreseeing, saving, revoking uint64) {
			g := newGroup()
			var barred []op.Verified
			for range 20 {
				barred = append(barred, g.add(g.coordinator.Next(slices.Repeat(shelter("a", "1"), rowsInEach))))
			}
			r := g.replica(t)
			change := g.founder.Next(op.Schema{Text: "DROP POLICY manage ON shelters"})
			parents, _ := r.Resolve(change.Op())
			valid := must(r.Check(change, parents))
			var forecast *ledger.Forecast
			foreseeing = allocatedBy(func() {
				if isProposal {
					forecast = r.ForecastPolicy(limit.CostlyGrants, change)
				} else {
					_, forecast = r.ForeseeWithin(limit.CostlyGrants, valid)
				}
			})
			if forecast != nil {
				speculation := r.Speculate(forecast)
				if foreseen := must(speculation.Run(t.Context())); foreseen.Len() != len(barred) {
					t.Errorf("%d writes are foreseen to be barred, want %d", foreseen.Len(), len(barred))
				}
				r.Offer(speculation)
			}
			late := g.coordinator.Next(shelter("a", "2"))
			r.Add(late)
			saving = allocatedBy(func() { r.Add(change) })
			wantCancelled(t, r, append(barred, late)...)

			// Whatever cancels an operation reads its record, to find its parents.
			other, revocation := g.replica(t), g.lead.Next(op.Revocation{Grants: g.coordinator.Uses})
			return foreseeing, saving, allocatedBy(func() { other.Add(revocation) })
		}
		few, _, _ := allocated(100)
		many, saving, revoking := allocated(1000)
		if many > 3*few {
			t.Errorf("foreseeing it allocates %d bytes with 2,000 rows, and %d with ten times as many", few, many)
		}
		if saving > 2*revoking {
			t.Errorf("saving it allocates %d bytes, and a revocation of the same writes %d", saving, revoking)
		}
	}
}

// What was found for one policy change says nothing of another that arrives first, and takes its number.
func TestWhatWasReadForOnePolicyChangeIsNotUsedForAnother(t *testing.T) {
	genesis := ledgertest.Genesis(examples.Flood+overlapping("x"), 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	write := g.add(g.enrol(g.founder, "volunteer", "volunteer", "a").Next(report("b", "s", 1)))
	r := g.replica(t)
	expected := with(g.founder).Next(op.Schema{Text: "DROP POLICY x ON shelters"})
	speculation := r.Speculate(r.ForecastPolicy(-1, expected))
	if !must(speculation.Run(t.Context())).Has(r.Pos(write)) {
		t.Fatal("the write is not foreseen to be barred")
	}
	r.Offer(speculation)
	r.Add(with(g.founder).Next(op.Schema{Text: "DROP POLICY manage ON shelters"}))
	wantCancelled(t, r)
	r.Add(expected)
	wantCancelled(t, r, write)
}

func TestARevocationThatCancelsVeryManyOperationsIsWorkedOutAside(t *testing.T) {
	g := newGroup()
	for i := range 200 {
		g.add(g.volunteer.Next(report("a", fmt.Sprint(i), 1)))
	}
	r, revocation := g.replica(t), g.lead.Revoke(g.volunteer)
	parents, _ := r.Resolve(revocation.Op())
	valid := must(r.Check(revocation, parents))
	inPlace, forecast := r.ForeseeWithin(100, valid)
	if forecast != nil || inPlace.Len() != 200 {
		t.Fatalf("within the budget, %d operations are foreseen as cancelled", inPlace.Len())
	}
	if _, forecast = r.ForeseeWithin(10, valid); forecast == nil {
		t.Fatal("the operations count for nothing against the budget")
	}
	if aside := must(r.Speculate(forecast).Run(t.Context())); aside.Len() != 200 || r.Cancelled().Len() != 0 {
		t.Errorf("the copy cancels %d operations, and the ledger %d", aside.Len(), r.Cancelled().Len())
	}
}
