package watch

import (
	"slices"

	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A trail says at once which of this device's latest operations another had seen. A search would read all that lies
// between the two, for each pair, and so cost most when the network is slow: see journal/where-the-time-goes.md.
//
// It covers adjacent positions, among which each of this device's operations descends from the one before.
// So what an operation had seen is told by the latest of those in its past.
type trail struct {
	first   oplog.Pos
	latest  []oplog.Pos // for each position from first; zero if its past has none
	lastOwn oplog.Pos
	spare   []oplog.Pos
}

// longestTrail is about a minute of the peak. A trail drops its older half at that length.
const longestTrail = 1 << 17

// read adds the operation at a position of the log.
func (t *trail) read(log *oplog.Reader, p oplog.Pos, isOwn bool) error {
	record, err := log.SkimAt(p)
	if err != nil {
		return err
	}
	if parents, ok := record.LatestParents(t.spare, record.ParentCount); ok {
		t.add(p, parents, isOwn)
		t.spare = parents
	}
	return nil
}

// add takes in an operation. The trail begins again there, unless it can go on.
func (t *trail) add(p oplog.Pos, parents []oplog.Pos, isOwn bool) {
	if p != t.end() {
		*t = trail{first: p}
	}
	var latest oplog.Pos
	for _, parent := range parents {
		if parent >= t.first {
			latest = max(latest, t.latest[parent-t.first])
		}
	}
	if isOwn {
		if latest != t.lastOwn {
			t.first, t.latest = p, nil
		}
		latest, t.lastOwn = p, p
	}
	if t.latest = append(t.latest, latest); len(t.latest) == longestTrail {
		t.first, t.latest = t.first+longestTrail/2, slices.Delete(t.latest, 0, longestTrail/2)
	}
}

func (t *trail) end() oplog.Pos { return t.first + oplog.Pos(len(t.latest)) }

// hasSeen reports whether the operation at p descends from an earlier one of this device's, if the trail covers both.
func (t *trail) hasSeen(p, own oplog.Pos) (hasSeen, isKnown bool) {
	if own < t.first || p < own || p >= t.end() {
		return false, false
	}
	return t.latest[p-t.first] >= own, true
}
