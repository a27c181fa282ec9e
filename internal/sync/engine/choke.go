package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/fetch"
)

// Package fetch decides which lists a replica reads, when it cannot afford to read them all. This
// file has what follows from that for the links.
//
// Such a replica cannot afford to send every list either. So a choked link stands still both ways,
// unless the peer goes on pulling. A peer that later runs short of sources opens the list again,
// and then has some hundreds of entries in which to show that it needs it.

// chokeLists decides which lists are read in this step.
func (e *Engine) chokeLists(now time.Time) {
	worthReading := e.entriesWorthReading(now)
	e.uplink.Interleaved = worthReading > 0 && e.isShort()
	for _, l := range e.visited {
		l.list.Dependent = l.greeted() && l.feed.InDemand()
		l.list.IsToHub = l.isToHub()
		l.list.WithoutRelay = l.isStranded(now)
		seeksMore := !l.seeks.Equal(e.sought) // No other list can stand in for this one.
		l.list.Partial = l.partial || l.isProbing() || seeksMore
		l.list.IsStrained = l.greeted() && l.feed.IsStrained()
		l.list.MayFeed = l.greeted() && l.permit.member && !l.partial && !seeksMore && !l.feed.IsStrained()
		l.list.Interleaved = l.list.Behind() < worthReading
	}
	anyChoked := e.reader.Choke(now, fetch.Line{Broad: e.uplink.IsBroad(now), Congested: e.uplink.Full(now), Thrifty: e.uplink.Thrifty(now), Narrow: e.isLeaf(now), Queued: e.areMostQueued(now), Short: e.isShort(), Strained: e.strain == Behind})
	e.uplink.Probing = anyChoked || slices.ContainsFunc(e.visited, func(l *link) bool { return l.list.HasBacklog() && !l.list.Drained() || l.source.Backfilling() })
	e.uplink.Busy = e.traffic.rate > limit.LeafBusyRate
	e.pool.Congested = e.uplink.Full(now)
	if anyChoked {
		e.wakeBy(now.Add(limit.ListDelay))
	}
	e.wakeDormantList(now)
}

// entriesWorthReading is the backlog under which no list is choked. It is zero unless this replica and some peers are behind each other.
//
// When a whole network is behind, each replica admits in another order. No list then stands in for another, and a guess at
// where to open a choked list again is wrong, so that the reader has to name every chain. See journal/recovery.md.
func (e *Engine) entriesWorthReading(now time.Time) uint64 {
	const witnesses, entriesPerChain = 2, 4
	mutual := 0
	for _, l := range e.visited {
		if l.greeted() && l.list.HasBacklog() && l.feed.Backlog() > limit.LiveEntries && !l.feed.Stopped() && !l.list.Choked() {
			mutual++
		}
	}
	if mutual >= witnesses {
		e.interleavedAt = now
	}
	if now.Sub(e.interleavedAt) > limit.InterleavedTime || e.isLeaf(now) {
		return 0
	}
	return entriesPerChain * uint64(e.history.Authors())
}

// areMostQueued reports whether two thirds of the links have a standing queue. A processor that is short makes it seem so.
func (e *Engine) areMostQueued(now time.Time) bool {
	queued := 0
	for _, l := range e.visited {
		if l.share.Queued(now) {
			queued++
		}
	}
	return 3*queued > 2*len(e.visited) && !e.isShort()
}

// dormant reports whether the peer is told of nothing new. It has been told of all that we had before.
func (l *link) dormant() bool {
	isUnused := l.list.Choked() && !l.feed.InDemand() && !l.owesStanding()
	return (isUnused || l.isDeferred) && l.feed.Levelled()
}

// standsStill reports whether the peer's list is choked or deferred.
func (l *link) standsStill() bool { return l.list.Choked() || l.isDeferred }

// followChoking keeps a link in step with whether its list stands still. If much has been admitted
// while its two lists stood still, it is cheaper to open them afresh than to go on.
func (l *link) followChoking() {
	const much = limit.LiveEntries / 2
	next := l.engine.history.Len() + 1
	switch {
	case l.standsStill() && l.chokedAt == 0:
		l.chokedAt = next
	case !l.standsStill() && l.chokedAt != 0:
		if next-l.chokedAt > much {
			l.opener.Open()
			l.resuming = true
		}
		if l.greeted() && l.feed.Levelled() && l.feed.Backlog() > much {
			l.sendAgain()
		}
		l.chokedAt = 0
	}
}

// skipEcho has the peer open its list afresh once this device has fetched a long backlog from it. That list only names
// what the peer has just sent, and may have fallen far behind. This device's first write would wait for all the rest. See journal/join.md.
func (l *link) skipEcho() {
	if !l.list.CaughtUp() {
		l.isJoining = l.isJoining || l.list.Long()
		return
	}
	if !l.isJoining {
		return
	}
	l.isJoining = false
	isUnused := l.feed.Levelled() && !l.feed.InDemand() && !l.feed.Owes() && !l.feed.IsStrained()
	if isUnused && l.feed.Backlog() > limit.LongBacklog/4 {
		l.sendAgain()
	}
}

// wakeDormantList opens a list again that its sender has let stand still, unless enough others
// are moving. It takes the one that has been silent for longest.
func (e *Engine) wakeDormantList(now time.Time) {
	const enough, silence = 2, 2 * limit.ListDelay
	var dormant *link
	moving := 0
	for _, l := range e.visited {
		if !l.greeted() || l.list.Choked() {
			continue
		}
		chokesUs := l.feed.Stopped() && l.feed.Levelled()
		if chokesUs {
			e.wakeBy(now.Add(limit.ListDelay))
		}
		switch {
		case now.Sub(l.heardAt) < silence || chokesUs && l.opener.Busy():
			moving++
		case !chokesUs || l.opener.Opening():
		case dormant == nil || l.heardAt.Before(dormant.heardAt):
			dormant = l
		}
	}
	if dormant != nil && moving < enough {
		dormant.opener.Open()
	}
}
