package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A new policy forbids more cancelled writes than it can list. It builds on them, so as not to lose them.
func TestBugAPolicyBuildsOnNoCancelledWorkHoweverMuchThereIs(t *testing.T) {
	knownbug.Expect(t, "carried-leftovers")
	g, r, _ := withLeftovers(t, limit.Spares+1)
	r.Do(g.founder.Signer, op.Schema{Text: tighten(100)})
	if n := r.View().Leftover.Len(); n != limit.Spares+1 {
		t.Errorf("%d of %d cancelled writes are left out of the history", n, limit.Spares+1)
	}
}
