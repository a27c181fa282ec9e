package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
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
