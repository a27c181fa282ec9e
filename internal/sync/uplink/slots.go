package uplink

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// slots says which readers are sent backlog.
//
// Their number is found as TCP finds its window. It grows while readers wait and the uplink has
// no queue, which is how slow readers come to be served together, and is halved when it has one.
type slots struct {
	holders   []*Link   // the earliest first
	extra     int       // the slots beyond the first
	changeAt  time.Time // the earliest time for more
	shrunkAt  time.Time
	probeGap  time.Duration // between a queue and the next growth; it doubles with each queue
	contended bool          // a reader is waiting for a slot
}

// reader is a link's part in the slots.
type reader struct {
	holds    bool
	ending   bool      // its turn is over, and what it was sent has yet to arrive
	began    time.Time // its turn
	activeAt time.Time // when it last had something to be sent, or on its way
	// from is the first operation of backlog that it was sent in this turn, or zero, and served
	// the last that it was ever sent.
	from, served dag.Index
	// spreads is set once another peer has announced one of those, without having been sent it.
	spreads bool
	// rank orders the readers that wait. It is when the last turn ended, or when a new link first
	// waited, so that connecting again does not get a reader to the front.
	rank time.Time
}

func (l *Link) isSpreading() bool { return l.spreads }

const (
	// idleTurn is how long a holder may want nothing, as it does between its pulls.
	idleTurn = 500 * time.Millisecond
	// growthGap is the time between doublings of the slots. A narrow uplink adds one, four times as seldom.
	growthGap = 250 * time.Millisecond
)

// Review gives out the slots. Wanting has the links that have backlog to be sent.
func (u *Uplink) Review(now time.Time, wanting []*Link) {
	queued := u.watchQueue(now)
	var waiting []*Link
	for _, l := range wanting {
		if l.holds {
			l.activeAt = now
			continue
		}
		if l.rank.IsZero() {
			l.rank = now
		}
		waiting = append(waiting, l)
	}
	u.resize(now, queued, len(waiting) > 0)
	u.endTurns(now, len(waiting) > 0)

	slices.SortStableFunc(waiting, func(a, b *Link) int { return a.rank.Compare(b.rank) })
	free := max(1+u.extra-len(u.holders), 0)
	for _, l := range waiting[:min(free, len(waiting))] {
		l.reader = reader{holds: true, began: now, activeAt: now, served: l.served, rank: l.rank}
		u.holders = append(u.holders, l)
	}
	u.contended = len(waiting) > free
}

func (u *Uplink) isFast(now time.Time) bool { return u.delivered.rate(now) >= limit.NarrowBytes }

// shrinkTo takes the slots of all but some holders: first, and those that came earliest.
func (u *Uplink) shrinkTo(now time.Time, count int, first *Link) {
	others := slices.DeleteFunc(u.holders, func(l *Link) bool { return l == first })
	u.holders = slices.Insert(others, 0, first)
	for len(u.holders) > count {
		u.Remove(u.holders[len(u.holders)-1])
	}
	u.extra, u.shrunkAt, u.changeAt = count-1, now, now.Add(growthGap)
	if !u.isFast(now) {
		u.probeGap = min(max(2*u.probeGap, limit.ShortTurn), limit.LongTurn)
		u.changeAt = now.Add(u.probeGap)
	}
}

func (u *Uplink) resize(now time.Time, queued, wanted bool) {
	narrow := !u.isFast(now)
	mayShrink := queued && len(u.holders) > 1 && now.Sub(u.shrunkAt) >= growthGap
	switch {
	case mayShrink && narrow:
		u.shrinkTo(now, 1, u.holders[max(slices.IndexFunc(u.holders, (*Link).isSpreading), 0)])
	case mayShrink:
		// Many readers whose own downlinks are full look like one full uplink, so a fast one
		// gives up only a few slots at a time. Those readers' receipts then tell which it is.
		u.shrinkTo(now, len(u.holders)*3/4, u.holders[0])
	case !wanted || !u.contended || queued:
		if earliest := now.Add(growthGap); u.changeAt.Before(earliest) {
			u.changeAt = earliest
		}
	case now.Before(u.changeAt):
	case narrow && slices.ContainsFunc(u.holders, (*Link).isSpreading): // those that wait are being fed
	case narrow:
		u.extra, u.changeAt = u.extra+1, now.Add(4*growthGap)
	default:
		u.extra, u.changeAt = 2*u.extra+1, now.Add(growthGap)
	}
}

// endTurns takes their slots from the holders that are done, and from those that have had their
// time if others are waiting.
func (u *Uplink) endTurns(now time.Time, othersWait bool) {
	u.holders = slices.DeleteFunc(u.holders, func(l *Link) bool {
		length := limit.ShortTurn
		if l.spreads {
			length = limit.LongTurn
		}
		// The next reader would only ask for the same again, so what is on its way gets some time.
		age := now.Sub(l.began)
		l.ending = othersWait && age >= length
		draining := len(l.unanswered) > 0 && l.sent-l.received >= 2*pingBytes && age < length*5/4
		if draining {
			l.activeAt = now
		}
		if draining || !l.ending && now.Sub(l.activeAt) < idleTurn {
			return false
		}
		l.holds, l.rank = false, now
		return true
	})
}

// ServedBacklog notes that a link has been sent an operation that is not young.
func (*Uplink) ServedBacklog(l *Link, i dag.Index) {
	l.served = max(l.served, i)
	if l.from == 0 {
		l.from = i
	}
}

// Listed notes that a link has announced an operation that is held here. If the link was not
// sent it, some holder has passed it on.
func (u *Uplink) Listed(now time.Time, l *Link, i dag.Index) {
	if !u.contended || i <= l.served {
		return
	}
	var leader *Link
	suspects := 0
	for _, holder := range u.holders {
		if holder.from != 0 && holder.from <= i && i <= holder.served {
			suspects++
			if leader == nil || holder.served > leader.served {
				leader = holder
			}
		}
	}
	switch {
	case suspects == 0:
	case suspects == 1 || u.isFast(now):
		leader.spreads = true
	default:
		// A narrow uplink is sending twice what is passed on anyway. The holder that is furthest
		// ahead goes on alone, and has yet to show that it is one that passes things on.
		u.shrinkTo(now, 1, leader)
		leader.began, leader.from = now, 0
	}
}

// Remove takes away a link's slot, if it has one.
func (u *Uplink) Remove(l *Link) {
	l.holds = false
	u.holders = slices.DeleteFunc(u.holders, func(holder *Link) bool { return holder == l })
}
