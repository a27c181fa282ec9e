package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A replica that joins would be told of millions of operations by each of thirty peers, which is
// as many bytes as the operations themselves. So of the lists that claim a long backlog, only a
// few get credit, and the rest are choked. A slow liar looks just like a slow downlink until
// another peer is tried, so the choked are tried in turn, as by BitTorrent's optimistic unchoke.

// choking is a List's part in that. It outlasts Start, since an unchoked list is opened afresh.
type choking struct {
	long     bool // its sender last claimed a long backlog
	choked   bool
	brought  int           // the bytes admitted from it since the last review
	trialAt  time.Time     // when it may next be tried
	patience time.Duration // how long it waited last time
}

const (
	// The best leastSenders lists stay unchoked, and up to mostSenders if they bring at least
	// half as much as the very best. That many narrow links together outrun the peak rate.
	leastSenders, mostSenders = 3, 8
	// trials is how many lists are tried at once.
	trials = 4
	// mostPatience bounds the wait between one list's trials.
	mostPatience = 32 * limit.TrialTime
)

// noteLength decides whether the backlog is long. One that was stays so until it has nearly ended.
func (l *List) noteLength() {
	l.long = l.Behind() > limit.LongBacklog || l.long && l.Behind() > limit.LongBacklog/4
}

// Long reports whether the sender claims a long backlog.
func (l *List) Long() bool { return l.long }

// Choked reports whether the List is waiting for its turn. The owner must then pause it.
func (l *List) Choked() bool { return l.choked }

// Unchoke forgets the sender's claim, once it has refused to open a list.
func (l *List) Unchoke() { l.long, l.choked = false, false }

// A Line says what the device's own connection can bear.
type Line struct {
	// Congested is set if every link is queueing, so that the device's own line is the limit. More
	// senders would then bring nothing more, and each trial takes its bytes from the backlog.
	Congested bool
	// Narrow is set if it cannot carry a busy list from every peer, backlog or no backlog.
	Narrow bool
}

// busyRate is the operations a second above which a narrow line reads only a few lists. Once writes
// slow down it reads them all again, so no peer's operations are kept out for long.
const busyRate = 150

// Choke decides which lists get credit. It reports whether any is choked.
func (r *Reader) Choke(now time.Time, line Line) bool {
	frugal := line.Narrow && r.total.ops > busyRate
	least, most, tried := leastSenders, mostSenders, trials
	if line.Congested {
		most, tried = leastSenders, 1
	}
	var active, choked []*List
	for _, l := range r.lists {
		contends := l.long || frugal && (l.view != nil || l.choked)
		l.choked = l.choked && contends
		if l.choked {
			choked = append(choked, l)
		} else if contends {
			active = append(active, l)
		}
	}
	if !slices.ContainsFunc(active, (*List).Long) {
		least, most, tried = mostSenders, mostSenders, 1
	}
	if len(active) == 0 { // the backlog has ended, or those that had it have gone
		for _, l := range choked {
			l.choked = false
		}
		r.reviewAt, r.bestBrought = now.Add(limit.TrialTime), 0
		return false
	}

	keep, fill := most+tried, least
	due, slowed := !now.Before(r.reviewAt), false
	if due || len(active) > keep {
		slices.SortStableFunc(active, func(a, b *List) int { return cmp.Compare(b.brought, a.brought) })
	}
	if due {
		keep = least
		for keep < min(len(active), most) && 2*active[keep].brought > active[0].brought {
			keep++
		}
		fill, slowed = keep+tried, r.hasSlowed(active)
		r.reviewAt = now.Add(limit.TrialTime)
	} else if len(active) > keep {
		keep = least + tried
	}
	keep = min(keep, len(active))

	slices.SortStableFunc(choked, func(a, b *List) int { return a.trialAt.Compare(b.trialAt) })
	for i, l := range choked[:min(max(fill-keep, 0), len(choked))] {
		l.choked = keep+i >= least && l.trialAt.After(now) && !slowed
	}
	for i, l := range active {
		if i >= keep {
			l.choke(now, due)
		}
		if due {
			l.brought = 0
		}
	}
	return len(choked) > 0 || len(active) > keep
}

// hasSlowed reports whether some lists have brought much less in this period than came in the best.
// The others then need not wait, since liars may have been quick only while those were tried.
func (r *Reader) hasSlowed(active []*List) bool {
	brought := 0
	for _, l := range active {
		brought += l.brought
	}
	r.bestBrought = max(r.bestBrought, brought)
	return 2*brought <= r.bestBrought
}

// choke makes the List wait. One that has lost a fair trial waits longer each time.
func (l *List) choke(now time.Time, tried bool) {
	if tried {
		l.patience = min(4*max(l.patience, limit.TrialTime), mostPatience)
	}
	l.choked, l.brought, l.trialAt = true, 0, now.Add(l.patience)
}
