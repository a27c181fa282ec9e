package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// newGroupIn makes a database without groups for the root, and otherwise one with the group "north".
func newGroupIn(partition string) (_ *group, scope string) {
	if partition == schema.Root {
		return newGroup(), "a"
	}
	return newPartitioned(), "north"
}

// puppetsOnBranches has a thief enrol one puppet on each of five branches, in its own partition. Each puppet writes once.
func (g *group) puppetsOnBranches(thief *ledgertest.Author, role, scope string) (puppets []*ledgertest.Author, grants, writes []op.Verified) {
	for i := range limit.KeyBranches + 1 {
		puppet := g.enrol(with(thief), fmt.Sprint("puppet of ", thief.Key(), i), role, scope)
		puppet.Partition = thief.Partition
		puppets, grants = append(puppets, puppet), append(grants, g.last())
		writes = append(writes, g.add(puppet.Next(op.Merge{})))
	}
	return puppets, grants, writes
}

// wantValidity checks the verdicts of the ledger and of the model on one more operation.
func (g *group) wantValidity(t *testing.T, what string, v op.Verified, valid bool) {
	t.Helper()
	_, err := g.replica(t).Submit(v)
	if valid && err != nil || !valid && !errors.Is(err, schema.ErrForbidden) {
		t.Errorf("%s: the ledger says %v", what, err)
	}
	var m model.History
	for _, held := range g.ops {
		must(0, m.Add(held.Op()))
	}
	if err := m.Add(v.Op()); valid != (err == nil) {
		t.Errorf("%s: the model says %v", what, err)
	}
}

func TestNobodyBuildsOnFiveBranchesThroughPuppets(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "a")
	puppets, grants, writes := g.puppetsOnBranches(thief, "coordinator", "a")
	var lower, proofs []op.Verified
	for i, puppet := range puppets {
		below := g.enrol(puppet, fmt.Sprint("below", i), "observer", "a")
		lower = append(lower, g.add(below.Next(op.Merge{})))
		var evidence []op.SignedHeader
		for _, branch := range branches(in("", puppet), limit.KeyBranches+1) {
			evidence = append(evidence, branch.Op().SignedHeader())
		}
		proofs = append(proofs, g.add(must(op.Verify(must(op.NewProof(puppet.Uses[0], grants[i].Op().Header(), evidence))))))
	}
	for what, parents := range map[string][]op.Verified{"puppets": writes, "puppets' puppets": lower, "proofs against puppets": proofs} {
		g.wantValidity(t, "four "+what, with(g.volunteer).Next(op.Merge{}, parents[:4]...), true)
		g.wantValidity(t, "five "+what, with(g.volunteer).Next(op.Merge{}, parents...), false)
	}

	// The carrier's own chain cannot gather the branches either, by using a grant from each.
	behind := g.add(with(g.coordinator).Next(op.Merge{}, writes[:4]...))
	g.wantValidity(t, "a use of the fifth branch's grant", with(puppets[4]).Next(op.Merge{}, behind), false)
}

func TestARevocationAmongTheParentsClearsWhatItKeeps(t *testing.T) {
	for _, partition := range []string{schema.Root, "north"} {
		g, scope := newGroupIn(partition)
		thief := in(partition, g.enrol(g.lead, "thief", "coordinator", scope))
		carrier := in(partition, g.enrol(g.founder, "carrier", "lead", scope))
		puppets, grants, writes := g.puppetsOnBranches(thief, "observer", scope)
		next := *thief
		next.Seq, next.Prev = grants[0].Op().Seq, grants[0].Op().ID
		tip := g.add(next.Next(op.Merge{}))
		others := g.add(in(partition, g.enrol(g.founder, "other", "lead", "*")).Next(op.Merge{}, writes[1:]...))
		body, keepers := op.Revocation{Grants: thief.Uses, Cut: ledgertest.IDs(tip)}, []op.Verified{}
		if partition != schema.Root {
			body, keepers = op.Revocation{Grants: thief.Uses, Marks: []op.Mark{tip.Op().Mark()}}, []op.Verified{tip}
		}
		revocation := g.add(g.lead.Next(body))
		keepers = append(keepers, revocation)

		for _, state := range []string{"standing", "withdrawn"} {
			check := func(what string, a *ledgertest.Author, valid bool, parents ...op.Verified) {
				t.Helper()
				g.wantValidity(t, fmt.Sprintf("%q, %s: %s", partition, state, what), with(a).Next(op.Merge{}, append(parents, others)...), valid)
			}
			check("a recruit's write", carrier, true, append(slices.Clone(keepers), writes[0])...)
			check("the recruit itself", puppets[0], true, keepers...)
			check("a puppet's write", carrier, false, append(slices.Clone(keepers), writes[1])...)
			for i := range keepers {
				check("too few keepers", carrier, false, append(slices.Delete(slices.Clone(keepers), i, i+1), writes[0])...)
			}
			g.add(g.lead.Next(withdraw(revocation)))
		}
	}
}

// A key can revoke a lesser grant of its own, with any cut.
func TestARevocationOfAnotherGrantClearsNothing(t *testing.T) {
	g := newGroup()
	spare := g.enrol(g.lead, "coordinator", "observer", "a")
	_, grants, writes := g.puppetsOnBranches(g.coordinator, "observer", "a")
	revocation := g.add(g.enrol(g.lead, "accomplice", "coordinator", "a").Revoke(spare, grants[:4]...))
	others := g.add(with(g.lead).Next(op.Merge{}, writes[4]))
	g.wantValidity(t, "four puppets", g.volunteer.Next(op.Merge{}, append(writes[:4], revocation, others)...), false)
}

func TestAMarkCountsOnlyBehindThePrevOrTheRoot(t *testing.T) {
	g := newPartitioned()
	forker := g.enrol(g.lead, "forker", "volunteer", "north")
	forks := branches(in("north", forker), limit.KeyBranches+1)
	g.ops = append(g.ops, forks...)
	others := g.add(in("north", g.enrol(g.founder, "other", "lead", "north")).Next(op.Merge{}, forks[1:]...))
	carrier, relay := in("north", g.enrol(g.founder, "carrier", "lead", "north")), in("north", g.enrol(g.founder, "relay", "lead", "north"))
	revocation := g.add(g.lead.Next(op.Revocation{Grants: forker.Uses, Marks: []op.Mark{forks[0].Op().Mark()}}))
	inRoot, inGroup := g.add(g.lead.Next(op.Merge{})), g.add(relay.Next(op.Merge{}, revocation))
	g.wantValidity(t, "behind the root", with(carrier).Next(op.Merge{}, forks[0], others, inRoot), true)
	g.wantValidity(t, "behind the prev", with(relay).Next(op.Merge{}, forks[0], others), true)
	g.wantValidity(t, "behind the group", with(carrier).Next(op.Merge{}, forks[0], others, inGroup), false)
}

// Every granter in a chain of command forks, and is revoked with a cut that keeps its recruits. The
// history holds all the branches, and more heads than one operation can name.
func TestRecruitsWithinACutGoOnWriting(t *testing.T) {
	for _, partition := range []string{schema.Root, "north"} {
		g, scope := newGroupIn(partition)
		forkAndKeep := func(key *ledgertest.Author, by *ledgertest.Author) {
			tip := g.add(key.Next(op.Merge{}))
			for i, branch := range branches(key, limit.KeyBranches+1) {
				carrier := in(key.Partition, g.enrol(g.founder, fmt.Sprint("carrier", key.Key(), i), "lead", scope))
				g.ops = append(g.ops, branch, carrier.Next(op.Merge{}, branch))
			}
			if key.Partition == by.Partition {
				g.add(by.Revoke(key, tip))
			} else {
				g.add(by.Next(op.Revocation{Grants: key.Uses, Marks: []op.Mark{tip.Op().Mark()}}))
			}
		}
		steward := g.enrol(g.founder, "steward", "steward", "*")
		lead := g.enrol(steward, "second lead", "lead", scope)
		var recruits []*ledgertest.Author
		for i := range 12 {
			coordinator := in(partition, g.enrol(lead, fmt.Sprint("coordinator", i), "coordinator", scope))
			for k := range 100 {
				recruits = append(recruits, in(partition, g.enrol(coordinator, fmt.Sprint("recruit", i, " ", k), "observer", scope)))
				g.add(recruits[len(recruits)-1].Next(op.Merge{}))
			}
			forkAndKeep(coordinator, lead)
			if i == 0 { // It was enrolled beyond the cut.
				g.add(in(partition, g.enrol(coordinator, "latecomer", "volunteer", scope)).Next(op.Merge{}))
			}
		}
		forkAndKeep(lead, steward)
		forkAndKeep(steward, g.founder)
		g.enrol(g.founder, "latecomer", "coordinator", scope) // Its prev is under a grant beyond the cut.

		r := g.replica(t)
		r.Restart()
		must(r.Propose(signer("one-time"), r.Now, op.Revocation{Grants: recruits[1].Uses}))
		for _, writer := range []*op.Signer{signer("latecomer"), g.lead.Signer} {
			write := r.Do(writer, grant("newcomer", "observer", scope))
			if heads := r.HeadsIn(partition); !slices.Equal(heads, []ledger.Pos{r.Pos(write)}) {
				t.Errorf("after a write in %q the heads are %v", partition, heads)
			}
		}
	}
}

// A replica must not have to save a recruit's write before it can judge the next.
func TestKeepersSpareTheSearch(t *testing.T) {
	g := newGroup()
	kept := g.last()
	g.ops = append(g.ops, branches(g.coordinator, limit.KeyBranches+1)...)
	revocation := g.add(g.lead.Revoke(g.coordinator, kept))
	r := g.replica(t)
	first := g.volunteer.Next(op.Merge{}, revocation)
	ahead := must(r.CheckAhead(first, positions(r, kept, revocation), nil))
	if ahead.IsOrdinary() {
		t.Error("a parent whose lineage has forked may be left out")
	}
	leadsGrant := r.Log().Find(g.lead.Uses[0].Op)
	must(r.CheckAhead(with(g.lead).Next(op.Merge{}, first), append(positions(r, revocation), leadsGrant), []*ledger.Valid{&ahead}))
	_, err := r.CheckAhead(with(g.founder).Next(op.Merge{}, first), []ledger.Pos{1, leadsGrant}, []*ledger.Valid{&ahead})
	wantErr(t, err, ledger.ErrNeedsLog)
}

// These histories have few keys, so that those which fork much also make most of the grants.
func TestRandomHistoriesOfForkedGranters(t *testing.T) { searchForkedGranters(t, limit.Rules) }

func TestRandomHistoriesOfForkedGrantersUnderRules2(t *testing.T) { searchForkedGranters(t, 2) }

func searchForkedGranters(t *testing.T, rules uint32) {
	reached := &census{counts: map[string]int{}}
	for seed := range uint64(*histories / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			clauses, partitions := strings.NewReplacer("{root}", "", "{partition}", ""), []string{schema.Root}
			if seed%2 == 1 {
				clauses = strings.NewReplacer("{root}", ", 40 KB IN ROOT", "{partition}", " PARTITION BY (org)")
				partitions = []string{schema.Root, "a", "a"}
			}
			h := historyFrom(ledgertest.GenesisUnder(rules, clauses.Replace(tinySchema), 1, signer(0)), rand.New(rand.NewPCG(seed, 1)))
			h.partitions, h.forking = partitions, 0.4
			h.signers = []*op.Signer{signer(0), signer(1), signer(2), signer(3)}
			for len(h.valid) < 200 {
				if v, ok := h.draw(); ok {
					h.try(v)
				}
			}
			tr := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, statuses: map[op.ID]authority.Status{}}
			tr.run(shuffled(h.rng, h.all), 20)
			tr.actHonestly()
		})
	}
}

// Each of a thief's revocations keeps the next operation of its chain in a group, and each of those uses
// another grant. So every marked operation has a keeper of its own.
func TestAChainOfKeepersStopsNoRecruit(t *testing.T) {
	g := newPartitioned()
	thief := g.enrol(g.founder, "thief", "lead", "north")
	spares := g.add(thief.Next(slices.Repeat(grant("thief", "coordinator", "north"), limit.Parents/2+1)))
	inGroup := in("north", thief)
	recruit := in("north", g.enrol(inGroup, "recruit", "coordinator", "north"))
	g.add(recruit.Next(op.Merge{}))
	g.ops = append(g.ops, branches(inGroup, limit.KeyBranches+1)...)
	var marks []op.Mark
	for i := range spares.Op().Body.(op.Grants) {
		inGroup.Uses = []op.GrantRef{ledgertest.Ref(spares, i)}
		marks = append(marks, g.add(inGroup.Next(grant("puppet", "observer", "north"))).Op().Mark())
	}
	for i, next := range marks[1:] {
		g.add(thief.Next(op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(spares, i)}, Marks: []op.Mark{next}}))
	}
	g.add(g.founder.Next(op.Revocation{Grants: thief.Uses, Cut: []op.ID{thief.Prev}, Marks: marks[:1]}))
	r := g.replica(t)
	for _, writer := range []*op.Signer{g.lead.Signer, recruit.Signer} {
		write := r.Do(writer, grant("newcomer", "observer", "north"))
		if heads := r.HeadsIn("north"); !slices.Equal(heads, []ledger.Pos{r.Pos(write)}) {
			t.Errorf("after a write the heads are %v", heads)
		}
	}
}

// Each rung is a new branch, with an allowance to itself. It revokes a lesser grant of a stolen key, and
// has the last rung in its cut, which exempts that.
func TestRevocationsMakeNoLadderOfBranches(t *testing.T) {
	for _, keys := range []int{1, 2} {
		g := newGroup()
		var thieves, spares []*ledgertest.Author
		for i := range keys {
			thieves = append(thieves, g.enrol(g.lead, fmt.Sprint("thief", i), "coordinator", "a"))
			spares = append(spares, g.enrol(g.lead, fmt.Sprint("thief", i), "observer", "a"))
		}
		rung := with(thieves[0]).Next(op.Merge{})
		for i := range keys * (limit.KeyBranches + 1) {
			g.wantValidity(t, fmt.Sprintf("with %d keys, rung %d", keys, i), rung, true)
			rung = with(thieves[(i+1)%keys]).Revoke(spares[i%keys], g.add(rung))
		}
		g.wantValidity(t, fmt.Sprintf("with %d keys, a rung above five branches", keys), rung, false)
	}
}

// A roving coordinator's first write in the group must name the grant that opened it, and that grant's keeper.
func TestAnOpenersKeeperHasRoomAmongManyHeads(t *testing.T) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	forker := g.enrol(g.founder, "forker", "steward", "*")
	g.enrol(forker, "lead", "lead", "north")
	opener := g.last()
	g.ops = append(g.ops, branches(forker, limit.KeyBranches+1)...)
	revocation := g.add(g.founder.Revoke(forker, opener))
	g.add(g.founder.Next(op.Merge{}, revocation))
	rover := g.enrol(g.founder, "rover", "coordinator", "*")
	for i := range 2 * limit.Parents {
		g.add(g.enrol(g.founder, fmt.Sprint("head", i), "lead", "south").Next(op.Merge{}))
	}
	g.replica(t).Do(rover.Signer, grant("newcomer", "observer", "north"))
}

// The forker's superior may yet keep any of those branches, and so bring its grant back.
func TestARevocationEndsGrantsOnFiveBranchesOfAnEqual(t *testing.T) {
	g := newGroup()
	forker := g.enrol(g.lead, "forker", "coordinator", "a")
	for i := range limit.KeyBranches + 1 {
		forker.Time = int64(i)
		g.enrol(with(forker), "volunteer", "volunteer", "a")
	}
	r := g.replica(t)
	revoke(t, r, g.coordinator.Signer, g.volunteer.Key(), author.Keep{})
	r.Add(g.lead.Revoke(forker, g.last()))
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the key is a member again")
	}
}
