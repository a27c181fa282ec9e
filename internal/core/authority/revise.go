package authority

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Shift says that some of one key's operations may have changed verdict.
type Shift struct {
	Key op.Key

	chains  Chains
	after   Pos      // the earliest of the grants concerned
	whole   bool     // the act that made one of them changed verdict
	endings []ending // these began or ceased to stand
}

// Reaches reports whether the key's operation at p may have changed verdict.
// If not, nor has any before it on its chain.
func (s *Shift) Reaches(p Pos) bool {
	return p > s.after && (s.whole || !keptByAll(s.chains, s.endings, p))
}

// Revise judges the whole tree under b, starting from earlier verdicts on it.
// It returns old itself if there is nothing new to judge. The shifts cover every
// operation whose verdict differs; one that is new since old counts as having
// been judged under old's barriers.
//
// A judge gives final verdicts in whatever order it is asked, so each act is
// visited once, and barriers that undo each other leave no trace.
func (t *Tree) Revise(old *Verdicts, b Barriers) (*Verdicts, []*Shift) {
	if len(t.acts) == len(old.acts) && b == old.under {
		return old, nil
	}
	r := revision{Judge: t.Under(b), old: old, seen: map[*Act]bool{}, shaken: map[*Grant]bool{}, byKey: map[op.Key]*Shift{}}
	for _, a := range t.acts[len(old.acts):] {
		r.visit(a)
	}
	for _, a := range t.barriers[min(b.first, old.under.first):] {
		if b.Has(a) != old.under.Has(a) {
			r.visit(a)
		}
	}
	next := &Verdicts{
		acts: slices.Clip(t.acts), grants: slices.Clip(t.grants), under: b,
		cancelled: old.cancelled.With(r.cancelled.on, r.cancelled.off),
		standing:  old.standing.With(r.standing.on, r.standing.off),
		revoked:   old.revoked.With(r.revoked.on, r.revoked.off),
	}
	next.rehash(old)
	return next, r.shifts
}

// A revision follows changes of verdict down the ranks.
type revision struct {
	Judge
	old    *Verdicts
	seen   map[*Act]bool
	shaken map[*Grant]bool

	cancelled, standing, revoked edits

	shifts []*Shift
	byKey  map[op.Key]*Shift
}

type edits struct{ on, off []Pos }

func (e *edits) set(p Pos, on bool) {
	if on {
		e.on = append(e.on, p)
	} else {
		e.off = append(e.off, p)
	}
}

func (r *revision) visit(a *Act) {
	if r.seen[a] {
		return
	}
	r.seen[a] = true
	if cancelled := !r.actLive(a); cancelled != r.old.cancelled.Has(a.Pos) {
		r.cancelled.set(a.Pos, cancelled)
		for i := range a.Made {
			r.shake(&a.Made[i]).whole = true
		}
	}
	switch a.Kind {
	case op.KindWithdrawal:
		r.visit(a.Withdraws)
	case op.KindRevocation:
		r.visitRevocation(a)
	}
}

func (r *revision) visitRevocation(a *Act) {
	stands := r.Stands(a)
	if stands == r.old.standing.Has(a.Pos) {
		return
	}
	r.standing.set(a.Pos, stands)
	for _, g := range a.Revokes {
		s := r.shake(g)
		i, _ := slices.BinarySearchFunc(g.endings, a, func(e ending, a *Act) int { return e.by.number - a.number })
		s.endings = append(s.endings, g.endings[i])
	}
}

// shake notes that g now allows other operations than it did, and returns the
// shift of its key.
func (r *revision) shake(g *Grant) *Shift {
	s := r.byKey[g.Key]
	if s == nil {
		s = &Shift{Key: g.Key, chains: r.chains, after: g.Act.Pos}
		r.byKey[g.Key], r.shifts = s, append(r.shifts, s)
	}
	if !r.shaken[g] {
		r.shaken[g] = true
		s.after = min(s.after, g.Act.Pos)
		r.weigh(g)
		r.revoked.set(Pos(g.Number), len(g.standing) > 0)
		for _, a := range g.usedBy {
			r.visit(a)
		}
	}
	return s
}
