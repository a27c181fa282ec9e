package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A hub's steps must be short, since every operation waits for one at each hub on its way. But a hub cannot look at thousands of
// links in each. So while it is busy, the link to a follower of a few groups rests between turns. Its turn comes when a frame has come,
// when it has asked to be woken, or when its list has news and has been silent for its newsGap. All else that may concern the link
// waits for limit.StandbyListDelay at most.
//
// When the hub or its line is overloaded, every link has something under way. A step that looked at them all would keep the hub from
// admitting and saving, and so put it further behind. So a step has at most limit.HubTurns for each of two lines of followers.
// Those that count on this hub for pushes have a line to themselves. They would otherwise be told first by their standbys, and
// pull second copies from those. See journal/a-hub-at-peak.md and journal/a-hub-comes-back.md.

// turn is a link's part in that.
type turn struct {
	// dueAt is when its next turn is at the latest. It is zero if the link does not rest.
	dueAt time.Time
	// newsAt is from when news on its list gives it a turn.
	newsAt time.Time
	line   line // as of its last turn
}

// A line is the followers of one kind that wait for their turns.
type line uint8

const (
	standbyLine line = iota // those that count on another hub
	pushedLine              // and those that count on this one
	lines
)

// restingRate is the operations a second below which every link is looked at in each step. An Engine that rests links keeps waking for
// them, and so must stop that before it can be idle.
const restingRate = 4

// restsLinks reports whether the Engine lets any link rest.
func (e *Engine) restsLinks() bool {
	return len(e.links) > limit.StepLinks && e.traffic.rate >= restingRate
}

// chooseTurns lists in e.visited the links that this Flush looks at.
func (e *Engine) chooseTurns(now time.Time) {
	clear(e.visited)
	e.visited = e.visited[:0]
	for line := range lines {
		e.chooseTurnsIn(now, line)
	}
}

// chooseTurnsIn begins with the first follower in the line that the last Flush had no turn for.
func (e *Engine) chooseTurnsIn(now time.Time, line line) {
	restsLinks, first, left := e.restsLinks(), e.nextTurns[line], limit.HubTurns
	e.nextTurns[line] = 0
	for n := range e.links {
		at := (first + n) % len(e.links)
		l := e.links[at]
		if l.line != line {
			continue
		}
		if restsLinks && l.dueAt.After(now) {
			if l.newsAt.Before(l.dueAt) && !l.isDeferred && l.feed.HasNews() {
				l.dueAt = l.newsAt
			}
			if l.dueAt.After(now) {
				e.wakeBy(l.dueAt)
				continue
			}
		}
		if restsLinks && l.partial && l.greeted() && l.closing == nil {
			if left--; left == -1 {
				e.nextTurns[line] = at
				e.wakeBy(now)
			}
			if left < 0 {
				l.list.Rest()
				continue
			}
		}
		if !l.list.IsIdle() { // It may have waited in line.
			l.list.Wake()
		}
		l.dueAt = now.Add(limit.StandbyListDelay)
		e.visited = append(e.visited, l)
	}
	if left < 0 {
		e.reader.PassOverResting()
	}
}

// reviewStandbyHorizon has a hub whose followers wait in line stand by later, by twice what its steps are too slow. If all hubs
// are overloaded, their followers would otherwise pull second copies from each, and move from one to the next.
func (e *Engine) reviewStandbyHorizon(now time.Time) {
	e.standbyHorizon = 0
	if lateness := e.young.PushAge() - limit.PushAge; lateness > 0 && e.nextTurns[standbyLine] != 0 {
		e.standbyHorizon = e.young.LastBefore(now.Add(-2 * lateness))
	}
}

// visit has f look at a link, and keeps for that link any wish to be woken.
func (l *link) visit(f func()) {
	l.engine.visiting = l
	f()
	l.engine.visiting = nil
}

// endTurns lets the visited links rest that can, and has the pool and the reader pass them over meanwhile.
func (e *Engine) endTurns(now time.Time) {
	restsLinks, working := e.restsLinks(), 0
	for _, l := range e.visited {
		if e.byNumber[l.number] != l {
			continue
		}
		isFollower := restsLinks && l.partial && l.greeted()
		if !isFollower {
			working++
		}
		l.line = standbyLine
		if isFollower && l.feed.IsSole() {
			l.line = pushedLine
		}
		if !isFollower || !l.isSettled() {
			l.wake()
			continue
		}
		l.source.Rest()
		l.list.Rest()
		l.newsAt = l.out.sentAt.Add(l.newsGap(now))
		e.wakeBy(l.dueAt)
	}
	e.pool.PassOverResting()
	e.reader.PassOverResting()
	e.workingLinks = working
}

// isSettled reports whether nothing is under way on the link, but for its live list.
func (l *link) isSettled() bool {
	return l.feed.Levelled() && !l.feed.Owes() && !l.share.Wants && (l.list.IsIdle() || l.isDeferred) && l.source.IsIdle()
}

// wake gives the link a turn in the next Flush.
func (l *link) wake() {
	l.dueAt = time.Time{}
	l.source.Wake()
	l.list.Wake()
}
