package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// retireFounder has the founder hand over to an heir. It returns the founder's chain as it was before that.
func (g *group) retireFounder() (earlier *ledgertest.Author) {
	earlier = with(g.founder)
	g.add(g.founder.Next(op.Schema{Text: schema.Succession{Retire: []op.Key{g.founder.Key()}, Add: []op.Key{signer("heir").Key()}}.Text()}, g.last()))
	return earlier
}

func TestBugAPolicyThatIsHeldBackPastItsSignersRetirementCancelsNothing(t *testing.T) {
	knownbug.Expect(t, "held-back-proposal")
	g := newGroup()
	held := with(g.founder).Next(op.Schema{Text: tighten(100)}, g.last())
	g.add(g.volunteer.Next(report("a", "gym", 400)))
	g.retireFounder()
	g.add(held)
	wantCancelled(t, g.replica(t))
}

func TestBugRetiredFoundersCannotGrant(t *testing.T) {
	knownbug.Expect(t, "retired-founders-still-act")
	g := newGroup()
	puppet := g.enrol(g.retireFounder(), "puppet", "steward", "*")
	if g.replica(t).Access(puppet.Key()).Member {
		t.Error("a retired founder has enrolled a steward")
	}
}
