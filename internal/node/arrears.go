package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// arrears decides when the floor hears of what the members have told of and have not brought. It reads no clock.
//
// A member names all that it tells of: by a statement when a list opens, and then by the list's entries and heads. The floor hears
// a new link's statement at once, and all that a list owes as soon as its link ends or the replica stops. While the link lasts, what the list
// has named is on its way for arrearsAfter. If any of that is still missing then, the floor hears all that the list owes, and goes on
// doing so until the list has kept up again. That allowance is for live traffic. A backlog has none, and a lesser debt that
// the present traffic does not explain has half. See journal/no-allowance-for-a-backlog.md.
type arrears struct {
	lists lists
	// links has the members' links that are new, or that owe something.
	links map[engine.LinkID]arrear
	// leftAt is when each member's link ended with a debt, for arrearsAfter. Others are most likely bringing that.
	leftAt map[op.Key]time.Time
	// dueAt is when the debts are next looked at. All are looked at together, so that the floor is saved once for all.
	dueAt time.Time
	// delivering has the members with a backlog that has begun or moved within limit.CatchUpOvertime, and those in leftAt, ascending, as of the last review.
	delivering []op.Key
	// reckoning counts the reviews, and says by which of them all that was then owed has come or been heard by the floor.
	reckoning engine.Reckoning
}

// lists is what arrears needs of the engine.
type lists interface {
	Owed(engine.LinkID) []coverage.Part
	TakeOwed() []engine.Heard
	Find(op.ID) history.Index
}

// An arrear is how far the replica has come with one member's list.
type arrear struct {
	debt
	// next is what the list owed one look later, if the debt was still open then. So no operation's time begins later than a look after it is named.
	next debt
	// settled is the last review at which all that the list owed has since come, or been heard by the floor.
	settled uint64
	// isOverdue is set from when a debt has taken too long to come, until another has not.
	isOverdue bool
	// followsLate is set if the debt has replaced a late one. It may have some of that, so to pay it is not yet to have kept up.
	followsLate bool
	// fetched is how many operations the link had brought at movedAt, when the last of them was noticed.
	fetched uint64
	movedAt time.Time
	// heard is the number of the last statement that the floor has heard.
	heard uint64
}

// A debt is what a list owed at one review.
type debt struct {
	parts  []coverage.Part
	owedAt time.Time
	review uint64
}

const (
	arrearsAfter = limit.ArrearsAfter
	arrearsGap   = limit.BehindAfter // between two looks at the debts
)

// review takes in how the links stand, and returns what the floor is to hear.
func (a *arrears) review(now time.Time, peers []engine.PeerStatus) (heard []engine.Heard) {
	isDue := !now.Before(a.dueAt)
	if isDue {
		a.dueAt = now.Add(arrearsGap)
	}
	a.reckoning.Looks++
	a.reckoning.Settled = a.reckoning.Looks
	heard = a.lists.TakeOwed()
	before, left := a.links, a.reviewLeavers(now, heard)
	a.links, a.delivering = map[engine.LinkID]arrear{}, left
	for i := range peers {
		p := &peers[i]
		if !p.Member {
			continue
		}
		r, isKnown := before[p.Link]
		if !isKnown {
			r.settled = a.reckoning.Looks - 1
		}
		if !isKnown || p.Fetched > r.fetched {
			r.fetched, r.movedAt = p.Fetched, now
		}
		if !p.CaughtUp && p.StatedUpTo == 0 && r.heard != p.Statements {
			r.heard, heard = p.Statements, append(heard, engine.Heard{Source: p.Key, Parts: p.Statement.Parts})
		}
		if a.renew(now, isDue, p, &r) {
			if r.isOverdue {
				heard = append(heard, engine.Heard{Source: p.Key, Parts: r.parts})
			} else if p.CaughtUp {
				r.movedAt = now
			}
		}
		switch {
		case len(r.parts) == 0:
			r.settled = a.reckoning.Looks
		case r.isOverdue:
			r.settled = r.review
		}
		a.reckoning.Settled = min(a.reckoning.Settled, r.settled)
		if (!p.CaughtUp || r.isOverdue) && now.Sub(r.movedAt) < limit.CatchUpOvertime {
			a.delivering = append(a.delivering, p.Key)
		}
		if !p.CaughtUp || r.isOpen() {
			a.links[p.Link] = r
		}
	}
	slices.SortFunc(a.delivering, op.Key.Compare)
	return heard
}

// renew replaces a link's debt by what the list owes now, if the debt is paid or late. It reports whether it has.
func (a *arrears) renew(now time.Time, isDue bool, p *engine.PeerStatus, r *arrear) bool {
	owed := func() debt { return debt{a.lists.Owed(p.Link), now, a.reckoning.Looks} }
	hasBacklog := p.IsOutpaced && p.Behind > limit.LiveEntries
	isPaid := len(r.parts) > 0 && (isDue || r.isOverdue) && a.isPaid(r.parts)
	if isPaid && !r.isOverdue && len(r.next.parts) > 0 {
		r.settled, r.debt, r.next = r.review, r.next, debt{}
		isPaid = a.isPaid(r.parts)
	}
	age := now.Sub(r.owedAt)
	switch {
	case hasBacklog && !r.isOverdue:
		r.debt, r.next = owed(), debt{}
		r.isOverdue = len(r.parts) > 0 // A bare count proves nothing.
		r.followsLate = r.isOverdue
		return true
	case len(r.parts) == 0 && r.isOverdue && age < arrearsAfter: // More entries may have queued behind the last operation.
		r.parts, r.review, r.followsLate = a.lists.Owed(p.Link), a.reckoning.Looks, false
		return len(r.parts) > 0
	case len(r.parts) == 0:
		r.isOverdue, r.followsLate = false, false
	case isPaid:
		r.isOverdue, r.followsLate, r.settled = r.followsLate || hasBacklog, false, r.review
	case isDue && (age >= arrearsAfter || p.IsOutpaced && !r.isOverdue && age >= arrearsAfter/2):
		r.isOverdue, r.followsLate = true, true
	default:
		if isDue && !r.isOverdue && len(r.next.parts) == 0 {
			r.next = owed()
		}
		return false
	}
	r.debt, r.next = owed(), debt{}
	return true
}

// isOpen reports whether time alone can change anything.
func (r *arrear) isOpen() bool { return len(r.parts) > 0 || r.isOverdue }

// reviewLeavers takes in the debts of the links that have just ended, and returns the members that still count as delivering.
// So a busy link that closes raises no alert, and starts no search.
func (a *arrears) reviewLeavers(now time.Time, ended []engine.Heard) []op.Key {
	maps.DeleteFunc(a.leftAt, func(_ op.Key, at time.Time) bool { return now.Sub(at) >= arrearsAfter })
	for _, owed := range ended {
		if a.leftAt == nil {
			a.leftAt = map[op.Key]time.Time{}
		}
		a.leftAt[owed.Source] = cmp.Or(a.leftAt[owed.Source], now)
	}
	return slices.Collect(maps.Keys(a.leftAt))
}

// isPaid reports whether all of a debt has been admitted.
func (a *arrears) isPaid(debt []coverage.Part) bool {
	for _, part := range debt {
		for _, id := range slices.Backward(part.Heads) { // The latest are the likeliest to be missing.
			if a.lists.Find(id) == 0 {
				return false
			}
		}
	}
	return true
}

// due is when to review again at the latest, or zero.
func (a *arrears) due() time.Time {
	if len(a.leftAt) > 0 {
		return a.dueAt
	}
	for _, r := range a.links {
		if r.isOpen() {
			return a.dueAt
		}
	}
	return time.Time{}
}

// all is everything that is owed, however lately it was told of.
func (a *arrears) all(peers []engine.PeerStatus) (heard []engine.Heard) {
	heard = a.lists.TakeOwed()
	for _, p := range peers {
		if p.Member {
			heard = append(heard, engine.Heard{Source: p.Key, Parts: a.lists.Owed(p.Link)})
		}
	}
	return heard
}

// unsavedBacklogs has the members whose backlogs are arriving, or have all been admitted and wait for a save. The floor
// goes by what is saved, so it doubts such a member until then, which is no cause for an alert.
type unsavedBacklogs struct {
	// ends has the history's length when each member's backlog was found to have ended, or zero while the backlog arrives.
	ends map[op.Key]history.Index
}

func (u *unsavedBacklogs) review(delivering []op.Key, admitted, saved history.Index) {
	for member, end := range u.ends {
		if end = cmp.Or(end, admitted); end <= saved {
			delete(u.ends, member)
		} else {
			u.ends[member] = end
		}
	}
	for _, member := range delivering {
		if u.ends == nil {
			u.ends = map[op.Key]history.Index{}
		}
		u.ends[member] = 0
	}
}

func (u *unsavedBacklogs) members() []op.Key { return slices.Collect(maps.Keys(u.ends)) }

func (u *unsavedBacklogs) has(member op.Key) bool {
	_, found := u.ends[member]
	return found
}
