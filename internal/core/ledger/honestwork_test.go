package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Two stewards, who each hear only some groups, revoke members, move cuts and let members in again. The founder
// submits proposals late. After each step, whatever work has been cancelled must be what that step asked to cancel.
func TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat(t *testing.T) {
	for seed := range long.Count[uint64](40, 8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCounty(t, seed)
			steps := []func(){c.write, c.write, c.write, c.write, c.grant, c.grant, c.sync, c.sync, c.revoke, c.revoke, c.propose}
			for range 150 {
				pick(c.rng, steps)()
			}
		})
	}
}

type steward struct {
	*op.Signer
	*ledgertest.Replica
}

// A county is a replica that has everything, and those of its stewards.
type county struct {
	*testing.T
	rng      *rand.Rand
	all      *ledgertest.Replica
	stewards []steward
	members  []*op.Signer // The first is a lead.
	proposal op.Verified  // a retirement that has yet to be submitted
}

func newCounty(t *testing.T, seed uint64) *county {
	text := strings.NewReplacer("{root}", ", 40 KB IN ROOT", "{partition}", " PARTITION BY (org)").Replace(tinySchema)
	c := &county{T: t, rng: rand.New(rand.NewPCG(seed, 3)), all: ledgertest.New(t, ledgertest.Genesis(text, 1, signer("founder")))}
	c.members = []*op.Signer{signer("lead"), signer("vera"), signer("sam")}
	c.all.Do(signer("founder"), slices.Concat(grant("one", "steward", "*"), grant("two", "steward", "*"),
		grant("lead", "lead", "*"), grant("a", "lead", "a"), grant("b", "lead", "b")))
	for _, name := range []string{"one", "two"} {
		c.stewards = append(c.stewards, steward{signer(name), ledgertest.New(t, c.all.Ops()...)})
	}
	return c
}

// try writes something that its author may have no right to.
func (c *county) try(s *op.Signer, body op.Body) {
	if _, err := c.all.Write(s, c.all.Now, body); err != nil {
		c.all.Abort()
	}
	c.all.Save()
}

func (c *county) group() string { return pick(c.rng, []string{"a", "b"}) }

func (c *county) write() {
	c.try(pick(c.rng, c.members), op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text(c.group())}, Sets: []op.Set{{Column: 1, Value: op.Int(1)}}}})
}

func (c *county) grant() {
	if c.rng.IntN(4) == 0 {
		c.try(signer("founder"), grant("lead", "lead", "*"))
		return
	}
	granter := pick(c.rng, []*op.Signer{signer("founder"), c.members[0], c.members[0]})
	c.try(granter, op.Grants{{Key: pick(c.rng, c.members[1:]).Key(), Role: "volunteer", Scope: c.group()}})
}

func (c *county) sync() {
	s, unheard := pick(c.rng, c.stewards), pick(c.rng, []string{"a", "b", "neither"})
	s.Add(slices.DeleteFunc(c.all.Ops(), func(v op.Verified) bool { return v.Op().Partition == unheard })...)
}

func (c *county) revoke() {
	s, target := pick(c.rng, c.stewards), pick(c.rng, c.members).Key()
	keep := pick(c.rng, []author.Keep{{}, {}, {Live: true}, {None: true}, {SinceMs: new(author.EndOfTime), Move: true}, {None: true, Move: true}})
	plan, err := s.PlanRevocation(s.Key(), target, keep)
	if err != nil {
		return
	}
	var standing []ledger.Revocation
	for r := range s.View().ChangedRevocations(ledger.View{}) {
		if s.View().InForce(s.Log().Find(r.Op)) && r.Grants[0].Key == target {
			standing = append(standing, r)
		}
	}
	liveGrants, here, everywhere := s.Roster().LiveGrants(target), s.Cancelled(), c.all.Cancelled()
	for _, body := range plan.Revocations {
		s.Do(s.Signer, body)
	}
	for _, body := range plan.Withdrawals {
		s.Do(s.Signer, body)
	}
	c.all.Add(s.Ops()...)

	if keep.Move && !slices.Equal(s.Roster().LiveGrants(target), liveGrants) {
		c.Fatal("a move has ended a live grant")
	}
	lost, revived := bitmap.Diff(here, s.Cancelled())
	for _, p := range lost {
		switch key := s.Roster().AuthorAt(p); {
		case !keep.None:
			c.Fatalf("%+v has cancelled operation %d, which its revoker holds", keep, p)
		case key != target && s.Membership(key).Member && !slices.Contains(plan.Bystanders, key):
			c.Fatalf("another member has lost operation %d, and is not listed", p)
		}
	}
	lost, _ = bitmap.Diff(everywhere, c.all.Cancelled())
	hasOwn := slices.ContainsFunc(standing, func(r ledger.Revocation) bool { return r.Author == s.Key() })
	for _, r := range standing {
		body := s.Get(s.Log().Find(r.Op)).Op().Body.(op.Revocation)
		for _, p := range lost {
			if isBound, isKept := bearingOn(body, c.all.Get(p).Op()); isBound && isKept && !keep.None {
				c.Fatalf("%+v has cancelled operation %d, which a revocation that its revoker holds had kept", keep, p)
			}
		}
		for _, p := range revived {
			if isBound, isKept := bearingOn(body, s.Get(p).Op()); isBound && !isKept && hasOwn && r.Author != s.Key() {
				c.Fatalf("a move of one revoker's cut has revived operation %d, which another's had cancelled", p)
			}
		}
	}
}

// bearingOn says whether a revocation ends a grant that an operation in a group uses, and whether it keeps that operation. Nobody here forks.
func bearingOn(r op.Revocation, o *op.Op) (isBound, isKept bool) {
	isBound = o.Partition != schema.Root && slices.ContainsFunc(o.Uses, func(g op.GrantRef) bool { return slices.Contains(r.Grants, g) })
	return isBound, slices.ContainsFunc(r.Marks, func(m op.Mark) bool { return m.Partition == o.Partition && m.Seq >= o.Seq })
}

// propose drafts a retirement, or submits the last one.
func (c *county) propose() {
	if c.proposal.Op() == nil {
		if plan, err := c.all.PlanFoundersRevocation(pick(c.rng, c.members).Key(), author.Keep{}); err == nil {
			draft := must(c.all.Propose(signer("drafter", c.all.Now, c.rng.Int()), c.all.Now, plan.Revocations[0]))
			c.proposal = must(signer("founder").Cosign(draft))
		}
		return
	}
	before := c.all.Cancelled()
	if _, _, err := c.all.Reviewer().SubmitProposal(c.proposal, false); err != nil {
		c.all.Abort()
	}
	c.all.Save()
	c.proposal = op.Verified{}
	if lost, _ := bitmap.Diff(before, c.all.Cancelled()); len(lost) > 0 {
		c.Fatalf("a retirement that was submitted without force has cancelled operations %v", lost)
	}
}

func TestALateRevocationOfAThiefNeedsForceOnlyIfAMemberWouldLoseUnseenWork(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		g := newGroup()
		enrolment := g.last()
		planted := g.enrol(g.coordinator, "volunteer", "volunteer", "a")
		proposal := g.founder.Next(op.Revocation{Grants: g.coordinator.Uses, Cut: ledgertest.IDs(enrolment)}, g.last())
		g.add(g.coordinator.Next(shelter("a", "loot")))
		if isUsed {
			g.add(planted.Next(report("a", "gym", 1)))
		}
		if _, _, err := g.replica(t).Reviewer().SubmitProposal(proposal, false); (err != nil) != isUsed {
			t.Errorf("the planted grant is used: %v; the submission gives %v", isUsed, err)
		}
	}
}

func TestAMoveThatRevivesAGranterLetsNoThiefBackIn(t *testing.T) {
	g := newGroup()
	ousting := g.add(g.lead.Revoke(g.coordinator))
	granter := g.enrol(g.founder, "granter", "coordinator", "a")
	ousting = g.add(g.lead.Next(op.Revocation{Grants: granter.Uses}, ousting))
	g.add(g.founder.Revoke(g.lead, ousting))
	g.enrol(granter, "lead", "volunteer", "a")
	r := g.replica(t)
	plan := must(r.PlanRevocation(g.founder.Key(), g.lead.Key(), author.Keep{None: true, Move: true}))
	for _, body := range plan.Revocations {
		r.Do(g.founder.Signer, body)
	}
	if r.Membership(g.lead.Key()).Member {
		t.Error("the thief is a member again")
	}
}

func TestAnotherRevokersCutOutlastsAMoveThatIsTighterStill(t *testing.T) {
	g := newGroup()
	stolen := g.add(g.volunteer.Next(op.Merge{}))
	g.add(g.lead.Revoke(g.volunteer))
	g.add(g.founder.Revoke(g.volunteer, stolen))
	r := g.replica(t)
	for _, keep := range []author.Keep{{None: true, Move: true}, {SinceMs: new(author.EndOfTime), Move: true}} {
		plan := must(r.PlanRevocation(g.founder.Key(), g.volunteer.Key(), keep))
		for _, body := range plan.Revocations {
			r.Do(g.founder.Signer, body)
		}
		for _, body := range plan.Withdrawals {
			r.Do(g.founder.Signer, body)
		}
	}
	wantCancelled(t, r, stolen)
}

func TestAMoveThatKeepsTheLiveWorkIsNotMisledByALaterGrant(t *testing.T) {
	g := newGroup()
	stolen := g.add(g.volunteer.Next(op.Merge{}))
	g.add(g.founder.Revoke(g.volunteer))
	g.volunteer.Uses = g.enrol(g.founder, "volunteer", "volunteer", "a").Uses
	later := g.add(g.volunteer.Next(op.Merge{}, g.last()))
	plan := func() (author.Plan, error) {
		r := g.replica(t)
		wantCancelled(t, r, stolen)
		return r.PlanRevocation(g.founder.Key(), g.volunteer.Key(), author.Keep{Live: true, Move: true})
	}
	if tips := must(plan()).Cut.Tips; len(tips) > 0 {
		t.Errorf("the cut keeps %v", tips)
	}
	g.add(g.founder.Revoke(g.volunteer, later))
	if _, err := plan(); !errors.Is(err, schema.ErrConstraint) {
		t.Errorf("a cut that keeps both: %v", err)
	}
}
