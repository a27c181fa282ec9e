package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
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

func TestOnlyWhatWouldLiftEveryRevocationLetsARevokedKeyRead(t *testing.T) {
	withdraw := func(by *ledgertest.Author, revocation op.Verified) op.Verified {
		return by.Next(op.Withdrawal{Revocation: revocation.Op().ID})
	}
	for name, c := range map[string]struct {
		isMember bool
		show     func(g *group, revocation op.Verified) op.Verified
	}{
		"a withdrawal":       {true, func(g *group, r op.Verified) op.Verified { return withdraw(g.lead, r) }},
		"its own withdrawal": {false, func(g *group, r op.Verified) op.Verified { return withdraw(g.volunteer, r) }},
		"a withdrawal by an equal": {false, func(g *group, r op.Verified) op.Verified {
			return withdraw(g.enrol(g.lead, "equal", "volunteer", "a"), r)
		}},
		"a withdrawal by a revoked key": {false, func(g *group, r op.Verified) op.Verified {
			thief := g.enrol(g.lead, "thief", "coordinator", "a")
			g.add(g.lead.Revoke(thief))
			return withdraw(thief, r)
		}},
		"a withdrawal of one of two": {false, func(g *group, r op.Verified) op.Verified {
			g.add(g.lead.Revoke(g.volunteer))
			return withdraw(g.lead, r)
		}},
		"a withdrawal that revives another revocation": {false, func(g *group, r op.Verified) op.Verified {
			return withdraw(g.lead, g.add(g.lead.Revoke(g.coordinator)))
		}},
		"a revocation of the revoker": {true, func(g *group, r op.Verified) op.Verified {
			return g.lead.Revoke(g.coordinator, g.ops[3])
		}},
		"one that cancels a withdrawal too": {false, func(g *group, r op.Verified) op.Verified {
			g.add(withdraw(g.coordinator, g.add(g.lead.Revoke(g.volunteer))))
			return g.lead.Revoke(g.coordinator, g.ops[3])
		}},
		"one that keeps the revocation": {false, func(g *group, r op.Verified) op.Verified {
			return g.lead.Revoke(g.coordinator, r)
		}},
		"one whose cut is not held": {false, func(g *group, r op.Verified) op.Verified {
			return g.lead.Revoke(g.coordinator, g.coordinator.Next(op.Merge{}))
		}},
		"one that cancels the grant too": {false, func(g *group, r op.Verified) op.Verified {
			return g.lead.Revoke(g.coordinator)
		}},
	} {
		g := newGroup()
		shown := c.show(g, g.add(g.coordinator.Revoke(g.volunteer)))
		if a := g.replica(t).AccessBy(g.volunteer.Key(), append(g.ops[1:4:4], shown)); a.Member != c.isMember {
			t.Errorf("with %s, its access is %+v", name, a)
		}
	}
}

// The lead's revocation of the helper would stand again, and so the helper's withdrawal would not.
func TestARevocationThatWouldComeBackAtOneRemoveKeepsAKeyOut(t *testing.T) {
	g := newGroup()
	other := g.enrol(g.founder, "other", "lead", "a")
	helper := g.enrol(other, "helper", "coordinator", "a")
	g.add(helper.Next(op.Withdrawal{Revocation: g.add(other.Revoke(g.volunteer)).Op().ID}))
	g.add(g.lead.Revoke(helper))
	shown := g.founder.Next(op.Withdrawal{Revocation: g.add(g.founder.Revoke(g.lead)).Op().ID})

	r := g.replica(t)
	if a := r.AccessBy(g.volunteer.Key(), append(g.ops[1:4:4], shown)); a.Member {
		t.Errorf("with the withdrawal shown, its access is %+v", a)
	}
	r.Add(shown)
	if a := r.Access(g.volunteer.Key()); a.Member {
		t.Errorf("with the withdrawal held, its access is %+v", a)
	}
}

func TestNobodyMayReadByAnOperationThatIsStillBeingSaved(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	revocation := r.Do(g.lead.Signer, op.Revocation{Grants: g.coordinator.Uses})
	puppet, credential := g.coordinator.Enrol(signer("puppet"), "volunteer", "a")
	for _, c := range []struct {
		name        string
		body        op.Body
		reader      op.Key
		credentials []op.Verified
	}{
		{"a grant", grant("stranger", "volunteer", "a"), signer("stranger").Key(), nil},
		{"a withdrawal", withdraw(revocation), g.coordinator.Key(), nil},
		{"a withdrawal for its granter", withdraw(revocation), puppet.Key(), []op.Verified{credential}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := ledgertest.New(t, r.Ops()...)
			must(r.Write(g.lead.Signer, r.Now, c.body))
			must(r.CommitAside(r.Now, func(save func()) {
				if r.AccessBy(c.reader, c.credentials).Member {
					t.Error("the key may read before the save has ended")
				}
				if !r.AccessBy(g.lead.Key(), nil).Member {
					t.Error("a member may not read during the save")
				}
				save()
			}))
			if !r.AccessBy(c.reader, c.credentials).Member {
				t.Error("the key may not read after the save")
			}
		})
	}
}

// The policy's ->> operator fails on the write's org, which is no JSON. Only an observer gets as far as that.
func TestAWriteHasOneVerdictThoughASecondPromotionMakesItsPolicyFail(t *testing.T) {
	g := newGroup()
	promoter := g.enrol(g.founder, "promoter", "lead", "*")
	g.add(g.volunteer.Next(report("a", "1", 1)))
	g.add(g.founder.Next(op.Schema{Text: `DROP POLICY report ON shelters;
		CREATE OR REPLACE POLICY manage ON shelters
		USING ((has_role('observer', 'b') AND org ->> 'kind' = 'x') OR has_role('coordinator', org))`}))
	r := g.replica(t)
	r.Add(g.add(promoter.Next(grant("volunteer", "coordinator", "a"))))
	r.Add(g.add(promoter.Next(grant("volunteer", "observer", "b"))))
	before := r.Cancelled().Len()
	r.Restart()
	if after := r.Cancelled().Len(); after != before {
		t.Errorf("%d writes are cancelled before a restart, and %d after it", before, after)
	}
}
