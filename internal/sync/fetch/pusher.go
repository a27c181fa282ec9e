package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file deals the pushes of a reader that relies on its hubs.
//
// Every hub has every operation about as soon as the others do, so one is enough. That hub is the pusher, and pushes all that
// it lists. The others stand by: they push nothing, the better one lists seldom, and the rest, the reserves, more seldom still. What a standby has listed and the pusher has not brought
// within a grace is pulled, and counts as a lapse of the pusher's. The hub with the fewest lapses is the pusher.
// While writes are few, second copies cost nothing, and every hub pushes. See journal/a-hub-at-peak.md.
//
// A reader that is short of time lags behind all its hubs alike. It keeps its pusher then, or it would pull everything just
// when it can least afford to. The standbys' grace does not grow with the lag. See journal/crowded-phones.md.

// hubChoice is the Reader's part in that.
type hubChoice struct {
	// Unread is set by the owner, before each Pull, to how long the step has left the links unread. The pusher's frames
	// may have been waiting for so long, so that time is no part of the grace.
	Unread time.Duration

	pusher *List // nil unless the other hubs stand by
	// doAllHubsPush is set if the last deal had hubs, and chose no pusher among them.
	doAllHubsPush bool
	// busyAt is when operations last came too fast for every hub to push them.
	busyAt time.Time
	// Since the last deal, so many operations have been admitted, and so many have had to be pulled.
	dealtOps, lateOps int
}

// lapseMargin is how many more lapses than another hub the pusher may have. A deal in which every operation was late is one lapse.
const lapseMargin = 0.5

// dealToHubs is dealStripes for some hubs that keep up.
func (r *Reader) dealToHubs(now time.Time, hubs []*List) {
	if r.total.ops >= limit.HubCopiesRate || r.line.Thrifty || r.line.Narrow {
		r.busyAt = now
	}
	last := r.pusher
	r.pusher = nil
	if now.Sub(r.busyAt) < limit.HubCopiesRest {
		r.pusher = r.choosePusher(last, hubs)
	}
	r.doAllHubsPush = r.pusher == nil
	slices.SortFunc(hubs, compareHubs)
	hasStandby := false
	for _, l := range hubs {
		// The last pusher goes on for one more deal, since the next will not push what it has listed already.
		if r.pusher == nil || l == r.pusher || l == last {
			l.pushes = wire.Pushes{Stripe: wire.Stripe{Width: wire.Circle}}
		} else {
			l.pushes = wire.Pushes{Standby: true, Reserve: hasStandby}
			hasStandby = true
		}
	}
}

// hasTooManyCopies reports whether the next deal cannot wait. When a calm ends, all a hub's followers take three copies until then.
func (r *Reader) hasTooManyCopies() bool {
	return r.doAllHubsPush && r.total.ops >= limit.HubCopiesRate
}

// compareHubs puts the hub with the fewest lapses first. The salts break a tie, and so spread the readers evenly over the hubs.
func compareHubs(a, b *List) int {
	return cmp.Or(cmp.Compare(a.lapses, b.lapses), cmp.Compare(a.salt[0], b.salt[0]))
}

// choosePusher squares the share that was late, so that a hub which withholds falls far behind one that has lost a packet.
func (r *Reader) choosePusher(last *List, hubs []*List) *List {
	if last != nil && r.lateOps > 0 {
		share := float64(r.lateOps) / float64(max(r.dealtOps, r.lateOps))
		last.lapses += share * share
	}
	best := slices.MinFunc(hubs, compareHubs)
	if slices.Contains(hubs, last) && last.lapses < best.lapses+lapseMargin {
		return last
	}
	return best
}

// firstLapses is what a new link starts with, so that a hub gains nothing by linking again.
func (r *Reader) firstLapses() float64 {
	if r.pusher == nil {
		return 0
	}
	return r.pusher.lapses
}

// IsPusher reports whether the sender is the pusher.
func (l *List) IsPusher() bool { return l == l.reader.pusher }

// IsAsked reports whether the sender owes an answer to a pull.
func (l *List) IsAsked() bool { return l.pipeline.owed.Len() > 0 }

// GraceEnds is for a List that is Waiting. If that waits only for the pusher, the result is when it may first pull, and otherwise zero.
func (l *List) GraceEnds(now time.Time) time.Time {
	first := max(l.wants.next, l.head)
	if !l.awaitsPusher() || l.reader.feeder != nil || len(l.wants.skipped) > 0 || first < l.endOfGrace(now) {
		return time.Time{}
	}
	for n := l.batches.First(); n < l.batches.End(); n++ {
		if b := l.batches.At(n); b.end > first {
			return b.at.Add(limit.StandbyGrace)
		}
	}
	return time.Time{}
}

// IsStandby reports whether the sender is asked to stand by.
func (l *List) IsStandby() bool { return l.pushes.Standby }

// awaitsPusher reports whether what the link lists should come from another, which is the pusher.
func (l *List) awaitsPusher() bool { return l.reader.pusher != nil && l.pushes.Stripe.Width == 0 }

// sharesLag reports whether the list is a hub's, and would be as far behind whichever hub pushed: the hub has listed
// nearly all that it has, and another hub, if there is one, has listed the head too. So a hub cannot
// hold its place with a flood or a phantom of its own, and whatever it keeps waiting can be pulled elsewhere.
func (l *List) sharesLag() bool {
	head := l.HeadOp()
	if !l.IsToHub || !l.CaughtUp() || l.backlog > limit.LiveEntries || head == nil {
		return false
	}
	isOtherHub := func(other *List) bool { return other != l && other.IsToHub }
	isWitness := func(other *List) bool { return isOtherHub(other) && head.Listed.Has(other.link) }
	return slices.ContainsFunc(l.reader.lists, isWitness) || !slices.ContainsFunc(l.reader.lists, isOtherHub)
}

// mayQueuePushes reports whether the link is the pusher, and may go on though many of its records wait for the reader.
// Half of its memory is left for the pushes that are on their way, and for pulls.
func (l *List) mayQueuePushes() bool {
	return l == l.reader.pusher && l.held < l.quota/2 && l.sharesLag()
}

// noteFirstCopy takes in the first copy of an operation, which the link has pushed or has been asked for.
func (l *List) noteFirstCopy(d Delivery, isPushed bool) {
	if d.Op == nil || d.Op.Queued > 0 {
		return
	}
	if isPushed && l == l.reader.pusher && !d.Op.Owed.Empty() || !isPushed && l.pushes.Standby {
		l.reader.lateOps++
		l.reader.unfedOps++
	}
}

// noteAnswer counts against the pusher what that has listed and not pushed. A pull takes three trips however promptly it is
// answered, and mostly ends before the standbys' grace does. No hub pushes a large operation, or to a reader that lags.
func (l *List) noteAnswer(now time.Time, d Delivery) {
	if l == l.reader.pusher && d.Op != nil && d.Op.Queued == 0 && d.Class.Bytes() <= limit.RelayedBytes && !l.Lags(now) {
		l.reader.lateOps++
	}
}
