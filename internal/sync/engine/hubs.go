package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

// A device that nobody can call relies on its hubs. One of them pushes it everything, and the others stand by (package fetch).
// The hubs have thousands of such peers each, and pay for every frame. So the device is a leaf towards them, and a lazy one:
// it pushes its own writes to each, lists at a leaf's pace what no hub has told it of, and lists all else seldom.
// Towards its other peers, which are mostly on its own network, it is as any device. See journal/a-hub-at-peak.md.

// SetReliesOnHubs says whether nobody can call the device, so that it has only hubs and its neighbours for peers.
func (e *Engine) SetReliesOnHubs(relies bool) { e.reliesOnHubs = relies }

// isToHub reports whether the peer is one of the hubs on which the device relies.
func (l *link) isToHub() bool { return l.engine.reliesOnHubs && l.followsAll && l.kept.All }

// isLeafTo reports whether the device spares the peer what the peer can have from others.
func (l *link) isLeafTo(now time.Time) bool { return l.isToHub() || l.engine.isLeaf(now) }

// noteOrigin takes in which links had listed an operation that has just been admitted.
func (e *Engine) noteOrigin(i dag.Index, listed missing.Links) {
	if !slices.ContainsFunc(e.links, func(l *link) bool { return l.isToHub() && listed.Has(l.number) }) {
		e.unknownToHubs = i
		return
	}
	for _, l := range e.links {
		l.punctuality.expected++
		if listed.Has(l.number) {
			l.punctuality.listed++
		}
	}
}

// A punctuality says whether a hub lists in good time what other hubs bring. One that does not is no standby, whether it lies or is behind.
type punctuality struct {
	isLate bool // in the last period
	// These describe the period that is being counted.
	since            time.Time
	expected, listed int
	// endedAt is zero until the period has ended. What was expected by then is owed, and the hub has punctualWithin more to list that.
	endedAt time.Time
	owed    int
}

const (
	// A period lasts so long, and until so many operations have come from hubs.
	punctualityPeriod = 20 * time.Second
	punctualityOps    = 8
	// punctualWithin is how soon after an operation has been admitted a hub should have listed it.
	punctualWithin = 2 * time.Second
)

// reviewPunctuality ends or judges a period if that is due. A device that fetches a backlog admits operations long before most hubs list them.
func (l *link) reviewPunctuality(now time.Time) {
	p := &l.punctuality
	isFetching := func(other *link) bool {
		return other.list.HasBacklog() && other.list.Rate() > 0 && !other.list.Drained()
	}
	switch {
	case !l.isToHub():
		*p = punctuality{}
	case p.since.IsZero() || l.list.Choked() || slices.ContainsFunc(l.engine.links, isFetching):
		*p = punctuality{isLate: p.isLate, since: now}
	case p.endedAt.IsZero():
		if p.expected >= punctualityOps && now.Sub(p.since) >= punctualityPeriod {
			p.endedAt, p.owed = now, p.expected
		}
	case now.Sub(p.endedAt) >= punctualWithin:
		*p = punctuality{isLate: 2*p.listed < p.owed, since: now}
	}
}

// isLazy reports whether the peer is a hub that can have all that is still to be listed from other hubs, and awaits nothing else.
func (l *link) isLazy() bool {
	return l.isToHub() && l.pushOwnTo == 0 && l.feed.HasListed(l.engine.unknownToHubs) && !l.owesStanding()
}

// holdBackLazily is holdBack for a lazy link. By the time that it lists an operation, the hub has nearly always listed that itself.
func (l *link) holdBackLazily(now time.Time, manner *feed.Manner) (due bool) {
	e := l.engine
	manner.MayPush, manner.UpTo = false, min(e.young.LastBefore(now.Add(-limit.HubListDelay)), e.observed)
	if l.feed.CanScan() {
		e.wakeBy(now.Add(limit.HubListDelay))
	}
	return now.Sub(l.listedAt) >= limit.HubListDelay
}

// newsGap is the least time from any frame on the link to one that has only news of its list. Each frame costs both ends a packet
// and its acknowledgement, however little it has, and a hub's line runs out of packets before it runs out of bytes.
func (l *link) newsGap(now time.Time) (gap time.Duration) {
	isBusyHub := l.partial && l.engine.restsLinks()
	switch {
	case l.feed.IsReserve():
		gap = limit.ReserveListDelay
	case l.feed.IsStandby():
		gap = limit.StandbyListDelay
	case isBusyHub && l.feed.IsSole():
		gap = limit.SolePushGap
	case isBusyHub, l.isOneOfManyHubs():
		gap = limit.HubPushGap
	}
	if isBusyHub && l.engine.uplink.Full(now) {
		gap *= limit.FullLineStretch
	}
	return gap
}

// holdsNews reports whether the peer has been sent a frame too lately to be told more, and no other frame is going.
func (l *link) holdsNews(now time.Time) bool {
	due := l.out.sentAt.Add(l.newsGap(now))
	if !l.feed.Levelled() || l.out.size() > 0 || l.feed.Owes() || !due.After(now) || l.owesOwnWrite() {
		return false
	}
	if l.feed.HasNews() {
		l.engine.stepBy(due) // A link that rests has a turn for its news then.
	}
	return true
}

// Pusher is the link on which a last hop expects all its operations, or zero if there is none or another hub has been asked for some.
func (e *Engine) Pusher() (pusher LinkID) {
	if !e.cadence.IsLastHop {
		return 0
	}
	for _, l := range e.links {
		if l.list.IsPusher() {
			pusher = l.id
		} else if l.list.IsAsked() {
			return 0
		}
	}
	return pusher
}
