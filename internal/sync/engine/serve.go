package engine

import (
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// What a link is sent falls in three classes, which the sender decides. Control goes at once, but
// for one large answer at a time. Live traffic, which is young operations and their entries, goes
// while the uplink's window has room.
// Backlog goes to the reader that holds the upload slot, and to others only if there is room to spare.

const (
	// packetBytes and packetHeaders are for counting what a frame takes on the uplink.
	packetBytes, packetHeaders = 1400, 100
	// mostLiveBytes is the size of the largest operation that counts as live.
	mostLiveBytes = 16 << 10
	// relevelGap is the least time between two listings of the heads.
	relevelGap = 500 * time.Millisecond
)

// count tells the uplink of what has been added to the outbox.
func (l *link) count(backlog bool) {
	out := &l.out
	bytes := out.size() - out.counted
	if bytes == 0 {
		return
	}
	bytes += bytes * packetHeaders / packetBytes
	if out.counted == 0 {
		bytes += packetHeaders
	}
	out.counted = out.size()
	l.engine.uplink.Sent(l.share, bytes, backlog)
}

// wantsBacklog reports whether the peer is waiting for backlog.
func (l *link) wantsBacklog(now time.Time) bool {
	if !l.greeted() || l.readsInDebt {
		return false
	}
	l.out.set(l.feed.AppendSkips(l.out.bytes))
	if l.opensBacklog() || l.owesAncestors() || l.wantLost != nil || l.feed.Owes() && l.isBacklog(now, l.feed.Next()) {
		return true
	}
	return !l.dormant() && l.feed.CanScan() && l.listsBacklog(now)
}

// opensBacklog reports whether the peer has just asked for a list that begins with a backlog.
func (l *link) opensBacklog() bool {
	open, asked := l.request.(*wire.Open)
	isAnswerable := asked && l.permit.allowed() && l.share.MayAnswer()
	return isAnswerable && open.Position+limit.LongBacklog < uint64(l.readable())
}

// listsBacklog reports whether the list's next entries count as backlog. They do if there are many,
// or if other links have long left them no room as live traffic.
func (l *link) listsBacklog(now time.Time) bool {
	isStarved := !l.crowdedOutAt.IsZero() && now.Sub(l.crowdedOutAt) > limit.LivePatience
	return isStarved || l.feed.Backlog() > limit.LiveEntries && !l.holdsUpOwnWrite()
}

// holdsUpOwnWrite reports whether this device's last write is waiting behind what a slow step or two have admitted.
// The whole network waits for that write, so those entries must not wait for the upload slot.
func (l *link) holdsUpOwnWrite() bool {
	e := l.engine
	return e.isShort() && l.feed.Levelled() && l.feed.Backlog() <= wire.FirstWindow && !l.feed.HasListed(e.lastWritten)
}

// isSuspect reports whether the peer's key is revoked, or has forked in the root or in its first group.
func (l *link) isSuspect() bool {
	groups := l.permit.scope.Groups
	return !l.permit.member || l.hasForkedIn("") || len(groups) > 0 && l.hasForkedIn(groups[0])
}

func (l *link) hasForkedIn(partition string) bool {
	chain, found := l.engine.history.AuthorIn(l.peer.Key, partition)
	return found && l.engine.history.Forked(chain)
}

// isBacklog reports whether an operation is too old or too large to count as live.
func (l *link) isBacklog(now time.Time, i dag.Index) bool {
	return !l.engine.young.IsYoung(now, i) || l.engine.history.Entry(i).Size > mostLiveBytes
}

// room is how many more bytes of one class the link may be sent now.
func (l *link) room(now time.Time, queued int, backlog bool) int {
	uplink, room := &l.engine.uplink, 0
	if backlog || uplink.Holds(l.share) {
		room = uplink.BacklogRoom(now, l.share)
	}
	if !backlog {
		room = max(room, uplink.LiveRoom(now))
	}
	return min(room, limit.SendQueueBytes-queued-l.out.size())
}

// serve sends the peer what it reads. Queued is how much its socket has yet to take.
func (l *link) serve(now time.Time, queued int) {
	e := l.engine
	before := l.out.size()
	if queued < limit.SendQueueBytes && l.share.MayAnswer() {
		l.answerRequests(now)
	}
	l.count(false)
	l.share.Answered(l.out.size() - before)
	if l.feed.Open() {
		l.warn()
		l.restate(now, queued)
	}
	if !l.dormant() {
		l.sendEntries(now, queued)
		l.sendStanding()
		l.sendQuiet(now)
		l.sendStalled(now)
	}
	l.sendAnswers(now, queued)
	for l.owesAncestors() && l.closing == nil && l.room(now, queued, true) > 0 {
		l.answerAncestors()
		l.count(true)
		if l.share.NeedsReceipt() {
			l.ping(now)
		}
	}
	if l.wantLost != nil && l.room(now, queued, true) > 0 {
		l.answerLost()
		l.count(true)
	}

	heldBack := l.isLeafTo(now) && l.feed.Levelled() || l.holdsNews(now) // each sets its own deadline
	hasEntries := l.feed.CanScan() && !l.dormant() && !heldBack && !l.restsUntilRoom(now)
	isAsked := l.owesAncestors() || l.wantLost != nil || l.confirm != nil || l.offered != nil
	if !hasEntries && !l.feed.Owes() && !isAsked {
		return
	}
	if queued == 0 && l.out.size() >= limit.SendQueueBytes { // only the size of one step stopped it
		e.wakeBy(now)
	} else {
		e.wakeBy(now.Add(tick))
	}
}

// sendAnswers answers pulls, for as long as the next one's class has room.
func (l *link) sendAnswers(now time.Time, queued int) {
	for {
		l.out.set(l.feed.AppendSkips(l.out.bytes))
		if !l.feed.Owes() {
			return
		}
		next := l.feed.Next()
		backlog := l.isBacklog(now, next)
		if l.room(now, queued, backlog) <= 0 {
			return
		}
		frame, err := l.feed.AppendAnswer(l.out.bytes)
		if err != nil {
			l.close(fmt.Errorf("reading the log for a peer: %w", err))
			return
		}
		l.notePulled(next)
		l.out.set(frame)
		l.count(backlog)
		if backlog {
			l.share.Served(next)
		}
		if l.share.NeedsReceipt() {
			l.ping(now)
		}
	}
}

// sendEntries announces what is new on the list.
func (l *link) sendEntries(now time.Time, queued int) {
	e := l.engine
	if l.feed.Stale() {
		l.relevel(now)
	}
	switch {
	case e.uplink.LiveRoom(now) > 0 || !l.feed.CanScan() && !l.feed.Waiting() || l.turn().isFollower && !l.feed.HasNews():
		l.crowdedOutAt = time.Time{}
	case l.crowdedOutAt.IsZero():
		l.crowdedOutAt = now
	}
	manner := feed.Manner{Leaf: l.isLeafTo(now), Thrifty: e.uplink.Thrifty(now) || l.isNeglected(), Queued: l.share.Queued(now), MayPush: queued == 0 && e.uplink.LiveRoom(now) > 0}
	l.meshManner(&manner)
	manner.Feeder, manner.Slow = l.list.IsFeeder(), e.isShort()
	manner.MayPush = manner.MayPush || l.feed.IsFeeding()             // All that follows a gap in that stream would wait for a pull.
	manner.MayPush = manner.MayPush || l.feed.IsSole() && queued == 0 // What goes as backlog would only be pulled.
	if l.feed.IsStandby() {
		manner.UpTo = e.standbyHorizon
	}
	if manner.Leaf && l.feed.Levelled() && !l.holdBack(now, &manner) || l.holdsNews(now) {
		return
	}

	for budget := limit.ScanBatch; budget > 0; {
		backlog := l.listsBacklog(now)
		room := (l.room(now, queued, backlog) + entryBytes - 1) / entryBytes
		if room <= 0 {
			return
		}
		budget -= l.feed.Scan(now, budget, room, manner)
		if !l.feed.Waiting() {
			return
		}
		if due := l.batchDue(now, manner.Leaf); due.After(now) {
			e.wakeBy(due)
			return
		}
		l.out.set(l.feed.AppendBatch(l.out.bytes))
		l.count(backlog)
		l.listedAt, l.quietSent = now, false
	}
}

// relevel has the list end with the heads again, unless it did so only just now.
func (l *link) relevel(now time.Time) {
	if due := l.levelledAt.Add(relevelGap); due.After(now) {
		l.engine.wakeBy(due)
		return
	}
	l.feed.Relevel()
	l.levelledAt = now
}

// batchDue is when the entries that have been gathered are to be sent. A frame's headers take as
// many bytes as twenty entries, so a few wait for more, or for a frame that is going anyway.
func (l *link) batchDue(now time.Time, leaf bool) time.Time {
	switch {
	case leaf || l.feed.IsStandby() || l.feed.Pressing() || l.feed.CanScan():
		return now
	case l.out.size() > 0 || l.feed.Owes() || l.feed.Gathered() >= l.entriesPerFrame(now):
		return now
	}
	return l.out.sentAt.Add(l.listDelay(now))
}

// entriesPerFrame is how many entries are worth a frame of their own. They fill a packet if this replica
// has no time for more, or if neither end gets its operations from the other.
func (l *link) entriesPerFrame(now time.Time) int {
	isUsed := l.feed.HasStripe() || now.Sub(l.pulledAt) < limit.PullMemory || l.list.Unanswered(now) > 0
	if l.isNeglected() || !isUsed {
		return limit.LazyListBatch
	}
	return limit.ListBatch
}

// listDelay is how long a link must have been silent for a few entries to get a frame of their own. Under
// light traffic such frames are most of all, so a reader that has had no use for them lately gets fewer.
func (l *link) listDelay(now time.Time) time.Duration {
	if now.Sub(l.pulledAt) < limit.PullMemory {
		return limit.ListDelay
	}
	return l.engine.cadence.List
}
