package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestPlantedGrantsTakeNoGroupAway(t *testing.T) {
	g := newPartitioned(limit.Rules)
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
		if scope := r.Roster().Scope(lead); scope != "north" {
			t.Errorf("the lead of the north counts as a member of %q", scope)
		}
		inNorth, _ := r.Readers.CredentialsIn(lead, "north")
		if want := []ledger.Pos{r.Pos(own)}; !slices.Equal(r.Readers.Credentials(lead)[0], want) || !slices.Equal(inNorth, want) {
			t.Error("the lead of the north does not show its own grant")
		}
		r.Restart()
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
		if a := g.replica(t).Access(g.volunteer.Key(), append(g.ops[1:4:4], shown)...); a.Member != c.isMember {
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
	if a := r.Access(g.volunteer.Key(), append(g.ops[1:4:4], shown)...); a.Member {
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
			commit := r.Seal(r.Now)
			if r.Access(c.reader, c.credentials...).Member {
				t.Error("the key may read before the save has ended")
			}
			if !r.Access(g.lead.Key()).Member {
				t.Error("a member may not read during the save")
			}
			commit.Write()
			must(commit.Finish())
			if !r.Access(c.reader, c.credentials...).Member {
				t.Error("the key may not read after the save")
			}
		})
	}
}

func TestCredentials(t *testing.T) {
	g := newGroup()
	full, me := g.replica(t), g.volunteer.Key()
	var chain []op.Verified
	for _, p := range full.Readers.Credentials(me)[0] {
		chain = append(chain, full.Get(p))
	}
	if ledgertest.New(t).Access(me, chain...).Member {
		t.Error("a replica without the genesis lets it in")
	}
	for held := range g.ops {
		if a := ledgertest.New(t, g.ops[:held+1]...).Access(me, chain...); !a.Member {
			t.Fatalf("holding %d operations: %v", held+1, a.Reason)
		}
	}

	stranger := signer("stranger").Key()
	behind := ledgertest.New(t, g.ops[:2]...)
	for name, forged := range map[string][]op.Verified{
		"another key's":   chain,
		"a missing link":  {g.coordinator.Next(grant("stranger", "volunteer", "a"))},
		"too high a role": {chain[1], g.coordinator.Next(grant("stranger", "lead", "a"))},
		"a stolen grant":  {(&ledgertest.Author{Signer: g.volunteer.Signer, DB: full.DB(), Uses: slices.Concat(g.volunteer.Uses, g.lead.Uses)}).Next(grant("stranger", "volunteer", "a"))},
		"a false founder": {(&ledgertest.Author{Signer: signer("stranger"), DB: full.DB(), Uses: g.founder.Uses}).Next(grant("stranger", "lead", "a"))},
		"no grant":        {g.lead.Next(op.Merge{})},
	} {
		if behind.Access(stranger, forged...).Member {
			t.Errorf("accepted %s", name)
		}
	}

	// The cut cannot keep an operation that has not arrived.
	behind.Add(g.founder.Revoke(g.lead))
	if a := behind.Access(me, chain...); a.Member || !strings.Contains(a.Reason, "revoked") {
		t.Fatalf("%+v", a)
	}
}
