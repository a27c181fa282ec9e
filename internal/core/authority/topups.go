package authority

import (
	"iter"
	"slices"
)

// A revocation cannot name a top-up that its author has not seen. So from rules 3 on, a top-up names its base: an earlier
// grant with the same key and terms. The base's revocations count for the top-up too, but lift no suspension unless
// some revocation names the top-up. The two grants have one rank, so a verdict still depends only on verdicts of higher rank.

// topUps has the grants that are made and have a base.
type topUps struct {
	bases  table[GrantID, GrantID]
	byBase grantLists
}

func (t *topUps) put(g Grant, made bool) {
	if g.Base != 0 {
		t.bases.set(g.ID, when(made, g.Base))
		t.byBase.put(listName(g.Base), g.ID, made)
	}
}

// TopUps yields the live and revoked grants that have a base.
func (s *State) TopUps(base GrantID) iter.Seq[GrantID] {
	return func(yield func(GrantID) bool) {
		first := s.topUps.byBase.first.get(listName(base))
		for id := first; id != 0 && yield(id); {
			id = s.topUps.byBase.next(id, first)
		}
	}
}

// grantEndings is the standing revocations that count for a grant: those that name the grant, and those that name its base.
type grantEndings struct{ own, ofBase *trie[*ending] }

func (s *State) endingsOf(g GrantID) grantEndings {
	if s.topUps.bases.len() == 0 {
		return grantEndings{own: s.endings.get(g)}
	}
	return grantEndings{s.endings.get(g), s.endings.get(s.topUps.bases.get(g))}
}

func (e grantEndings) isEmpty() bool { return e == grantEndings{} }

// values yields the revocations in the log's order.
func (e grantEndings) values(yield func(*ending) bool) { e.own.visitWith(e.ofBase, yield) }

// withTopUps lists the grants for which a grant's revocations count.
func (s *State) withTopUps(base GrantID) []GrantID {
	topUps := slices.Collect(s.TopUps(base))
	s.stopped = s.stopped || len(topUps) > 0 && s.stop != nil && s.stop(len(topUps))
	return append(topUps, base)
}
