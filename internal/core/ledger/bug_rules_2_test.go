package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRulesTwoAConcurrentTopUpLetsARevokedKeyBackIn(t *testing.T) {
	knownbug.Expect(t, "concurrent-grant-readmits")
	g := newGroupUnder(2)
	g.add(g.coordinator.Next(g.topUp(t)))
	g.add(g.lead.Revoke(g.volunteer))
	if g.replica(t).Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member")
	}
}
