package ledger_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func (g *group) db() op.ID { return g.ops[0].Op().ID }

// raiser has the public key that signs the group's standard raise.
func (g *group) raiser() *op.Signer {
	db := g.db()
	return op.NewSigner(sha256.Sum256(append([]byte("tidewatch raise\x00"), db[:]...)))
}

// upgraded is a replica that has made the standard raise.
func (g *group) upgraded(t *testing.T) *ledgertest.Replica {
	r := g.replica(t)
	if err := r.Desk().StageRaise(); err != nil {
		t.Fatal(err)
	}
	r.Save()
	return r
}

// wantUnderOwnRules checks that the replica's next write has the standard raise in its past, and nothing of unknown rules.
func (g *group) wantUnderOwnRules(t *testing.T, r *ledgertest.Replica) {
	t.Helper()
	raise := must(schema.StandardRaise(g.db(), limit.Rules))
	if write := r.Do(g.lead.Signer, op.Merge{}); write.Op().Catalog != schema.HashOfVersions(g.db(), raise.Op().ID) {
		t.Error("a write is under earlier rules")
	}
}

// Every build must make the same bytes for ever.
func TestTheStandardRaiseHasAFixedID(t *testing.T) {
	const want = "a0d6d04791c6bdde721ec74dc12f96cde31c6d30c1c43b9070c7efa58f8254e1"
	if got := must(schema.StandardRaise(op.ID{1}, 4)).Op().ID.String(); got != want {
		t.Errorf("the id is %s", got)
	}
}

func TestTheStandardRaiseIsDueOnceAndCancelsNothing(t *testing.T) {
	for rules := uint32(1); rules <= limit.Rules; rules++ {
		g := newGroupUnder(rules)
		g.add(g.volunteer.Next(report("a", "gym", 1)))
		if isDue := g.replica(t).Desk().IsRaiseDue(); isDue != (rules < limit.Rules) {
			t.Errorf("under rules %d, whether a raise is due is %v", rules, isDue)
		}
		r := g.upgraded(t)
		r.Crash()
		if r.Desk().IsRaiseDue() || r.View().Rules() != limit.Rules {
			t.Errorf("rules %d have been raised to %d", rules, r.View().Rules())
		}
		wantCancelled(t, r)
	}
}

func TestTheRaisersKeyCanSignNothingElseForTheFounders(t *testing.T) {
	g := newGroupUnder(1)
	standard := must(schema.StandardRaise(g.db(), limit.Rules))
	changed := func(change func(*op.Draft)) op.Verified {
		d := op.Draft{DB: g.db(), Seq: 1, Uses: standard.Op().Uses, Body: standard.Op().Body}
		change(&d)
		return must(ledgertest.Sign(g.raiser(), d))
	}
	if changed(func(*op.Draft) {}).Op().ID != standard.Op().ID {
		t.Fatal("the test does not make the standard raise")
	}
	for name, v := range map[string]op.Verified{
		"a later number":    must(schema.StandardRaise(g.db(), limit.Rules+1)),
		"an earlier number": must(schema.StandardRaise(g.db(), 3)),
		"another time":      changed(func(d *op.Draft) { d.Time = 1 }),
		"another parent":    changed(func(d *op.Draft) { d.Parents = ledgertest.IDs(g.last()) }),
		"another text":      changed(func(d *op.Draft) { d.Body = op.Schema{Text: "DROP TABLE tasks"} }),
		"a grant":           changed(func(d *op.Draft) { d.Body = op.Grants{{Key: g.volunteer.Key(), Role: "lead", Scope: "*"}} }),
		"a co-signer":       must(g.volunteer.Cosign(standard)),
	} {
		r := g.replica(t)
		if _, err := r.Submit(v); !errors.Is(err, ledger.ErrInvalid) || r.Wanted(v.Op()) {
			t.Errorf("with %s, the raise gives %v", name, err)
		}
	}
	if r := g.replica(t); r.CheckSigners(standard.Op()) != nil || !r.Wanted(standard.Op()) {
		t.Error("the standard raise is not taken from a peer")
	}
}

// A thief can grant a role to the raiser's key, and then fork that key until it is suspended.
func TestForkingTheRaisersKeyStopsNoRaise(t *testing.T) {
	g := newGroupUnder(2)
	puppet, grant := g.coordinator.Enrol(g.raiser(), "volunteer", "a")
	g.add(grant)
	for branch := range int64(2 * limit.KeyBranches) {
		fork := *puppet
		fork.Time = branch
		g.add(fork.Next(op.Merge{}))
	}
	g.wantUnderOwnRules(t, g.upgraded(t))
}

// No write descends from a raise to rules that the build lacks, so that raise does not stand in for the standard one.
func TestARaiseToUnknownRulesLeavesTheStandardRaiseDue(t *testing.T) {
	g := newGroupUnder(2)
	g.add(g.founder.Next(op.Schema{Text: schema.RaiseText(limit.Rules + 100)}))
	g.wantUnderOwnRules(t, g.upgraded(t))
}

// The revoker still runs the earlier release. The top-up of an upgraded device has a base, and one of rules 2 has none.
func TestAnUpgradedDevicesTopUpEndsWithARevocationOfRules2(t *testing.T) {
	g := newGroupUnder(2)
	r := g.upgraded(t)
	topUp := op.Grants{{Key: g.volunteer.Key(), Role: "volunteer", Scope: "a"}}
	old := g.coordinator.Next(topUp)
	topUp = op.Grants{{Key: g.volunteer.Key(), Role: "volunteer", Scope: "a", Base: r.BaseOf(topUp[0], schema.Root)}}
	r.Do(g.lead.Signer, topUp)
	r.Add(g.founder.Revoke(g.volunteer))
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the revoked key is a member")
	}
	if r.Add(old); !r.Access(g.volunteer.Key()).Member {
		t.Error("a top-up of rules 2 has changed its meaning")
	}
}
