package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// promotedSponsorStory has a stolen coordinator enrol two puppets. They must have the thief as
// their sponsor, and neither may count as an independent member.
func promotedSponsorStory(t *testing.T, wasVolunteer bool) {
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	lead, leadGrant := founder.Enrol(ledgertest.Signer("lead"), "lead", "a")
	r := ledgertest.New(t, genesis, leadGrant)
	thief := ledgertest.Signer("thief")
	r.Do(lead.Signer, ledgertest.Shelter("a", "gym"))
	if wasVolunteer {
		r.Do(lead.Signer, op.Grants{{Key: thief.Key(), Role: "volunteer", Scope: "a"}})
		r.Do(thief, ledgertest.Report("a", "gym", 1))
	}
	r.Do(lead.Signer, op.Grants{{Key: thief.Key(), Role: "coordinator", Scope: "a"}})

	writer, relay := ledgertest.Signer("writer"), ledgertest.Signer("relay")
	r.Do(thief, op.Grants{{Key: writer.Key(), Role: "volunteer", Scope: "a"}, {Key: relay.Key(), Role: "observer", Scope: "a"}})
	own := r.SponsorOf(r.Do(thief, ledgertest.Shelter("a", "bogus")).Op())
	puppets := r.SponsorOf(r.Do(writer, ledgertest.Report("a", "gym", 1)).Op())
	if own.Key != thief.Key() || puppets.Key != thief.Key() {
		t.Errorf("the thief is %s; its own write has the sponsor %s, and its puppet's %s", thief.Key().Short(), own.Key.Short(), puppets.Key.Short())
	}
	if r.IsIndependent(relay.Key(), own) {
		t.Error("the thief's own puppet counts as an independent member, so nothing that it lists is paced")
	}
}

func TestBugAPromotedCoordinatorSponsorsItsPuppets(t *testing.T) {
	knownbug.Expect(t, "promoted-sponsor")
	t.Run("control: it began as a coordinator", func(t *testing.T) { promotedSponsorStory(t, false) })
	t.Run("it once wrote as a volunteer", func(t *testing.T) { promotedSponsorStory(t, true) })
}
