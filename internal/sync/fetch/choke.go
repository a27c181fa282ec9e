package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Every list that is read costs about six bytes an operation. Three kinds of reader cannot afford
// that on every link: one that joins, which would be told of millions of operations by each of
// thirty peers, and, while the network is busy, a leaf and one whose processor is short. Their
// lists contend. Those that bring most get credit, and the rest are choked. A slow liar looks just
// like a slow downlink until another peer is tried, so the choked are tried in turn, as by
// BitTorrent's optimistic unchoke.
//
// The best lists stand in for a choked one only if they bring what it lists. So where the line has
// room, a list is spared unless half of what the replica admits is on it. Liars who write quickly
// could otherwise outrank every list that has the honest backlog.

// choking is a List's part in that. It outlasts Start, since an unchoked list is opened afresh.
type choking struct {
	long     bool          // its sender last claimed a long backlog
	choked   bool          // it gets no credit, and is asked for nothing
	spared   bool          // it was outranked at the last review, but by lists that bring other operations
	brought  int           // the bytes admitted from it since the last review
	trialAt  time.Time     // when it may next be tried
	patience time.Duration // how long it waited last time
}

// noteLength decides whether the backlog is long. One that was stays so until it has nearly ended.
func (l *List) noteLength() {
	l.long = l.Behind() > limit.LongBacklog || l.long && l.Behind() > limit.LongBacklog/4
}

// Long reports whether the sender claims a long backlog.
func (l *List) Long() bool { return l.long }

// HasBacklog reports whether the list is further behind than live traffic would leave it.
func (l *List) HasBacklog() bool { return l.Behind() > limit.LiveEntries }

// Choked reports whether the List is waiting for its turn. The owner must then pause it.
func (l *List) Choked() bool { return l.choked }

// Unchoke forgets the sender's claim, once it has refused to open a list.
func (l *List) Unchoke() { l.long, l.choked = false, false }

// A Line says what the device's own connection can bear.
type Line struct {
	// Congested is set if every link is queueing, so that the device's own line is the limit. More
	// senders would then bring nothing more, and each trial takes its bytes from the backlog.
	Congested bool
	// Broad is set if it has lately carried more than a narrow line could.
	Broad bool
	// Thrifty is set if it has no room for second copies of operations.
	Thrifty bool
	// Short is set if its processor has time for only a few.
	Short bool
	// Queued is set if most of its links each have a standing queue, as where TCP takes every loss for congestion.
	Queued bool
	// Narrow is set if it cannot carry a busy list from every peer, backlog or no backlog. Once
	// writes slow down it reads them all again, so no peer's operations are kept out for long.
	Narrow bool
	// Strained is the same for the device's processor. Such a device may be the hub of a star, so
	// it goes on reading the peers that depend on it.
	Strained bool
}

// A ration says how many of the contending lists are read.
type ration struct {
	// The best least are kept, and up to most if each brings one part in share of what the very best does.
	least, most, share int
	// trials is how many others are tried at a time.
	trials int
}

func rationFor(line Line, active []*List) ration {
	backlog := slices.ContainsFunc(active, (*List).HasBacklog)
	switch {
	case !line.Narrow && !slices.ContainsFunc(active, (*List).Long): // only the processor is short
		return ration{least: limit.MostSenders, most: limit.MostSenders, trials: 1}
	case !backlog:
		return ration{least: limit.LeastSenders, most: limit.MostSenders, share: 4, trials: 1}
	case line.Narrow:
		return ration{least: limit.LeastSenders / 2, most: limit.LeastSenders / 2, trials: 1}
	case line.Congested:
		return ration{least: limit.LeastSenders, most: limit.LeastSenders, trials: 1}
	}
	return ration{least: limit.LeastSenders, most: limit.MostSenders, share: 2, trials: limit.LeastSenders}
}

// worthKeeping is how many of some lists, the best first, deserve to stay unchoked.
func (r ration) worthKeeping(ranked []*List) int {
	keep := min(r.least, len(ranked))
	for keep < min(len(ranked), r.most) && r.share*ranked[keep].brought > ranked[0].brought {
		keep++
	}
	return keep
}

// Choke decides which lists get credit. It reports whether any is choked.
func (r *Reader) Choke(now time.Time, line Line) bool {
	r.line = line
	active, choked := r.contenders(line)
	if len(active) == 0 { // the backlog has ended, or those that had it have gone
		for _, l := range choked {
			l.choked = false
		}
		r.reviewAt, r.bestBrought = now.Add(limit.TrialTime), 0
		return false
	}

	ration := rationFor(line, active)
	if r.feeder != nil {
		ration.least, ration.most = min(ration.least, limit.LeastSenders), min(ration.most, limit.LeastSenders)
	}
	due := !now.Before(r.reviewAt)
	if !due {
		active = slices.DeleteFunc(active, func(l *List) bool { return l.spared })
	}
	crowded := len(active) > ration.most+ration.trials
	keep, wanted, slowed := len(active), ration.least, false
	if due || crowded {
		slices.SortStableFunc(active, func(a, b *List) int { return cmp.Compare(b.brought, a.brought) })
		keep = min(ration.least+ration.trials, len(active))
	}
	if due {
		keep = ration.worthKeeping(active)
		wanted = max(keep, ration.least) + ration.trials
		slowed = r.endPeriod(now, active)
	}
	maySpare := due && !line.Narrow && !line.Congested
	for _, l := range active[keep:] {
		l.spared = maySpare && 2*l.rate.entries < r.total.ops
		if !l.spared {
			l.choke(now, due)
		}
	}

	slices.SortStableFunc(choked, func(a, b *List) int { return a.trialAt.Compare(b.trialAt) })
	for i, l := range choked[:min(max(wanted-keep, 0), len(choked))] {
		tooFew := keep+i < ration.least
		if tooFew || slowed || !l.trialAt.After(now) {
			l.choked = false
		}
	}
	return len(choked) > 0 || len(active) > keep
}

// contenders sorts out the lists that contend, and unchokes any that no longer does.
func (r *Reader) contenders(line Line) (active, choked []*List) {
	isBusy := r.total.ops > limit.LeafBusyRate
	for _, l := range r.lists {
		isRationed := (line.Narrow && !l.WithoutRelay || line.Strained && !l.Dependent) && !l.IsToHub
		contends := l.long || isBusy && isRationed && (l.view != nil || l.choked)
		switch {
		case !contends || l.Partial || l.Interleaved:
			l.choked, l.brought = false, int(l.rate.bytes) // for when it begins to
		case l.choked:
			choked = append(choked, l)
		default:
			active = append(active, l)
		}
	}
	return active, choked
}

// endPeriod starts the counts afresh, and reports whether the active lists have brought much less in
// this period than came in the best. The others then need not wait, since liars may have been quick
// only while those were tried.
func (r *Reader) endPeriod(now time.Time, active []*List) (slowed bool) {
	brought := 0
	for _, l := range active {
		brought += l.brought
		l.brought, l.spared = 0, false
	}
	r.reviewAt = now.Add(limit.TrialTime)
	r.bestBrought = max(r.bestBrought, brought)
	return 2*brought <= r.bestBrought
}

// choke makes the List wait. One that has lost a fair trial waits longer each time.
func (l *List) choke(now time.Time, tried bool) {
	const longest = 32 * limit.TrialTime
	if tried {
		l.patience = min(4*max(l.patience, limit.TrialTime), longest)
	}
	l.choked, l.brought, l.trialAt = true, 0, now.Add(l.patience)
}
