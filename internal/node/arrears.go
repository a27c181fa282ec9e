package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// arrears finds the members that have a backlog for the replica, and says when their statements are needed. It reads no clock.
//
// A member has a backlog from when its link opens until the replica is level, and later while the replica lacks operations
// that the member listed more than arrearsAfter ago. A list has only short names, so the floor goes by the heads of a statement.
type arrears struct {
	// links has the members of whose lists something is missing.
	links map[engine.LinkID]arrear

	// The other fields are what the last review has found.

	// stated has the members with a backlog whose statements the floor has yet to hear.
	stated []engine.PeerStatus
	// unstated has those with a backlog that no statement covers, and toAsk the links on which to ask for one now.
	unstated []engine.PeerStatus
	toAsk    []engine.LinkID
	// mute is a member that has left such a backlog without a statement for limit.CatchUpOvertime, or zero.
	mute op.Key
	// delivering has the members with a backlog that has begun or moved within limit.CatchUpOvertime, ascending.
	delivering []op.Key
}

// An arrear is how far the replica has come with one member's list.
type arrear struct {
	// end is how far the list went at listedAt.
	end      uint64
	listedAt time.Time
	// isOverdue is set from when an end has taken too long to reach, until another has not.
	isOverdue bool
	// fetched is how many operations the link had brought at movedAt, when the last of them was noticed.
	fetched uint64
	movedAt time.Time
	// heard is the number of the last statement that the floor has heard, and askedAt is when another was last asked for.
	heard   uint64
	askedAt time.Time
	// unansweredSince is when a statement was first asked for after the one with the number askedAfter.
	unansweredSince time.Time
	askedAfter      uint64
	// furthest is how far the list has ever gone, which it has since grewAt. It went to askedEnd at askedAt.
	furthest, askedEnd uint64
	grewAt             time.Time
}

const arrearsAfter = 2 * limit.BehindAfter

// review takes in how the links stand. The history is saved up to some index.
func (a *arrears) review(now time.Time, peers []engine.PeerStatus, saved history.Index) {
	before := a.links
	*a = arrears{}
	for _, p := range peers {
		if !p.Member || p.CaughtUp && p.Behind == 0 {
			continue
		}
		r, isKnown := before[p.Link]
		if !isKnown || p.Fetched > r.fetched {
			r.fetched, r.movedAt = p.Fetched, now
		}
		r.follow(now, p, isKnown)
		if !p.CaughtUp || r.isOverdue {
			a.noteBacklog(now, p, &r, saved)
		}
		if a.links == nil {
			a.links = map[engine.LinkID]arrear{}
		}
		a.links[p.Link] = r
	}
	slices.SortFunc(a.delivering, op.Key.Compare)
}

// follow works out whether the list is overdue.
func (r *arrear) follow(now time.Time, p engine.PeerStatus, isKnown bool) {
	end, isLate := p.Settled+uint64(p.Behind), now.Sub(r.listedAt) > arrearsAfter
	if end > r.furthest {
		r.furthest, r.grewAt = end, now
	}
	if !isKnown || p.Settled >= r.end {
		r.end, r.listedAt, r.isOverdue = end, now, r.isOverdue && isLate
	} else {
		r.end, r.isOverdue = min(r.end, end), r.isOverdue || isLate
	}
}

func (a *arrears) noteBacklog(now time.Time, p engine.PeerStatus, r *arrear, saved history.Index) {
	if now.Sub(r.movedAt) < limit.CatchUpOvertime {
		a.delivering = append(a.delivering, p.Key)
	}
	isCovered := len(p.Statement.Parts) > 0 && p.StatedUpTo == 0
	switch {
	case isCovered && r.heard != p.Statements:
		r.heard, a.stated = p.Statements, append(a.stated, p)
	case isCovered && p.CaughtUp && r.hasOutgrownStatement(now):
		a.ask(now, p.Link, r)
	case !isCovered && r.isOverdue:
		a.unstated = append(a.unstated, p)
		// The floor can settle with the last statement only once all that came with it is saved, so that statement is kept until then.
		if p.StatedUpTo <= saved && now.Sub(r.askedAt) > arrearsAfter {
			a.ask(now, p.Link, r)
		}
		if r.unansweredSince.IsZero() || r.askedAfter != p.Statements {
			r.unansweredSince, r.askedAfter = now, p.Statements
		} else if now.Sub(r.unansweredSince) > limit.CatchUpOvertime {
			a.mute = p.Key
		}
	}
}

// hasOutgrownStatement reports whether the list has grown since a statement was asked for, and has then paused. The
// floor knows only the heads of that statement. While the list goes on growing, no statement would cover it for long.
func (r *arrear) hasOutgrownStatement(now time.Time) bool {
	return r.furthest > r.askedEnd && now.Sub(r.grewAt) > limit.BehindAfter && now.Sub(r.askedAt) > arrearsAfter
}

func (a *arrears) ask(now time.Time, link engine.LinkID, r *arrear) {
	r.askedAt, r.askedEnd, a.toAsk = now, r.furthest, append(a.toAsk, link)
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
