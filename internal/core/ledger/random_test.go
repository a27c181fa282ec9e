package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var histories = flag.Int("histories", 24, "how many random histories to try")

// A history is random operations, most of them valid, by authors who fork and
// who see only part of what the others did.
type history struct {
	*oracle
	rng     *rand.Rand
	signers map[op.Key]*op.Signer
	keys    []op.Key
	all     []op.Verified // the invalid ones too, which have no children
	valid   []op.Verified
	grants  []op.GrantRef
}

func pick[T any](rng *rand.Rand, s []T) T { return s[rng.IntN(len(s))] }

// recent favours the end of s.
func recent[T any](rng *rand.Rand, s []T) T {
	return s[len(s)-1-min(int(rng.ExpFloat64()*3), len(s)-1)]
}

func newHistory(seed uint64, size int) *history {
	founder := ledgertest.Signer(0)
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	h := &history{oracle: newOracle(genesis.Op()), rng: rand.New(rand.NewPCG(seed, 0)), signers: map[op.Key]*op.Signer{}}
	for i := range 4 + h.rng.IntN(6) {
		s := ledgertest.Signer(i)
		h.signers[s.Key()], h.keys = s, append(h.keys, s.Key())
	}
	h.all, h.valid, h.grants = []op.Verified{genesis}, []op.Verified{genesis}, []op.GrantRef{{Op: h.db}}
	for len(h.valid) < size {
		v := h.draw()
		if o := v.Op(); h.nodes[o.ID] != nil {
			continue
		} else if h.add(o) {
			h.all, h.valid = append(h.all, v), append(h.valid, v)
			grants, _ := o.Body.(op.Grants)
			for i := range grants {
				h.grants = append(h.grants, ledgertest.Ref(v, i))
			}
		} else if h.rng.IntN(4) == 0 {
			h.all = append(h.all, v)
		}
	}
	return h
}

func (h *history) holder(g op.GrantRef) op.Key {
	if g.Op == h.db {
		return h.keys[0]
	}
	key, _, _ := h.grant(g)
	return key
}

func (h *history) where(test func(*op.Op) bool) (ids []op.ID) {
	for _, v := range h.valid {
		if test(v.Op()) {
			ids = append(ids, v.Op().ID)
		}
	}
	return ids
}

func (h *history) by(k op.Key) []op.ID {
	return h.where(func(o *op.Op) bool { return o.Author == k })
}

func (h *history) draw() op.Verified {
	rng := h.rng
	use := pick(rng, h.grants)
	if rng.IntN(8) == 0 {
		use = h.grants[0]
	}
	author := h.holder(use)
	d := op.Draft{DB: h.db, Seq: 1, Time: rng.Int64N(1000), Uses: []op.GrantRef{use}}
	for range 3 {
		if g := pick(rng, h.grants); rng.IntN(3) == 0 && h.holder(g) == author || rng.IntN(200) == 0 {
			d.Uses = append(d.Uses, g)
		}
	}
	if own := h.by(author); len(own) > 0 && rng.IntN(12) > 0 {
		if d.Prev = own[len(own)-1]; rng.IntN(4) == 0 {
			d.Prev = recent(rng, own)
		}
		d.Seq = h.nodes[d.Prev].Seq + 1
	}
	if rng.IntN(50) == 0 {
		d.Prev, d.Seq = pick(rng, h.valid).Op().ID, 2+rng.Uint32N(3)
	}
	for range rng.IntN(3) {
		d.Parents = append(d.Parents, recent(rng, h.valid).Op().ID)
	}
	d.Body = h.body(use.Op == h.db)
	v, err := ledgertest.Sign(h.signers[author], d)
	if err != nil {
		panic(err)
	}
	return v
}

func (h *history) body(founder bool) op.Body {
	rng := h.rng
	scopes := []string{"a", "a", "a", "b", "*"}
	revocations := h.where(func(o *op.Op) bool { return o.Body.Kind() == op.KindRevocation })
	switch n := rng.IntN(100); {
	case n < 20 && founder || n < 1:
		return op.Schema{Text: pick(rng, []string{
			tighten(100), tighten(300), tighten(500),
			"CREATE ROLE helper GRANTED BY volunteer ALLOWANCE 1 MB;", "CREATE ROLE helper GRANTED BY lead;",
			"ALTER TABLE shelters ADD COLUMN pets INTEGER DEFAULT 0;", "DROP POLICY manage ON shelters;",
		})}
	case n < 28:
		var grants op.Grants
		for range 1 + rng.IntN(2) {
			role := pick(rng, []string{"steward", "lead", "lead", "coordinator", "coordinator", "volunteer", "volunteer", "helper", "founder"})
			grants = append(grants, op.Grant{Key: pick(rng, h.keys), Role: role, Scope: pick(rng, scopes)})
		}
		return grants
	case n < 55:
		var r op.Revocation
		for range 1 + rng.IntN(5)/4 {
			g := pick(rng, h.grants)
			r.Grants = append(r.Grants, g)
			for own, i := h.by(h.holder(g)), rng.IntN(3); i > 0 && len(own) > 0; i-- {
				r.Cut = append(r.Cut, recent(rng, own))
			}
		}
		if rng.IntN(30) == 0 {
			r.Cut = append(r.Cut, pick(rng, h.valid).Op().ID)
		}
		return r
	case n < 68 && len(revocations) > 0:
		return op.Withdrawal{Revocation: pick(rng, revocations)}
	case n < 69:
		return op.Withdrawal{Revocation: pick(rng, h.valid).Op().ID}
	case n < 73:
		return op.Merge{}
	case n < 78:
		return ledgertest.Shelter(pick(rng, scopes), "s")
	}
	return ledgertest.Report(pick(rng, scopes), "s", rng.Int64N(600))
}

func tighten(most int) string {
	return fmt.Sprintf(`CREATE OR REPLACE POLICY report ON shelters FOR UPDATE OF occupancy, note
		USING (has_role('volunteer', org)) WITH CHECK (occupancy BETWEEN -%d AND %d);`, most, most)
}

// shuffled returns ops in a random causal order. They must be in one already.
func shuffled(rng *rand.Rand, ops []op.Verified) []op.Verified {
	var order []op.Verified
	done, left := set{}, slices.Clone(ops)
	for len(left) > 0 {
		i := rng.IntN(len(left))
		if !slices.ContainsFunc(left[i].Op().Parents, func(id op.ID) bool { return !done[id] }) {
			done[left[i].Op().ID], order = true, append(order, left[i])
			left = slices.Delete(left, i, i+1)
		}
	}
	return order
}

// A trial gives a history to one replica, and compares it with the oracle at every commit.
type trial struct {
	*testing.T
	*history
	r *ledgertest.Replica

	// What a reader who applies View.Changes believes.
	followed ledger.View
	statuses map[op.ID]authority.Status
}

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 40+int(seed%4)*30)
			hashes := map[[32]byte]bool{}
			for _, batch := range []int{2, 6, 20, 1000} {
				tr := trial{T: t, history: h, r: ledgertest.New(t), statuses: map[op.ID]authority.Status{}}
				tr.run(shuffled(h.rng, h.all), batch)
				hashes[tr.r.View().AuthorityHash] = true
			}
			if len(hashes) != 1 {
				t.Fatal("the authority hash depends on the order of arrival")
			}
		})
	}
}

func (t *trial) run(todo []op.Verified, batch int) {
	for len(todo) > 0 {
		n := min(1+t.rng.IntN(batch), len(todo))
		t.r.NoteOnly(pick(t.rng, []int{1, 1000}))
		if t.rng.IntN(4) == 0 {
			t.stumble(todo)
		}
		for _, v := range todo[:n] {
			t.offer(v)
		}
		todo = todo[n:]
		for _, a := range t.r.Save().Ops {
			if a.Op.ID != t.db && a.Catalog.Hash() != t.nodes[a.Op.ID].catalog.Hash() {
				t.Fatalf("%s was applied with the wrong catalog", a.Op.ID.Short())
			}
		}
		t.compare()
		if t.rng.IntN(6) == 0 || len(todo) == 0 {
			hash := t.r.View().AuthorityHash
			t.r.Crash()
			t.followed, t.statuses = ledger.View{}, map[op.ID]authority.Status{}
			if t.compare(); t.r.View().AuthorityHash != hash {
				t.Fatal("a restart changed the authority hash")
			}
		}
	}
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
	o := v.Op()
	var preview ledger.Effect
	kind := o.Body.Kind()
	previewed := t.nodes[o.ID] != nil && t.r.Pos(v) == 0 && (kind == op.KindRevocation || kind == op.KindWithdrawal)
	if previewed {
		var err error
		if preview, err = t.r.Preview(o.Body); err != nil {
			t.Fatal(err)
		}
	}
	before := t.held()
	_, err := t.r.Submit(v)
	if valid := t.nodes[o.ID] != nil; valid && err != nil || !valid && !errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("%v %s: valid is %v, but Check said %v", kind, o.ID.Short(), valid, err)
	}
	if err != nil {
		return
	}
	now := t.under(t.held())
	if got, want := t.r.Live(o), now.entitled(t.nodes[o.ID]); got != want {
		t.Fatalf("Live(%s) = %v", o.ID.Short(), got)
	}
	if previewed && now.live(o.ID) {
		cancelled, revived := bitmap.Diff(t.dead(t.under(before), t.held()), t.dead(now, t.held()))
		if !slices.Equal(preview.Cancelled, cancelled) || !slices.Equal(preview.Revived, revived) {
			t.Fatalf("the preview was -%v +%v, and the effect -%v +%v", preview.Cancelled, preview.Revived, cancelled, revived)
		}
	}
}

func (t *trial) held() set {
	s := set{}
	for p := range t.r.Log().Len() {
		s[t.r.Log().ID(p+1)] = true
	}
	return s
}

// dead is the positions of the operations that are outside at, or not live.
func (t *trial) dead(c court, at set) bitmap.Set {
	var dead []ledger.Pos
	for p := ledger.Pos(1); p <= t.r.Log().Len(); p++ {
		if id := t.r.Log().ID(p); !at[id] || !c.live(id) {
			dead = append(dead, p)
		}
	}
	return bitmap.Set{}.With(dead, nil)
}

func (t *trial) compare() {
	t.Helper()
	view, held := t.r.View(), t.held()
	if view.Len == 0 {
		return
	}
	t.follow(view, t.statuses)
	t.followed = view
	t.compareView(view, held, held, t.statuses)

	now, p := t.under(held), 1+ledger.Pos(t.rng.IntN(int(view.Len)))
	n := t.nodes[t.r.Log().ID(p)]
	if e := t.r.Explain(p); e.Live != now.live(n.ID) || !e.Live && !held[e.By] || len(e.Chains) != len(n.Uses) {
		t.Fatalf("Explain(%d) = %+v", p, e)
	}
	if c, err := view.CatalogOf(t.r.Log().Snapshot(), p); err != nil || n.Body.Kind() == op.KindRows && c.Hash() != n.catalog.Hash() {
		t.Fatalf("CatalogOf(%d) is wrong: %v", p, err)
	}
	for _, k := range t.keys {
		want := slices.ContainsFunc(t.grants, func(g op.GrantRef) bool {
			return held[g.Op] && t.holder(g) == k && now.grantStatus(g) == authority.Live
		})
		if got := t.r.Access(k); got.Member != want {
			t.Fatalf("Access(%s) = %+v", k.Short(), got)
		}
	}

	at, atSet := t.version()
	from, fromSet := t.version()
	past, err := t.r.PastView(at, from)
	if err != nil {
		t.Fatal(err)
	}
	if view, err = past.View(t.Context()); err != nil {
		t.Fatal(err)
	}
	statuses := maps.Clone(t.statuses)
	t.follow(view, statuses)
	t.compareView(view, atSet, fromSet, statuses)
}

func (t *trial) follow(view ledger.View, statuses map[op.ID]authority.Status) {
	grants, revocations := view.Changes(t.followed)
	for _, g := range grants {
		statuses[g.Ref.ID()] = g.Status
	}
	for _, r := range revocations {
		statuses[r.Op] = r.Status
	}
}

func (t *trial) version() (heads []ledger.Pos, all set) {
	var ids []op.ID
	for range t.rng.IntN(4) {
		p := 1 + ledger.Pos(t.rng.IntN(int(t.r.View().Len)))
		heads, ids = append(heads, p), append(ids, t.r.Log().ID(p))
	}
	if len(heads) == 0 {
		return nil, t.held()
	}
	return heads, t.closure(ids)
}

func (t *trial) compareView(view ledger.View, at, from set, followed map[op.ID]authority.Status) {
	t.Helper()
	c := t.under(from)
	if extra, lacking := bitmap.Diff(t.dead(c, at), view.Cancelled); len(extra)+len(lacking) > 0 {
		t.Fatalf("wrongly cancelled: %v; wrongly live: %v", extra, lacking)
	}
	if view.Catalog.Hash() != t.catalog(at).Hash() {
		t.Fatal("the view has the wrong catalog")
	}
	check := func(made, name op.ID, got, want authority.Status) {
		if !at[made] {
			want = authority.Absent
		}
		if got != want || followed[name] != want {
			t.Fatalf("%s is %s, and %s by the changes; want %s", name.Short(), got, followed[name], want)
		}
	}
	for g := range view.Grants() {
		check(g.Ref.Op, g.Ref.ID(), g.Status, c.grantStatus(g.Ref))
	}
	for r := range view.Revocations() {
		check(r.Op, r.Op, r.Status, c.revocationStatus(r.Op))
	}
}
