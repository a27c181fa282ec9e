package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A lag keeps a replica from saying that it is synced while a backlog that has outlasted the deliveries' overtime is still arriving.
// The member with which the replica is level may be as far behind. A lag reads no clock, and never holds up an answer.
//
// A liar can sign back-dated operations, at the cost of its allowance. So the lag ends limit.CatchUpOvertime after
// the level members have outnumbered those that deliver, provided that the replica has something that was written since its start.
type lag struct {
	// ops and bytes are the backlog that has been saved since pacedAt, when it last came to a whole pace.
	ops, bytes int
	pacedAt    time.Time
	// endsAt is zero until the peers that deliver are outnumbered.
	endsAt time.Time
}

// A backlog counts as arriving while it brings one of these paces in each limit.CatchUpPatience.
const paceOps, paceBytes = 100, 64 << 10

// noteBacklog takes in a saved operation that is not being written now.
func (l *lag) noteBacklog(now time.Time, bytes int) {
	if l.ops, l.bytes = l.ops+1, l.bytes+bytes; l.ops >= paceOps || l.bytes >= paceBytes {
		l.ops, l.bytes, l.pacedAt = 0, 0, now
	}
}

// until is when the lag ends if no more of the backlog comes, or zero if there is no lag.
func (l *lag) until(now time.Time, peers []engine.PeerStatus, deliverers int, isCurrent bool) time.Time {
	level := 0
	for _, p := range peers {
		level += oneIf(isCaughtUp(p))
	}
	if l.endsAt.IsZero() && isCurrent && level > deliverers {
		l.endsAt = now.Add(limit.CatchUpOvertime)
	}
	until := earlier(l.pacedAt.Add(limit.CatchUpPatience), l.endsAt)
	if deliverers == 0 || !until.After(now) {
		return time.Time{}
	}
	return until
}
