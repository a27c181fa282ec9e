package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Hindsight judges single operations as a writer did who held only some of a View's barriers. Unlike a past
// view, it needs nothing of the Ledger, and costs only what bears on those operations. It is for one goroutine.
type Hindsight struct {
	view        *View
	revocations map[authority.GrantID][]*act
	byKey       map[op.Key][]Pos // the revocations again
	proofs      map[authority.GrantID][]Pos
	withdrawals map[Pos][]Pos                           // by revocation
	bases       map[authority.GrantID]authority.GrantID // of the grants that have been asked about
	acts        actCache
}

// Hindsight reads every revocation, withdrawal and proof. A failure is left in the log's Err.
func (v View) Hindsight() *Hindsight {
	h := &Hindsight{
		view: &v, revocations: map[authority.GrantID][]*act{}, proofs: map[authority.GrantID][]Pos{},
		withdrawals: map[Pos][]Pos{}, byKey: map[op.Key][]Pos{}, bases: map[authority.GrantID]authority.GrantID{},
	}
	for p, e := range v.source.entries(slices.Values(through(v.controlOps, v.Len))) {
		switch e.Kind {
		case op.KindRevocation:
			revocation := &act{Act: v.source.act(p).Act}
			for _, grant := range revokedBy(revocation) {
				h.revocations[grant] = append(h.revocations[grant], revocation)
			}
			for _, target := range revocation.Revokes {
				h.byKey[target.Key] = append(h.byKey[target.Key], p)
			}
		case op.KindWithdrawal:
			revocation := v.source.act(p).Withdraws
			h.withdrawals[revocation] = append(h.withdrawals[revocation], p)
		case op.KindProof:
			grant := v.source.act(p).Suspends
			h.proofs[grant] = append(h.proofs[grant], p)
		}
	}
	return h
}

// RevocationsOf lists the revocations that name a key's grants, whether or not they stand.
func (h *Hindsight) RevocationsOf(k op.Key) []Pos { return h.byKey[k] }

// CatalogBefore is the catalog of an operation's past.
func (v View) CatalogBefore(p Pos) *schema.Catalog { return v.source.catalogAt(v.source.log.Entry(p)) }

// Under gives the verdicts under the barriers for which holds is true. Marks and standby grants count as they do in the View.
func (h *Hindsight) Under(holds func(barrier Pos) bool) *FormerVerdicts {
	return &FormerVerdicts{h, holds, map[Pos]bool{}}
}

// FormerVerdicts are those under some of the barriers. The methods follow docs/protocol/liveness.md.
type FormerVerdicts struct {
	all    *Hindsight
	holds  func(Pos) bool
	isLive map[Pos]bool
}

// IsLive judges one operation.
func (f *FormerVerdicts) IsLive(p Pos) bool {
	isLive, isKnown := f.isLive[p]
	if !isKnown {
		isLive = !f.isBarred(p) && f.IsUpheld(p)
		f.isLive[p] = isLive
	}
	return isLive
}

// IsUpheld reports whether all an operation's grants uphold it. It is then live, unless a policy change bars it.
func (f *FormerVerdicts) IsUpheld(p Pos) bool {
	o := f.all.view.source.Op(p)
	return !slices.ContainsFunc(o.Uses, func(g authority.GrantID) bool { return !f.upholds(g, o) })
}

func (f *FormerVerdicts) isBarred(p Pos) bool {
	v := f.all.view
	bars := func(change *schemaOp) bool { return v.bars.by[change.number].barred.Has(p) && f.holds(change.pos) }
	return v.barred.Has(p) && slices.ContainsFunc(v.source.schemas.all, bars)
}

func (f *FormerVerdicts) counts(barrier Pos) bool { return f.holds(barrier) && f.IsLive(barrier) }

// standing lists the revocations that name a grant and stand.
func (f *FormerVerdicts) standing(g authority.GrantID) []*act {
	return slices.DeleteFunc(slices.Clone(f.all.revocations[g]), func(r *act) bool {
		return !f.counts(r.Pos) || slices.ContainsFunc(f.all.withdrawals[r.Pos], f.counts)
	})
}

func (h *Hindsight) baseOf(id authority.GrantID) authority.GrantID {
	if _, isKnown := h.bases[id]; !isKnown && HasBases(h.view.source.schemas.latest) {
		g, _ := h.acts.grant(&h.view.source, id)
		h.bases[id] = g.Base
	}
	return h.bases[id]
}

func (f *FormerVerdicts) upholds(g authority.GrantID, o authority.Op) bool {
	if g == authority.Founders {
		return true
	}
	s, isKept := &f.all.view.source, false
	standing := f.standing(g)
	isNamed := len(standing) > 0
	if len(f.all.revocations) > 0 {
		standing = append(standing, f.standing(f.all.baseOf(g))...)
	}
	for _, r := range standing {
		keeps, waits := s.spares(r, o)
		if !keeps && !waits {
			return false
		}
		isKept = isKept || keeps && isNamed
	}
	suspends := func(proof Pos) bool { return s.partitionAt(proof) == s.partitionAt(o.Pos) && f.holds(proof) }
	return f.IsLive(g.Pos()) && (isKept || !slices.ContainsFunc(f.all.proofs[g], suspends))
}

// spares reports whether a revocation keeps an operation, and whether it waits for the operation.
func (s *source) spares(r *act, o authority.Op) (keeps, waits bool) {
	leadsBack := func(tip Pos) bool { return s.Ancestor(tip, o.Seq) == o.Pos }
	keeps = slices.ContainsFunc(r.Revokes, func(t authority.Target) bool { return slices.ContainsFunc(t.Cut, leadsBack) })
	chain := s.log.Entry(o.Pos).Author
	for _, m := range r.Marks {
		if m.Author != s.log.KeyOf(chain) || m.Partition != s.log.PartitionOf(chain) || m.Seq < o.Seq {
			continue
		}
		marked := s.log.Find(m.ID)
		if marked != 0 && marked <= s.length && s.log.Entry(marked).Author == chain && s.Seq(marked) == m.Seq {
			keeps = keeps || leadsBack(marked)
		} else {
			waits = true
		}
	}
	return keeps, waits
}
