package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A steward writes in the north, and then in the root. The revoker's replica catches up on the root first.
func TestBugKeepingThroughAnOperationKeepsEarlierWorkThatArrivedLater(t *testing.T) {
	knownbug.Expect(t, "keep-through-by-arrival")
	g := newPartitioned()
	steward := g.enrol(g.founder, "steward", "steward", "*")
	earlier := in("north", steward).Next(op.Merge{})
	steward.Time += 60_000
	last := g.add(steward.Next(op.Merge{}))
	g.add(earlier)
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, steward.Key(), ledger.Keep{Through: positions(r, last)})
	wantCancelled(t, r)
}
