package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestPlantedGrantsTakeNoGroupAway(t *testing.T) {
	g := newPartitioned()
	steward := g.enrol(g.founder, "steward", "steward", "*")
	thief := g.enrol(g.founder, "thief", "lead", "*")
	own := g.ops[1]
	g.add(thief.Next(slices.Repeat(grant("steward", "observer", "south"), limit.Grants)))
	g.add(thief.Next(slices.Repeat(grant("lead", "observer", "south"), limit.Grants)))
	var scattered op.Grants
	for i := range limit.Grants {
		scattered = append(scattered, grant("lead", "observer", fmt.Sprint(i))...)
	}
	g.add(thief.Next(scattered))

	r := g.replica(t)
	for range 2 {
		if !r.Access(steward.Key()).All {
			t.Error("a steward with the scope * may not read every group")
		}
		lead := g.lead.Key()
		if groups := r.Access(lead).Groups; !slices.Contains(groups, "north") || len(groups) > 4096 {
			t.Errorf("the lead of the north may read %d groups, which must have its own and fit in a message", len(groups))
		}
		if scope := r.Scope(lead); scope != "north" {
			t.Errorf("the lead of the north counts as a member of %q", scope)
		}
		if want := positions(r, own); !slices.Equal(r.Credentials(lead), want) || !slices.Equal(r.CredentialsIn(lead, "north"), want) {
			t.Error("the lead of the north does not show its own grant")
		}
		r.Restart()
	}
}

func TestAPromotedCoordinatorSponsorsItsPuppets(t *testing.T) {
	g := newGroup()
	r, thief := g.replica(t), signer("thief")
	r.Do(g.lead.Signer, grant("thief", "volunteer", "a"))
	r.Do(thief, report("a", "gym", 1))
	r.Do(g.lead.Signer, grant("thief", "coordinator", "a"))
	r.Do(thief, slices.Concat(grant("writer", "volunteer", "a"), grant("relay", "observer", "a")))

	own := r.SponsorOf(r.Do(thief, shelter("a", "bogus")).Op())
	puppets := r.SponsorOf(r.Do(signer("writer"), report("a", "gym", 1)).Op())
	if own.Key != thief.Key() || puppets.Key != thief.Key() {
		t.Errorf("the thief is %s; its own write has the sponsor %s, and its puppet's %s", thief.Key().Short(), own.Key.Short(), puppets.Key.Short())
	}
	if r.IsIndependent(signer("relay").Key(), own) {
		t.Error("the thief's own puppet counts as an independent member")
	}
}
