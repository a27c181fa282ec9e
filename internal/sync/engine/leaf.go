package engine

import (
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

// A leaf is a device that spares its uplink. It lists others' operations late, so that its peers
// ask it last, and pushes only its own writes, on a few links. While the network is busy it also
// reads only a few lists (choke.go). It still counts as an honest path.
//
// A peer whose links all lead to leaves has no other way to or from the relays. So a leaf lists
// to such a peer at once, never chokes its list, and hands on its writes. See journal/leaves.md.

// SetLeaf says whether the device is to be a leaf, to spare its battery or a metered connection.
// A device whose uplink proves narrow is one in any case.
func (e *Engine) SetLeaf(leaf bool) { e.leaf = leaf }

func (e *Engine) isLeaf(now time.Time) bool { return e.leaf || e.uplink.Narrow(now) }

// isStranded reports whether the peer seems to have no relay: it pulls much from this replica, and lists late.
func (l *link) isStranded(now time.Time) bool {
	const share = 32 // It pulls one operation in so many from each of even the most links.
	return share*l.pullRate(now) > max(l.engine.traffic.rate, limit.LeafBusyRate) && !l.promptness.Prompt()
}

// pullRate is how many operations the peer has pulled in about the last second.
func (l *link) pullRate(now time.Time) float64 {
	if l.pulls == 0 {
		return 0
	}
	return l.pulls * math.Exp(-max(now.Sub(l.pulledAt), 0).Seconds())
}

// handOn has a leaf push the operation at i, which has come straight from its author, if the author is stranded.
func (e *Engine) handOn(now time.Time, i dag.Index, listed missing.Links) {
	const mostBytes = 512 // so that a liar who passes for stranded cannot fill the uplink
	isAuthor := func(l *link) bool { return listed.Has(l.number) && l.isStranded(now) }
	if e.history.Entry(i).Size <= mostBytes && slices.ContainsFunc(e.links, isAuthor) && e.young.HandOn(now) {
		e.written = i
	}
}

// chooseLeafPushes picks the links for a write that a leaf pushes, at that index. They take turns, and
// those that list promptly come first, since the others are leaves too. The hubs that the device relies on all get it.
func (e *Engine) chooseLeafPushes(now time.Time, write dag.Index) {
	left := limit.LeafPushes
	for _, l := range e.links {
		if l.isToHub() && l.takesPushes() {
			l.pushOwnTo = write
			left--
		}
	}
	if !e.isLeaf(now) {
		return
	}
	for _, prompt := range []bool{true, false} {
		for i := range e.links {
			l := e.links[(i+e.flushes)%len(e.links)]
			if left > 0 && l.promptness.Prompt() == prompt && l.takesPushes() && !l.isToHub() {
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
	if l.isLazy() {
		return l.holdBackLazily(now, manner)
	}
	if l.feed.CanScan() {
		e.wakeBy(now.Add(limit.LeafDelay / 2))
	}
	own := l.pushOwnTo
	l.pushOwnTo = 0
	manner.MayPush = manner.MayPush && own != 0
	if l.isStranded(now) {
		manner.UpTo = e.observed
		return own != 0 || now.Sub(l.listedAt) >= limit.LeafDelay/2
	}
	manner.UpTo = max(own, e.leafHorizon(now))
	if l.isToHub() { // A neighbour that has hubs of its own has reached them by then, and no relay is there to be asked first.
		manner.UpTo = max(own, min(e.young.LastBefore(now.Add(-limit.LeafDelay)), e.observed))
	}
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
