package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// An honest coordinator is retired with a cut that keeps its revocation of a volunteer. No hub is in reach.
func TestBugARevokedKeyReadsAgainWhenItsRevokerRetires(t *testing.T) {
	knownbug.Expect(t, "unlisted-notice-lapses")
	o := newOutsider(t)
	revoker := o.enrol(o.lead, "revoker", "coordinator", "north")
	o.save(o.last())
	revocation := in("north", revoker).Revoke(o.volunteer)
	o.hearFrom(o.follower(t, revoker, revocation))
	wasKeptOut := !o.letsIn()
	o.save(o.lead.Next(op.Revocation{Grants: revoker.Uses, Marks: []op.Mark{revocation.Op().Mark()}}))
	if wasKeptOut && o.letsIn() {
		t.Error("the revoked volunteer may read again from a replica that had heard of its revocation")
	}
}
