package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// Most turns of a hub's followers are only for what is new on their lists. A full turn reads some kilobytes of a link's state, to find
// that nothing else is to be done, and with thousands of links none of that is in the processor's caches. So a link that has had no frame
// since its last full turn, and was left with nothing else to send, gets a news turn. See journal/a-hubs-step.md.

// awaitsOnlyNews reports, at the end of a full turn, whether a settled link may have news turns until its next full one.
func (l *link) awaitsOnlyNews() bool {
	return !l.readsInDebt && !l.dormant() && !l.owesStanding()
}

// brief takes the news turns.
func (e *Engine) brief(now time.Time, queued func(LinkID) int) {
	for group := range slices.Chunk(e.briefed, warmedLinks) {
		warmForNewsTurns(group)
		for _, l := range group {
			l.visit(func() { l.tellNews(now, queued(l.id)) })
			e.outputs = l.appendOutputs(e.outputs, now)
			l.awaitNews(now)
		}
	}
}

// tellNews is the part of fill that sends live entries and their records. It leaves any trouble to a full turn.
func (l *link) tellNews(now time.Time, queued int) {
	e, t := l.engine, l.turn()
	if !l.feed.Stale() && !l.listsBacklog(now) {
		l.sendEntries(now, queued)
	}
	if l.out.size() == 0 {
		if !l.restsUntilRoom(now) {
			t.recall()
		}
		e.stepBy(now.Add(tick))
		return
	}
	if t.owesAck {
		l.sendCredit(now)
		t.owesAck = l.list.Unacknowledged()
	}
	l.count(false)
	if e.uplink.WantsPing(now, l.share, true) {
		l.ping(now)
	}
	if queued > 0 || l.feed.Stale() || l.feed.HasNews() {
		t.recall()
	}
}

// restsUntilRoom reports whether a follower lacks only room in the uplink's window for live traffic. Its news then gives it no turn until
// there is some, or until the news counts as backlog. A hub whose receipts are late would otherwise look at every link in each step.
func (l *link) restsUntilRoom(now time.Time) bool {
	e := l.engine
	if !l.turn().isFollower || !l.feed.Levelled() || e.uplink.LiveRoom(now) > 0 || l.listsBacklog(now) {
		return false
	}
	e.stepBy(now.Add(tick))
	if !l.crowdedOutAt.IsZero() {
		e.wakeBy(l.crowdedOutAt.Add(limit.LivePatience + tick))
	}
	return true
}

// warmedLinks is how many links' states are fetched from memory together: see package flat.
const warmedLinks = 8

// warmForNewsTurns takes a pass for each pointer that has to be followed.
func warmForNewsTurns(links []*link) {
	for _, l := range links {
		flat.Touch(l)
	}
	for _, l := range links {
		flat.Touch(l.feed)
		flat.Touch(l.share)
		flat.TouchSlice(l.out.frames[:cap(l.out.frames)])
	}
	for _, l := range links {
		l.feed.Warm()
	}
}

func warmForFullTurns(links []*link) {
	for group := range slices.Chunk(links, warmedLinks) {
		for _, l := range group {
			flat.Touch(l)
		}
		for _, l := range group {
			flat.Touch(l.list)
			flat.Touch(l.source)
			flat.Touch(l.share)
			flat.Touch(l.account)
			if l.greeted() {
				flat.Touch(l.feed)
			}
		}
	}
}
