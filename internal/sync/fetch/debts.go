package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

// Each List judges the other links by its own patience. When a hub's line is full, thousands of links are late at once,
// so the Lists share that work: they come in the order of their patience, and each takes over the last one's verdicts.

// excuses are the links that one List does not count on. They are valid until the next List asks for its own.
type excuses struct {
	// late has the links whose oldest pull has waited too long by its standard, and stalled those
	// of them that have answered nothing for as long.
	late, stalled missing.Links
	// doubted has the links whose records it does not count on at all. They are late and stalled too.
	doubted missing.Links
}

// debts is the links that could be late for anyone, in one call of Pull.
type debts struct {
	byWait, bySilence []debt // the longest first
	doubted           missing.Links
	// followersAhead counts a hub's followers that have listed something that it lacks.
	followersAhead int
	// isFedBacklog is set if another hub is bringing a backlog.
	isFedBacklog bool
	// doubtedAndFollowers is that with a hub's links to the followers of some groups.
	doubtedAndFollowers missing.Links
	// A List's patience follows its rank only among those that are alike in doubt and in backlog. So each such class has its own verdicts.
	verdicts [5]struct{ late, stalled overdue }
}

type debt struct {
	link missing.Link
	age  time.Duration
}

// debtsAt needs the lists in the order of their rank.
func (r *Reader) debtsAt(now time.Time) (d debts) {
	for _, l := range r.lists {
		if l.Doubted(now) {
			d.doubted.Add(l.link)
		}
		if l.Partial && r.IsHub {
			r.followers.Add(l.link)
			if !l.Drained() {
				d.followersAhead++
			}
		} else {
			r.followers.Remove(l.link)
			d.isFedBacklog = d.isFedBacklog || l.HasBacklog() && l.rate.ops >= limit.LeafBusyRate
		}
		if waited := l.pipeline.waited(now); waited > limit.HedgeFactor*r.lists[0].pipeline.expected(now) && l.pipeline.matters() {
			d.byWait, d.bySilence = append(d.byWait, debt{l.link, waited}), append(d.bySilence, debt{l.link, l.pipeline.silence(now)})
		}
	}
	d.doubtedAndFollowers = d.doubted.Union(r.followers)
	longestFirst := func(a, b debt) int { return cmp.Compare(b.age, a.age) }
	slices.SortFunc(d.byWait, longestFirst)
	slices.SortFunc(d.bySilence, longestFirst)
	return d
}

func (d *debts) excusesFor(l *List, now time.Time) (e excuses) {
	class := 0
	// Doubted links count on each other. A fork can cast doubt on all, and each would otherwise be asked for everything.
	if !d.doubted.Has(l.link) {
		e.doubted, class = d.doubted, 1
	}
	if l.HasBacklog() {
		class += 2
	}
	// A hub that is behind hears of each operation from hundreds of phones, which each have little in flight, and that out of order.
	// Another hub's list is in order, and would wait for the slowest of those at every turn.
	if class == 3 && l.reader.IsHub && !l.Partial {
		e.doubted, class = d.doubtedAndFollowers, 4
	}
	v, patience := &d.verdicts[class], l.hedgeAfter(now)
	e.late, e.stalled = v.late.beyond(patience, d.byWait, e.doubted), v.stalled.beyond(patience, d.bySilence, e.doubted)
	return e
}

// mostSkipped is how many entries a List leaves to other links before it waits for them. A hub that is behind many followers
// would have each bring a few operations from another part of the backlog, and those would wait for one parent after another.
func (d *debts) mostSkipped(l *List) int {
	const fewFollowers, besideAHub, amongFollowers = 8, 8, 256
	switch {
	case !l.Partial || d.followersAhead <= fewFollowers:
		return math.MaxInt
	case d.isFedBacklog:
		return besideAHub
	}
	return amongFollowers
}

// An overdue is the links of the first so many of some debts, and some others that it always has.
type overdue struct {
	links   missing.Links
	count   int
	isBegun bool
}

// beyond is the links whose debts are older than patience, with those that are always there.
func (o *overdue) beyond(patience time.Duration, longestFirst []debt, always missing.Links) missing.Links {
	if !o.isBegun {
		o.links, o.isBegun = always.Clone(), true
	}
	for ; o.count < len(longestFirst) && longestFirst[o.count].age > patience; o.count++ {
		o.links.Add(longestFirst[o.count].link)
	}
	for ; o.count > 0 && longestFirst[o.count-1].age <= patience; o.count-- {
		if link := longestFirst[o.count-1].link; !always.Has(link) {
			o.links.Remove(link)
		}
	}
	return o.links
}
