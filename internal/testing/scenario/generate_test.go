package scenario

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A generator writes a random history. It knows only roughly what is valid: it
// guesses, and the model sorts the guesses.
type generator struct {
	rng      *rand.Rand
	history  model.History
	actors   []*actor
	founders []*actor // the first few actors
	quorum   int
	clock    int64
	gossip   float64 // the chance that a writer first hears from another
	mix      []kind  // what to write, with repeats
	// isCrowded says that every actor has its grants from the start, and that most changes are to keys that have been written.
	isCrowded bool

	ops     []op.Verified    // valid or not, in a causal order
	refused map[*op.Op]error // the model's verdicts
	byID    map[op.ID]*op.Op
	twins   int
}

// A kind guesses a body, or returns nil.
type kind func(*turn) op.Body

type actor struct {
	*op.Signer
	heads []op.ID
	wrote []*op.Op
	skew  int64
}

func signerOf(name string) *op.Signer { return op.NewSigner(sha256.Sum256([]byte(name))) }

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (g *generator) chance(p float64) bool { return g.rng.Float64() < p }

func newGenerator(rng *rand.Rand) *generator {
	g := &generator{rng: rng, clock: 1000, gossip: pick(rng, 0.15, 0.4, 0.8), refused: map[*op.Op]error{}, byID: map[op.ID]*op.Op{}}
	for i := range 5 + rng.IntN(4) {
		g.actors = append(g.actors, &actor{Signer: signerOf(fmt.Sprint("actor ", i)), skew: pick[int64](rng, 0, 0, 0, 3, -900, 1e12)})
	}
	return g
}

func generate(rng *rand.Rand, rules uint32, schemaText string, size int) *generator {
	g := newGenerator(rng)
	// Each history leans its own way, which reaches more corners than one even mix.
	g.mix = slices.Concat(
		slices.Repeat([]kind{(*turn).rows}, pick(rng, 6, 12)),
		slices.Repeat([]kind{(*turn).grant, (*turn).revocation}, pick(rng, 1, 2, 5)),
		slices.Repeat([]kind{(*turn).withdrawal}, pick(rng, 1, 3)),
		slices.Repeat([]kind{(*turn).migration}, pick(rng, 0, 3, 10)),
		[]kind{(*turn).merge})
	g.founders = g.actors[:pick(rng, 1, 2, 3)]
	g.quorum = 1 + rng.IntN(len(g.founders))
	g.found(op.Genesis{Rules: rules, Threshold: g.quorum, Schema: schemaText})
	for g.history.Len() < size {
		g.step()
	}
	return g
}

// found gives a genesis its founders, and has every actor hear of it.
func (g *generator) found(genesis op.Genesis) {
	for _, f := range g.founders {
		genesis.Founders = append(genesis.Founders, f.Key())
	}
	genesis.Schema = ledgertest.SchemaUnder(genesis.Rules, genesis.Schema)
	slices.SortFunc(genesis.Founders, op.Key.Compare)
	g.try(g.actors[0], must(ledgertest.Sign(g.actors[0].Signer, op.Draft{Seq: 1, Body: genesis})), true)
	for _, a := range g.actors {
		a.heads = []op.ID{g.db()}
	}
}

func (g *generator) db() op.ID { return g.ops[0].Op().ID }

// A turn is one actor about to write, and what it admits to having seen.
type turn struct {
	*generator
	*actor
	past    []*op.Op
	catalog *schema.Catalog
	grants  []op.GrantRef // all in its past
	usable  []op.GrantRef // its own, and live in its past
	// isPurging says that the body is of adjustments, and has its anchors.
	isPurging bool
}

func (g *generator) step() {
	a := pick(g.rng, g.actors...)
	for range 2 {
		if g.chance(g.gossip) {
			a.heads = slices.Concat(a.heads, pick(g.rng, g.actors...).heads)
		}
	}
	if len(a.wrote) > 0 && g.chance(0.08) { // it forgets, or pretends to
		a.heads = []op.ID{pick(g.rng, a.wrote...).ID}
	}
	g.clock += pick[int64](g.rng, 0, 0, 1, 2)
	t := g.newTurn(a)
	kind := pick(g.rng, g.mix...)
	if g.history.Len() < 10 && !g.isCrowded {
		kind = (*turn).grant
	}
	for attempt := range 12 {
		// Every invalid guess that is kept costs a check in each order, so most are dropped.
		if v, ok := t.sign(kind(t)); ok && g.try(a, v, attempt == 0 && g.chance(0.4)) {
			t.twin(v.Op())
			return
		} else if len(t.usable) == 0 {
			return
		}
	}
}

func (g *generator) newTurn(a *actor) *turn {
	slices.SortFunc(a.heads, op.ID.Compare)
	a.heads = slices.Compact(a.heads)
	view, seen := g.history.View(a.heads, a.heads), g.history.Version(a.heads)
	t := &turn{generator: g, actor: a, catalog: view.Catalog}
	for _, o := range g.history.Ops() {
		if !seen[o.ID] {
			continue
		}
		t.past = append(t.past, o)
		grants, _ := o.Body.(op.Grants)
		for i, grant := range grants {
			ref := op.GrantRef{Op: o.ID, Index: uint32(i)}
			t.grants = append(t.grants, ref)
			if grant.Key == a.Key() && slices.Contains(view.Grants, ref) {
				t.usable = append(t.usable, ref)
			}
		}
	}
	if slices.Contains(g.founders, a) {
		t.usable = append(t.usable, op.GrantRef{Op: g.db()})
	}
	return t
}

// try adds v to the history and reports true if it is valid.
func (g *generator) try(a *actor, v op.Verified, keepInvalid bool) bool {
	o := v.Op()
	if g.byID[o.ID] != nil {
		return false
	}
	if err := g.history.Add(o); err != nil {
		if !errors.Is(err, model.ErrInvalid) {
			panic(err)
		}
		if keepInvalid {
			g.ops, g.byID[o.ID], g.refused[o] = append(g.ops, v), o, err
		}
		return false
	}
	g.ops, g.byID[o.ID] = append(g.ops, v), o
	a.wrote, a.heads = append(a.wrote, o), []op.ID{o.ID}
	if g.chance(0.05) { // a relay adds a co-signature, which keeps the id
		if spoilt, err := signerOf("stranger").Cosign(v); err == nil {
			g.ops, g.refused[spoilt.Op()] = append(g.ops, spoilt), g.history.Add(spoilt.Op())
		}
	}
	return true
}

// sign wraps a body in an operation, now and then with a flaw. It reports false
// if there is no body, or the result is not even well formed.
func (t *turn) sign(body op.Body) (op.Verified, bool) {
	if body == nil {
		return op.Verified{}, false
	}
	d := op.Draft{DB: t.db(), Seq: 1, Parents: t.heads, Time: t.time(), Uses: t.uses(), Body: body}
	for _, o := range t.past {
		if o.Author == t.Key() && (o.Seq >= d.Seq || t.chance(0.1)) {
			d.Seq, d.Prev = o.Seq+1, o.ID
		}
	}
	switch t.rng.IntN(80) {
	case 0:
		d.Seq, d.Prev = 1, op.ID{} // valid: a fork at the start
	case 1:
		d.Seq *= d.Seq
	case 2:
		other := pick(t.rng, t.past...)
		d.Seq, d.Prev = other.Seq+1, other.ID
	case 3:
		d.DB = op.ID{1}
	}
	if t.isPurging {
		d.Time = op.AdjustmentTime
	} else if rows, ok := body.(op.Rows); ok {
		for i := range rows {
			rows[i].Lift = min(pick[int64](t.rng, 0, 0, 0, 0, 0, 0, 1, 2, 900), math.MaxInt64-d.Time)
			rows[i].Anchors = t.anchors(rows[i])
		}
	}
	d = ledgertest.Place(d)
	switch t.rng.IntN(160) {
	case 0:
		d.Depth += pick[uint32](t.rng, 1, math.MaxUint32)
	case 1:
		d.Catalog = pick(t.rng, t.past...).Catalog
	case 2:
		d.Partition = "a"
	}
	v, err := t.Sign(d)
	if err != nil {
		return v, false
	}
	ledgertest.Know(v.Op())
	if slices.Contains(d.Uses, op.GrantRef{Op: t.db()}) || t.chance(0.02) {
		for _, i := range t.rng.Perm(len(t.founders))[:t.quorum] {
			if signed, err := t.founders[i].Cosign(v); err == nil && t.chance(0.85) {
				v = signed
			}
		}
	}
	return v, true
}

// anchors names some writes, mostly to rows with the change's key, and sometimes wrongly.
func (t *turn) anchors(c op.Change) (anchors []op.Anchor) {
	for _, o := range t.past {
		rows, _ := o.Body.(op.Rows)
		for _, other := range rows {
			if len(anchors) < 3 && slices.Equal(other.Key, c.Key) && t.rng.IntN(8) == 0 {
				time := o.Time + other.Lift
				anchor := op.Anchor{Time: time, Op: o.ID, To: pick(t.rng, time, max(time, t.clock+500), math.MaxInt64)}
				anchor.Op[0] ^= pick[byte](t.rng, 0, 0, 0, 0, 1)
				if t.catalog.HasLives() && t.chance(0.5) {
					anchor = op.AnchorOn(op.OriginOf(o.Author, o.ID, o.Depth).Author, anchor.To)
				}
				anchors = append(anchors, anchor)
			}
		}
	}
	return anchors
}

func (t *turn) time() int64 {
	if t.chance(0.03) {
		return pick[int64](t.rng, 0, math.MaxInt64)
	}
	return t.clock + t.skew
}

func (t *turn) uses() (uses []op.GrantRef) {
	for range pick(t.rng, 1, 1, 1, 2) {
		ref := op.GrantRef{Op: pick(t.rng, t.past...).ID, Index: uint32(t.rng.IntN(2))}
		own := slices.DeleteFunc(slices.Clone(t.grants), func(ref op.GrantRef) bool { return t.grantee(ref) != t.Key() })
		if len(t.usable) > 0 && t.chance(0.9) {
			ref = pick(t.rng, t.usable...)
		} else if len(own) > 0 && t.chance(0.7) {
			ref = pick(t.rng, own...)
		}
		if !slices.Contains(uses, ref) {
			uses = append(uses, ref)
		}
	}
	return uses
}

func (g *generator) grantee(ref op.GrantRef) op.Key {
	return g.byID[ref.Op].Body.(op.Grants)[ref.Index].Key
}

func (t *turn) merge() op.Body { return op.Merge{} }

func (t *turn) role() string { return pick(t.rng, t.catalog.Roles[1:]...).Name }

func (t *turn) grant() op.Body {
	var grants op.Grants
	for range pick(t.rng, 1, 1, 2, 3) {
		g := op.Grant{Key: pick(t.rng, t.actors[1:]...).Key(), Role: t.role(), Scope: pick(t.rng, "*", "*", "a", "a", "b")}
		switch t.rng.IntN(60) {
		case 0:
			g.Role = pick(t.rng, "founder", "nobody", "extra")
		case 1:
			g.Key = op.Key{1} // a point of small order
		}
		grants = append(grants, g)
	}
	return grants
}

func (t *turn) revocation() op.Body {
	if len(t.grants) == 0 {
		return nil
	}
	var r op.Revocation
	for range pick(t.rng, 1, 1, 2) {
		// A grant that has been used is the more interesting to end.
		ref := pick(t.rng, t.grants...)
		if used := pick(t.rng, t.history.Ops()...).Uses; len(used) > 0 && slices.Contains(t.grants, used[0]) {
			ref = used[0]
		}
		if !slices.Contains(r.Grants, ref) {
			r.Grants = append(r.Grants, ref)
		}
		theirs := slices.DeleteFunc(slices.Clone(t.past), func(o *op.Op) bool { return o.Author != t.grantee(ref) })
		if len(theirs) == 0 || t.chance(0.1) {
			theirs = t.past
		}
		for range pick(t.rng, 0, 1, 1, 2) {
			if id := pick(t.rng, theirs...).ID; !slices.Contains(r.Cut, id) {
				r.Cut = append(r.Cut, id)
			}
		}
	}
	return r
}

func (t *turn) withdrawal() op.Body {
	targets := slices.DeleteFunc(slices.Clone(t.past), func(o *op.Op) bool { return o.Body.Kind() != op.KindRevocation })
	if len(targets) == 0 || t.chance(0.05) {
		targets = t.past
	}
	return op.Withdrawal{Revocation: pick(t.rng, targets...).ID}
}

// twin sometimes writes other values to o's rows, at the same time and depth, so
// that only the ids decide between them. Chance alone hardly ever does.
func (t *turn) twin(o *op.Op) {
	rows, ok := o.Body.(op.Rows)
	if !ok || !t.chance(0.15) {
		return
	}
	d, others := o.Draft, make(op.Rows, len(rows))
	for i, c := range rows {
		others[i] = t.changeOf(t.catalog.Tables[c.Table])
		others[i].Key, others[i].Lift, others[i].Anchors = c.Key, c.Lift, c.Anchors
	}
	d.Body = others
	if t.try(t.actor, must(ledgertest.Sign(t.Signer, d)), false) {
		t.heads = append(t.heads, o.ID)
		t.twins++
	}
}
