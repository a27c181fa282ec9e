package watch

import (
	"slices"

	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A trail says at once which of this device's latest operations another had seen. A search would read all that lies
// between the two, for each pair, and so cost most when the network is slow: see journal/where-the-time-goes.md.
//
// It covers adjacent positions, among which each of this device's operations descends from the one before.
// So what an operation had seen is told by the latest of those in its past. If its past has none, the trail
// passes on what searches have found: an earlier operation of this device's that it surely had seen.
type trail struct {
	first  oplog.Pos
	latest []oplog.Pos // for each position from first; zero if none is known
	// spreads has one item for each of the greatest values of latest, ascending. Lesser values are at most forgotten.
	spreads   []spread
	forgotten oplog.Pos
	lastOwn   oplog.Pos
}

// A spread has the first and the last position at which a trail has some operation of this device's as the latest.
type spread struct{ own, first, last oplog.Pos }

const mostSpreads = 16

// longestTrail is about a minute of the peak. A trail drops its older half at that length.
const longestTrail = 1 << 17

// read adds the operation at a position of the log.
func (t *trail) read(p oplog.Pos, record *oplog.Skimmed, isOwn bool) {
	parents := record.Descend()
	if parent, ok := t.bestInformed(parents.Next); ok {
		t.add(p, parent, isOwn)
	}
}

// bestInformed finds the parent that had seen the latest of this device's operations, or zero. It asks only
// for the parents that could have seen more than the best so far, and reports whether those make sense.
func (t *trail) bestInformed(nextParent func(highest oplog.Pos) (oplog.Pos, bool)) (best oplog.Pos, ok bool) {
	var seen oplog.Pos
	for first, last := t.beyond(seen); first <= last; {
		parent, ok := nextParent(last)
		if parent < first {
			return best, ok
		}
		if latest := t.latestAt(parent); latest > seen {
			best, seen = parent, latest
			first, last = t.beyond(seen)
		}
	}
	return best, true
}

// beyond bounds the positions that have seen a later operation of this device's than own. First is above last if there are none.
func (t *trail) beyond(own oplog.Pos) (first, last oplog.Pos) {
	if own < t.forgotten {
		return max(t.first, 1), t.end()
	}
	first = t.end() + 1
	for _, s := range slices.Backward(t.spreads) {
		if s.own <= own {
			break
		}
		first, last = min(first, s.first), max(last, s.last)
	}
	return first, last
}

// spreadTo notes that own is the latest at p.
func (t *trail) spreadTo(p, own oplog.Pos) {
	if own <= t.forgotten {
		return
	}
	at := len(t.spreads)
	for at > 0 && t.spreads[at-1].own >= own {
		at--
	}
	if at == len(t.spreads) || t.spreads[at].own != own {
		t.spreads = slices.Insert(t.spreads, at, spread{own, p, p})
	}
	s := &t.spreads[at]
	s.first, s.last = min(s.first, p), max(s.last, p)
	if len(t.spreads) > mostSpreads {
		t.forgotten, t.spreads = t.spreads[0].own, slices.Delete(t.spreads, 0, 1)
	}
}

func (t *trail) latestAt(p oplog.Pos) oplog.Pos {
	if at := uint64(p - t.first); at < uint64(len(t.latest)) {
		return t.latest[at]
	}
	return 0
}

// add takes in an operation, by its best-informed parent. The trail begins again there, unless it can go on.
func (t *trail) add(p oplog.Pos, parent oplog.Pos, isOwn bool) {
	if p != t.end() {
		*t = trail{first: p}
	}
	latest := t.latestAt(parent)
	if isOwn {
		if t.lastOwn != 0 && latest != t.lastOwn {
			t.first, t.latest = p, nil
		}
		latest, t.lastOwn = p, p
	}
	t.spreadTo(p, latest)
	if t.latest = append(t.latest, latest); len(t.latest) == longestTrail {
		t.first, t.latest = t.first+longestTrail/2, slices.Delete(t.latest, 0, longestTrail/2)
	}
}

func (t *trail) end() oplog.Pos { return t.first + oplog.Pos(len(t.latest)) }

// note says that the operation at p had seen one of this device's from before the trail.
func (t *trail) note(p, own oplog.Pos) {
	if own < t.first && t.first <= p && p < t.end() {
		t.latest[p-t.first] = max(t.latest[p-t.first], own)
		t.spreadTo(p, t.latest[p-t.first])
	}
}

// hasSeen reports whether the operation at p descends from an earlier one of this device's, if the trail covers both.
func (t *trail) hasSeen(p, own oplog.Pos) (hasSeen, isKnown bool) {
	if own < t.first || p < own || p >= t.end() {
		return false, false
	}
	return t.latest[p-t.first] >= own, true
}
