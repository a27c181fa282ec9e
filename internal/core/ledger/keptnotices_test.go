package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A retirement has a coordinator of the north who has revoked the volunteer, and an outsider who has its notice of that.
type retirement struct {
	*outsider
	revoker    *ledgertest.Author // in the north
	revocation op.Verified
}

func newRetirement(t *testing.T) *retirement {
	r := &retirement{outsider: newOutsider(t)}
	r.revoker = in("north", r.enrol(r.lead, "revoker", "coordinator", "north"))
	r.save(r.last())
	r.revocation = r.revoker.Revoke(r.volunteer)
	r.hearFrom(r.follower(t, r.revoker, r.revocation))
	if r.letsIn() {
		t.Fatal("the volunteer may read from the start")
	}
	return r
}

// retire has a follower revoke a key. The outsider gets that revocation, and none of the follower's notices.
func (o *outsider) retire(t *testing.T, hub *outsider, by, target *ledgertest.Author, keep ledger.Keep) []op.Verified {
	written := revoke(t, hub.r, by.Signer, target.Key(), keep)
	hub.Update()
	o.save(written...)
	return written
}

// An honest coordinator is retired with a cut that keeps its revocation of a volunteer. No hub is in reach.
func TestANoticeOutlastsItsIssuerIfItsRevocationIsKept(t *testing.T) {
	for name, hasHeard := range map[string]bool{"the lead has the notice": true, "the lead has only the revocation": false} {
		t.Run(name, func(t *testing.T) {
			r := newRetirement(t)
			hub := r.follower(t, r.lead)
			if hasHeard {
				hub.hearFrom(r.outsider)
			}
			hub.save(r.revocation)
			r.retire(t, hub, r.lead, r.revoker, ledger.Keep{})
			if r.letsIn() {
				t.Error("the revoked volunteer may read again from a replica that had heard of its revocation")
			}

			// A device that starts again, or that joins now, has the retirement before the notice.
			later := &outsider{r: r.r, Notices: ledger.NewNotices(r.r.Ledger), volunteer: r.volunteer, grant: r.grant}
			later.Update()
			later.hearFrom(r.outsider)
			if later.letsIn() {
				t.Error("the notice is not taken after the retirement")
			}

			withdrawal := hub.r.Do(r.lead.Signer, withdraw(r.revocation))
			hub.Update()
			hub.hearFrom(r.outsider)
			r.hearFrom(hub)
			if !r.letsIn() || !r.letsIn(withdrawal) {
				t.Error("a notice that is kept outlasts the withdrawal of its revocation")
			}
		})
	}
}

// The issuer has only witnessed the revocation, and falls with the lead who enrolled it.
func TestAWitnessesNoticeOutlastsItsCancelledGrant(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.founder, "thief", "lead", "north")
	o.save(o.last())
	witness := o.enrol(thief, "witness", "coordinator", "north")
	o.save(o.last())
	revocation := in("north", o.coordinator).Revoke(o.volunteer)
	o.hearFrom(o.follower(t, witness, revocation))
	hub := o.follower(t, o.founder)
	hub.hearFrom(o)
	hub.save(revocation)
	o.retire(t, hub, o.founder, thief, ledger.Keep{None: true})
	if o.letsIn() {
		t.Error("the revoked volunteer may read again")
	}
}

func TestANoticeOutlastsItsIssuersSuspensionInTheRoot(t *testing.T) {
	r := newRetirement(t)
	r.save(branches(in("", r.revoker), 5)...)
	if r.letsIn() {
		t.Error("the volunteer, whose revocation stands, may read again")
	}
}

// The thief withdraws the owner's revocation, and says so. The cut undoes that.
func TestANoticeIsKeptWhoseRevocationTheCutRestores(t *testing.T) {
	r := newRetirement(t)
	r.hears(r.say(r.revoker, r.revocation.Op().ID, 1, false))
	hub := r.follower(t, r.lead)
	hub.hearFrom(r.outsider)
	hub.save(r.revocation, r.revoker.Next(withdraw(r.revocation)))
	r.retire(t, hub, r.lead, r.revoker, ledger.Keep{Through: positions(hub.r, r.revocation)})
	if r.letsIn() {
		t.Error("the thief's withdrawal outlasts it")
	}
}

func TestANoticeIsKeptOnlyWhileEveryRevocationOfItsIssuerListsIt(t *testing.T) {
	r := newRetirement(t)
	hub := r.follower(t, r.lead, r.revocation)
	r.retire(t, hub, r.lead, r.revoker, ledger.Keep{})
	r.retire(t, hub, r.lead, r.revoker, ledger.Keep{})
	if r.letsIn() {
		t.Error("a second revocation with the same cut has ended the notice")
	}
	r.retire(t, hub, r.lead, r.revoker, ledger.Keep{None: true})
	if !r.letsIn() {
		t.Error("the notice outlasts a cut that cancels its revocation")
	}
}

// In each story the volunteer is a member once the thief has been revoked, with a cut that keeps one operation.
func TestARevocationKeepsNoFalseNotice(t *testing.T) {
	type story struct {
		*outsider
		thief, puppet *ledgertest.Author
	}
	for name, lie := range map[string]func(s story) (n op.Notice, kept op.Verified, others []op.Verified){
		"there is no such revocation": func(s story) (op.Notice, op.Verified, []op.Verified) {
			kept := s.thief.Next(op.Merge{})
			return s.say(s.thief, kept.Op().ID, 0, true), kept, nil
		},
		"the revocation is of another grant": func(s story) (op.Notice, op.Verified, []op.Verified) {
			kept := s.thief.Revoke(s.puppet)
			return s.say(s.thief, kept.Op().ID, 0, true), kept, nil
		},
		"the revocation is beyond the cut": func(s story) (op.Notice, op.Verified, []op.Verified) {
			kept, revocation := s.thief.Next(op.Merge{}), s.thief.Revoke(s.volunteer)
			return s.say(s.thief, revocation.Op().ID, 0, true), kept, []op.Verified{revocation}
		},
		"the revocation is on another branch": func(s story) (op.Notice, op.Verified, []op.Verified) {
			revocation, kept := with(s.thief).Revoke(s.volunteer), s.thief.Next(op.Merge{})
			return s.say(s.thief, revocation.Op().ID, 0, true), kept, []op.Verified{revocation}
		},
		"the revocation has been withdrawn": func(s story) (op.Notice, op.Verified, []op.Verified) {
			kept := s.thief.Revoke(s.volunteer)
			return s.say(s.thief, kept.Op().ID, 0, true), kept, []op.Verified{in("north", s.coordinator).Next(withdraw(kept))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := story{outsider: newOutsider(t)}
			s.thief = in("north", s.enrol(s.lead, "thief", "coordinator", "north"))
			s.save(s.last())
			var planted op.Verified
			s.puppet, planted = s.thief.Enrol(signer("puppet"), "volunteer", "north")
			notice, kept, others := lie(s)
			hub := s.follower(t, s.lead, append([]op.Verified{planted, kept}, others...)...)
			if !s.hears(notice) || !hub.hears(notice) || s.letsIn() {
				t.Fatal("the notice does not count")
			}
			s.retire(t, hub, s.lead, s.thief, ledger.Keep{Through: positions(hub.r, kept)})
			if s.hears(notice) || !s.letsIn() {
				t.Error("a false notice outlasts its issuer")
			}
		})
	}
}

// The thief repeats what is true in the last round, so that a withdrawal could never be told.
func TestARevocationKeepsNoNoticeThatCannotBeAnswered(t *testing.T) {
	r := newRetirement(t)
	final := r.say(r.revoker, r.revocation.Op().ID, math.MaxUint32, true)
	r.hears(final)
	hub := r.follower(t, r.lead, r.revocation)
	hub.hearFrom(r.outsider)
	r.retire(t, hub, r.lead, r.revoker, ledger.Keep{})
	if r.hears(final) || r.letsIn() {
		t.Error("the wrong notice is kept")
	}
}

// A lead has 20 KB in the root, which pays for a revocation, but not for a list of the thief's many true notices.
func TestNoticesDoNotPutTheirIssuersRevocationBeyondAnAllowance(t *testing.T) {
	const text = `CREATE ROLE lead GRANTED BY founder ALLOWANCE 1 MB, 20 KB IN ROOT;
		CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 100 KB, 1 KB IN ROOT;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 1 KB;
		CREATE TABLE notes (org TEXT NOT NULL, id TEXT NOT NULL, PRIMARY KEY (org, id)) PARTITION BY (org);`
	genesis := ledgertest.Genesis(text, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	lead, thief := g.enrol(g.founder, "lead", "lead", "north"), in("north", g.enrol(g.founder, "thief", "coordinator", "north"))
	o := &outsider{group: g}
	o.volunteer, o.grant = thief.Enrol(signer("volunteer"), "volunteer", "north")
	revocation := thief.Revoke(o.volunteer)
	hub := o.follower(t, lead, revocation)
	for round := range uint32(limit.NoticeChainBytes / (limit.NoticeBytes / limit.Notices)) {
		hub.hears(o.say(thief, revocation.Op().ID, round, true))
	}
	warning := must(hub.r.PlanRevocation(lead.Key(), thief.Key(), ledger.Keep{})).Warning
	revoke(t, hub.r, lead.Signer, thief.Key(), ledger.Keep{})
	if hub.r.Access(thief.Key()).Member || !strings.Contains(warning, "notices") {
		t.Errorf("the plan, which warns %q, leaves %+v", warning, hub.r.Access(thief.Key()))
	}
}

func TestAReviewWarnsOfANoticeThatItCannotConfirm(t *testing.T) {
	r := newRetirement(t)
	hub := r.follower(t, r.founder, r.revocation)
	body := must(hub.r.PlanFoundersRevocation(r.revoker.Key(), ledger.Keep{})).Revocations[0]
	if warning := must(hub.r.ReviewProposal(with(r.founder).Next(body))).Warning; warning != "" {
		t.Errorf("an honest proposal has the warning %q", warning)
	}
	lie := r.say(r.revoker, op.ID{1}, 0, true)
	body.Notices = append(body.Notices, lie.Statement(r.revoker.DB))
	if warning := must(hub.r.ReviewProposal(with(r.founder).Next(body))).Warning; !strings.Contains(warning, "cannot confirm 1 ") {
		t.Errorf("a proposal that keeps a false notice has the warning %q", warning)
	}
}

// A coordinator who revoked the volunteer is retired. A lead reinstates the volunteer, and is retired too.
func TestANoticeOfAWithdrawalOutlastsItsIssuer(t *testing.T) {
	for name, hasHeard := range map[string]bool{"the founder has the notice": true, "the founder has only the withdrawal": false} {
		t.Run(name, func(t *testing.T) {
			r := newRetirement(t)
			inRoot := r.last() // the lead's last there
			hub := r.follower(t, r.founder, r.revocation)
			r.retire(t, hub, r.founder, r.revoker, ledger.Keep{})

			lead := r.follower(t, r.lead)
			lead.hearFrom(r.outsider)
			lead.save(r.revocation)
			withdrawal := lead.r.Do(r.lead.Signer, withdraw(r.revocation))
			lead.Update()
			r.hearFrom(lead)
			hub.save(withdrawal)
			if hasHeard {
				hub.hearFrom(lead)
			}
			r.retire(t, hub, r.founder, r.lead, ledger.Keep{})
			if !r.letsIn() {
				t.Error("the reinstated volunteer is kept out again")
			}

			r.retire(t, hub, r.founder, r.lead, ledger.Keep{Through: positions(hub.r, inRoot), CancelUnordered: true})
			if r.letsIn(withdrawal) {
				t.Error("the notice outlasts a cut that cancels the withdrawal")
			}
		})
	}
}

// The outsider has a live witness's notice of the revocation, and none of its withdrawal by a lead who has since left.
func TestAWithdrawalThatIsShownCountsAfterItsAuthorHasLeft(t *testing.T) {
	r := newRetirement(t)
	lead := in("north", r.lead)
	withdrawal := lead.Next(withdraw(r.revocation))
	hub := r.follower(t, r.founder, r.revocation, withdrawal, lead.Next(op.Merge{}))
	r.retire(t, hub, r.founder, r.lead, ledger.Keep{})
	if r.letsIn() || !r.letsIn(withdrawal) {
		t.Errorf("the volunteer is let in without the withdrawal: %v, and with it: %v", r.letsIn(), r.letsIn(withdrawal))
	}
}

// A coordinator enrols the volunteer in the north, goes on working there, and leaves. A thief has its key afterwards.
func TestAGrantThatIsShownCountsIfEveryRevocationOfItsMakerKeepsIt(t *testing.T) {
	o := newOutsider(t)
	coordinator := in("north", o.coordinator)
	coordinator.Seq, coordinator.Prev = o.grant.Op().Seq, o.grant.Op().ID
	late, lateGrant := coordinator.Enrol(signer("late"), "volunteer", "north")
	hub := o.follower(t, o.lead, lateGrant, coordinator.Next(op.Merge{}))
	puppet, backdated := in("north", o.coordinator).Enrol(signer("puppet"), "volunteer", "north")
	wantMembers := func(when string, want [3]bool) {
		t.Helper()
		got := [3]bool{o.letsIn(), o.isMember(late, []op.Verified{lateGrant}), o.isMember(puppet, []op.Verified{backdated})}
		if got != want {
			t.Errorf("%s, the first volunteer, the second and the puppet are let in: %v, want %v", when, got, want)
		}
	}
	o.retire(t, hub, o.lead, o.coordinator, ledger.Keep{})
	wantMembers("after the default cut", [3]bool{true, true, false})
	o.retire(t, hub, o.lead, o.coordinator, ledger.Keep{Through: positions(hub.r, o.grant)})
	wantMembers("after a tighter cut", [3]bool{true, false, false})
	o.retire(t, hub, o.founder, o.lead, ledger.Keep{None: true})
	wantMembers("once the coordinator's own grant is cancelled", [3]bool{})
}

// The list cannot be paid for, or the revocation comes from another program.
func TestARetirementWithNoListKeepsTheGrantThatItMarks(t *testing.T) {
	o := newOutsider(t)
	o.save(o.lead.Next(op.Revocation{Grants: o.coordinator.Uses, Marks: []op.Mark{o.grant.Op().Mark()}}))
	if !o.letsIn() {
		t.Error("the volunteer is kept out")
	}
}

func TestAHubRepeatsANoticeThatARetirementHasNotListed(t *testing.T) {
	r := newRetirement(t)
	hub := r.follower(t, r.lead)
	hub.hearFrom(r.outsider)
	hub.save(r.revocation)
	bare := r.lead.Next(op.Revocation{Grants: r.revoker.Uses, Marks: []op.Mark{r.revocation.Op().Mark()}})
	hub.save(bare)
	r.save(bare)
	r.hearFrom(hub)
	if r.letsIn() {
		t.Error("the revoked volunteer may read again")
	}
}

// The coordinator's own grant is in the north, as it is for any role with no allowance in the root. So it is revoked
// there, and the outsider has only a notice of that.
func TestAGrantThatIsShownOutlastsItsMakersRevocationInAGroup(t *testing.T) {
	o := newOutsider(t)
	lead := in("north", o.lead)
	coordinator, first := lead.Enrol(signer("insider"), "coordinator", "north")
	coordinator.Partition = "north"
	puppet, backdated := with(coordinator).Enrol(signer("puppet"), "volunteer", "north")
	recruit, second := coordinator.Enrol(signer("recruit"), "volunteer", "north")
	hub := o.follower(t, o.lead, first, second, coordinator.Next(op.Merge{}))
	retire := func(keep ledger.Keep) (credentials []op.Verified) {
		revoke(t, hub.r, lead.Signer, coordinator.Key(), keep)
		hub.Update()
		o.hearFrom(hub)
		for _, p := range hub.r.Credentials(recruit.Key()) {
			credentials = append(credentials, hub.r.Get(p))
		}
		return credentials
	}
	credentials := retire(ledger.Keep{})
	if !o.isMember(recruit, credentials) {
		t.Error("the recruit, whose grant is kept, is refused")
	}
	if o.isMember(coordinator, credentials) || o.isMember(puppet, append(credentials, backdated)) {
		t.Error("the coordinator or its puppet is let in")
	}
	forged := lead.Next(op.Revocation{Grants: coordinator.Uses, Notices: []op.Alias{op.AliasOf(backdated.Op().ID)}})
	if o.isMember(puppet, []op.Verified{first, backdated, forged}) {
		t.Error("a list counts that is not the noticed revocation's")
	}
	retire(ledger.Keep{None: true})
	if o.isMember(recruit, credentials) {
		t.Error("the recruit outlasts a second cut, which cancels its grant")
	}
}

// The lead revokes the volunteer, and the outsider hears of that only from a coordinator. The founder, who has
// the revocation but no notice, retires that coordinator.
func TestAWitnessesNoticeOutlastsARevokerWhoLacksIt(t *testing.T) {
	for name, hasEnrolled := range map[string]bool{"the witness enrolled the volunteer": true, "another did": false} {
		t.Run(name, func(t *testing.T) {
			o := newOutsider(t)
			witness := o.coordinator
			if !hasEnrolled {
				witness = o.enrol(o.lead, "witness", "coordinator", "north")
				o.save(o.last())
			}
			lead := in("north", o.lead)
			revocation := lead.Revoke(o.volunteer)
			o.hearFrom(o.follower(t, witness, revocation))
			if o.letsIn() {
				t.Fatal("the volunteer may read from the start")
			}
			hub := o.follower(t, o.founder, revocation)
			o.retire(t, hub, o.founder, witness, ledger.Keep{})
			if o.letsIn() {
				t.Error("the revoked volunteer may read again")
			}
			if !o.letsIn(lead.Next(withdraw(revocation))) {
				t.Error("the notice outlasts the withdrawal of its revocation")
			}
		})
	}
}

// A lead's 20 KB in the root cannot pay for a notice of each of the north's many revocations.
func TestOthersRevocationsDoNotCrowdOutTheNoticesThatAKeyHasGiven(t *testing.T) {
	const text = `CREATE ROLE lead GRANTED BY founder ALLOWANCE 100 MB, 20 KB IN ROOT;
		CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 10 MB, 1 KB IN ROOT;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 1 KB;
		CREATE TABLE notes (org TEXT NOT NULL, id TEXT NOT NULL, PRIMARY KEY (org, id)) PARTITION BY (org);`
	genesis := ledgertest.Genesis(text, 1, signer("founder"))
	g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
	lead := g.enrol(g.founder, "lead", "lead", "north")
	leaver := in("north", g.enrol(g.founder, "leaver", "coordinator", "north"))
	busy := in("north", g.enrol(g.founder, "busy", "coordinator", "north"))
	o := &outsider{group: g}
	o.volunteer, o.grant = leaver.Enrol(signer("volunteer"), "volunteer", "north")
	own := leaver.Revoke(o.volunteer)
	puppet, planted := busy.Enrol(signer("puppet"), "volunteer", "north")
	ops := []op.Verified{own, planted}
	for range 600 {
		ops = append(ops, busy.Revoke(puppet))
	}
	plan := must(o.follower(t, lead, ops...).r.PlanRevocation(lead.Key(), leaver.Key(), ledger.Keep{}))
	notice := o.say(leaver, own.Op().ID, 0, true)
	want := []op.Alias{notice.Statement(leaver.DB)}
	if got := plan.Revocations[0].Notices; !slices.Equal(got, want) || !strings.Contains(plan.Warning, "notices") {
		t.Errorf("the plan lists %d aliases, and warns %q", len(got), plan.Warning)
	}
}

// One thief gives another a grant in each of many groups, and that one makes many grants of its own.
func TestAPlanReadsAKeysGrantsOnceHoweverManyRevocationsItHas(t *testing.T) {
	allocations := func(groups, grants int) float64 {
		g := newPartitioned()
		planter := g.enrol(g.founder, "planter", "lead", "*")
		thief := in("north", g.enrol(g.founder, "thief", "coordinator", "north"))

		// The chain begins under another grant, so each later operation has to be read to learn which it uses.
		usual := thief.Uses
		thief.Uses = g.enrol(g.founder, "thief", "coordinator", "north").Uses
		ops := []op.Verified{thief.Next(op.Merge{})}
		thief.Uses = usual
		for i := range groups {
			name := fmt.Sprint("group", i)
			ops = append(ops, in(name, planter).Next(grant("thief", "volunteer", name)))
		}
		for i := range grants {
			ops = append(ops, thief.Next(grant(fmt.Sprint("puppet", i), "observer", "north")))
		}
		r := g.replica(t)
		r.Add(ops...)
		ledger.NewNotices(r.Ledger).Update()
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), ledger.Keep{None: true})) })
	}
	apart, together := allocations(100, 1)+allocations(1, 500), allocations(100, 500)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the groups and the grants apart", together, apart)
	}
}

// A thief with many grants in the root revokes a puppet again and again. The plan cancels all that, and so lists none of it.
func TestAPlanDraftsNoNoticeOfARevocationThatItCancels(t *testing.T) {
	allocations := func(grants, revocations int) float64 {
		g := newPartitioned()
		thief := in("north", g.enrol(g.founder, "thief", "coordinator", "north"))
		for range grants - 1 {
			g.enrol(g.lead, "thief", "coordinator", "north")
		}
		puppet, planted := thief.Enrol(signer("puppet"), "observer", "north")
		ops := []op.Verified{planted}
		for range revocations {
			ops = append(ops, thief.Revoke(puppet))
		}
		r := g.replica(t)
		r.Add(ops...)
		ledger.NewNotices(r.Ledger).Update()
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), ledger.Keep{None: true})) })
	}
	apart, together := allocations(64, 1)+allocations(1, 300), allocations(64, 300)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the grants and the revocations apart", together, apart)
	}
}

// A lead revokes an aide again and again. A coordinator may not revoke aides, so it has no notice to give of that.
func TestAPlanReadsAStandingRevocationOnceHoweverManyGrantsItsKeyHas(t *testing.T) {
	const text = `CREATE ROLE lead GRANTED BY founder;
		CREATE ROLE coordinator GRANTED BY lead ALLOWANCE 10 MB, 1 KB IN ROOT;
		CREATE ROLE volunteer GRANTED BY coordinator ALLOWANCE 1 KB;
		CREATE ROLE aide GRANTED BY lead ALLOWANCE 1 KB;
		CREATE TABLE tasks (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);`
	allocations := func(grants, revocations int) float64 {
		genesis := ledgertest.Genesis(text, 1, signer("founder"))
		g := &group{ops: []op.Verified{genesis}, founder: ledgertest.Founder(signer("founder"), genesis)}
		g.lead = g.enrol(g.founder, "lead", "lead", "north")
		thief := g.enrol(g.lead, "thief", "coordinator", "north")
		for range grants - 1 {
			g.enrol(g.lead, "thief", "coordinator", "north")
		}
		lead := in("north", g.lead)
		aide, planted := lead.Enrol(signer("aide"), "aide", "north")
		ops := []op.Verified{planted}
		for range revocations {
			ops = append(ops, lead.Revoke(aide))
		}
		r := g.replica(t)
		r.Add(ops...)
		ledger.NewNotices(r.Ledger).Update()
		return testing.AllocsPerRun(1, func() { must(r.PlanRevocation(g.founder.Key(), thief.Key(), ledger.Keep{None: true})) })
	}
	apart, together := allocations(64, 1)+allocations(1, 300), allocations(64, 300)
	if together > 2*apart {
		t.Errorf("the plan makes %v allocations, against %v for the grants and the revocations apart", together, apart)
	}
}

// The founder has the revocation. The witness's grant falls because the founder revokes the lead who made it.
func TestANoticeOutlastsAWitnessWhoFallsWithItsGranter(t *testing.T) {
	o := newOutsider(t)
	granter := o.enrol(o.founder, "granter", "lead", "north")
	o.save(o.last())
	witness := o.enrol(granter, "witness", "coordinator", "north")
	o.save(o.last())
	revocation := in("north", o.lead).Revoke(o.volunteer)
	o.hearFrom(o.follower(t, witness, revocation))
	if o.letsIn() {
		t.Fatal("the volunteer may read from the start")
	}
	o.retire(t, o.follower(t, o.founder, revocation), o.founder, granter, ledger.Keep{None: true})
	if o.letsIn() {
		t.Error("the revoked volunteer may read again")
	}
}

// The revocation also ends a grant that the witness does not outrank, so its notice is not the one that its granter would give.
func TestANoticeOfPartOfARevocationOutlastsAWitnessWhoFallsWithItsGranter(t *testing.T) {
	o := newOutsider(t)
	granter := o.enrol(o.founder, "granter", "lead", "north")
	o.save(o.last())
	witness := o.enrol(granter, "witness", "coordinator", "north")
	o.save(o.last())
	lead := in("north", o.lead)
	promoted, promotion := lead.Enrol(o.volunteer.Signer, "coordinator", "north")
	revocation := lead.Next(op.Revocation{Grants: slices.Concat(o.volunteer.Uses, promoted.Uses)})
	o.hearFrom(o.follower(t, witness, promotion, revocation))
	lie := o.say(witness, revocation.Op().ID, 1, false)
	o.retire(t, o.follower(t, o.founder, promotion, revocation), o.founder, granter, ledger.Keep{None: true})
	if o.hears(lie) || o.letsIn() {
		t.Error("the revoked volunteer may read again")
	}
}

// A groupRetirement has a coordinator whose own grant is in the north, and who has enrolled a recruit. The lead has retired
// it while the recruit was away. Its puppet's grant is beyond the cut.
type groupRetirement struct {
	*outsider
	hub             *outsider
	revocation      op.Verified
	recruit, puppet *ledgertest.Author
	// These are the credentials of those two, which lack the revocation.
	recruits, puppets []op.Verified
}

func newGroupRetirement(t *testing.T) *groupRetirement {
	r := &groupRetirement{outsider: newOutsider(t)}
	coordinator, first := in("north", r.lead).Enrol(signer("insider"), "coordinator", "north")
	coordinator.Partition = "north"
	recruit, second := coordinator.Enrol(signer("recruit"), "volunteer", "north")
	puppet, third := coordinator.Enrol(signer("puppet"), "volunteer", "north")
	r.recruit, r.recruits = recruit, []op.Verified{first, second}
	r.puppet, r.puppets = puppet, []op.Verified{first, third}
	r.hub = r.follower(t, r.lead, r.recruits...)
	r.revocation = revoke(t, r.hub.r, r.lead.Signer, coordinator.Key(), ledger.Keep{})[0]
	r.hub.Update()
	return r
}

func (r *groupRetirement) wantOnlyTheRecruit(t *testing.T) {
	t.Helper()
	if !r.isMember(r.recruit, r.recruits) {
		t.Error("the recruit, whose grant is live, is refused")
	}
	if r.isMember(r.puppet, r.puppets) {
		t.Error("the puppet is let in")
	}
}

func TestARecruitNeedNotHaveItsCoordinatorsRetirement(t *testing.T) {
	r := newGroupRetirement(t)
	r.hearFrom(r.hub)
	r.wantOnlyTheRecruit(t)

	// The founder, who has no notice, retires the issuer.
	r.retire(t, r.follower(t, r.founder, append(r.recruits, r.revocation)...), r.founder, r.lead, ledger.Keep{})
	r.wantOnlyTheRecruit(t)
}

func TestARevocationKeepsNoNoticeWithAFalseList(t *testing.T) {
	r := newGroupRetirement(t)
	thief := r.enrol(r.founder, "thief", "lead", "north")
	r.save(r.last())
	lie := r.hub.notices()[0]
	lie.Uses, lie.Round, lie.Kept = thief.Uses[0], 1, []op.Alias{op.AliasOf(r.puppets[1].Op().ID)}
	thief.Signer.SignNotice(thief.DB, &lie)
	founder := r.follower(t, r.founder, append(r.recruits, r.revocation)...)
	r.hearFrom(r.hub)
	if !r.hears(lie) || !founder.hears(lie) {
		t.Fatal("the notice is not taken")
	}
	r.retire(t, founder, r.founder, thief, ledger.Keep{None: true})
	r.wantOnlyTheRecruit(t)
}

// A notice has room for only part of a long list.
func TestARecruitWhomANoticeOmitsCanShowTheRevocation(t *testing.T) {
	r := newGroupRetirement(t)
	short := r.hub.notices()[0]
	short.Kept = nil
	r.lead.Signer.SignNotice(r.lead.DB, &short)
	if !r.hears(short) || r.isMember(r.recruit, r.recruits) {
		t.Fatal("the notice does not count")
	}
	r.recruits, r.puppets = append(r.recruits, r.revocation), append(r.puppets, r.revocation)
	r.wantOnlyTheRecruit(t)
}
