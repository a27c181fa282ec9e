package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Nothing suspends the founders' grant, so a barrier that is a founder's fifth branch has its usual effect.
func TestABarrierOnAFoundersFifthBranchIsForeseen(t *testing.T) {
	g := newGroup()
	write := g.add(g.volunteer.Next(report("a", "1", 400)))
	g.ops = append(g.ops, branches(g.founder, limit.KeyBranches)...)
	r := g.replica(t)
	for _, body := range []op.Body{op.Revocation{Grants: g.volunteer.Uses}, op.Schema{Text: tighten(100)}} {
		barrier := with(g.founder).Next(body)
		parents, _ := r.Resolve(barrier.Op())
		if !r.Foresee(must(r.Check(barrier, parents))).Has(r.Pos(write)) {
			t.Errorf("a %v is not foreseen to cancel the write", body.Kind())
		}
	}
}

// Two policies allow a write. Concurrent changes that each drop one bar it together, and a third that
// is concurrent with both lifts that bar if it brings one back.
func TestWhatConcurrentPolicyChangesBarTogetherIsForeseen(t *testing.T) {
	genesis := ledgertest.Genesis(examples.Flood+overlapping("x")+overlapping("y"), 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	write := g.add(g.enrol(g.founder, "volunteer", "volunteer", "a").Next(report("b", "s", 1)))
	r := g.replica(t)
	for _, step := range []struct {
		text     string
		isBarred bool
	}{
		{"DROP POLICY x ON shelters", false},
		{"DROP POLICY y ON shelters", true},
		{overlapping("z") + tighten(9), false},
	} {
		change := with(g.founder).Next(op.Schema{Text: step.text})
		parents, _ := r.Resolve(change.Op())
		before := r.Cancelled().Has(r.Pos(write))
		if got := r.Foresee(must(r.Check(change, parents))).Has(r.Pos(write)); got != step.isBarred {
			t.Errorf("%s: the write is foreseen to be barred: %v", step.text, got)
		}
		if r.Foresee().Has(r.Pos(write)) != before {
			t.Errorf("%s: foreseeing it changed a verdict", step.text)
		}
		r.Add(change)
		if got := r.Cancelled().Has(r.Pos(write)); got != step.isBarred {
			t.Errorf("%s: the write is barred: %v", step.text, got)
		}
	}
}
