package authority

import "iter"

// A revocation cannot name a top-up that its author has not seen. So from rules 3 on, a top-up names its base: an earlier
// grant with the same key and terms. While no revocation of the top-up itself stands, those of its base count as its own,
// but lift no suspension. The two grants have one rank, so a verdict still depends only on verdicts of higher rank.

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

// endingsOf is the standing revocations that count for a grant.
func (s *State) endingsOf(g GrantID) *trie[*ending] {
	if own := s.endings.get(g); own != nil || s.topUps.bases.len() == 0 {
		return own
	}
	return s.endingsOfBase(g)
}

func (s *State) endingsOfBase(g GrantID) *trie[*ending] { return s.endings.get(s.topUps.bases.get(g)) }

// endingsBut is what endingsOf would be without some revocations, though the result may have those.
func (s *State) endingsBut(g GrantID, ignores func(Pos) bool) *trie[*ending] {
	own := s.endings.get(g)
	for e := range own.values {
		if !ignores(e.by) {
			return own
		}
	}
	return s.endingsOfBase(g)
}

// heirsOf lists the top-ups for which a grant's revocations count.
func (s *State) heirsOf(base GrantID) (heirs []GrantID) {
	work := 0
	for id := range s.TopUps(base) {
		if work++; s.endings.get(id) == nil {
			heirs = append(heirs, id)
		}
	}
	s.stopped = s.stopped || work > 0 && s.stop != nil && s.stop(work)
	return heirs
}
