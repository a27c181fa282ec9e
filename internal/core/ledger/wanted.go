package ledger

import (
	"cmp"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// The answers in this file decide what to admit, and are never verdicts.
// They take staged grants and proofs into account, and other barriers from the next Commit.

// Wanted reports whether an operation that is not in the log would be live here by its grants,
// or fits a mark. Of its parents it needs only the operations that made those grants.
func (l *Ledger) Wanted(o *op.Op) bool {
	if _, isGenesis := o.Body.(op.Genesis); isGenesis {
		return l.DB() == op.ID{} || l.DB() == o.ID
	}
	if o.DB != l.DB() || l.log.Len() == 0 || l.source.schemas.checkSealAhead(o) != nil {
		return false
	}
	if l.isMarked(o) {
		return true
	}
	if proof, isProof := o.Body.(op.Proof); isProof {
		g, made := l.madeGrant(proof.Grant)
		return made && g.ID != authority.Founders && g.Key == o.Evidence[0].Author
	}
	for _, ref := range o.Uses {
		g, made := l.madeGrant(ref)
		isOwn := g.ID == authority.Founders || g.Key == o.Author
		if !made || !isOwn || !l.authority.WouldAllow(g.ID, o.Partition, o.Seq) {
			return false
		}
	}
	return true
}

// isMarked reports whether an operation fits a mark of a standing revocation or of a schema change.
func (l *Ledger) isMarked(o *op.Op) bool {
	if o.Partition == schema.Root {
		return false
	}
	_, marked := l.authority.Mark(o.Mark())
	return marked
}

// HasMarkOf reports whether an operation fits a mark of any barrier in the log, live or not.
func (l *Ledger) HasMarkOf(o *op.Op) bool {
	return o.Partition != schema.Root && slices.ContainsFunc(l.marking, func(barrier Pos) bool {
		_, fits := slices.BinarySearchFunc(l.source.act(barrier).Marks, o.Mark(), op.Mark.Compare)
		return fits
	})
}

// LacksMarked reports whether a barrier in the log, live or not, has a mark on a chain, of an operation that the log lacks.
func (l *Ledger) LacksMarked(k op.Key, partition string) bool {
	isLacked := func(m op.Mark) bool { return m.Author == k && m.Partition == partition && l.find(m.ID) == 0 }
	return slices.ContainsFunc(l.marking, func(barrier Pos) bool { return slices.ContainsFunc(l.source.act(barrier).Marks, isLacked) })
}

// CanRevoke reports whether one of some grants, live or not, is a key's, and is for a role above another.
func (r Roster) CanRevoke(k op.Key, uses []op.GrantRef) bool {
	return slices.ContainsFunc(uses, func(ref op.GrantRef) bool {
		g, made := r.l.grantByRef(ref)
		return made && g.Key == k && canGrant(r.l.catalog(), g.Role)
	})
}

// madeGrant finds a grant whose operation is live, without reading the log.
func (l *Ledger) madeGrant(ref op.GrantRef) (authority.Grant, bool) {
	last := &l.lastUsed
	if changes := l.authority.Changes(); last.ref != ref || last.changes != changes {
		last.ref, last.changes, last.grant = ref, changes, foundersGrant
		if id := authority.GrantAt(l.authority.Maker(ref.Op), int(ref.Index)); id != authority.Founders {
			last.grant, _ = l.authority.Grant(id)
		}
	}
	return last.grant, last.grant.ID != 0
}

// A usedGrant is an answer of madeGrant, which is asked three times in a row about each operation's grant.
type usedGrant struct {
	ref     op.GrantRef
	changes uint64          // the authority's count of them; the answer holds while that is the same
	grant   authority.Grant // zero if it is not made
}

func atMost[T any](n int, all iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		left := n
		for item := range all {
			left--
			if !yield(item) || left == 0 {
				return
			}
		}
	}
}

func (l *Ledger) isFounder(k op.Key) bool {
	return l.source.schemas.founders().Has(k)
}

// GrantsBy lists the saved grants that a key has made, cancelled ones included.
func (r Roster) GrantsBy(k op.Key) (grants []Grant) {
	l := r.l
	for chain := range oplog.Author(l.log.Authors()) {
		if l.log.KeyOf(chain) != k {
			continue
		}
		for o := range l.walkBack(l.log.Tips(chain)) {
			if o.Kind != op.KindGrants || o.Pos > l.view.Len {
				continue
			}
			maker := l.source.act(o.Pos)
			for _, g := range maker.Makes {
				grants = append(grants, l.view.describeGrant(g, maker))
			}
		}
	}
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.Local, b.Local) })
	return grants
}

// madeUnder is the first grant used to make g that covers its scope. The founders' has none.
func (r Roster) madeUnder(g authority.Grant) (first authority.Grant, ok bool) {
	l := r.l
	for _, id := range slices.Sorted(slices.Values(l.source.Op(g.ID.Pos()).Uses)) {
		if above, ok := l.grant(id); ok && l.catalog().Covers(above.Scope, g.Scope) {
			return above, true
		}
	}
	return authority.Grant{}, false
}

// Makers is the operation that made a grant, and those that made the grants on which it rests, ascending.
func (r Roster) Makers(grant authority.GrantID) []Pos {
	var chain []Pos
	var add func(authority.GrantID)
	add = func(g authority.GrantID) {
		if g != authority.Founders && !slices.Contains(chain, g.Pos()) {
			chain = append(chain, g.Pos())
			for _, above := range r.l.source.Op(g.Pos()).Uses {
				add(above)
			}
		}
	}
	add(grant)
	slices.Sort(chain)
	return chain
}
