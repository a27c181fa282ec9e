package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
)

// A leaf is a device that spares its uplink. It lists others' operations late, so that its peers
// ask it last, and pushes only its own writes, on a few links. While the network is busy it also
// reads only a few lists (choke.go). It still counts as an honest path.

// SetLeaf says whether the device is to be a leaf, to spare its battery or a metered connection.
// A device whose uplink proves narrow is one in any case.
func (e *Engine) SetLeaf(leaf bool) { e.leaf = leaf }

func (e *Engine) isLeaf(now time.Time) bool { return e.leaf || e.uplink.Narrow(now) }

// chooseLeafPushes picks the links for a leaf's own write, at that index. They take turns, and
// those that list promptly come first, since the others are leaves too.
func (e *Engine) chooseLeafPushes(write dag.Index) {
	left := limit.LeafPushes
	for _, prompt := range []bool{true, false} {
		for i := range e.links {
			l := e.links[(i+e.flushes)%len(e.links)]
			if left > 0 && l.promptness.Prompt() == prompt && l.takesPushes() {
				l.pushOwnTo = write
				left--
			}
		}
	}
}

// takesPushes reports whether the link's list is live, and could move on now.
func (l *link) takesPushes() bool {
	return l.greeted() && l.feed.Levelled() && l.feed.CanScan() && !l.dormant()
}

// holdBack narrows the manner in which a leaf sends a live list. It reports whether to list anything now.
func (l *link) holdBack(now time.Time, manner *feed.Manner) (due bool) {
	e := l.engine
	if l.feed.CanScan() {
		e.wakeBy(now.Add(limit.LeafDelay / 2))
	}
	own := l.pushOwnTo
	l.pushOwnTo = 0
	manner.MayPush = manner.MayPush && own != 0
	manner.UpTo = max(own, e.leafHorizon(now))
	return own != 0 || now.Sub(l.listedAt) >= limit.LeafDelay
}

// leafHorizon is the last operation that a leaf may list. It is limit.LeafDelay behind what a relay
// would have listed, which gathers its entries for a while too.
func (e *Engine) leafHorizon(now time.Time) dag.Index {
	delayed := e.young.LastBefore(now.Add(-limit.LeafDelay))
	gathered := delayed - min(delayed, limit.ListBatch/2)
	overdue := e.young.LastBefore(now.Add(-limit.LeafDelay - limit.ListDelay))
	return min(max(gathered, overdue), e.observed)
}
