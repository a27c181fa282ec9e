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
	first    oplog.Pos
	latest   []oplog.Pos // for each position from first; zero if none is known
	greatest oplog.Pos   // of those
	lastOwn  oplog.Pos
	spare    []oplog.Pos
}

// longestTrail is about a minute of the peak. A trail drops its older half at that length.
const longestTrail = 1 << 17

// read adds the operation at a position of the log.
func (t *trail) read(p oplog.Pos, record *oplog.Skimmed, isOwn bool) {
	const few = 4 // Unless the device has written lately, these have seen all that there is to see.
	parents, ok := record.LatestParents(t.spare, few)
	if ok && t.latestAmong(parents) != t.greatest {
		parents, ok = record.LatestParents(parents, record.ParentCount)
	}
	if t.spare = parents; ok {
		t.add(p, parents, isOwn)
	}
}

func (t *trail) latestAmong(parents []oplog.Pos) (latest oplog.Pos) {
	for _, parent := range parents {
		if at := uint64(parent - t.first); at < uint64(len(t.latest)) {
			latest = max(latest, t.latest[at])
		}
	}
	return latest
}

// add takes in an operation. The trail begins again there, unless it can go on.
func (t *trail) add(p oplog.Pos, parents []oplog.Pos, isOwn bool) {
	if p != t.end() {
		*t = trail{first: p}
	}
	latest := t.latestAmong(parents)
	if isOwn {
		if t.lastOwn != 0 && latest != t.lastOwn {
			t.first, t.latest = p, nil
		}
		latest, t.lastOwn, t.greatest = p, p, p
	}
	if t.latest = append(t.latest, latest); len(t.latest) == longestTrail {
		t.first, t.latest = t.first+longestTrail/2, slices.Delete(t.latest, 0, longestTrail/2)
	}
}

func (t *trail) end() oplog.Pos { return t.first + oplog.Pos(len(t.latest)) }

// note says that the operation at p had seen one of this device's from before the trail.
func (t *trail) note(p, own oplog.Pos) {
	if own < t.first && t.first <= p && p < t.end() {
		t.latest[p-t.first], t.greatest = max(t.latest[p-t.first], own), max(t.greatest, own)
	}
}

// hasSeen reports whether the operation at p descends from an earlier one of this device's, if the trail covers both.
func (t *trail) hasSeen(p, own oplog.Pos) (hasSeen, isKnown bool) {
	if own < t.first || p < own || p >= t.end() {
		return false, false
	}
	return t.latest[p-t.first] >= own, true
}
