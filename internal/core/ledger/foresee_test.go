package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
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

// wantForeseen checks that an operation is known to revise verdicts, and to cancel just some others.
func wantForeseen(t *testing.T, r *ledgertest.Replica, next op.Verified, want ...op.Verified) {
	t.Helper()
	parents, _ := r.Resolve(next.Op())
	_, err := r.CheckAhead(next, parents, nil)
	valid := must(r.Check(next, parents))
	if !valid.Revises() {
		t.Fatal("the operation that brings the barrier into force is taken for an ordinary one")
	}
	wantErr(t, err, ledger.ErrNeedsLog)
	if got := slices.Collect(r.Foresee(valid).All()); !slices.Equal(got, positions(r, want...)) {
		t.Errorf("foreseen: %v, want %v", got, positions(r, want...))
	}
	if r.Foresee().Len() > 0 {
		t.Error("foreseeing it changed a verdict")
	}
	r.Add(next)
	wantCancelled(t, r, want...)
}

// A policy change comes into force in a group with its last mark.
func TestTheLastMarkOfAPolicyChangeIsForeseen(t *testing.T) {
	g := newPartitioned()
	coordinator := g.enrol(g.lead, "coordinator", "coordinator", "north")
	r := g.replica(t)
	task := r.Do(coordinator.Signer, op.Rows{{
		Table: 3, Verb: op.Delete, Key: []op.Value{op.Text("north"), op.Text("1")},
	}})
	marked := in("north", g.lead).Next(op.Merge{})
	r.Add(g.founder.Next(op.Schema{Text: "DROP POLICY manage ON tasks", Marks: []op.Mark{marked.Op().Mark()}}))
	wantForeseen(t, r, marked, task)
}

// A revocation spares every branch up to its mark's seq, until the mark shows which one it keeps.
func TestTheMarkOfARevocationIsForeseen(t *testing.T) {
	for _, shared := range []int{0, 2} {
		for _, isSaved := range []bool{false, true} {
			g := newPartitioned()
			owner := in("north", g.lead)
			for range shared {
				g.add(owner.Next(op.Merge{}))
			}
			thief := *owner
			thief.Time += 100
			stolen, marked := g.add(thief.Next(op.Merge{})), owner.Next(op.Merge{})
			r := g.replica(t)
			must(r.Submit(g.founder.Next(op.Revocation{Grants: g.lead.Uses, Marks: []op.Mark{marked.Op().Mark()}})))
			if isSaved {
				r.Save()
			}
			wantForeseen(t, r, marked, stolen)
		}
	}
}
