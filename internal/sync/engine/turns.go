package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

// A hub's steps must be short, since every operation waits for one at each hub on its way. But a hub cannot look at thousands of
// links in each. So while it is busy, the link to a follower of a few groups rests between turns. Its turn comes when a frame has come,
// or when it has asked to be woken. A change that concerns every link waits for limit.StandbyListDelay at most (recallFollowers), and
// all else for limit.HubRest. A list that has news, and has been silent for its newsGap, gets a turn too, which is mostly only for that (news.go).
//
// When the hub or its line is overloaded, every link has something under way. A step that looked at them all would keep the hub from
// admitting and saving, and so put it further behind. So a step has at most limit.HubTurns for each of two lines of followers.
// Those that count on this hub for pushes have a line to themselves. They would otherwise be told first by their standbys, and
// pull second copies from those. See journal/a-hub-at-peak.md and journal/a-hub-comes-back.md.

// A turn is a link's part in that. Every Flush reads all the turns, so they lie side by side, apart from the links.
type turn struct {
	// dueAt is when the link's next full turn is at the latest. It is zero if the link does not rest.
	dueAt time.Time
	// lastAt is when the last full turn was.
	lastAt time.Time
	// newsAt is from when news on the list gives the link a turn.
	newsAt time.Time
	news   feed.Mark
	// isCrowdedOut is set if that news has found no room on the uplink: see restsUntilRoom.
	isCrowdedOut bool
	// These are as of the last full turn.
	line       line
	isFollower bool // see Output.IsToFollower
	// awaitsOnlyNews is set while nothing but news is to be sent before dueAt, and owesAck while an acknowledgement may go along.
	awaitsOnlyNews, owesAck bool
}

// turn is valid until the next Connect.
func (l *link) turn() *turn { return &l.engine.turns[l.number] }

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

// HoldFollowers says whether the caller is still sending the last frames to followers. While it is, a Flush has nothing for
// those links, and leaves their frames alone. So other hubs never wait for a hub's followers, and no frames pile up.
func (e *Engine) HoldFollowers(holds bool) { e.holdsFollowers = holds }

// chooseTurns lists in e.visited the links that have a full turn in this Flush, and in e.briefed those that have a news turn.
func (e *Engine) chooseTurns(now time.Time) {
	clear(e.visited)
	clear(e.briefed)
	e.visited, e.briefed = e.visited[:0], e.briefed[:0]
	if standing := e.standing(); !standing.Equal(e.recalledFor) {
		e.recalledFor = standing
		e.recallFollowers()
	}
	restsLinks, hasLeftSome := e.restsLinks(), false
	if restsLinks || e.holdsFollowers {
		for line := range lines {
			hasLeftSome = e.chooseTurnsIn(now, line) || hasLeftSome
		}
		warmForFullTurns(e.visited)
	} else {
		e.visited, e.nextTurns = append(e.visited, e.links...), [lines]int{}
	}
	if hasLeftSome {
		e.reader.PassOverResting()
	}
	for _, l := range e.visited {
		if !l.list.IsIdle() { // It may have waited in line.
			l.list.Wake()
		}
		t := l.turn()
		t.dueAt, t.lastAt, t.isFollower = now.Add(limit.HubRest), now, restsLinks && l.partial && l.greeted()
	}
}

// chooseTurnsIn begins with the first follower in the line that the last Flush had no turn for. It reports whether any must wait again.
func (e *Engine) chooseTurnsIn(now time.Time, line line) (hasLeftSome bool) {
	first, left, hasRoom := e.nextTurns[line], limit.HubTurns, e.uplink.LiveRoom(now) > 0
	if e.holdsFollowers {
		left = 0
	}
	e.nextTurns[line] = 0
	for n := range e.turns {
		number := (first + n) % len(e.turns)
		t, l := &e.turns[number], e.byNumber[number]
		if l == nil || t.line != line {
			continue
		}
		isDue := !t.dueAt.After(now)
		if !isDue {
			next := t.next()
			if t.isCrowdedOut && !hasRoom {
				next = now.Add(tick)
			}
			if next.After(now) {
				e.stepBy(next)
				continue
			}
		}
		isForNews := !isDue && t.awaitsOnlyNews
		isHeld := e.holdsFollowers && t.isFollower
		if isForNews || isHeld || l.partial && l.greeted() && l.closing == nil {
			if left--; left == -1 {
				e.nextTurns[line] = number
				e.stepBy(now)
			}
			if left < 0 {
				l.list.Rest()
				continue
			}
		}
		if isForNews {
			e.briefed = append(e.briefed, l)
		} else {
			e.visited = append(e.visited, l)
		}
	}
	return left < 0
}

// next is when the turn of a link that rests is, unless something happens.
func (t *turn) next() time.Time {
	if t.newsAt.Before(t.dueAt) && t.news.IsPassed() {
		return t.newsAt
	}
	return t.dueAt
}

// recallFollowers is for a change that may concern every link. No follower is told more news before its link has been looked at.
func (e *Engine) recallFollowers() {
	for number := range e.turns {
		e.turns[number].recall()
	}
}

// recallIf is recallFollowers if there is a change, and reports whether there is.
func (e *Engine) recallIf(changed bool) bool {
	if changed {
		e.recallFollowers()
	}
	return changed
}

func (t *turn) recall() {
	t.awaitsOnlyNews = false
	if soon := t.lastAt.Add(limit.StandbyListDelay); soon.Before(t.dueAt) {
		t.dueAt = soon
	}
}

// takeNumber finds the least number that no link has, and gives it a new turn.
func (e *Engine) takeNumber() (number missing.Link) {
	for e.byNumber[number] != nil {
		number++
	}
	if int(number) == len(e.turns) {
		e.turns = append(e.turns, turn{})
	}
	e.turns[number] = turn{}
	return number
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
		t := l.turn()
		isFollower := restsLinks && l.partial && l.greeted()
		if t.line = standbyLine; !isFollower {
			working++
		} else if l.feed.IsSole() {
			t.line = pushedLine
		}
		if !isFollower || !l.isSettled() {
			l.wake()
			continue
		}
		l.source.Rest()
		l.list.Rest()
		t.awaitsOnlyNews, t.owesAck = l.awaitsOnlyNews(), l.list.Unacknowledged()
		l.awaitNews(now)
	}
	e.pool.PassOverResting()
	e.reader.PassOverResting()
	e.workingLinks = working
}

// isSettled reports whether nothing is under way on the link, but for its live list.
func (l *link) isSettled() bool {
	return l.feed.Levelled() && !l.feed.Owes() && !l.share.Wants() && (l.list.IsIdle() || l.isDeferred) && l.source.IsIdle()
}

// awaitNews ends the turn of a link that rests.
func (l *link) awaitNews(now time.Time) {
	t := l.turn()
	t.newsAt, t.news, t.isCrowdedOut = l.out.sentAt.Add(l.newsGap(now)), feed.Mark{}, !l.crowdedOutAt.IsZero()
	if !l.isDeferred {
		t.news = l.feed.Mark()
	}
	l.engine.stepBy(t.dueAt)
	if next := t.next(); next.After(now) { // News that is due and was not sent waits for room, and the link has asked to be woken for that.
		l.engine.stepBy(next)
	}
}

// wake gives the link a full turn in the next Flush.
func (l *link) wake() {
	l.turn().dueAt = time.Time{}
	l.source.Wake()
	l.list.Wake()
}
