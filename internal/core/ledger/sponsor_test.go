package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestAPromotedCoordinatorSponsorsItsPuppets(t *testing.T) {
	g := newGroup()
	r, thief := g.replica(t), signer("thief")
	r.Do(g.lead.Signer, grant("thief", "volunteer", "a"))
	r.Do(thief, report("a", "gym", 1))
	r.Do(g.lead.Signer, grant("thief", "coordinator", "a"))
	r.Do(thief, slices.Concat(grant("writer", "volunteer", "a"), grant("relay", "observer", "a")))

	own := r.Roster().SponsorOf(r.Do(thief, shelter("a", "bogus")).Op())
	puppets := r.Roster().SponsorOf(r.Do(signer("writer"), report("a", "gym", 1)).Op())
	if own.Key != thief.Key() || puppets.Key != thief.Key() {
		t.Errorf("the thief is %s; its own write has the sponsor %s, and its puppet's %s", thief.Key().Short(), own.Key.Short(), puppets.Key.Short())
	}
	if r.Roster().IsIndependent(signer("relay").Key(), own) {
		t.Error("the thief's own puppet counts as an independent member")
	}
}

func TestEveryKeyUnderOneOfTheFoundersGrantsHasItsHolderForHead(t *testing.T) {
	g := newGroup()
	other := g.enrol(g.founder, "other", "lead", "b")
	roster := g.replica(t).Roster()
	for name, head := range map[string]op.Key{
		"lead": g.lead.Signer.Key(), "coordinator": g.lead.Signer.Key(), "volunteer": g.lead.Signer.Key(),
		"other": other.Signer.Key(), "founder": g.founder.Signer.Key(),
	} {
		if got := roster.HeadOf(signer(name).Key()); got != head {
			t.Errorf("the head of %s is %s, not %s", name, got.Short(), head.Short())
		}
	}
}
