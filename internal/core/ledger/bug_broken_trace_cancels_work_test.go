package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A steward writes in the north, and later in the root. Keeping through that must keep the first.
func TestBugKeepingThroughAnOperationKeepsEarlierWorkBeyondABrokenTrace(t *testing.T) {
	knownbug.Expect(t, "broken-trace-cancels-work")
	g := newPartitioned()
	g.enrol(g.founder, "other", "lead", "south")
	steward := g.enrol(g.founder, "steward", "steward", "*")
	device := g.replica(t)
	north := device.Do(steward.Signer, grant("newcomer", "volunteer", "north"))
	device.Do(steward.Signer, grant("newcomer", "volunteer", "south"))

	for name, last := range map[string]op.Verified{
		"the revoker lacks a write that lies between": device.Do(steward.Signer, op.Merge{}),
		"the device was restored without the north":   g.replica(t).Do(steward.Signer, op.Merge{}),
	} {
		r := ledgertest.New(t, slices.Concat(g.ops, []op.Verified{north, last})...)
		revoke(t, r, g.founder.Signer, steward.Key(), ledger.Keep{Through: positions(r, last)})
		if r.Cancelled().Has(r.Pos(north)) {
			t.Errorf("%s: the earlier work is cancelled", name)
		}
	}
}
