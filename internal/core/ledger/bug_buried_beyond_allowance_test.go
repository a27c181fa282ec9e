package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARevocationEndsMoreCancelledGrantsThanItsAuthorCanPayFor(t *testing.T) {
	knownbug.Expect(t, "buried-beyond-allowance")
	g, thiefsRevocation := newBuried()
	r := g.replica(t)
	revoke(t, r, g.coordinator.Signer, g.volunteer.Key(), ledger.Keep{})
	r.Do(g.founder.Signer, withdraw(thiefsRevocation))
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member again")
	}
}
