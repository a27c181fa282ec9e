package uplink

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// turns says in which order the readers of backlog are served. One holds the upload slot, and the
// rest wait in line for it, the longest waiting first.
type turns struct {
	line        []*Link   // the readers that wanted backlog at the last Review, in that order
	contended   bool      // one of them does not hold the slot
	contendedAt time.Time // when that was last so

	holder   *Link     // nil if the slot is free
	renewed  moment    // when its turn began, or it was last seen to pass something on
	activeAt time.Time // when it last had backlog to be sent, or on its way

	spreadAt time.Time // when a reader was last seen to pass something on
	// suspectsRank is when a Suspect reader's turn last ended.
	suspectsRank time.Time
}

// A Reader is a link's part in the turns.
type Reader struct {
	wants bool // see SetWants
	// Suspect says that its key has forked or been revoked. All such readers together get as many
	// turns as one other, since a thief may run any number of devices on one key.
	Suspect bool

	place int // see Place
	// rank is when its last turn ended, or else when it first waited, so that connecting again
	// does not get a reader to the front.
	rank  time.Time
	began moment // its last turn
	// from is the first operation of backlog that it was sent since then, or zero, and served the
	// last that it was ever sent.
	from, served dag.Index
	// sentOps counts those that it was sent since then, and fedOps those that it has had from
	// other peers since any reader's turn began.
	sentOps, fedOps int
}

// Wants is as SetWants last said.
func (r *Reader) Wants() bool { return r.wants }

// Place orders the links for sending. It is zero for one that wants no backlog, and otherwise
// least for the holder of the slot.
func (r *Reader) Place() int { return r.place }

// A moment is a time, and how many bytes the uplink had been given by then.
type moment struct {
	at   time.Time
	sent int64
}

// turnsSince is how many short turns have passed. Each takes both time and bytes, since a slow
// uplink needs longer to show that a reader passes things on. But it may be the holder that is slow,
// and on purpose. So unless the uplink has proved narrow, the wait for the bytes is bounded.
func (u *Uplink) turnsSince(now time.Time, m moment) int64 {
	byTime := int64(now.Sub(m.at) / limit.TurnTime)
	turns := min(byTime, (u.sent-m.sent)/limit.TurnBytes)
	if u.Narrow(now) {
		return turns
	}
	return max(turns, byTime-limit.SpareTurns)
}

// Review notes any queue, passes the slot on if its holder's turn is over, and sets each link's Place.
func (u *Uplink) Review(now time.Time) {
	u.watchQueue(now)
	u.countInFlight(now)
	if u.holder != nil && u.turnIsOver(now) {
		u.holder.rank = now
		if u.holder.Suspect {
			u.suspectsRank = now
		}
		u.holder = nil
	}
	u.formLine(now)
	u.retire(now)
	if u.holder == nil && len(u.line) > 0 {
		first := u.line[0]
		first.began, first.from, first.sentOps = moment{now, u.sent}, 0, 0
		for _, l := range u.links {
			l.fedOps = 0
		}
		u.giveSlot(now, first)
	}

	u.contended = false
	for i, l := range u.line {
		l.place = 1
		if l != u.holder {
			l.place, u.contended, u.contendedAt = 2+i, true, now
		}
	}
}

func (u *Uplink) giveSlot(now time.Time, l *Link) {
	u.holder, u.renewed, u.activeAt = l, moment{now, u.sent}, now
}

// turnIsOver reports whether the holder has had its time, or is done. It is not done while its
// next pull may be on the way.
func (u *Uplink) turnIsOver(now time.Time) bool {
	if u.holder.wants || u.holder.backlogInFlight() > 0 {
		u.activeAt = now
	}
	done := now.Sub(u.activeAt) > u.holder.quickest+3*stepTime
	return done || u.turnsSince(now, u.renewed) > 0
}

func (u *Uplink) formLine(now time.Time) {
	u.line = u.line[:0]
	for _, l := range u.active {
		l.place = 0
		if !l.wants {
			continue
		}
		if l.rank.IsZero() {
			l.rank = now
		}
		u.line = append(u.line, l)
	}
	slices.SortStableFunc(u.line, func(a, b *Link) int {
		return cmp.Or(u.waitingSince(a).Compare(u.waitingSince(b)), a.rank.Compare(b.rank))
	})
}

func (u *Uplink) waitingSince(l *Link) time.Time {
	if l.Suspect && l.rank.Before(u.suspectsRank) {
		return u.suspectsRank
	}
	return l.rank
}

// Served notes that a link has been sent an operation of backlog.
func (r *Reader) Served(i dag.Index) {
	r.served = max(r.served, i)
	r.from = cmp.Or(r.from, i)
	r.sentOps++
}

// Listed notes that a link has announced an operation that is held here. If that link was not sent the operation, another reader has
// passed it on. That reader's turn is renewed, even if the turn has ended.
func (u *Uplink) Listed(now time.Time, by *Link, i dag.Index) {
	isFastHub := len(u.links) > limit.StepLinks && u.isFast(now) // It serves many readers at once, and cannot search them all.
	if !u.contended || i <= by.served || isFastHub {
		return
	}
	if source := u.sourceOf(now, i); source != nil && u.mayGoOn(now, source) {
		by.fedOps++
		u.giveSlot(now, source)
		u.spreadAt = now
	}
}

// sourceOf guesses which reader has passed an operation on, or is nil if no reader was sent the operation. A reader that has been sent
// much more since would have passed it on sooner. But the slot's holder keeps the credit while it seems to be spreading, since the
// holder may be overtaking a reader that spreads nothing.
func (u *Uplink) sourceOf(now time.Time, i dag.Index) (source *Link) {
	for _, l := range u.links {
		switch {
		case l.from == 0 || i < l.from || i > l.served:
		case l == u.holder && u.isSpreading(now):
			return l
		case source == nil || l.served < source.served:
			source = l
		}
	}
	return source
}

// mayGoOn reports whether a reader that passes things on deserves the slot. It does for a few
// turns, unless it is so slow that the others would do better to be served themselves.
func (u *Uplink) mayGoOn(now time.Time, l *Link) bool {
	const leastShare = 0.25
	isRecent := !l.began.at.IsZero() && u.turnsSince(now, l.began) < limit.MostTurns
	return (isRecent || u.feedsAll(l)) && l.delivered.rate(now) >= leastShare*u.delivered.rate(now)
}

// feedsAll reports whether the holder is l, and all who wait have had half as much as it has.
// None of them would then gain by a turn.
func (u *Uplink) feedsAll(l *Link) bool {
	isHungry := func(other *Link) bool { return other != l && 2*other.fedOps < l.sentOps }
	return l == u.holder && !slices.ContainsFunc(u.line, isHungry)
}

// isSpreading reports whether the holder is feeding the readers that wait.
func (u *Uplink) isSpreading(now time.Time) bool { return now.Sub(u.spreadAt) < limit.TurnTime*3/2 }
