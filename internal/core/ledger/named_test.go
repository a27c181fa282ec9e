package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Each branch of one revoked coordinator's key enrols a puppet, and a second revoked coordinator revokes them all.
func TestARevocationCannotCarryInManyBranches(t *testing.T) {
	carryInManyBranches(t, newGroup())
}

func TestBugUnderRulesOneARevocationCarriesInManyBranches(t *testing.T) {
	knownbug.Expect(t, "revocations-carry-branches")
	carryInManyBranches(t, newGroupUnder(1))
}

func carryInManyBranches(t *testing.T, g *group) {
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

func TestARevokerNamesOnlySoManyBranchesInAll(t *testing.T) {
	const scope = "north"
	// Each way makes a new branch of the forker's, and returns a body that names that branch.
	ways := map[string]func(g *group, branch, spare *ledgertest.Author) op.Body{
		"grants": func(g *group, branch, _ *ledgertest.Author) op.Body {
			return op.Revocation{Grants: g.enrol(branch, "puppet", "observer", scope).Uses}
		},
		"cuts": func(g *group, branch, spare *ledgertest.Author) op.Body {
			return op.Revocation{Grants: spare.Uses, Cut: ledgertest.IDs(g.add(branch.Next(op.Merge{})))}
		},
		"withdrawals": func(g *group, branch, spare *ledgertest.Author) op.Body {
			return withdraw(g.add(branch.Revoke(spare)))
		},
	}
	for way, nameBranch := range ways {
		for _, text := range []string{examples.Flood, examples.FloodGroups} {
			genesis := ledgertest.Genesis(text, 1, signer("founder"))
			g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
			g.lead = g.enrol(g.founder, "lead", "lead", scope)
			forker, spare := g.enrol(g.lead, "forker", "coordinator", scope), g.enrol(g.lead, "forker", "observer", scope)
			revoker := g.enrol(g.lead, "revoker", "coordinator", scope)
			var named op.Body
			for i := range limit.NamedBranches {
				forker.Time = int64(i)
				named = nameBranch(g, with(forker), spare)
				g.ops = append(g.ops, revoker.Next(named), revoker.Next(op.Merge{}))
			}
			forker.Time = limit.NamedBranches
			oneMore := nameBranch(g, with(forker), spare)
			g.wantValidity(t, way+": one branch more", with(revoker).Next(oneMore), false)
			g.wantValidity(t, way+": the same branch again", with(revoker).Next(named), true)
			g.wantValidity(t, way+": another key's branch", with(revoker).Revoke(spare), true)
		}
	}
}

func TestNamedBranchesAreCountedBehindPuppetsAndOnlyForAllowancesUnderRules2(t *testing.T) {
	for _, rules := range []uint32{1, 2} {
		g := newGroupUnder(rules)
		forker := g.enrol(g.founder, "forker", "lead", "a")
		var all op.Revocation
		for i := range limit.NamedBranches + 1 {
			puppet := g.enrol(with(forker), fmt.Sprint("puppet", i), "coordinator", "a")
			all.Grants = append(all.Grants, g.enrol(puppet, "below", "observer", "a").Uses...)
		}
		g.wantValidity(t, fmt.Sprint("a coordinator under rules ", rules), g.coordinator.Next(all), rules == 1)
		g.wantValidity(t, fmt.Sprint("a lead under rules ", rules), g.lead.Next(all), true)
	}
}

// The forker had enrolled its volunteers before it was stolen. The thief then planted a grant on one of them from each of many branches.
func TestACoordinatorRevokesAllTheVolunteersOfAForkedEqual(t *testing.T) {
	g := newGroup()
	forker := g.enrol(g.lead, "forker", "coordinator", "a")
	var recruits []*ledgertest.Author
	for i := range 2 * limit.NamedBranches {
		recruits = append(recruits, g.enrol(forker, fmt.Sprint("recruit", i), "volunteer", "a"))
	}
	g.add(g.lead.Revoke(forker, g.last()))
	for i := range limit.NamedBranches + 1 {
		forker.Time = int64(i)
		g.enrol(with(forker), "recruit0", "volunteer", "a")
	}
	r := g.replica(t)
	_, err := r.PlanRevocation(g.coordinator.Key(), recruits[0].Key(), author.Keep{})
	wantErr(t, err, schema.ErrForbidden)
	for i, recruit := range recruits {
		revoke(t, r, g.coordinator.Signer, recruit.Key(), author.Keep{Partial: i == 0})
		if r.Access(recruit.Key()).Member {
			t.Errorf("recruit %d is still a member", i)
		}
	}
}
