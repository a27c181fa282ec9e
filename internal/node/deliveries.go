package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// deliveries keeps track of the peers that are delivering a backlog. It reads no clock.
//
// Such a peer is not outweighed by another, and keeps the replica from being synced. Back-dated
// operations look like any backlog, so that ends limit.CatchUpOvertime after there was something else to go by.
type deliveries struct {
	// backlogs has the linked peers with which the replica is not level.
	backlogs map[engine.LinkID]backlog
	// overtimeEnds is zero until beginOvertime is called.
	overtimeEnds time.Time
}

// A backlog is how a peer's list stood when it last delivered, or when its link was first seen.
type backlog struct {
	fetched uint64
	until   time.Time // It counts as delivering until then.
}

// hasBroughtAll reports whether the replica has been level with a peer in the root, and in each of some groups that the peer lists.
// The groups ascend.
func hasBroughtAll(p engine.PeerStatus, groups []string) bool {
	followed := wire.Scope{Groups: groups}
	if !p.Lists.All { // A hub follows hundreds of groups, and most of its peers list one.
		groups = p.Lists.Groups
	}
	isLacking := func(group string) bool { return !p.CaughtUpIn.Has(group) && followed.Has(group) }
	return isLevel(p) && !slices.ContainsFunc(groups, isLacking)
}

func (d *deliveries) review(now time.Time, peers []engine.PeerStatus, groups []string) {
	before := d.backlogs
	d.backlogs = nil
	for _, p := range peers {
		if hasBroughtAll(p, groups) {
			if p.Member {
				d.beginOvertime(now)
			}
			continue
		}
		b, isKnown := before[p.Link]
		if !isKnown || p.Fetched > b.fetched {
			b = backlog{p.Fetched, now.Add(limit.CatchUpPatience)}
		}
		if p.Fetched > 0 || p.Member && p.Refusal == "" { // Keys are free, so a stranger gets no time until it delivers.
			if d.backlogs == nil {
				d.backlogs = map[engine.LinkID]backlog{}
			}
			d.backlogs[p.Link] = b
		}
	}
}

// beginOvertime notes that the replica has something to go by beside the peers that are delivering. Only the first call counts.
func (d *deliveries) beginOvertime(now time.Time) {
	if d.overtimeEnds.IsZero() {
		d.overtimeEnds = now.Add(limit.CatchUpOvertime)
	}
}

// until is when the peers that deliver have had their time if they bring no more, or zero if none is waited for.
func (d *deliveries) until(now time.Time) (until time.Time) {
	for _, b := range d.backlogs {
		if b.until.After(until) {
			until = b.until
		}
	}
	if !until.IsZero() {
		until = earlier(until, d.overtimeEnds)
	}
	if !until.After(now) {
		return time.Time{}
	}
	return until
}

// count counts the peers that have delivered lately and have more, even beyond the overtime.
func (d *deliveries) count(now time.Time) (count int) {
	for _, b := range d.backlogs {
		count += oneIf(b.until.After(now))
	}
	return count
}
