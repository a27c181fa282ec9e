package conflict

import (
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An end is some undisputed writes after which a life is gone for good: it shows in the tables of no writer who held them all.
// Nil means that no end is known. Ends decide nothing. They spare a write the views of all the later removals of a key that is used again and again.
type end []*Write

// both is the end that takes two others, or nil unless both are known. It keeps only the last write of each author's chain.
func (s *Scan) both(a, b end) end {
	if a == nil || b == nil {
		return nil
	}
	joined := slices.Clone(a)
	for _, w := range b {
		i := slices.IndexFunc(joined, func(other *Write) bool {
			return other.Author == w.Author && s.source.HasSeen(max(other.Pos, w.Pos), min(other.Pos, w.Pos))
		})
		if i < 0 {
			joined = append(joined, w)
		} else if w.Pos > joined[i].Pos {
			joined[i] = w
		}
	}
	return joined
}

// isPast reports whether the writer of a removal held all of an end.
func (s *Scan) isPast(e end, removal *Write) bool {
	return e != nil && !slices.ContainsFunc(e, func(w *Write) bool { return w.Pos >= removal.Pos }) &&
		!slices.ContainsFunc(e, func(w *Write) bool { return !s.source.HasSeen(removal.Pos, w.Pos) })
}

// endOfWrite is the end of all the lives that can have a write, under a catalog.
func (s *Scan) endOfWrite(catalog *schema.Catalog, w *Write) end {
	t := s.trail(catalog, w.Own.ID, w.Key)
	if t == nil || s.mayBeOrphan(t, w) {
		return nil
	}
	all := end{}
	for name := range w.Hosts.All() {
		all = s.both(all, s.endOfLife(t, name))
	}
	return all
}

// mayBeOrphan reports whether a view can have an update without the beginning of any of its lives.
func (s *Scan) mayBeOrphan(t *trail, w *Write) bool {
	isSure := func(insert *Write) bool {
		return insert.Pos <= w.Pos && s.source.HasSeen(w.Pos, insert.Pos) && s.source.IsUndisputed(insert.Pos)
	}
	return w.Verb == op.Update && !hasAny(w.Hosts, func(name op.Life) bool {
		return t.lives[name] != nil && slices.ContainsFunc(t.lives[name].beginnings.writes, isSure)
	})
}

func (s *Scan) endOfLife(t *trail, name op.Life) end {
	l := t.lives[name]
	if l == nil {
		return end{}
	}
	if !l.isEndSought {
		l.isEndSought = true // So lives that hold each other up have no end.
		l.end = s.deleteAfter(t, l.inserts.writes...)
		for i := 0; i < len(t.table.ForeignKeys) && l.end == nil; i++ {
			l.end = s.endByParents(t, name, &t.table.ForeignKeys[i])
		}
	}
	return l.end
}

// deleteAfter is a delete that follows some inserts, which are in order.
func (s *Scan) deleteAfter(t *trail, inserts ...*Write) end {
	return s.firstAfter(t.deletes.writes, inserts[len(inserts)-1], func(deletion *Write) bool {
		return !slices.ContainsFunc(inserts, func(insert *Write) bool { return !deletion.alwaysFollows(insert) })
	})
}

// firstAfter is the first of some ordered writes that follows an insert, matches, and is undisputed.
func (s *Scan) firstAfter(writes []*Write, insert *Write, matches func(*Write) bool) end {
	next := sort.Search(len(writes), func(i int) bool { return writes[i].follows(insert) })
	for _, w := range writes[next:] {
		if matches(w) && s.source.IsUndisputed(w.Pos) {
			return end{w}
		}
	}
	return nil
}

// alwaysFollows is follows, whichever anchors hold.
func (w *Write) alwaysFollows(other *Write) bool {
	earliestMs, latestMs := w.TimeMs+w.Lift, other.TimeMs+other.Lift
	for _, anchor := range other.Anchors {
		latestMs = max(latestMs, anchor.To)
	}
	return earliestMs > latestMs || earliestMs == latestMs && w.compareDepths(&other.Change) > 0
}

// endByParents is the end of every reference by one foreign key that a life can have, or that a life can have to which it yields.
func (s *Scan) endByParents(t *trail, name op.Life, fk *schema.ForeignKey) end {
	if fk.Nulls() {
		return nil
	}
	all, tied := end{}, t.tiedTo(name)
	for i := 0; i < len(tied) && all != nil; i++ {
		for _, w := range s.mayBelongTo(t, tied[i]) {
			if all != nil {
				all = s.both(all, s.endOfReference(t, w, fk))
			}
		}
	}
	return all
}

// tiedTo lists a life, and those that ties can make its leaders, or their leaders.
func (t *trail) tiedTo(name op.Life) []op.Life {
	tied, isListed, isRead := []op.Life{name}, map[op.Life]bool{name: true}, map[*Write]bool{}
	for i := 0; i < len(tied); i++ {
		for _, bond := range t.bonds[tied[i]] {
			if bond.Tie == nil || isRead[bond] {
				continue
			}
			isRead[bond] = true
			for leader := range bond.Hosts.All() {
				if !isListed[leader] && t.lives[leader] != nil {
					tied, isListed[leader] = append(tied, leader), true
				}
			}
		}
	}
	return tied
}

// mayBelongTo lists the inserts and updates of a trail that some view may give to a life.
func (s *Scan) mayBelongTo(t *trail, name op.Life) []*Write {
	if t.updatesByLife == nil {
		t.updatesByLife = map[op.Life][]*Write{}
		for _, w := range t.updates.writes {
			if s.mayBeOrphan(t, w) {
				t.possibleOrphans = append(t.possibleOrphans, w)
			}
			for host := range w.Hosts.All() {
				t.updatesByLife[host] = append(t.updatesByLife[host], w)
			}
		}
	}
	return slices.Concat(t.lives[name].inserts.writes, t.updatesByLife[name], t.possibleOrphans)
}

// endOfReference is for the reference that a write sets, if it sets one. No insert that the reference names
// may stand in a life that shows. And one of those must be live, or another life of the parent could adopt the child.
func (s *Scan) endOfReference(t *trail, w *Write, fk *schema.ForeignKey) end {
	setsAny, setsAll := false, true
	for _, column := range fk.Columns {
		_, isSet := w.valueOf(t.table.Columns[column])
		setsAny, setsAll = setsAny || isSet, setsAll && (isSet || t.table.Columns[column].Cell < 0)
	}
	if !setsAny {
		return end{}
	}
	named, _ := w.namedFor(fk)
	key := w.parentKey(t.table, fk)
	if key == nil || !setsAll {
		return nil
	}
	all, hasLive := end{}, false
	for _, dot := range named.AppendDots(nil) {
		covered, fallen := s.endOfCovered(s.trail(t.catalog, fk.Parent, key), dot, fk)
		all = s.both(all, fallen)
		for i := len(covered) - 1; i >= 0 && !hasLive; i-- {
			if hasLive = s.source.IsUndisputed(covered[i].Pos); hasLive {
				all = s.both(all, end{covered[i]})
			}
		}
	}
	if !hasLive {
		return nil
	}
	return all
}

// A ladder is the inserts of a key that dots with one tag can cover, by depth. So each such dot covers the first few.
type ladder struct {
	inserts []*Write
	ends    []end // after which none of the first so many inserts stands, as far as those have been needed
}

type ladderName struct {
	fk     *schema.ForeignKey
	widest op.Dot
}

// endOfCovered lists the inserts of a parent that a dot covers, and gives the end after which none stands in a life that shows.
func (s *Scan) endOfCovered(parent *trail, dot op.Dot, fk *schema.ForeignKey) ([]*Write, end) {
	name := ladderName{fk, dot}
	if dot.Depth != 0 {
		name.widest.Depth = math.MaxUint32
	}
	l, named := parent.ladder(name), op.MakeSeen(dot)
	count := sort.Search(len(l.inserts), func(i int) bool { return !l.inserts[i].isCoveredBy(named) })
	for i := len(l.ends) - 1; i < count; i++ {
		insert := l.inserts[i]
		fallen := s.firstAfter(parent.removals, insert, func(by *Write) bool { return by.fells(insert, fk) })
		if fallen == nil {
			fallen = s.endOfWrite(parent.catalog, insert)
		}
		if len(l.ends) == i+1 { // A cycle of references may have come this way meanwhile.
			l.ends = append(l.ends, s.both(l.ends[i], fallen))
		}
	}
	return l.inserts[:count], l.ends[count]
}

func (t *trail) ladder(name ladderName) *ladder {
	if t.ladders == nil {
		t.ladders = map[ladderName]*ladder{}
	}
	if t.ladders[name] == nil {
		widest := op.MakeSeen(name.widest)
		inserts := slices.DeleteFunc(slices.Clone(t.inserts.writes), func(w *Write) bool { return !w.isCoveredBy(widest) })
		slices.SortFunc(inserts, func(a, b *Write) int { return a.compareDepths(&b.Change) })
		t.ladders[name] = &ladder{slices.Clone(inserts), []end{{}}}
	}
	return t.ladders[name]
}

// fells reports whether a removal keeps an insert of its key from standing for a foreign key, in every view that has the removal.
func (w *Write) fells(insert *Write, fk *schema.ForeignKey) bool {
	isLeftOut := func(name op.Life) bool { return !w.Hosts.Has(name) }
	return w.alwaysFollows(insert) && (w.Verb == op.Delete || !fk.Plain() && insert.isCoveredBy(w.Ends) && !hasAny(insert.Hosts, isLeftOut))
}
