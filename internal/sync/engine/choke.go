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

// SetStrained says whether the device's processor is short. Each list that is read or sent costs
// about a hundredth of all that a replica does, so it then reads only the best.
func (e *Engine) SetStrained(strained bool) { e.strained = strained }

// chokeLists decides which lists are read in this step.
func (e *Engine) chokeLists(now time.Time) {
	for _, l := range e.links {
		l.list.Dependent = l.greeted() && l.feed.InDemand()
		seeksMore := !l.seeks.Equal(e.sought) // No other list can stand in for this one.
		l.list.Partial = l.partial || l.isProbing() || seeksMore
	}
	anyChoked := e.reader.Choke(now, fetch.Line{Congested: e.uplink.Full(now), Thrifty: e.uplink.Thrifty(now), Narrow: e.isLeaf(now), Strained: e.strained, Busy: e.Busy})
	e.uplink.Probing = anyChoked || slices.ContainsFunc(e.links, func(l *link) bool { return l.list.HasBacklog() || l.source.Backfilling() })
	e.pool.Congested = e.uplink.Full(now)
	if anyChoked {
		e.wakeBy(now.Add(limit.ListDelay))
	}
	e.wakeDormantList(now)
}

// dormant reports whether the peer is told of nothing new. It has been told of all that we had before.
func (l *link) dormant() bool {
	return l.list.Choked() && l.feed.Levelled() && !l.feed.InDemand() && !l.owesStanding()
}

// followChoking keeps a link in step with whether its list is choked. If much has been admitted
// while its two lists stood still, it is cheaper to open them afresh than to go on.
func (l *link) followChoking() {
	const much = limit.LiveEntries / 2
	next := l.engine.history.Len() + 1
	switch {
	case l.list.Choked() && l.chokedAt == 0:
		l.chokedAt = next
	case !l.list.Choked() && l.chokedAt != 0:
		if next-l.chokedAt > much {
			l.opener.Open()
			l.resuming = true
		}
		if l.feed.Levelled() && l.feed.Backlog() > much {
			l.sendAgain()
		}
		l.chokedAt = 0
	}
}

// wakeDormantList opens a list again that its sender has let stand still, unless enough others
// are moving. It takes the one that has been silent for longest.
func (e *Engine) wakeDormantList(now time.Time) {
	const enough, silence = 2, 2 * limit.ListDelay
	var dormant *link
	moving := 0
	for _, l := range e.links {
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
