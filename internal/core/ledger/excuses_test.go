package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A promotion is a volunteer's write, its promotion, and a policy change that leaves that write
// to coordinators. None of the three has seen another.
type promotion struct {
	*group
	promoter                 *ledgertest.Author
	promoted, write, barrier op.Verified
}

func newPromotion() *promotion {
	p := &promotion{group: newGroup()}
	p.promoter = p.enrol(p.founder, "promoter", "lead", "a")
	p.promoted = p.add(p.promoter.Next(grant("volunteer", "coordinator", "a")))
	p.write = p.add(p.volunteer.Next(report("a", "1", 1)))
	p.barrier = p.add(p.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	return p
}

// demote ends the promotion alone.
func (p *promotion) demote(cut ...op.Verified) op.Verified {
	ended := []op.GrantRef{ledgertest.Ref(p.promoted, 0)}
	return p.add(p.lead.Next(op.Revocation{Grants: ended, Cut: ledgertest.IDs(cut...)}))
}

// cancels is the group's, and asks the model too.
func (p *promotion) cancels(t *testing.T, want ...op.Verified) {
	t.Helper()
	p.group.cancels(t, want...)
	r := p.replica(t)
	r.Restart()
	wantCancelled(t, r, want...)
	var m model.History
	for _, v := range p.ops {
		must(0, m.Add(v.Op()))
	}
	cancelled := m.View(nil, nil).Cancelled
	isLive := func(v op.Verified) bool { return !cancelled[v.Op().ID] }
	if len(cancelled) != len(want) || slices.ContainsFunc(want, isLive) {
		t.Errorf("the model cancels %v", cancelled)
	}
}

func TestAStandbyGrantCountsOnlyWhileItWouldKeepTheWrite(t *testing.T) {
	t.Run("live", func(t *testing.T) {
		newPromotion().cancels(t)
	})
	t.Run("revoked after the write", func(t *testing.T) {
		p := newPromotion()
		p.demote(p.write)
		p.cancels(t, p.add(p.volunteer.Next(report("a", "1", 2))))
	})
	t.Run("revoked before the write, and restored", func(t *testing.T) {
		p := newPromotion()
		revocation := p.demote()
		p.cancels(t, p.write)
		p.add(p.lead.Next(withdraw(revocation)))
		p.cancels(t)
	})
	t.Run("planted by a thief", func(t *testing.T) {
		p := newPromotion()
		p.add(p.founder.Next(op.Revocation{Grants: p.promoter.Uses}))
		p.cancels(t, p.promoted, p.write)
	})
	t.Run("made in knowledge of the change", func(t *testing.T) {
		p := newPromotion()
		p.demote()
		p.add(p.promoter.Next(grant("volunteer", "coordinator", "a"), p.barrier))
		p.cancels(t, p.write)
	})
	t.Run("not enough for a later change", func(t *testing.T) {
		p := newPromotion()
		for _, policy := range p.replica(t).Catalog().Table("shelters").Policies {
			p.add(p.founder.Next(op.Schema{Text: "DROP POLICY " + policy.Name + " ON shelters"}))
		}
		p.cancels(t, p.write)
	})
}

func TestTheFateOfAStandbyGrantIsForeseen(t *testing.T) {
	p := newPromotion()
	r := p.replica(t)
	revocation := op.Revocation{Grants: p.promoter.Uses}
	want := positions(r, p.promoted, p.write)
	if got := must(r.Preview(revocation)).Cancelled; !slices.Equal(got, want) {
		t.Errorf("the revocation would cancel %v, want %v", got, want)
	}
	revoked := r.Do(p.founder.Signer, revocation)
	if got := must(r.Preview(withdraw(revoked))).Revived; !slices.Equal(got, want) {
		t.Errorf("the withdrawal would revive %v, want %v", got, want)
	}
}

func TestAPastViewCountsTheStandbyGrantsThatItHolds(t *testing.T) {
	p := newPromotion()
	r := p.replica(t)
	for _, from := range [][]op.Verified{{p.barrier}, {p.barrier, p.promoted}} {
		view := must(must(r.PastView(positions(r, p.write), positions(r, from...))).View(t.Context()))
		if isBarred := view.Cancelled.Has(r.Pos(p.write)); isBarred != (len(from) == 1) {
			t.Errorf("judged from %d operations, the write is barred: %v", len(from), isBarred)
		}
	}
}

// The promotion is in the root, and the grant that the writes use is in the group. So they are revoked apart.
func TestSomeoneWhoLeavesKeepsTheWorkThatHerPromotionPermits(t *testing.T) {
	g := newPartitioned()
	volunteer := g.enrol(in("north", g.lead), "volunteer", "volunteer", "north")
	r := g.replica(t)
	r.Do(g.lead.Signer, grant("volunteer", "coordinator", "north"))
	founder := ledgertest.New(t, r.Ops()...)
	reports := r.Catalog().Table("reports")
	r.Do(volunteer.Signer, op.Rows{{
		Table: reports.Number, Verb: op.Update, Key: []op.Value{op.Text("north"), op.Text("hall")},
		Sets: []op.Set{{Column: 2, Add: true, Value: op.Int(1)}},
	}})
	revoke(t, r, g.lead.Signer, volunteer.Key(), ledger.Keep{})

	text := "CREATE POLICY strict ON reports USING (has_role('coordinator', org));"
	for _, policy := range reports.Policies {
		text += "DROP POLICY " + policy.Name + " ON reports;"
	}
	r.Add(founder.Do(g.founder.Signer, op.Schema{Text: text}))
	wantCancelled(t, r)
}

// Only the higher grant can pay for an enrolment.
func TestAPromotedDeviceWritesRowsUnderItsOlderGrant(t *testing.T) {
	g := newGroup()
	member := g.enrol(g.founder, "member", "volunteer", "a")
	enrolment := g.last()
	g.enrol(g.founder, "member", "coordinator", "a")
	wantUses(t, g.replica(t).Do(member.Signer, report("a", "1", 1)), enrolment)
}
