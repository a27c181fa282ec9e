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
// doing so until the list has kept up again.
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
}

// lists is what arrears needs of the engine.
type lists interface {
	Owed(engine.LinkID) []coverage.Part
	TakeOwed() []engine.Heard
	Find(op.ID) history.Index
}

// An arrear is how far the replica has come with one member's list.
type arrear struct {
	// debt is what the list owed at owedAt.
	debt   []coverage.Part
	owedAt time.Time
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

const (
	arrearsAfter = 2 * limit.BehindAfter
	arrearsGap   = limit.BehindAfter // between two looks at the debts
)

// review takes in how the links stand, and returns what the floor is to hear.
func (a *arrears) review(now time.Time, peers []engine.PeerStatus) (heard []engine.Heard) {
	isDue := !now.Before(a.dueAt)
	if isDue {
		a.dueAt = now.Add(arrearsGap)
	}
	heard = a.lists.TakeOwed()
	before, left := a.links, a.reviewLeavers(now, heard)
	a.links, a.delivering = map[engine.LinkID]arrear{}, left
	for i := range peers {
		p := &peers[i]
		if !p.Member {
			continue
		}
		r, isKnown := before[p.Link]
		if !isKnown || p.Fetched > r.fetched {
			r.fetched, r.movedAt = p.Fetched, now
		}
		if !p.CaughtUp && p.StatedUpTo == 0 && r.heard != p.Statements {
			r.heard, heard = p.Statements, append(heard, engine.Heard{Source: p.Key, Parts: p.Statement.Parts})
		}
		if a.renew(now, isDue, p.Link, &r) {
			if r.isOverdue {
				heard = append(heard, engine.Heard{Source: p.Key, Parts: r.debt})
			} else if p.CaughtUp {
				r.movedAt = now
			}
		}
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
func (a *arrears) renew(now time.Time, isDue bool, link engine.LinkID, r *arrear) bool {
	isOld := now.Sub(r.owedAt) >= arrearsAfter
	switch {
	case len(r.debt) == 0 && r.isOverdue && !isOld: // More entries may have queued behind the last operation.
		r.debt, r.followsLate = a.lists.Owed(link), false
		return len(r.debt) > 0
	case len(r.debt) == 0:
		r.isOverdue, r.followsLate = false, false
	case (isDue || r.isOverdue) && a.isPaid(r.debt):
		r.isOverdue, r.followsLate = r.followsLate, false
	case isDue && isOld:
		r.isOverdue, r.followsLate = true, true
	default:
		return false
	}
	r.debt, r.owedAt = a.lists.Owed(link), now
	return true
}

// isOpen reports whether time alone can change anything.
func (r *arrear) isOpen() bool { return len(r.debt) > 0 || r.isOverdue }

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
