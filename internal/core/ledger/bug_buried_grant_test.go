package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// One of a key's grants is cancelled, and lies behind more such than are searched for. It comes
// back to life after the key's revocation, when the revocation that had cancelled it is withdrawn.
func TestBugARevocationEndsACancelledGrantHoweverManyFollowIt(t *testing.T) {
	knownbug.Expect(t, "buried-grant")
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "a")
	g.add(g.coordinator.Next(grant("thief", "volunteer", "a")))
	mistake := g.add(g.founder.Revoke(g.coordinator))
	decoy := g.enrol(g.founder, "decoy", "lead", "a")
	g.add(decoy.Next(slices.Repeat(grant("thief", "observer", "a"), limit.Grants)))
	g.add(g.founder.Revoke(decoy))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, thief.Key(), ledger.Keep{None: true})
	r.Do(g.founder.Signer, withdraw(mistake))
	if r.Access(thief.Key()).Member {
		t.Error("the revoked key is a member again")
	}
}
