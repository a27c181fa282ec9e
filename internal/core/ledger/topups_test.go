package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// topUp is the grant to the volunteer that an honest device would make, if it had all that has been added.
func (g *group) topUp(t *testing.T) op.Grants {
	grants := op.Grants{{Key: g.volunteer.Key(), Role: "volunteer", Scope: "a"}}
	grants[0].Base = g.replica(t).BaseOf(grants[0], schema.Root)
	return grants
}

// reportUnder adds a write by the volunteer under the first grant of an operation.
func (g *group) reportUnder(maker op.Verified) op.Verified {
	volunteer := *g.volunteer
	volunteer.Uses = []op.GrantRef{ledgertest.Ref(maker, 0)}
	return g.add(volunteer.Next(report("a", "gym", 1)))
}

func TestATopUpThatHadNotHeardOfARevocationLetsNobodyBackIn(t *testing.T) {
	g := newGroup()
	topUp := g.coordinator.Next(g.topUp(t))
	revocation := g.add(g.lead.Revoke(g.volunteer))
	if g.replica(t).Access(g.volunteer.Key(), topUp).Member {
		t.Error("the revoked key is a member by showing the top-up")
	}
	work := g.reportUnder(g.add(topUp))
	g.cancels(t, work)
	if r := g.replica(t); r.Access(g.volunteer.Key(), topUp).Until != r.Pos(revocation) {
		t.Errorf("the revoked key has %+v", r.Access(g.volunteer.Key(), topUp))
	}
	withdrawal := g.lead.Next(op.Withdrawal{Revocation: revocation.Op().ID})
	if !g.replica(t).Access(g.volunteer.Key(), topUp, withdrawal).Member {
		t.Error("the key cannot show that it has been reinstated")
	}
	g.add(withdrawal)
	g.cancels(t)
}

func TestAMarkThatComesEndsTheWaitForWorkUnderATopUp(t *testing.T) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	member := g.enrol(g.founder, "member", "volunteer", "north")
	topUp := g.add(g.founder.Next(op.Grants{{Key: member.Key(), Role: "volunteer", Scope: "north", Base: member.Uses[0]}}))
	kept := in("north", member).Next(op.Merge{})
	g.add(g.founder.Next(op.Revocation{Grants: member.Uses, Marks: []op.Mark{kept.Op().Mark()}}))
	member.Uses = []op.GrantRef{ledgertest.Ref(topUp, 0)}
	other := g.add(in("north", member).Next(op.Merge{}))
	g.cancels(t)
	g.add(kept)
	g.cancels(t, other)
}

func TestAGrantThatHasHeardOfARevocationLetsTheKeyBackIn(t *testing.T) {
	g := newGroup()
	g.add(g.lead.Revoke(g.volunteer))
	g.reportUnder(g.add(g.coordinator.Next(g.topUp(t), g.last())))
	g.cancels(t)
}

func TestUnderRules2AGrantHasNoBase(t *testing.T) {
	g := newGroupUnder(2)
	grants := g.topUp(t)
	g.reportUnder(g.add(g.coordinator.Next(grants)))
	g.add(g.lead.Revoke(g.volunteer))
	g.cancels(t)
	_, err := g.replica(t).Submit(g.coordinator.Next(op.Grants{{Key: grants[0].Key, Role: "volunteer", Scope: "a", Base: g.volunteer.Uses[0]}}))
	wantErr(t, err, ledger.ErrInvalid)
}

func TestMovingACutLeavesAloneALiveTopUpOfACancelledGrant(t *testing.T) {
	g := newGroup()
	g.add(g.lead.Revoke(g.volunteer))
	thief := g.enrol(g.lead, "thief", "coordinator", "a")
	g.add(thief.Next(g.topUp(t)))
	work := g.reportUnder(g.add(g.coordinator.Next(g.topUp(t))))
	g.add(g.lead.Revoke(thief))
	r := g.replica(t)
	for _, body := range must(r.PlanRevocation(g.lead.Key(), g.volunteer.Key(), author.Keep{None: true, Move: true})).Revocations {
		r.Do(g.lead.Signer, body)
	}
	if r.Cancelled().Has(r.Pos(work)) {
		t.Error("the work under the live grant is cancelled")
	}
}

// topUp repeats a grant. At times it names another as its base, which is seldom alike.
func (h *history) topUp() op.Grants {
	base := pick(h.rng, h.grants[1:])
	g := h.byID[base.Op].Body.(op.Grants)[base.Index]
	if g.Base = base; h.chance(0.2) {
		g.Base = pick(h.rng, h.grants)
	}
	return op.Grants{g}
}

func TestTopUpsAgreeWithTheModel(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 15)
			h.toppingUp = 0.35
			h.growTo(50)
			h.toppingUp = 0.05
			h.growTo(130)
			for _, batch := range []int{1, 8} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: &census{counts: map[string]int{}}, speculates: seed%4 < 2, statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
				tr.actHonestly()
			}
		})
	}
}

func TestAFurtherRevocationRevivesNoWorkUnderATopUp(t *testing.T) {
	g := newGroup()
	topUp := g.add(g.coordinator.Next(g.topUp(t)))
	stolen := g.reportUnder(topUp)
	g.add(g.lead.Revoke(g.volunteer))
	g.add(g.coordinator.Next(op.Revocation{Grants: []op.GrantRef{g.volunteer.Uses[0], ledgertest.Ref(topUp, 0)}, Cut: []op.ID{stolen.Op().ID}}))
	g.cancels(t, stolen)
	move := author.Keep{SinceMs: new(author.EndOfTime), Move: true}
	if must(g.replica(t).PlanRevocation(g.coordinator.Key(), g.volunteer.Key(), move)).Warning == "" {
		t.Error("a move does not say that the lead's cut goes on standing")
	}
}

func TestKeepingAllKeepsTheWorkUnderATopUpOfASuspendedGrant(t *testing.T) {
	for _, followsSuspendedWork := range []bool{false, true} {
		g := newGroup()
		base := g.last()
		topUp := g.add(g.coordinator.Next(g.topUp(t)))
		forker := *g.volunteer
		if followsSuspendedWork {
			g.add(g.volunteer.Next(op.Merge{}))
		}
		work := g.reportUnder(topUp)
		var evidence []op.SignedHeader
		for _, v := range branches(&forker, 5) {
			evidence = append(evidence, v.Op().SignedHeader())
		}
		g.add(must(op.Verify(must(op.NewProof(forker.Uses[0], base.Op().Header(), evidence)))))
		r := g.replica(t)
		plan, err := r.PlanRevocation(g.lead.Key(), g.volunteer.Key(), author.Keep{})
		if followsSuspendedWork {
			wantErr(t, err, schema.ErrConstraint)
			plan, err = r.PlanRevocation(g.lead.Key(), g.volunteer.Key(), author.Keep{Through: []ledger.Pos{r.Pos(work)}})
		}
		for _, body := range must(plan, err).Revocations {
			r.Do(g.lead.Signer, body)
		}
		if r.Cancelled().Has(r.Pos(work)) {
			t.Error("the work is cancelled")
		}
	}
}

func TestAProposedGrantThatWouldBeRevokedAtOnceIsNotSubmitted(t *testing.T) {
	g := newGroup()
	proposer := *g.founder
	proposal := proposer.Next(g.topUp(t))
	g.add(g.lead.Revoke(g.volunteer))
	_, _, err := g.replica(t).Reviewer().SubmitProposal(proposal, false)
	wantErr(t, err, schema.ErrConstraint)
}
