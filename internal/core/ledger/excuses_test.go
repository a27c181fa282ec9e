package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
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
	if got := must(r.Reviewer().Preview(revocation)).Cancelled; !slices.Equal(got, want) {
		t.Errorf("the revocation would cancel %v, want %v", got, want)
	}
	revoked := r.Do(p.founder.Signer, revocation)
	if got := must(r.Reviewer().Preview(withdraw(revoked))).Revived; !slices.Equal(got, want) {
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
	revoke(t, r, g.lead.Signer, volunteer.Key(), author.Keep{})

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

// To read a row takes memory, so the test goes by that.
func TestAGrantThatBearsOnNoBarredWriteHasNoneReadAgain(t *testing.T) {
	const writes, rowsEach = 20, 1000
	g := newGroup()
	thief := g.enrol(g.founder, "thief", "lead", "*")
	var barred []op.Verified
	for i := range writes {
		var rows op.Rows
		for j := range rowsEach {
			rows = append(rows, report("a", fmt.Sprintf("%03d-%04d", i, j), 1)...)
		}
		barred = append(barred, g.add(g.volunteer.Next(rows)))
	}
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	g.add(thief.Next(grant("volunteer", "observer", "a")))
	r := g.replica(t)
	plant := func(role, scope string) {
		t.Helper()
		planted := thief.Next(grant("volunteer", role, scope))
		if bytes := allocatedBy(func() { r.Add(planted) }); bytes > 32*writes*rowsEach {
			t.Errorf("a grant of %s in %q took %d bytes", role, scope, bytes)
		}
	}
	plant("coordinator", "b")
	plant("observer", "*")
	wantCancelled(t, r, barred...)

	promotion := thief.Next(grant("volunteer", "coordinator", "a"))
	r.Add(promotion)
	plant("coordinator", "c")
	plant("coordinator", "a")
	wantCancelled(t, r)
}

func TestAWriteIsJudgedAgainForEachStandbyThatItNeeds(t *testing.T) {
	g := newGroup()
	promoter := g.enrol(g.founder, "promoter", "lead", "*")
	member := g.enrol(g.founder, "member", "volunteer", "*")
	write := g.add(member.Next(slices.Concat(report("a", "1", 1), report("b", "1", 1))))
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	r := g.replica(t)
	promote := func(scope string) op.Verified {
		promotion := promoter.Next(grant("member", "coordinator", scope))
		r.Add(promotion)
		return promotion
	}
	demote := func(promotion op.Verified) {
		r.Add(promoter.Next(op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(promotion, 0)}}))
	}
	promote("a")
	wantCancelled(t, r, write)
	inB := promote("b")
	wantCancelled(t, r)
	everywhere := promote("*")
	demote(inB)
	wantCancelled(t, r)
	demote(everywhere)
	wantCancelled(t, r, write)
	promote("*")
	wantCancelled(t, r)
}

func TestTheDefaultCutNeverDropsABarredWriteThatALatePromotionAllows(t *testing.T) {
	g := newGroup()
	promotion := g.enrol(g.founder, "promoter", "lead", "a").Next(grant("volunteer", "coordinator", "a"))
	write := g.add(g.volunteer.Next(report("a", "1", 1)))
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), author.Keep{})
	wantOnlyBarred(t, r, write)
	if r.Access(g.volunteer.Key()).Member {
		t.Error("the key is still a member")
	}
	r.Add(promotion)
	wantCancelled(t, r)
}

func wantOnlyBarred(t *testing.T, r *ledgertest.Replica, write op.Verified) {
	t.Helper()
	if at := r.Pos(write); !r.View().Barred().Has(at) || r.IsLeftover(at) {
		t.Errorf("the write is only barred: %t, and a leftover: %t", r.View().Barred().Has(at), r.IsLeftover(at))
	}
}

// A second scope gives the key a standby grant, which does not allow the write.
func TestTheDefaultCutKeepsTheBarredWriteOfAKeyWithTwoScopes(t *testing.T) {
	g := newGroup()
	g.enrol(g.founder, "volunteer", "volunteer", "b")
	write := g.add(g.volunteer.Next(report("a", "1", 1)))
	g.add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	r := g.replica(t)
	revoke(t, r, g.founder.Signer, g.volunteer.Key(), author.Keep{})
	wantOnlyBarred(t, r, write)
}

func TestTheDefaultCutKeepsABarredWriteThatAWithdrawalCouldBringBack(t *testing.T) {
	p := newPromotion()
	p.demote()
	r := p.replica(t)
	barred := r.View().Barred()
	revoke(t, r, p.founder.Signer, p.volunteer.Key(), author.Keep{})
	if barred.Len() == 0 || barred.Minus(r.View().Barred()).Len() > 0 {
		t.Errorf("%d writes were only barred, and %d are now", barred.Len(), r.View().Barred().Len())
	}
}

// The lead can end the promotion, but not the grant that the write uses.
func TestTheDefaultCutOfAStandbyGrantIsRefusedIfItLeavesOutALeftover(t *testing.T) {
	g := newGroup()
	member := g.enrol(g.founder, "member", "volunteer", "*")
	g.add(g.lead.Next(grant("member", "coordinator", "a")))
	write := g.add(member.Next(report("a", "1", 1)))
	r := g.replica(t)
	r.Add(g.founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"}))
	first := g.founder.Revoke(member)
	r.Add(first)
	wantCancelled(t, r, write)
	_, err := r.PlanRevocation(g.lead.Key(), member.Key(), author.Keep{})
	wantErr(t, err, schema.ErrConstraint)

	revoke(t, r, g.lead.Signer, member.Key(), author.Keep{SinceMs: new(int64(math.MaxInt64))})
	r.Add(g.founder.Next(withdraw(first)))
	wantCancelled(t, r)
}

func TestAnExplanationBlamesNoChangeThatAStandbyGrantSatisfies(t *testing.T) {
	p := newPromotion()
	var text string
	for _, policy := range p.replica(t).Catalog().Table("shelters").Policies {
		text += "DROP POLICY " + policy.Name + " ON shelters;"
	}
	later := p.add(p.founder.Next(op.Schema{Text: text}))
	r := p.replica(t)
	if e := r.Roster().Explain(r.Pos(p.write)); e.Live || e.By != later.Op().ID {
		t.Errorf("the explanation is %q", e.Reason)
	}
}

// The standby grant is suspended, and two revocations of it wait for marks that never come. So its reach by seq
// and by tips stays the same when the write's successor fits another mark, which alone makes a revocation keep the write.
func TestALateMarkLetsASuspendedStandbyGrantExcuseAWrite(t *testing.T) {
	g := newPartitioned()
	volunteer := in("north", g.enrol(g.lead, "volunteer", "volunteer", "north"))
	promoted := in("north", g.enrol(g.lead, "volunteer", "coordinator", "north"))
	made := g.last()
	reports := g.replica(t).Catalog().Table("reports")
	write := g.add(volunteer.Next(op.Rows{{
		Table: reports.Number, Verb: op.Update, Key: []op.Value{op.Text("north"), op.Text("hall")},
		Sets: []op.Set{{Column: 2, Add: true, Value: op.Int(1)}},
	}}))
	marked := volunteer.Next(op.Merge{})

	text := "CREATE POLICY strict ON reports USING (has_role('coordinator', org));"
	for _, policy := range reports.Policies {
		text += "DROP POLICY " + policy.Name + " ON reports;"
	}
	g.add(g.founder.Next(op.Schema{Text: text}))
	var evidence []op.SignedHeader
	for _, v := range branches(promoted, 5) {
		evidence = append(evidence, v.Op().SignedHeader())
	}
	g.add(must(op.Verify(must(op.NewProof(promoted.Uses[0], made.Op().Header(), evidence)))))
	absent := func(seq uint32) op.Mark { return op.Mark{Partition: "north", Author: volunteer.Key(), Seq: seq} }
	g.add(g.lead.Next(op.Revocation{Grants: promoted.Uses, Marks: []op.Mark{marked.Op().Mark(), absent(9)}}))
	g.add(g.lead.Next(op.Revocation{Grants: promoted.Uses, Marks: []op.Mark{absent(5)}}))

	r := g.replica(t)
	wantCancelled(t, r, write)
	r.Add(g.add(marked))
	wantCancelled(t, r)
	(&promotion{group: g}).cancels(t)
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
