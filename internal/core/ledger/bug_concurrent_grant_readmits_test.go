package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugATopUpThatHadNotHeardOfARevocationLetsNobodyBackIn(t *testing.T) {
	knownbug.Expect(t, "concurrent-grant-readmits")
	g := newGroup()
	g.add(g.lead.Revoke(g.volunteer))
	g.enrol(g.coordinator, "volunteer", "volunteer", "a")
	if g.replica(t).Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member")
	}
}
