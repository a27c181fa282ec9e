package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func wantUses(t *testing.T, v op.Verified, made ...op.Verified) {
	t.Helper()
	var want []op.GrantRef
	for _, m := range made {
		want = append(want, ledgertest.Ref(m, 0))
	}
	slices.SortFunc(want, op.GrantRef.Compare)
	if !slices.Equal(v.Op().Uses, want) {
		t.Fatalf("uses %v, want %v", v.Op().Uses, want)
	}
}

func TestWriteCitesTheEarliestGrantsThatSuffice(t *testing.T) {
	g := newGroup()
	r, me := g.replica(t), signer("me")
	give := func(role, scope string) op.Verified { return r.Do(g.founder.Signer, grant("me", role, scope)) }
	watch, a, b, c := give("observer", "a"), give("volunteer", "a"), give("volunteer", "b"), give("coordinator", "c")
	everywhere, lead := give("volunteer", "*"), give("lead", "d")

	wantUses(t, r.Do(me, op.Merge{}), watch)
	wantUses(t, r.Do(me, report("b", "1", 1)), b)
	wantUses(t, r.Do(me, slices.Concat(report("a", "1", 1), report("b", "1", 1))), a, b)
	wantUses(t, r.Do(me, slices.Concat(report("a", "1", 1), report("z", "1", 1))), everywhere)
	wantUses(t, r.Do(me, slices.Concat(grant("x", "volunteer", "c"), grant("x", "volunteer", "d"))), c, lead)
	_, err := r.Write(me, 1, slices.Concat(grant("x", "volunteer", "c"), grant("x", "coordinator", "d")))
	wantErr(t, err, schema.ErrForbidden)
	if !strings.Contains(err.Error(), "one operation for each") {
		t.Fatal(err)
	}

	// A revocation counts as soon as it is staged.
	must(r.Write(g.founder.Signer, 1, op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(b, 0)}}))
	wantUses(t, r.Do(me, report("b", "1", 1)), everywhere)
}

func TestWriteRefusals(t *testing.T) {
	g := newGroup()
	for i := range limit.Parents + 10 { // so that a write would need a merge first
		g.add(with(g.founder).Next(report("a", "1", int64(i))))
	}
	r := g.replica(t)
	huge := slices.Repeat(report("a", strings.Repeat("x", 200), 1), 9000)
	for _, c := range []struct {
		by   *op.Signer
		body op.Body
		want error
	}{
		{signer("stranger"), op.Merge{}, schema.ErrForbidden},
		{g.volunteer.Signer, shelter("a", "1"), schema.ErrForbidden},
		{g.volunteer.Signer, op.Rows{{Verb: op.Delete, Key: []op.Value{op.Int(1)}}}, schema.ErrConstraint},
		{g.volunteer.Signer, huge, op.ErrTooLarge},
		{g.lead.Signer, slices.Repeat(grant("x", "volunteer", "a"), limit.Grants+1), op.ErrTooLarge},
		{g.lead.Signer, grant("x", "cook", "a"), schema.ErrConstraint},
		{g.lead.Signer, op.Schema{Text: tighten(1)}, schema.ErrForbidden},
		{g.lead.Signer, withdraw(g.last()), ledger.ErrNotFound},
		{g.founder.Signer, g.ops[0].Op().Body, schema.ErrConstraint},
	} {
		if _, err := r.Write(c.by, 1, c.body); !errors.Is(err, c.want) || r.Log().Len() != r.View().Len {
			t.Errorf("%v: got %v, want %v; %d staged", c.body.Kind(), err, c.want, r.Log().Len()-r.View().Len)
		}
	}
}

func TestWriteCoversEveryHead(t *testing.T) {
	g := newGroup()
	for i := range 2*limit.Parents + 100 {
		g.add(with(g.founder).Next(report("a", "1", int64(i))))
	}
	g.add(with(g.lead).Next(op.Merge{}, g.last()))
	longest := g.add(g.lead.Next(op.Merge{}, g.add(g.lead.Next(op.Merge{}))))
	r := g.replica(t)
	must(r.Propose(signer("once"), 1, op.Merge{}))
	v := r.Do(g.lead.Signer, shelter("a", "1"))
	if heads := r.Log().Heads(); !slices.Equal(heads, positions(r, v)) || int(r.Pos(v)) != len(g.ops)+3 {
		t.Fatalf("%d heads after %d new operations", len(heads), int(r.Pos(v))-len(g.ops))
	}
	if r.Log().Ancestor(r.Pos(v), longest.Op().Seq) != r.Pos(longest) {
		t.Fatal("the write is not on the author's longest branch")
	}
}

func TestWriteChangesTheSchemaTwice(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	r.Do(g.volunteer.Signer, report("a", "1", 400))
	r.Do(g.founder.Signer, op.Schema{Text: tighten(100)})
	r.Do(g.founder.Signer, op.Schema{Text: tighten(10)})
	_, err := r.Write(g.volunteer.Signer, 1, report("a", "1", 11))
	wantErr(t, err, schema.ErrForbidden)
	wantCancelled(t, r)
}

func revoke(t *testing.T, r *ledgertest.Replica, by *op.Signer, target op.Key, keep author.Keep) (ops []op.Verified) {
	t.Helper()
	for _, body := range must(r.PlanRevocation(by.Key(), target, keep)).Revocations {
		ops = append(ops, r.Do(by, body))
	}
	return ops
}

func TestPlanRevocationKeeps(t *testing.T) {
	g := newGroup()
	fork := with(g.volunteer)
	a1, b1 := g.volunteer.Next(report("a", "1", 1)), fork.Next(report("a", "1", 2))
	fork.Time, g.volunteer.Time = -1, 1<<40 // claimed times count for nothing
	a2, b2 := g.volunteer.Next(report("a", "1", 3)), fork.Next(report("a", "1", 4))
	a3 := g.volunteer.Next(report("a", "1", 5))
	since := func(ms int64) func(*ledgertest.Replica) author.Keep {
		return func(*ledgertest.Replica) author.Keep { return author.Keep{SinceMs: &ms} }
	}
	for name, c := range map[string]struct {
		keep      func(*ledgertest.Replica) author.Keep
		cancelled []op.Verified
	}{
		"what is here": {func(*ledgertest.Replica) author.Keep { return author.Keep{} }, nil},
		"none":         {func(*ledgertest.Replica) author.Keep { return author.Keep{None: true} }, []op.Verified{a1, a2, b1, b2}},
		"through one":  {func(r *ledgertest.Replica) author.Keep { return author.Keep{Through: positions(r, a2)} }, []op.Verified{b1, b2}},
		"through two":  {func(r *ledgertest.Replica) author.Keep { return author.Keep{Through: positions(r, a1, b2)} }, []op.Verified{a2}},
		"since before": {since(99), []op.Verified{a1, a2, b1, b2}},
		"since midway": {since(100), []op.Verified{b2}},
		"since after":  {since(200), nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := g.replica(t)
			r.Now = 100
			r.Add(a1, a2, b1)
			r.Now = 200
			r.Add(b2)
			revoke(t, r, g.lead.Signer, g.volunteer.Key(), c.keep(r))
			r.Add(a3)
			wantCancelled(t, r, append(c.cancelled, a3)...)
		})
	}
}

func TestPlanRevocationRefusals(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	for _, c := range []struct {
		by, target op.Key
		keep       author.Keep
		want       error
	}{
		{g.coordinator.Key(), g.lead.Key(), author.Keep{}, schema.ErrForbidden},
		{g.lead.Key(), g.lead.Key(), author.Keep{}, schema.ErrForbidden},
		{g.lead.Key(), g.founder.Key(), author.Keep{}, schema.ErrForbidden},
		{g.lead.Key(), signer("stranger").Key(), author.Keep{}, ledger.ErrNotFound},
		{g.lead.Key(), g.volunteer.Key(), author.Keep{Through: []ledger.Pos{2}}, schema.ErrConstraint},
		{g.lead.Key(), g.volunteer.Key(), author.Keep{Through: []ledger.Pos{99}}, ledger.ErrNotFound},
		{g.lead.Key(), g.volunteer.Key(), author.Keep{None: true, SinceMs: new(int64)}, schema.ErrConstraint},
	} {
		_, err := r.PlanRevocation(c.by, c.target, c.keep)
		wantErr(t, err, c.want)
	}
}

// A thief can give itself more grants than one revocation can name.
func TestPlanRevocationEndsEveryGrant(t *testing.T) {
	g := newGroup()
	kept := g.ops[2]
	for range limit.Parents {
		g.add(g.lead.Next(grant("lead", "volunteer", "a")))
	}
	g.add(g.lead.Next(slices.Repeat(grant("lead", "observer", "a"), limit.Grants)))
	r := g.replica(t)
	if ops := revoke(t, r, g.founder.Signer, g.lead.Key(), author.Keep{}); len(ops) != 3 || r.Access(g.lead.Key()).Member {
		t.Fatalf("%d revocations left %+v", len(ops), r.Access(g.lead.Key()))
	}
	wantCancelled(t, r)

	// A cut that comes before those grants cancels them, and need not name them.
	r = g.replica(t)
	ops := revoke(t, r, g.founder.Signer, g.lead.Key(), author.Keep{Through: positions(r, kept)})
	if named := ops[0].Op().Body.(op.Revocation).Grants; len(ops) != 1 || len(named) != 1 || r.Access(g.lead.Key()).Member {
		t.Fatalf("%d revocations, of which the first names %d grants, left %+v", len(ops), len(named), r.Access(g.lead.Key()))
	}
}

func TestPlanRevocationAcrossRanks(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	r.Do(g.founder.Signer, slices.Concat(grant("lead", "coordinator", "b"), grant("volunteer", "volunteer", "b"), grant("coordinator", "volunteer", "b"), grant("coordinator", "lead", "c")))
	if ops := revoke(t, r, g.lead.Signer, g.volunteer.Key(), author.Keep{}); len(ops) != 1 || r.Access(g.volunteer.Key()).Member {
		t.Fatalf("%d revocations", len(ops))
	}
	// The lead's grant in b is not above a coordinator, and it has none in c.
	if ops := revoke(t, r, g.lead.Signer, g.coordinator.Key(), author.Keep{}); len(ops) != 2 || r.Roster().Scope(g.coordinator.Key()) != "c" {
		t.Fatalf("%d revocations", len(ops))
	}
}

func TestPreviewAndExplain(t *testing.T) {
	g := newGroup()
	enrolment := g.last()
	work := g.add(g.volunteer.Next(report("a", "1", 1)))
	spite := g.add(g.coordinator.Revoke(g.volunteer))
	r := g.replica(t)
	plan := must(r.PlanRevocation(g.lead.Key(), g.coordinator.Key(), author.Keep{Through: positions(r, enrolment)})).Revocations
	e := must(r.Reviewer().Preview(plan[0]))
	if len(e.Revocations) != 1 || e.Revocations[0].Op != spite.Op().ID || e.Revocations[0].Status != authority.Cancelled ||
		len(e.Grants) != 2 || !slices.Equal(e.Cancelled, positions(r, spite)) || !slices.Equal(e.Revived, positions(r, work)) {
		t.Fatalf("%+v", e)
	}
	wantCancelled(t, r, work)

	deep := r.Do(g.founder.Signer, op.Revocation{Grants: g.lead.Uses})
	why := r.Roster().Explain(r.Pos(work))
	var roles []string
	for _, link := range why.Chains[0] {
		roles = append(roles, fmt.Sprint(link.Role, " ", link.Status))
	}
	if why.Live || why.By != deep.Op().ID || strings.Join(roles, ", ") != "volunteer cancelled, coordinator cancelled, lead revoked, founder live" {
		t.Fatalf("%v: %+v", roles, why)
	}
	if a := r.Access(g.volunteer.Key()); a.Member || a.Until != r.Pos(spite) || a.Reason != why.Reason {
		t.Fatalf("%+v", a)
	}
	undo := r.Do(g.founder.Signer, withdraw(deep))
	if why := r.Roster().Explain(r.Pos(deep)); !why.Live || why.By != undo.Op().ID {
		t.Fatalf("%+v", why)
	}
}

// Under the race detector, this shows that views share nothing that the ledger writes.
func TestViewsAreSafeOnOtherGoroutines(t *testing.T) {
	h := newHistory(1, 150)
	valid := slices.DeleteFunc(h.all, func(v op.Verified) bool { return h.refused[v.Op()] != nil })
	r := ledgertest.New(t, valid[0])
	var wg sync.WaitGroup
	for i, v := range valid[1:] {
		r.Stage(valid[i+1 : min(i+5, len(valid))]...)
		r.Abort()
		before := r.View()
		r.Add(v)
		view, log, past := r.View(), r.Log().Snapshot(), must(r.PastView(positions(r, v), positions(r, v)))
		wg.Go(func() {
			for g := range view.ChangedGrants(before) {
				view.Spent(g.Local)
			}
			for range must(past.View(context.Background())).ChangedRevocations(view) {
			}
			for p := range view.Len {
				must(view.CatalogOf(log, p+1))
			}
		})
	}
	wg.Wait()
}

func TestRestoredDeviceKeepsToTheBranchThatItWroteOn(t *testing.T) {
	g := newGroup()
	r := g.replica(t)
	for i := range int64(5) {
		r.Do(g.lead.Signer, shelter("a", "1"))
		for range 3 { // more of its old chain arrives, and overtakes the new one
			r.Add(g.lead.Next(report("a", "1", i)))
		}
		if i == 2 {
			r.Crash()
		}
	}
	author, _ := r.Log().AuthorOf(g.lead.Key())
	tips := r.Log().Tips(author)
	if len(tips) != 2 {
		t.Fatalf("one restore made %d branches", len(tips))
	}
}

// A thief must not be able to put off its revocation by forking, or to choose what is kept.
func TestRevokingMoreBranchesThanACutHolds(t *testing.T) {
	g := newGroup()
	first := g.volunteer.Next(report("a", "1", 1))
	var forks []op.Verified
	for i := range 1000 {
		forks = append(forks, with(g.volunteer).Next(report("a", "2", int64(i%400))))
		g.volunteer.Time++
	}
	owner, later := g.volunteer.Next(report("a", "1", 2)), g.volunteer.Next(report("a", "1", 3))
	all := slices.Concat([]op.Verified{first, owner}, forks, []op.Verified{later})
	for _, c := range []struct {
		keep      author.Keep
		warning   string
		cancelled []op.Verified
	}{
		{author.Keep{SinceMs: new(int64(1 << 60))}, "more branches than the 4", forks[3:]},
		{author.Keep{}, "is suspended", all},
	} {
		r := g.replica(t)
		r.Add(all...)
		wantCancelled(t, r, all...)
		plan := must(r.PlanRevocation(g.lead.Key(), g.volunteer.Key(), c.keep))
		if len(plan.Revocations) != 1 || !strings.Contains(plan.Warning, c.warning) {
			t.Errorf("%d revocations, and the warning %q", len(plan.Revocations), plan.Warning)
		}
		_, err := r.PlanRevocation(g.lead.Key(), g.volunteer.Key(), author.Keep{Through: positions(r, forks[:5]...)})
		wantErr(t, err, op.ErrTooLarge)
		revoke(t, r, g.lead.Signer, g.volunteer.Key(), c.keep)
		wantCancelled(t, r, c.cancelled...)
	}
}

// markedBranches leaves five marked branches of a puppet as the first heads of the north, and
// more heads after them than one operation can name.
func markedBranches() *group {
	g := newPartitioned()
	thief := g.enrol(g.lead, "thief", "coordinator", "north")
	forker := g.enrol(thief, "forker", "observer", "north")
	var marks []op.Mark
	for _, v := range branches(in("north", forker), 5) {
		marks = append(marks, g.add(v).Op().Mark())
	}
	var grants op.Grants
	for i := range 1100 {
		grants = append(grants, grant(fmt.Sprint("puppet", i), "observer", "north")...)
	}
	made := g.add(in("north", thief).Next(grants))
	for i := range grants {
		puppet := ledgertest.Author{Signer: signer(fmt.Sprint("puppet", i)), DB: thief.DB, Partition: "north", Uses: []op.GrantRef{ledgertest.Ref(made, i)}}
		g.add(puppet.Next(op.Merge{}))
	}
	g.add(thief.Next(op.Revocation{Grants: forker.Uses, Marks: marks[:4]}))
	g.add(thief.Next(op.Revocation{Grants: forker.Uses, Marks: marks[4:]}))
	return g
}

func TestMergesKeepTheParentRule(t *testing.T) {
	g := markedBranches()
	r := g.replica(t)
	for _, s := range []*op.Signer{g.lead.Signer, g.founder.Signer} {
		p, err := r.Write(s, r.Now, grant("newcomer", "volunteer", "north"))
		if err != nil || !slices.Equal(r.HeadsIn("north"), []ledger.Pos{p}) {
			t.Errorf("a write in the group leaves %d heads: %v", len(r.HeadsIn("north")), err)
		}
		r.Abort()
	}
}

// The raise marks four branches of a key. This device has a fifth, on which it has built.
func TestAnOldBuildWritesOnAfterARaiseWithMarks(t *testing.T) {
	g := newPartitioned()
	forks := branches(in("north", g.enrol(g.founder, "forker", "volunteer", "north")), 5)
	r, enrol := g.replica(t), grant("newcomer", "volunteer", "north")
	r.Add(forks[0])
	r.Do(g.lead.Signer, enrol)
	var marks []op.Mark
	for _, v := range forks[1:] {
		r.Add(v)
		marks = append(marks, v.Op().Mark())
	}
	r.Add(g.founder.Next(op.Schema{Text: "RULES 4000", Marks: marks}))
	for _, start := range []func(){r.Crash, r.Restart, r.Restart} {
		r.Do(g.lead.Signer, enrol)
		start()
	}
}

func TestATopUpIsUsedBeforeAGrantThatAThiefPlanted(t *testing.T) {
	g := newGroup()
	for _, topper := range []*ledgertest.Author{g.founder, g.lead, g.coordinator} {
		r := g.replica(t)
		r.Do(g.volunteer.Signer, report("a", "1", 1)) // Her key begins with her enrolment.
		r.Do(g.lead.Signer, grant("thief", "coordinator", "a"))
		r.Do(signer("thief"), grant("volunteer", "volunteer", "a"))
		topUp := r.Do(topper.Signer, grant("volunteer", "volunteer", "a"))
		if topper == g.lead { // The lead has given her no grant before.
			r.Accept(topUp)
		}
		wantUses(t, spendOneAllowance(r, g.volunteer.Signer), topUp)
	}
}

func TestARestoredDeviceKeepsToItsOwnGrantThoughAPlantedOneComesFirst(t *testing.T) {
	g := newGroup()
	thief := g.enrol(g.lead, "thief", "coordinator", "a")
	g.enrol(thief, "restored", "volunteer", "a")
	restored := g.enrol(g.coordinator, "restored", "volunteer", "a")
	own := g.last()
	g.add(restored.Next(report("a", "1", 1)))
	wantUses(t, g.replica(t).Do(restored.Signer, report("a", "1", 2)), own)
}

func TestAProposalThatLeavesOutHeadsKeepsTheParentRule(t *testing.T) {
	ops := markedBranches().ops
	isBranch := func(v op.Verified) bool { return v.Op().Author == signer("forker").Key() }
	inRoot := func(v op.Verified) bool { return v.Op().Partition == schema.Root }
	// The marks come first, so the latest heads have the branches and not what exempts those.
	r := ledgertest.New(t, slices.DeleteFunc(slices.Clone(ops), func(v op.Verified) bool { return !inRoot(v) })...)
	r.Add(slices.DeleteFunc(slices.Clone(ops), isBranch)...)
	r.Add(ops...)
	if _, err := r.Propose(signer("once"), r.Now, grant("newcomer", "volunteer", "north")); err != nil {
		t.Error(err)
	}
}
