package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each branch of one revoked coordinator's key enrols a puppet, and a second revoked coordinator revokes them all.
func TestBugARevocationCarriesInManyBranches(t *testing.T) {
	knownbug.Expect(t, "revocations-carry-branches")
	g := newGroup()
	forker, revoker := g.enrol(g.lead, "forker", "coordinator", "a"), g.enrol(g.lead, "revoker", "coordinator", "a")
	g.ops = append(g.ops, g.lead.Revoke(forker), g.lead.Revoke(revoker))
	var puppets []op.GrantRef
	for i := range 1000 {
		puppets = append(puppets, g.enrol(with(forker), fmt.Sprint("puppet", i), "observer", "a").Uses...)
	}
	r, revocation := g.replica(t), revoker.Next(op.Revocation{Grants: puppets})
	for _, v := range []op.Verified{revocation, g.volunteer.Next(op.Merge{}, revocation)} {
		if _, err := r.Submit(v); err != nil {
			return
		}
	}
	t.Error("one live write has built on 1,000 branches of a revoked key")
}
