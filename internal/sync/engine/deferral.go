package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A hub that has been away comes back to thousands of followers, which are all ahead of it. Each would list its part of the backlog,
// bring a little of that out of order, and have all of it listed back. Another hub brings the same backlog in order, and far more cheaply.
//
// So until a returning hub has caught up with half of the hubs to which it is linked, it defers its followers: their lists stand
// still both ways, and are then opened afresh. Those hubs may lie, or have a backlog of minutes, so the deferral ends
// limit.MostDeferral after the return in any case. See journal/a-hub-comes-back.md.

// reviewDeferral decides whether followers are deferred in this Flush, which looks at every link to another hub.
func (e *Engine) reviewDeferral(now time.Time) {
	ends := e.returnedAt.Add(limit.MostDeferral)
	mayDefer := len(e.links) > limit.StepLinks && now.Before(ends)
	isDeferring := mayDefer && e.trailsMostHubs()
	if isDeferring {
		e.wakeBy(ends)
	}
	for _, l := range e.visited {
		l.isDeferred = isDeferring && l.partial
	}
}

func (e *Engine) trailsMostHubs() bool {
	hubs, ahead := 0, 0
	for _, l := range e.visited {
		if !l.followsAll {
			continue
		}
		hubs++
		if !l.caughtUp {
			ahead++
		}
	}
	return 2*ahead > hubs
}
