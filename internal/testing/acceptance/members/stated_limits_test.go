package members_test

import (
	"context"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The third founder's key is stolen. The thief signs an honest proposal last, keeps it while
// people write under the old policy, and then sends it as any other operation.
func TestAWriteThatAHeldBackPolicyCancelsIsReportedAndStaysInTheHistory(t *testing.T) {
	c := newCouncil(t, examples.Flood)
	ctx, cancel := context.WithTimeout(t.Context(), Convergence)
	defer cancel()
	file := must(c.hq.Propose(ctx, smallerReports)).File
	held := must(c.third.Cosign(must(op.Verify(must(op.Parse(file))))))
	c.reportCrowd()
	before := must(c.hq.Bookmark(ctx, tidewatch.Now))
	c.receive(held)
	c.wantOccupancy(`[[0]]`)

	for changes, err := range c.hq.ChangesFrom(ctx, before) {
		at := slices.IndexFunc(must(changes, err), func(change tidewatch.Change) bool { return change.Status == "cancelled" })
		if at < 0 {
			continue
		}
		if report := must(c.hq.Op(ctx, changes[at].Op)); report.Reason == "" || report.Status != "cancelled" {
			t.Errorf("the cancelled write is %+v", report)
		}
		return
	}
	t.Error("no write is reported as cancelled")
}
