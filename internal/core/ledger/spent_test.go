package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/authority"
)

func TestAViewKeepsWhatHadBeenSpent(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	id := authority.GrantAt(r.Pos(g.last()), 0)
	revocation := g.coordinator.Revoke(g.volunteer)
	r.Add(g.volunteer.Next(report("a", "1", 1)))
	view, later := r.View(), g.volunteer.Next(report("a", "1", 2))
	want := view.Spent(id)
	check := func(after string) {
		if got := view.Spent(id); got != want || want == 0 {
			t.Errorf("the view said %d, and after %s says %d", want, after, got)
		}
	}
	r.Stage(later)
	check("a write that is not saved")
	r.Abort()
	r.Add(later)
	check("a later write")
	r.Add(revocation)
	check("a revocation")
	if left := r.View().Spent(id); left != 0 {
		t.Errorf("%d is spent with every write cancelled", left)
	}
}
