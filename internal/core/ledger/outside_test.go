package ledger_test

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The random histories are too short to fill a word of a bitmap, or a window of the walk.
func TestPastViewsOfALongHistory(t *testing.T) {
	g, rng := newGroup(), rand.New(rand.NewPCG(1, 1))
	for i := range 5000 {
		reach := pick(rng, []int{3, 3, 3, 200, len(g.ops)})
		earlier := func() op.Verified { return g.ops[len(g.ops)-1-rng.IntN(min(reach, len(g.ops)))] }
		branch := with(g.founder)
		branch.Time = int64(i)
		g.add(branch.Next(op.Merge{}, earlier(), earlier()))
	}
	r := g.replica(t)
	l, _ := coldLedger(t, r)
	for round := range 60 {
		at := []ledger.Pos{1 + ledger.Pos(rng.IntN(len(g.ops)))}
		if round%3 == 0 { // all but a few branches
			at = r.Log().Heads()
			at = at[rng.IntN(len(at)) : len(at)-round%2]
			at = append(at, 1)
		}
		view := must(must(l.PastView(at, nil)).View(t.Context()))
		inside, outside := map[ledger.Pos]bool{}, 0
		for _, p := range at {
			inside[p] = true
		}
		for p := view.Len; p > 0; p-- {
			if view.Cancelled.Has(p) == inside[p] {
				t.Fatalf("in round %d, inside(%d) should be %v", round, p, inside[p])
			} else if !inside[p] {
				outside++
				continue
			}
			for _, parent := range must(r.Log().Read(p)).Parents {
				inside[parent] = true
			}
		}
		if view.Cancelled.Len() != outside {
			t.Fatalf("in round %d, %d are outside, want %d", round, view.Cancelled.Len(), outside)
		}
	}
}
