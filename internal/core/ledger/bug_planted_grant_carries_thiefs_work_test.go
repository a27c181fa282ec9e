package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief writes, and then plants a grant on the volunteer. The lead revokes the thief, and the volunteer later leaves.
func TestBugRetiringAMemberCarriesTheWorkOfAThiefWhoPlantedAGrantOnIt(t *testing.T) {
	knownbug.Expect(t, "planted-grant-carries-thiefs-work")
	g := newGroup()
	thief := g.enrol(g.lead, "thief", "coordinator", "a")
	rubbish := g.add(thief.Next(report("a", "1", 1)))
	g.add(thief.Next(grant("volunteer", "volunteer", "a")))
	g.add(g.lead.Revoke(thief))
	r := g.replica(t)
	wasLeftover := r.IsLeftover(r.Pos(rubbish))
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), author.Keep{})
	if wasLeftover && !r.IsLeftover(r.Pos(rubbish)) {
		t.Error("the thief's cancelled write is now offered to every peer")
	}
}
