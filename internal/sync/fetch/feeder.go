package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file deals the pushes of a reader whose processor is short, and that has peers with time to spare.
//
// One such peer is the feeder, and pushes all that it lists. The reader so gets one copy of each operation, parents
// first, in large frames, and nothing waits for a parent. The other peers stand by: they list seldom and push only their own
// writes. What a standby has listed and the feeder has not brought within a grace is pulled, so a feeder that lies or stalls
// can only delay. That is a lapse, and the peer with the fewest lapses feeds. See journal/following-a-feeder.md.

// feeding is the Reader's part in that.
type feeding struct {
	feeder *List // nil unless the other lists stand by
	// Since the last deal, so many operations have been admitted, and so many have had to be pulled from a standby.
	fedOps, unfedOps int
	// failures counts the latest deals in a row that were whole lapses. After mostFailures there is no feeder until restsUntil.
	failures   int
	restsUntil time.Time
}

const (
	// mostFeederLapses is how many more lapses than another peer the feeder may have.
	mostFeederLapses = 1
	// mostFailures is enough deals to try three feeders. If all fail, no one peer has everything, as where the reader joins two networks.
	mostFailures = 5
	// feederRest is how long the reader then does without. One that is saturated tries again sooner, since it may fall behind meanwhile.
	feederRest, saturatedRest = 30 * time.Second, 3 * time.Second
)

// dealToFeeder is dealStripes for a reader that is short. It reports whether any peer can feed.
func (r *Reader) dealToFeeder(now time.Time) bool {
	last := r.feeder
	r.feeder = nil
	if last != nil {
		r.judgeFeeder(now, last)
	}
	hasCopies := len(r.lists) > limit.Stripes && !r.HearsAuthors && !r.line.Thrifty && !r.line.Narrow
	if r.line.Short && hasCopies && !now.Before(r.restsUntil) && !r.areMostStrained() {
		r.feeder = r.chooseFeeder(now, last)
	}
	r.fedOps, r.unfedOps = 0, 0
	if r.feeder == nil {
		return false
	}
	r.pushers, r.spare = 0, 0
	for _, l := range r.lists {
		// The last feeder goes on for one more deal, since the next will not push what it has listed already.
		switch {
		case l == r.feeder, l == last && !l.Doubted(now):
			l.pushes = wire.Pushes{Stripe: wire.Stripe{Width: wire.Circle}}
		case !l.Partial:
			l.pushes = wire.Pushes{Standby: true}
		}
	}
	return true
}

// areMostStrained reports whether half of the peers are strained too. Each of the others would then have many
// to feed, and be strained in its turn, so that the whole network kept changing its feeders. Routes cost less than that.
func (r *Reader) areMostStrained() bool {
	strained := 0
	for _, l := range r.lists {
		if l.IsStrained {
			strained++
		}
	}
	return 2*strained >= len(r.lists)
}

// chooseFeeder prefers the peer that has lately brought most, among those with equally few lapses.
func (r *Reader) chooseFeeder(now time.Time, last *List) *List {
	able := slices.DeleteFunc(slices.Clone(r.lists), func(l *List) bool { return !l.canFeed(now) || l != last && !l.listsMost() })
	if len(able) == 0 {
		return nil
	}
	best := slices.MinFunc(able, func(a, b *List) int {
		return cmp.Or(cmp.Compare(a.feederLapses, b.feederLapses), cmp.Compare(b.rate.ops, a.rate.ops))
	})
	if slices.Contains(able, last) && last.feederLapses < best.feederLapses+mostFeederLapses {
		return last
	}
	return best
}

// canFeed goes by what the sender has yet to list. What it has listed may be waiting for this replica's processor.
// A backlog comes sooner by several links, unless that processor could take no more than one link brings.
func (l *List) canFeed(now time.Time) bool {
	isLive := l.levelled && l.backlog <= limit.LiveEntries
	isEnough := l.reader.IsSaturated && l.reader.total.ops < limit.FeederRate
	return l.MayFeed && l.view != nil && (isLive || isEnough) && !l.Paused && !l.Doubted(now)
}

// listsMost reports whether half of what the replica has lately admitted was on the list.
func (l *List) listsMost() bool { return 2*l.rate.entries >= l.reader.total.ops }

// judgeFeeder ends a deal.
func (r *Reader) judgeFeeder(now time.Time, feeder *List) {
	lapses := r.lapsesOf(now, feeder)
	feeder.feederLapses += lapses
	r.failures++
	if lapses < 1 {
		r.failures = 0
	}
	if r.failures == mostFailures {
		r.failures, r.restsUntil = 0, now.Add(feederRest)
		if r.IsSaturated {
			r.restsUntil = now.Add(saturatedRest)
		}
	}
}

// lapsesOf judges the feeder by the last deal. To be late with a quarter of the operations is a whole lapse, and a lost packet
// counts for little. One withheld operation holds up all its descendants, so a head that the feeder keeps waiting counts too.
// In a backlog the standbys only fill the gaps, and another feeder would take seconds to widen its windows.
func (r *Reader) lapsesOf(now time.Time, feeder *List) float64 {
	const wholeLapseShare, stuckLapse = 0.25, 0.5
	late := min(float64(r.unfedOps)/float64(max(r.fedOps, 1))/wholeLapseShare, 1)
	switch {
	case feeder.isStuck(now):
		return late*late + stuckLapse
	case feeder.Lags(now) && r.IsSaturated:
		return 0
	}
	return late * late
}

// firstFeederLapses is what a new link starts with, so that a peer gains nothing by linking again.
func (r *Reader) firstFeederLapses() float64 {
	if r.feeder == nil {
		return 0
	}
	return r.feeder.feederLapses
}

// IsFeeder reports whether the sender is the one that pushes everything to a reader that is short.
func (l *List) IsFeeder() bool { return l == l.reader.feeder }

// HasFeeder reports whether any sender is.
func (r *Reader) HasFeeder() bool { return r.feeder != nil }

// awaitsFeeder reports whether what the link lists should come from the feeder.
func (l *List) awaitsFeeder() bool { return l.reader.feeder != nil && l.pushes.Standby }

// feederGrace is how long a standby leaves an entry to the feeder. While the feeder's own entries wait for this replica's
// processor, a pull from elsewhere would only come out of order. But the feeder must have listed what the standby waits for.
func (l *List) feederGrace(now time.Time) time.Duration {
	r, head := l.reader, l.HeadOp()
	if r.IsSaturated && head != nil && head.Listed.Has(r.feeder.link) && !r.feeder.awaitsHead() {
		return limit.FeederGrace + r.feeder.Lag(now)
	}
	return limit.FeederGrace
}

// awaitsHead reports whether the list has a head, of which no copy is ready.
func (l *List) awaitsHead() bool {
	head := l.HeadOp()
	return head != nil && head.Stage == missing.Lacking && head.Queued == 0
}

// isStuck reports whether the sender is keeping the list's head waiting: by not answering, or with a copy that lacks a parent.
func (l *List) isStuck(now time.Time) bool {
	return l.awaitsHead() && (l.HeadOp().Parked().Has(l.link) || l.pipeline.silence(now) > 2*limit.FeederGrace)
}

// feederRoom is how many bytes the feeder may push ahead of the reader's credit. That must last through
// the reader's long steps. Half of the link's memory is left for pulls.
func (l *List) feederRoom() uint64 { return uint64(max(l.quota-l.held, 0) / 2) }
