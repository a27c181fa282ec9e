package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An Output is a frame to send on a link, or the reason to close it.
type Output struct {
	Link  LinkID
	Frame []byte // may be empty
	// IsBacklog says that the frame goes to a peer that is waiting for backlog, and so is worth packing.
	IsBacklog bool
	// IsToFollower says that the link is one of a busy hub's many. The frame stays valid for as long as HoldFollowers is set.
	IsToFollower bool
	// Earned is how many more bytes the link may be read at full speed, since it brought what
	// was asked for.
	Earned int
	// Drop, if set, is why the link must be closed. The Engine has forgotten it already.
	Drop error
	// Contact goes with Drop, and is the last that the Engine knew of the peer. It is nil for a link that was never taken on.
	Contact *Contact
}

// tick is how often the Engine looks at what only time can change, while there is any such thing.
const tick = 25 * time.Millisecond

// Flush returns what to send, which is valid until the next call. It asks queued how many of a
// link's bytes have yet to be taken by its socket.
func (e *Engine) Flush(now time.Time, queued func(LinkID) int) []Output {
	e.young.Flushed(now)
	e.flushedAt, e.deadline = now, time.Time{}
	e.outputs = append(e.outputs[:0], e.refusals...)
	e.refusals = nil
	e.observe(now)
	e.promptAfter = e.young.LastBefore(now.Add(-limit.ListDelay))
	e.pushableAfter = e.young.LastBefore(now.Add(-e.young.PushAge()))
	e.reader.TimelyAfter = e.young.LastBefore(now.Add(-limit.RouteLateness))
	e.shedWeight()
	e.chooseTurns(now)
	e.reviewStandbyHorizon(now)
	e.chokeLists(now)
	e.reviewDeferral(now)
	isAmongFollowers := len(e.links)-e.hubLinks() > limit.StepLinks
	for _, l := range e.visited {
		l.visit(func() { l.review(now) })
		e.uplink.SetWants(l.share, l.wantsBacklog(now))
		l.share.IsOneOfMany = l.partial && len(e.links) > limit.StepLinks || l.isOneOfManyHubs()
		l.share.IsFellowHub = l.followsAll && isAmongFollowers
		l.share.Suspect = l.share.Wants() && l.isSuspect()
	}
	e.uplink.Review(now)
	// A write that is late at a hub is late for all its readers, so a hub has other hubs push it too.
	e.reader.IsHub = len(e.links) > limit.StepLinks
	e.reader.HearsAuthors = e.young.IsSmallNetwork() && !e.reader.IsHub
	e.reader.Unread, e.admittingSince = now.Sub(cmp.Or(e.admittingSince, now)), time.Time{}
	e.reviewMesh()
	e.reader.Pull(now)
	if e.written != 0 {
		e.chooseLeafPushes(now, e.written)
	}
	e.written = 0
	e.flushes++
	for _, l := range e.sendingOrder() {
		if l.closing == nil {
			l.visit(func() { l.fill(now, queued(l.id)) })
		}
	}
	for _, l := range e.visited {
		e.outputs = l.appendOutputs(e.outputs, now)
	}
	e.brief(now, queued)
	for _, output := range e.outputs {
		if output.Drop != nil {
			e.counts.dropped++
			e.Disconnect(now, output.Link)
			e.wakeBy(now.Add(tick)) // others may be asked for what it owed
		}
	}
	e.endTurns(now)
	e.reviewCadence(now)
	canAdmit := e.history.Accepting() && e.pool.Ready() > 0
	if canAdmit || e.pool.Waiting() || e.feeds.Horizon() < e.observed {
		e.wakeBy(now.Add(tick))
	}
	return e.outputs
}

// hubLinks counts the links to peers that follow every group. Each Flush visits all of those.
func (e *Engine) hubLinks() (count int) {
	for _, l := range e.visited {
		if l.followsAll {
			count++
		}
	}
	return count
}

// sendingOrder lists the links in the order in which they may use up the uplink's window. Those
// that are sent only live traffic come first, each first in turn, and then the readers of backlog.
func (e *Engine) sendingOrder() []*link {
	e.order = e.order[:0]
	for i := range e.visited {
		e.order = append(e.order, e.visited[(i+e.flushes)%len(e.visited)])
	}
	slices.SortStableFunc(e.order, func(a, b *link) int { return a.share.Place() - b.share.Place() })
	return e.order
}

// review settles a link's accounts, and decides whether to read from it.
func (l *link) review(now time.Time) {
	if l.source.Fault != nil {
		l.blame(l.source.Fault)
	}
	l.charge(now)
	var inDebt bool
	l.readsInDebt, inDebt = l.inDebt(now)
	l.reviewUnproved(now, inDebt)
	l.followChoking()
	l.skipEcho()
	// An unchoked list that is being opened afresh would only repeat what is held.
	l.resuming = l.resuming && l.opener.Opening()
	mustWait := inDebt || l.standsStill() || l.resuming
	isOver := l.closing != nil || !l.engine.history.Accepting()
	l.list.Paused = mustWait || isOver
	l.reviewPunctuality(now)
	l.useless = inDebt || l.list.Unanswered(now) > uselessAfter || l.punctuality.isLate
	l.reviewList(now)
	l.reviewMemory(now)
	l.reviewRenewal(now)
}

// reviewMemory closes a link that has long kept memory which it earned before it stalled. Otherwise
// liars could each earn the whole pool in turn. Only the sender can end a list, so nothing less will do.
func (l *link) reviewMemory(now time.Time) {
	if l.list.IsLarge() {
		l.engine.wakeBy(now.Add(time.Second))
	}
	switch {
	case !l.list.Hoards():
		l.hoardingSince = time.Time{}
	case l.hoardingSince.IsZero():
		l.hoardingSince = now
	case now.Sub(l.hoardingSince) > uselessAfter:
		l.close(errors.New("the peer has stalled with much of a backlog half sent"))
	}
}

// uselessAfter is how long a pull may go unanswered before another peer would be better. It is
// longer than a reader waits for its turn on a full uplink.
const uselessAfter = 30 * time.Second

// mostQueuedBytes is how much of our requests and credit a peer may leave unread.
const mostQueuedBytes = 4 << 20

// fill puts together what a link is sent in this step: control first, then entries, then records.
// Credit, notes and a few entries can wait, and each goes early if a frame is going anyway.
func (l *link) fill(now time.Time, queued int) {
	if queued > mostQueuedBytes {
		l.close(errors.New("the peer does not read"))
		return
	}
	if l.pong != nil {
		l.out.add(l.pong)
		l.pong = nil
	}
	asReader, asSender := l.inDebt(now)
	l.sendRequests(now, queued, asSender)
	l.list.AckDelay = 2 * l.engine.cadence.List // so that entries, which wait half as long, usually take it along
	if l.isToHub() {
		l.list.AckDelay = limit.HubListDelay
	}
	l.sendCredit(now)
	l.out.set(l.list.AppendRoutes(l.out.bytes))
	if l.greeted() && !asReader {
		l.tradeKeepers()
		l.offerHeads(now)
		l.leaveNote(now)
		l.serve(now, queued)
	}
	if l.out.size() > 0 {
		l.sendCredit(now)
		l.leaveNote(now)
	}
	l.count(false)
	l.weigh(queued)
	if l.engine.uplink.WantsPing(now, l.share, l.out.size() > 0) {
		l.ping(now)
	}
	if l.list.Waiting() {
		l.engine.wakeBy(now.Add(max(tick, l.list.GraceEnds(now).Sub(now))))
	}
	if l.list.Unacknowledged() && !l.isDeferred {
		l.engine.wakeBy(l.ackDue(now))
	}
}

// ackDue is when to see again whether an acknowledgement is due. A follower that rests has one sent along with its news.
func (l *link) ackDue(now time.Time) time.Time {
	due := now.Add(limit.ListDelay)
	if latest := l.list.AckWaitsUntil(); l.partial && l.engine.restsLinks() && latest.After(due) {
		return latest
	}
	return due
}

func (l *link) sendCredit(now time.Time) {
	if l.isDeferred { // A follower that was told to stop would ask again and again for our list.
		return
	}
	l.out.set(l.list.AppendCredit(l.out.bytes, now, l.out.size() > 0))
}

func (l *link) ping(now time.Time) {
	nonce := l.engine.random.Uint32()
	l.out.add(&wire.Ping{Nonce: nonce})
	l.engine.uplink.Pinged(now, l.share, nonce)
	l.out.endFrame()
}

func (l *link) appendOutputs(outputs []Output, now time.Time) []Output {
	if IsOtherBuild(l.closing) {
		for _, frame := range l.out.take(now) {
			outputs = append(outputs, Output{Link: l.id, Frame: frame})
		}
	}
	if l.closing != nil {
		return append(outputs, Output{Link: l.id, Drop: l.closing, Contact: new(l.contact())})
	}
	earned := 2 * l.earned // for the headers, and for the next frame
	l.earned = 0
	l.engine.traffic.bytes += l.out.size()
	for _, frame := range l.out.take(now) {
		outputs = append(outputs, Output{Link: l.id, Frame: frame, IsBacklog: l.isWorthPacking(), IsToFollower: l.turn().isFollower, Earned: earned})
		earned = 0
	}
	if earned > 0 {
		outputs = append(outputs, Output{Link: l.id, Earned: earned})
	}
	return outputs
}

// usualFrameBytes is where frames are cut. Nothing in a frame can be used until all of it has come.
const usualFrameBytes = 8 << 10

// An outbox gathers a link's messages until the next Flush, and cuts them into frames.
type outbox struct {
	bytes   []byte
	start   int // of the last frame in bytes
	frames  [][]byte
	spare   []byte    // the bytes that the last take returned
	counted int       // how many of bytes the uplink has been told of
	sentAt  time.Time // when that last returned anything
}

func (o *outbox) size() int { return len(o.bytes) }

func (o *outbox) add(m wire.Message) { o.set(m.Append(o.bytes)) }

// set takes bytes with more messages appended, which must fit in one frame.
func (o *outbox) set(bytes []byte) {
	if len(bytes)-o.start > usualFrameBytes {
		o.endFrame()
	}
	o.bytes = bytes
}

// endFrame has the next message start a frame, so that those before it need not wait for it.
func (o *outbox) endFrame() {
	if len(o.bytes) > o.start {
		o.frames = append(o.frames, o.bytes[o.start:])
		o.start = len(o.bytes)
	}
}

// take returns the frames, and empties the outbox.
func (o *outbox) take(now time.Time) [][]byte {
	const mostKept = 16 << 10 // by a link that has stopped sending much
	if len(o.bytes) == 0 {
		if cap(o.bytes)+cap(o.spare) > mostKept && now.Sub(o.sentAt) > time.Second {
			o.bytes, o.spare, o.frames = nil, nil, nil
		}
		return nil
	}
	o.endFrame()
	frames := o.frames
	*o = outbox{bytes: o.spare[:0], spare: o.bytes, frames: frames[:0], sentAt: now}
	return frames
}
