package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// arrears finds the members that are delivering a backlog to a replica which has been synced before. It reads no clock.
//
// A member delivers a backlog if it keeps bringing operations, and the replica lacks some that the member listed more than arrearsAfter ago.
// That rests on the member's word, so it changes only what users are told. The replica still vouches for others.
type arrears map[engine.LinkID]arrear

// An arrear is how far a member's list went at some time.
type arrear struct {
	end      uint64
	listedAt time.Time
	// isOverdue is set from when an end has taken too long to reach, until another has not.
	isOverdue bool
	delivery  backlog
}

const arrearsAfter = 2 * limit.BehindAfter

// review returns a member that is delivering a backlog, or zero.
func (a *arrears) review(now time.Time, peers []engine.PeerStatus) (deliverer op.Key) {
	before := *a
	*a = nil
	for _, p := range peers {
		if !p.Member || p.Behind == 0 {
			continue
		}
		end := p.Settled + uint64(p.Behind)
		r, isKnown := before[p.Link]
		if !isKnown {
			r = arrear{end: end, listedAt: now, delivery: backlog{fetched: p.Fetched}}
		}
		if p.Fetched > r.delivery.fetched {
			r.delivery = backlog{p.Fetched, now.Add(limit.CatchUpPatience)}
		}
		isLate := now.Sub(r.listedAt) > arrearsAfter
		if p.Settled >= r.end {
			r.end, r.listedAt, r.isOverdue = end, now, r.isOverdue && isLate
		} else {
			r.end, r.isOverdue = min(r.end, end), r.isOverdue || isLate
		}
		if *a == nil {
			*a = arrears{}
		}
		if (*a)[p.Link] = r; r.isOverdue && r.delivery.until.After(now) {
			deliverer = p.Key
		}
	}
	return deliverer
}
