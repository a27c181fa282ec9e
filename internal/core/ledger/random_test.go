package ledger_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/model"
)

var histories = flag.Int("histories", long.Count(32, 4), "how many random histories to try")

// A trial gives a history to one replica, and compares it with the model at every commit.
type trial struct {
	*testing.T
	*history
	r       *ledgertest.Replica
	held    model.History // what the replica has saved, with the proofs that it has made
	reached *census
	// speculates has the effects of barriers worked out on a copy.
	speculates, isOffered bool

	// What a reader who applies the views' changes believes.
	followed ledger.View
	statuses map[op.ID]authority.Status
}

// A census counts the cases that the trials have reached, so that a generator which has
// gone blind is noticed.
type census struct {
	sync.Mutex
	counts map[string]int
}

func (c *census) when(reached bool, what string) {
	c.Lock()
	defer c.Unlock()
	if reached {
		c.counts[what]++
	}
}

var rareRefusals = []string{"overspends", "five branches", "more than four", "another group", "does not work", "root's depth"}

func TestRandomHistories(t *testing.T) { searchRandomHistories(t, limit.Rules) }

// A database of d1b82ab3 stays under rules 2 until its founders raise them.
func TestRandomHistoriesUnderRules2(t *testing.T) { searchRandomHistories(t, 2) }

func searchRandomHistories(t *testing.T, rules uint32) {
	if testing.Short() {
		*histories = 8
	}
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(reached.counts)
		cases := []string{"a proof made", "a leftover", "a revival", "a waiting operation", "a barred write in a group", "an honest write", "an honest revocation"}
		for _, what := range slices.Concat(cases, rareRefusals) {
			if reached.counts[what] == 0 && *histories >= 32 && !strings.Contains(flag.Lookup("test.run").Value.String(), "/") {
				t.Errorf("no history reached %q", what)
			}
		}
	})
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistoryUnder(rules, seed, 60+int(seed/2%4)*30)
			for _, batch := range []int{2, 6, 20, 1000} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
				tr.actHonestly()
			}
			if len(h.partitions) > 1 {
				compareFollower(t, h, pick(h.rng, h.partitions), reached)
			}
		})
	}
}

func TestVerdictsThatAreWorkedOutOnACopyAgreeWithTheModel(t *testing.T) {
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		if reached.counts["a speculation"] == 0 {
			t.Error("no history reached a speculation")
		}
	})
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 90)
			for _, batch := range []int{2, 8} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, speculates: true, statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
			}
		})
	}
}

// compareFollower gives a replica only the root and one group. It must judge those as the model
// does with every group at hand, whatever marks and parents were faked.
func compareFollower(t *testing.T, h *history, group string, reached *census) {
	isFollowed := func(o *op.Op) bool { return o.Partition == schema.Root || o.Partition == group }
	everything := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, statuses: map[op.ID]authority.Status{}}
	everything.run(h.all, len(h.all))
	follower := trial{T: t, history: h, r: ledgertest.New(t), reached: reached, statuses: map[op.ID]authority.Status{}}
	follower.run(slices.DeleteFunc(shuffled(h.rng, h.all), func(v op.Verified) bool {
		return !isFollowed(v.Op()) || h.refused[v.Op()] != nil
	}), 6)

	cancelled := everything.held.Current().Cancelled
	for _, o := range h.where(isFollowed) {
		if got := follower.r.Cancelled().Has(follower.r.Log().Find(o.ID)); got != cancelled[o.ID] {
			t.Fatalf("a follower of %q takes %v %s to be cancelled: %v", group, o.Body.Kind(), o.ID.Short(), got)
		}
	}
	if follower.r.View().AuthorityHashOf(schema.Root, group) != everything.r.View().AuthorityHashOf(schema.Root, group) {
		t.Fatalf("a follower of %q has another authority hash", group)
	}
}

func (t *trial) run(todo []op.Verified, batch int) {
	for len(todo) > 0 {
		n := min(1+t.rng.IntN(batch), len(todo))
		if t.speculates && !t.isOffered {
			t.speculate(todo)
		}
		if t.rng.IntN(4) == 0 {
			t.stumble(todo)
		}
		if n == 1 {
			t.foresee(todo[0])
		}
		for _, v := range todo[:n] {
			t.offer(v)
		}
		todo = todo[n:]
		t.save()
		t.isOffered = t.isOffered && t.chance(0.7)
		if t.rng.IntN(6) == 0 || len(todo) == 0 {
			t.restart()
			t.isOffered = false
		}
	}
}

// speculate offers the effect of some barriers that are to come. They may come much later, or not be live by then.
func (t *trial) speculate(todo []op.Verified) {
	var next []ledger.Valid
	for _, v := range todo[:min(len(todo), 12)] {
		parents, missing := t.r.Resolve(v.Op())
		if len(missing) > 0 || t.held.Len() == 0 || t.held.Has(v.Op().ID) {
			continue
		}
		isSchema := v.Op().Body.Kind() == op.KindSchema
		if isSchema && len(next) > 0 {
			continue
		}
		if valid, err := t.r.CheckFully(v, parents); err == nil && valid.Revises() && len(next) < 2 {
			next = append(next, valid)
		}
	}
	if _, forecast := t.r.ForeseeWithin(-1, next...); forecast != nil {
		speculation := t.r.Speculate(forecast)
		must(speculation.Run(t.Context()))
		t.r.Offer(speculation)
		t.isOffered = t.chance(0.3)
		t.reached.when(true, "a speculation")
	}
}

func (t *trial) save() {
	revivals, batch := t.r.Revivals(), t.r.Save()
	t.reached.when(t.r.Revivals() != revivals, "a revival")
	for _, a := range batch.Ops {
		if err := t.held.Add(a.Op); err != nil {
			t.Fatal(err)
		}
		t.reached.when(a.Op.Body.Kind() == op.KindProof && t.byID[a.Op.ID] == nil, "a proof made")
	}
	t.compare()
}

// restart starts from a fresh checkpoint, or from whichever was the last.
func (t *trial) restart() {
	if t.chance(0.4) {
		t.r.Restart()
	} else {
		t.r.Crash()
	}
	t.followed, t.statuses = ledger.View{}, map[op.ID]authority.Status{}
	t.compare()
}

// stumble stages some of what is to come, in another order, and fails to save it.
func (t *trial) stumble(todo []op.Verified) {
	for range 30 {
		v := todo[t.rng.IntN(min(len(todo), 15))]
		if _, missing := t.r.Resolve(v.Op()); len(missing) == 0 {
			t.offer(v)
		}
	}
	if t.r.Log().Len() == t.r.View().Len || t.rng.IntN(2) == 0 {
		t.r.Abort()
		return
	}
	t.r.FS.FailAt(1+t.rng.IntN(2), errDisk)
	if _, err := t.r.Commit(0); !errors.Is(err, errDisk) {
		t.Fatalf("Commit on a failing disk: %v", err)
	}
	t.r.FS.SetHook(nil)
	t.compare()
}

var errDisk = errors.New("the disk failed")

func (t *trial) offer(v op.Verified) {
	_, err := t.r.Submit(v)
	refusal := t.refused[v.Op()]
	if refusal == nil && err != nil || refusal != nil && !errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("%v %s: the model says %v, and the ledger %v", v.Op().Body.Kind(), v.Op().ID.Short(), refusal, err)
	}
	for _, reason := range rareRefusals {
		t.reached.when(refusal != nil && strings.Contains(refusal.Error(), reason), reason)
	}
	if t.chance(0.1) {
		t.r.Heads() // This settles what is staged.
	}
}

// foresee holds Wanted and Preview to what the model makes of the history with v.
func (t *trial) foresee(v op.Verified) {
	o := v.Op()
	if t.refused[o] != nil || t.held.Len() == 0 || t.held.Has(o.ID) {
		return
	}
	with := must(model.Of(append(t.held.Ops(), o)))
	after := with.Current()
	leftovers, _ := with.Leftovers()
	mayBeBarred := o.Body.Kind() == op.KindRows && len(after.Catalog.Versions()) > 1
	if got := t.r.Wanted(o); got == leftovers[o.ID] && !(got && mayBeBarred) {
		t.Fatalf("Wanted(%v %s) = %v", o.Body.Kind(), o.ID.Short(), got)
	}
	if kind := o.Body.Kind(); !after.Live[o.ID] || kind != op.KindRevocation && kind != op.KindWithdrawal || o.Partition != schema.Root {
		return
	}
	preview := must(t.r.Reviewer().Preview(o.Body))
	cancelled, revived := bitmap.Diff(t.r.Cancelled(), t.positions(after.Cancelled))
	if !slices.Equal(preview.Cancelled, cancelled) || !slices.Equal(preview.Revived, revived) {
		t.Fatalf("the preview was -%v +%v, and the effect -%v +%v", preview.Cancelled, preview.Revived, cancelled, revived)
	}
}

func (t *trial) positions(ids map[op.ID]bool) bitmap.Set {
	var ps []ledger.Pos
	for id := range ids {
		if p := t.r.Log().Find(id); p != 0 {
			ps = append(ps, p)
		}
	}
	return bitmap.Set{}.With(ps, nil)
}

func (t *trial) wantSet(what string, got, want bitmap.Set) {
	t.Helper()
	if extra, lacking := bitmap.Diff(want, got); len(extra)+len(lacking) > 0 {
		t.Fatalf("wrongly %s: %v; wrongly not: %v", what, extra, lacking)
	}
}

func (t *trial) compare() {
	t.Helper()
	view := t.r.View()
	if view.Len == 0 {
		return
	}
	t.follow(view, t.statuses)
	t.followed = view
	now := t.held.Current()
	t.compareView(view, now, nil, t.statuses)
	_, isDisarmed := t.r.Roster().DisarmedPolicy()
	t.reached.when(isDisarmed, "a disarmed change")
	t.compareHistory(view)
	t.compareMembers(view, now)
	t.compareOne(view, now)

	at, atIDs := t.version()
	from, fromIDs := t.version()
	past := must(must(t.r.PastView(at, from)).View(t.Context()))
	statuses := maps.Clone(t.statuses)
	t.follow(past, statuses)
	t.compareView(past, t.held.View(atIDs, fromIDs), fromIDs, statuses)
}

func (t *trial) compareHistory(view ledger.View) {
	t.Helper()
	leftovers, heads := t.held.Leftovers()
	t.wantSet("left over", view.Leftover, t.positions(leftovers))
	t.reached.when(len(leftovers) > 0, "a leftover")
	if got := t.r.Log().AppendIDs(nil, t.r.Heads()); !slices.Equal(got, heads) {
		t.Fatalf("the heads are %v, not %v", got, heads)
	}
}

func (t *trial) compareMembers(view ledger.View, now *model.View) {
	t.Helper()
	for _, s := range t.signers {
		isHeld := func(g op.GrantRef) bool { return t.holder(g) == s.Key() }
		isMember := slices.ContainsFunc(now.Grants, isHeld)
		if got := t.r.Membership(s.Key()); got.Member != isMember {
			t.Fatalf("Membership(%s) = %+v", s.Key().Short(), got)
		}
		want := slices.ContainsFunc(now.Grants, func(g op.GrantRef) bool { return isHeld(g) && !t.held.IsOverruled(g) })
		t.reached.when(isMember && !want, "an overruled member")
		if got := t.r.Access(s.Key()); got.Member != want {
			t.Fatalf("Access(%s) = %+v", s.Key().Short(), got)
		}
	}
	for g := range view.Grants() {
		spent := map[string]uint64{schema.Root: 0}
		for _, o := range t.held.Ops() {
			if g.Local != authority.Founders && now.Live[o.ID] && slices.Contains(o.Uses, g.Ref) {
				counter := o.Partition
				if t.held.IsMembership(o.ID) {
					counter = schema.EveryScope // No group has this name.
				}
				spent[counter] += t.held.Cost(o.ID)
			}
		}
		if got, want := view.Spent(g.Local), slices.Max(slices.Collect(maps.Values(spent))); got != want {
			t.Fatalf("grant %s has spent %d, not %d", g.Ref.ID().Short(), got, want)
		}
	}
}

func (t *trial) compareOne(view ledger.View, now *model.View) {
	t.Helper()
	p := 1 + ledger.Pos(t.rng.IntN(int(view.Len)))
	o := t.r.Get(p).Op()
	e := t.r.Roster().Explain(p)
	if e.Live != now.Live[o.ID] || !e.Live && !t.held.Has(e.By) || len(e.Chains) != len(o.Uses) {
		t.Fatalf("Explain(%d) = %+v", p, e)
	}
	t.reached.when(e.Waiting, "a waiting operation")
	t.reached.when(o.Partition != schema.Root && strings.Contains(e.Reason, "schema change"), "a barred write in a group")
	if c, err := view.CatalogOf(t.r.Log().Snapshot(), p); err != nil || o.Body.Kind() == op.KindRows && c.Hash() != o.Catalog {
		t.Fatalf("CatalogOf(%d) is wrong: %v", p, err)
	}
}

func (t *trial) follow(view ledger.View, statuses map[op.ID]authority.Status) {
	for g := range view.ChangedGrants(t.followed) {
		statuses[g.Ref.ID()] = g.Status
	}
	for r := range view.ChangedRevocations(t.followed) {
		statuses[r.Op] = r.Status
	}
	maps.DeleteFunc(statuses, func(_ op.ID, s authority.Status) bool { return !s.IsListed() })
}

func (t *trial) version() (heads []ledger.Pos, ids []op.ID) {
	for range t.rng.IntN(4) {
		heads = append(heads, 1+ledger.Pos(t.rng.IntN(int(t.r.View().Len))))
	}
	return heads, t.r.Log().AppendIDs(nil, heads)
}

func (t *trial) compareView(view ledger.View, want *model.View, from []op.ID, followed map[op.ID]authority.Status) {
	t.Helper()
	dead, statuses, judges := map[op.ID]bool{}, map[op.ID]authority.Status{}, t.held.Version(from)
	var sum lthash.Accumulator
	for _, o := range t.held.Ops() {
		if !want.Live[o.ID] {
			dead[o.ID] = true
			continue
		}
		grants, _ := o.Body.(op.Grants)
		for i := range grants {
			statuses[op.GrantRef{Op: o.ID, Index: uint32(i)}.ID()] = authority.Revoked
		}
		if o.Body.Kind() == op.KindRevocation && (len(from) == 0 || judges[o.ID]) {
			statuses[o.ID] = map[bool]authority.Status{false: authority.Live, true: authority.Withdrawn}[want.Lapsed[o.ID]]
		}
	}
	for _, g := range want.Grants {
		statuses[g.ID()] = authority.Live
		sum.Add(g.ID())
	}
	for _, id := range want.Proofs {
		sum.Add(id)
	}
	t.wantSet("cancelled", view.Cancelled, t.positions(dead))
	t.wantSet("lapsed", view.Lapsed.Minus(view.Cancelled), t.positions(want.Lapsed))
	if view.Catalog.Hash() != want.Catalog.Hash() {
		t.Fatal("the view has the wrong catalog")
	}
	if hash := sha256.Sum256(sum.Sum[:]); view.AuthorityHash != hash || view.AuthorityHashOf(schema.Root, "a", "b") != hash {
		t.Fatal("the view has the wrong authority hash")
	}
	listed := map[op.ID]authority.Status{}
	for g := range view.Grants() {
		listed[g.Ref.ID()] = g.Status
	}
	for r := range view.ChangedRevocations(ledger.View{}) {
		listed[r.Op] = r.Status
	}
	if !maps.Equal(listed, statuses) || !maps.Equal(followed, statuses) {
		t.Fatalf("the view lists %v\nits changes give %v\nand it should be %v", listed, followed, statuses)
	}
}

// actHonestly has each key write, and then the founder revoke one. Whatever thieves have done,
// a write is refused only for a good reason, and is live and descends from the history.
func (t *trial) actHonestly() {
	for _, s := range t.signers {
		rows := op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text("a")}, Sets: []op.Set{{Column: 1, Value: op.Int(1)}}}}
		p, err := t.r.Write(s, 1, rows)
		if errors.Is(err, schema.ErrForbidden) && !strings.Contains(err.Error(), "in its past") || errors.Is(err, ledger.ErrAllowanceSpent) {
			continue
		} else if s == t.signers[0] && isOwnFork(err, s) {
			continue // The founder's key has forked under other grants, which no honest build uses.
		} else if err != nil {
			t.Fatalf("an honest device cannot write: %v", err)
		}
		t.save()
		o := t.r.Get(p).Op()
		if heads := t.r.HeadsIn(o.Partition); t.r.Cancelled().Has(p) || !slices.Equal(heads, []ledger.Pos{p}) {
			t.Fatalf("after the honest write %d the heads are %v, and %q", p, heads, t.r.Roster().Explain(p).Reason)
		}
		t.reached.when(true, "an honest write")
	}
	founder, target := t.signers[0], pick(t.rng, t.signers[1:]).Key()
	keep := author.Keep{None: t.chance(0.3)}
	plan, err := t.r.PlanRevocation(founder.Key(), target, keep)
	if errors.Is(err, schema.ErrConstraint) && strings.Contains(err.Error(), "keep_live") {
		// The refusal gives two ways on. The choice draws nothing, so the rest of the history is the same.
		choices := []author.Keep{{Live: true}, {SinceMs: new(t.r.Now)}}
		keep = choices[t.r.Log().Len()%2]
		plan, err = t.r.PlanRevocation(founder.Key(), target, keep)
	}
	if errors.Is(err, schema.ErrForbidden) && strings.Contains(err.Error(), "that has not reached this device") {
		keep.Partial = true // Some of the history's marks never come.
		plan, err = t.r.PlanRevocation(founder.Key(), target, keep)
	}
	if errors.Is(err, ledger.ErrNotFound) {
		return
	}
	for _, body := range must(plan, err).Revocations {
		if _, err := t.r.Write(founder, 1, body); isOwnFork(err, founder) {
			return // The founder's own key has five branches, some under other grants.
		} else if err != nil {
			t.Fatalf("the founder cannot revoke: %v", err)
		}
	}
	t.save()
	if t.r.Access(target).Member {
		t.Fatal("a revoked key is still a member")
	}
	t.reached.when(true, "an honest revocation")
}

// isOwnFork reports whether a write was refused because the writer's own key has five branches.
func isOwnFork(err error, s *op.Signer) bool {
	return err != nil && strings.Contains(err.Error(), "is by key "+s.Key().Short()+", which has more than")
}
