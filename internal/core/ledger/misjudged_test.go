package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// misjudged is a replica that has saved an operation which breaks the parent rule, as d1b82ab3 could, and then an honest write.
func misjudged(t *testing.T) (r *ledgertest.Replica, honest op.Verified) {
	g := newGroup()
	var branches []op.Verified
	for i := range int64(5) {
		branch := *g.volunteer
		branch.Time = i
		branches = append(branches, g.add(branch.Next(op.Merge{})))
	}
	r = g.replica(t)
	prev := r.Log().Find(g.lead.Prev)
	deepest := g.add(g.coordinator.Next(op.Merge{}))
	r.Add(deepest)
	invalid := g.lead.Next(op.Merge{}, append(branches, deepest)...)
	parents, _ := r.Resolve(invalid.Op())
	_, err := r.CheckFully(invalid, parents)
	wantErr(t, err, ledger.ErrInvalid)

	valid := must(r.CheckAhead(invalid, []ledger.Pos{prev, r.Pos(deepest)}, nil))
	r.AppendAt(&valid, new(bitmap.Sorter[ledger.Pos]).Sort(parents, r.Log().Len()+1))
	r.Save()
	return r, r.Do(g.coordinator.Signer, shelter("a", "after"))
}

func TestAFolderThatSavedAnInvalidOperationOpensAndKeepsItsHonestWork(t *testing.T) {
	r, honest := misjudged(t)
	for _, restart := range []func(){r.Crash, r.Restart} {
		restart()
		later := r.Do(signer("coordinator"), report("a", "after", 1))
		for _, v := range []op.Verified{honest, later} {
			if p := r.Pos(v); p == 0 || r.Cancelled().Has(p) {
				t.Fatalf("the honest write %s is not live", v.Op().ID.Short())
			}
		}
	}
}
