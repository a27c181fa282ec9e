package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A hub that has been away, or has been starved, has thousands of followers that are all ahead of it. Each would list its part of the
// backlog, bring a little of that out of order, and have all of it listed back. Another hub brings the same backlog in order, and far more cheaply.
//
// So while a hub trails most of the hubs to which it is linked, it defers its followers: their lists stand still both ways, and are then
// opened afresh. The other hubs may lie, so their claims count only while this hub can see for itself that it has no time for followers:
// its processor is full, or the hubs bring more than the network writes. A hub that has just come back has seen nothing yet, and takes
// the claims on trust for limit.MostDeferral. See journal/a-hub-comes-back.md and journal/a-hub-that-was-starved.md.

// reviewDeferral decides whether followers are deferred in this Flush, which looks at every link to another hub.
func (e *Engine) reviewDeferral(now time.Time) {
	isDeferring := len(e.links) > limit.StepLinks && e.mustCatchUpFirst(now)
	if isDeferring != e.isDeferring {
		e.isDeferring = isDeferring
		e.recallFollowers()
	}
	if isDeferring {
		e.wakeBy(now.Add(limit.ListDelay))
	}
	for _, l := range e.visited {
		l.isDeferred = isDeferring && l.partial
	}
}

func (e *Engine) mustCatchUpFirst(now time.Time) bool {
	isJustBack := now.Before(e.returnedAt.Add(limit.MostDeferral))
	hubs, ahead, brought := 0, 0, 0.0
	for _, l := range e.visited {
		if !l.followsAll {
			continue
		}
		hubs++
		brought += l.list.OpsRate()
		if l.reviewLead(); l.isFarAhead || isJustBack && !l.caughtUp {
			ahead++
		}
	}
	isOccupied := e.reader.IsSaturated || brought >= limit.FeederRate
	return 2*ahead > hubs && (isJustBack || isOccupied)
}

// reviewLead decides whether another hub is far ahead. To open thousands of lists afresh is dearer than to
// make up for a hiccup, so a lead begins at some seconds of the peak. The lead lasts until the backlog has ended.
func (l *link) reviewLead() {
	if l.opener.Opening() {
		return
	}
	remaining := l.list.Remaining()
	l.isFarAhead = remaining > limit.LongBacklog/4 || l.isFarAhead && remaining > limit.LiveEntries
}
