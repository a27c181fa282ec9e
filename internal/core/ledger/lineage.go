package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An operation's lineage is the operation that made its first grant, and that one's lineage. It ends
// before any operation that uses the founders' grant. The parent rule holds a parent's lineage to
// the same test as the parent, since a key could otherwise bring in each of its branches behind a puppet.
//
// Someone who was enrolled within a cut is no puppet. A writer shows that by naming the revocation
// as a parent too, so that the usual case needs no search of the past. Such a parent is a keeper.

// cachedOp is source.Op. It remembers the operations that can be in a lineage or be keepers, since
// they are asked about for every write that follows, and their records may be large.
func (l *Ledger) cachedOp(p Pos) authority.Op {
	o, known := l.cachedOps[p]
	if known {
		return o
	}
	o = l.source.Op(p)
	if mayBeKept(o.Kind) {
		if l.cachedOps == nil || len(l.cachedOps) >= limit.CachedLineages {
			l.cachedOps = map[Pos]authority.Op{}
		}
		l.cachedOps[p] = o
	}
	return o
}

// flaggedFrom is those of an operation that makes grants, and of its lineage, whose chains are flagged.
func (l *Ledger) flaggedFrom(maker Pos) (flagged []Pos) {
	for o := l.cachedOp(maker); usesOnlyRoles(o.Uses); o = l.cachedOp(o.Uses[0].Pos()) {
		if l.forks.isFlagged(oplog.Author(o.Chain)) {
			flagged = append(flagged, o.Pos)
		}
	}
	return flagged
}

// usesOnlyRoles reports whether an operation uses some grants, none of which is the founders'.
func usesOnlyRoles(uses []authority.GrantID) bool {
	return len(uses) > 0 && !slices.Contains(uses, authority.Founders)
}

// flaggedLineage is the flagged part of the lineage of an operation that uses some grants.
func (l *Ledger) flaggedLineage(uses []authority.GrantID) []Pos {
	if l.forks.flagged.Len() == 0 || !usesOnlyRoles(uses) {
		return nil
	}
	return l.flaggedFrom(uses[0].Pos())
}

// flaggedLineageAt is flaggedLineage for the operation at p. A proof's lineage begins with its parent.
func (l *Ledger) flaggedLineageAt(p Pos) []Pos {
	if l.forks.flagged.Len() == 0 {
		return nil
	}
	o := l.cachedOp(p)
	if o.Kind == op.KindProof {
		return l.flaggedFrom(l.source.act(p).Suspends.Pos())
	}
	return l.flaggedLineage(o.Uses)
}

// suspectsAt is what the parent rule may hold against a parent at p: itself, if its chain
// is flagged, and the flagged part of its lineage.
func (l *Ledger) suspectsAt(p Pos) []Pos {
	suspects := l.flaggedLineageAt(p)
	if l.isFlaggedAt(p) {
		return append(suspects, p)
	}
	return suspects
}

// isFlaggedAt reports whether the operation at p is on a flagged chain, and does not use the founders' grant.
func (l *Ledger) isFlaggedAt(p Pos) bool {
	return l.forks.isFlagged(l.log.Entry(p).Author) && usesOnlyRoles(l.cachedOp(p).Uses)
}

// mayBeKept reports whether a keeper can clear a suspect of some kind. Writers need that only for
// lineages and for keepers, and a reader can then tell that any other ancestor is not exempt.
func mayBeKept(kind op.Kind) bool { return kind == op.KindGrants || kind == op.KindRevocation }

// hasStandingKeeper reports whether a standing revocation among some parents clears a suspect.
// It needs no search. A revocation that does not stand clears it just as well: see query.isKept.
func (l *Ledger) hasStandingKeeper(suspect Pos, parents []Pos) bool {
	o, tried := l.cachedOp(suspect), 0
	for revocation, marked := range l.authority.Keepers(o) {
		clears := mayBeKept(o.Kind) || marked == suspect // A mark exempts any kind.
		if clears && slices.Contains(parents, revocation) && (marked == 0 || slices.Contains(parents, marked)) {
			return true
		}
		tried++
		if tried == limit.TriedKeepers {
			break
		}
	}
	return false
}

// keeps reports whether a revocation keeps an operation by its cut, or by a mark that one of some
// parents fits. The parents are ascending.
func (l *Ledger) keeps(revocation *act, o authority.Op, parents []Pos) bool {
	key := l.log.KeyOf(oplog.Author(o.Chain))
	at := slices.IndexFunc(revocation.Revokes, func(t authority.Target) bool { return t.Key == key })
	if at < 0 {
		return false
	}
	follows := func(tip Pos) bool { return l.log.Ancestor(tip, o.Seq) == o.Pos }
	partition := l.source.Partition(o.Chain)
	if partition == revocation.Partition {
		return slices.ContainsFunc(revocation.Revokes[at].Cut, follows)
	}
	marks := revocation.Marks
	first, _ := slices.BinarySearchFunc(marks, op.Mark{Partition: partition, Author: key}, op.Mark.Compare)
	for _, m := range marks[first:] {
		if m.Partition != partition || m.Author != key {
			break
		}
		tip := l.log.Find(m.ID)
		if _, isParent := slices.BinarySearch(parents, tip); isParent && l.markAt(tip) == m && follows(tip) {
			return true
		}
	}
	return false
}

// A parentSet collects the parents that a writer will name, with the keepers that they need.
type parentSet struct {
	l     *Ledger
	added []Pos // in order
	// isCleared has a key for each of those, and says whether its keepers have been added too.
	isCleared map[Pos]bool
}

// add adds an operation, and its keepers.
func (s *parentSet) add(p Pos) {
	if s.isCleared[p] {
		return
	}
	s.addAlone(p)
	s.isCleared[p] = true
	for _, suspect := range s.l.suspectsAt(p) {
		revocation, marked := s.l.keeperOf(suspect)
		if revocation != 0 {
			s.add(revocation)
		}
		if marked != 0 {
			// The keeper's mark exempts it. Its own keepers could lead on to others without end.
			s.addAlone(marked)
		}
	}
}

// addAlone adds an operation without its keepers.
func (s *parentSet) addAlone(p Pos) {
	if _, has := s.isCleared[p]; has {
		return
	}
	if s.isCleared == nil {
		s.isCleared = map[Pos]bool{}
	}
	s.isCleared[p] = false
	s.added = append(s.added, p)
}

// keeperOf is the parents that clear a suspect, or zeros. A suspect that is live has a keeper, since its grants are suspended.
func (l *Ledger) keeperOf(suspect Pos) (revocation, marked Pos) {
	if o := l.cachedOp(suspect); mayBeKept(o.Kind) {
		for revocation, marked := range l.authority.Keepers(o) {
			return revocation, marked
		}
	}
	return 0, 0
}
