package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Under rules 2, the coordinator tops the volunteer up while the lead revokes her.
func TestBugATopUpThatAnEarlyReleaseSignedKeepsARevokedKeyIn(t *testing.T) {
	knownbug.Expect(t, "old-top-up-readmits")
	g := newGroupUnder(2)
	g.add(g.coordinator.Next(g.topUp(t)))
	g.add(g.lead.Revoke(g.volunteer))
	if g.replica(t).Membership(g.volunteer.Key()).Member {
		t.Error("the revoked key is still a member")
	}
}
