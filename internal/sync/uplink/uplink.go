// Package uplink shares a device's uplink among its links.
//
// A phone that comes back with a megabyte and twenty peers can send one copy in eleven seconds.
// If it serves them all alike, none ever has anything to pass on to another, and twenty copies
// leave. So one reader at a time holds the upload slot, and keeps it while other peers announce
// what it was sent, as in BitTorrent's super-seeding (turns.go). The other readers get whatever
// the holder leaves spare (backlog.go).
//
// What has left is learnt from receipts, since sockets and proxies hide their queues. A receipt
// is a Pong, which echoes a random number, so it cannot come early. One that comes late may be the
// reader's fault. But if all come late, on whichever link, the queue is at this end.
package uplink

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/ring"
)

// An Uplink estimates what is waiting to leave the device. The zero Uplink has sent nothing.
type Uplink struct {
	// Probing has pings sent even while little else is, since the owner wants to know of queues.
	// A full downlink delays the receipts just as a full uplink does.
	Probing bool
	// Busy says that writes are so frequent that the lists alone would nearly fill a narrow line.
	Busy bool
	// Interleaved is set by the owner while this replica and its peers are behind each other for want of processor time.
	// Receipts are then late whatever the line can carry.
	Interleaved bool
	// IsStarved is set by the owner while the processor is what makes receipts late, and not the line.
	IsStarved bool
	// StepDelay is how much later than usual a receipt comes because steps are slow, which shows no queue on its link.
	StepDelay time.Duration

	links []*Link
	// active has the links that want backlog, or have been sent some within a second, in the same order. Review looks at no others.
	active []*Link
	added  uint64 // how many links there have ever been
	sent   int64  // the bytes handed to all of them
	// live counts those that were not backlog, and liveLeft those of them that were sent
	// before the latest ping to be answered.
	live, liveLeft int64
	// open has the pings that were sent after that one, oldest first.
	open      ring.Ring[ping]
	pingedAt  time.Time
	roundTrip time.Duration // the quickest of the link that answered it

	delivered meter     // over all links
	received  meter     // likewise
	timelyAt  time.Time // when a receipt last came without delay
	lateSince time.Time // when the first late one came after that, or zero
	// lateAgainAt is when a late one last came for a ping that was sent after lateSince.
	lateAgainAt time.Time
	watchedAt   time.Time // when watchQueue last looked
	fullAt      time.Time // when it last found a queue
	narrowTill  time.Time

	thrift
	turns
	backlog
}

type ping struct {
	lateAt time.Time // when it has been unanswered for too long
	live   int64     // Uplink.live when it was sent
}

// A Link is one link's state.
type Link struct {
	// IsOneOfMany is set by the owner on a hub's link to one of its many followers, or of many other hubs.
	IsOneOfMany bool
	// IsFellowHub is set by the owner on such a hub's link to one of the few other hubs.
	IsFellowHub bool

	serial   uint64 // its place among all the links that there have ever been
	isActive bool

	sent, received int64 // the bytes sent on it, and those for which there is a receipt
	delivered      meter
	quickest       time.Duration // of its round trips, or zero before the first

	unanswered []receipt // its pings, oldest first
	pinged     int64     // sent, as it was at the last of them

	backlogEnd int64     // sent, as it was after the last byte of backlog
	backlogAt  time.Time // when that was sent

	answerEnd int64 // sent, as it was after the last large answer to a request

	queue
	Reader
}

// A receipt is what a link's ping will show, once it is answered.
type receipt struct {
	nonce  uint32
	at     time.Time
	covers int64  // Link.sent
	number uint64 // in Uplink.open, or notOpen
}

// notOpen marks a ping that says nothing of the uplink, as it waits behind another on its own link.
const notOpen = math.MaxUint64

// A meter counts the bytes of about the last second.
type meter struct {
	bytes float64
	at    time.Time
}

func (m *meter) rate(now time.Time) float64 { return m.bytes / (1 + max(now.Sub(m.at).Seconds(), 0)) }

// inRoundTrip is the bytes of that round trip, with the steps at each end.
func (m *meter) inRoundTrip(now time.Time, roundTrip time.Duration) int64 {
	return int64(m.rate(now) * (roundTrip + stepTime).Seconds())
}

func (m *meter) add(now time.Time, bytes int64) { *m = meter{m.rate(now) + float64(bytes), now} }

const (
	pingGap = 25 * time.Millisecond
	// pingBytes is how much a link is sent before it is asked for a receipt.
	pingBytes = 4 << 10
	// stepTime is allowed on top of a round trip, for the steps at each end.
	stepTime = 50 * time.Millisecond
	// firstRoundTrip is assumed of a link that has not answered.
	firstRoundTrip = 300 * time.Millisecond
	// mostOpen bounds the pings that are remembered while nobody answers, of one link and of the links that have closed.
	mostOpen = 256
)

// Add makes the state of a new link.
func (u *Uplink) Add() *Link {
	l := &Link{serial: u.added}
	u.links, u.added = append(u.links, l), u.added+1
	return l
}

// SetWants says whether there is backlog to send on a link. It holds from the next Review.
func (u *Uplink) SetWants(l *Link, wants bool) {
	if l.wants = wants; wants {
		u.activate(l)
	}
}

func (u *Uplink) activate(l *Link) {
	if !l.isActive {
		at, _ := slices.BinarySearchFunc(u.active, l.serial, func(other *Link, serial uint64) int { return cmp.Compare(other.serial, serial) })
		u.active, l.isActive = slices.Insert(u.active, at, l), true
	}
}

// retire takes the links out of active that no longer belong there.
func (u *Uplink) retire(now time.Time) {
	u.active = slices.DeleteFunc(u.active, func(l *Link) bool {
		l.isActive = l.wants || now.Sub(l.backlogAt) <= time.Second
		return !l.isActive
	})
}

// Remove forgets a link.
func (u *Uplink) Remove(l *Link) {
	isRemoved := func(other *Link) bool { return other == l }
	u.links, u.active = slices.DeleteFunc(u.links, isRemoved), slices.DeleteFunc(u.active, isRemoved)
	if l == u.holder {
		u.holder = nil
	}
}

// Sent counts bytes that were handed to a link since the last Review.
func (u *Uplink) Sent(l *Link, bytes int, backlog bool) {
	l.sent += int64(bytes)
	u.sent += int64(bytes)
	if backlog {
		u.inFlight += int64(bytes)
		u.lastMessage = min(int64(bytes), limit.UplinkBytes)
		l.backlogEnd, l.backlogAt = l.sent, u.watchedAt
		u.activate(l)
	} else {
		u.live += int64(bytes)
	}
}

// Answered notes that the last so many bytes which Sent has counted answer requests other than pulls.
func (l *Link) Answered(bytes int) {
	if bytes > pingBytes {
		l.answerEnd = l.sent
	}
}

// MayAnswer reports whether the link has given a receipt for its last large answer. Such answers
// do not wait for the window for live traffic, and yet they use it up. That window grows only with
// receipts, so a link that gave none could otherwise keep it full for all the others.
func (l *Link) MayAnswer() bool { return l.received >= l.answerEnd }

// liveWindow is a few times what leaves in a round trip, so it soon grows while the uplink keeps up.
// A hub's always has room for a packet on each link, or one write would reach its readers over several round trips.
func (u *Uplink) liveWindow(now time.Time) int64 {
	least := int64(limit.UplinkBytes)
	if len(u.links) > limit.StepLinks && !u.Narrow(now) {
		least = int64(len(u.links)) * limit.HubLinkBytes
	}
	return max(least, 4*u.delivered.inRoundTrip(now, u.roundTrip+u.StepDelay))
}

// LiveRoom is how many bytes of young operations and their entries may be sent now, on any links.
func (u *Uplink) LiveRoom(now time.Time) int { return int(u.liveWindow(now) - (u.live - u.liveLeft)) }

// Full reports whether the uplink has had a queue within the last second.
func (u *Uplink) Full(now time.Time) bool { return now.Sub(u.fullAt) < time.Second }

// Narrow reports whether the uplink has lately been full at a rate too low to serve others well.
func (u *Uplink) Narrow(now time.Time) bool { return now.Before(u.narrowTill) }

// Received counts bytes that came by any link.
func (u *Uplink) Received(now time.Time, bytes int) { u.received.add(now, int64(bytes)) }

func (u *Uplink) isFast(now time.Time) bool { return u.delivered.rate(now) >= limit.NarrowBytes }

// IsBroad reports whether the line carries too much, either way, for the device to be a leaf. Loss
// can make every link queue on a broad line, and a device then needs all the links that it has.
func (u *Uplink) IsBroad(now time.Time) bool {
	return u.isFast(now) || u.received.rate(now) >= limit.NarrowBytes
}

// watchQueue notes whether the uplink has a queue: whether pings on several links are late, and no
// link has been prompt for a while. Most of a fast device's peers may be phones with queues of their own.
func (u *Uplink) watchQueue(now time.Time) {
	const witnesses = 3
	if now.Sub(u.watchedAt) > limit.UplinkQueue || u.IsStarved { // the processor may be what made them late
		u.lateSince = time.Time{}
	}
	u.watchedAt = now
	if u.open.Len() < witnesses || now.Sub(u.timelyAt) < 4*limit.UplinkQueue {
		return
	}
	for n := range uint64(witnesses) {
		if !now.After(u.open.At(u.open.First() + n).lateAt) {
			return
		}
	}
	u.fullAt = now
	// An outage makes pings late too, but only those that were sent before receipts came again.
	isStillLate := !u.lateSince.IsZero() && u.lateAgainAt.After(u.lateSince)
	trickling := isStillLate && now.Sub(u.lateSince) >= 2*limit.UplinkQueue
	if !trickling {
		return
	}
	if u.IsBroad(now) {
		u.beThrifty(now, limit.ThriftyTime)
		return
	}
	u.beThrifty(now, limit.NarrowTime)
	if u.Busy || now.Sub(u.thriftySince) >= limit.DrainTime {
		u.narrowTill = now.Add(limit.NarrowTime)
	}
}

// NeedsReceipt reports whether a link has been sent enough since its last ping to have another.
func (l *Link) NeedsReceipt() bool {
	enough := int64(pingBytes)
	if l.IsOneOfMany && !l.wants { // Any link's receipt moves the window for live traffic.
		enough = limit.HubPingBytes
	}
	return l.sent-l.pinged >= max(enough, (l.sent-l.received)/8) && len(l.unanswered) < mostOpen
}

// WantsPing reports whether a link should be sent a ping at the end of a step. A ping is added to a frame that is going anyway, and
// gets its own frame only on a new link, or if the uplink is waiting for news. A ping follows all backlog, and any large answer.
func (u *Uplink) WantsPing(now time.Time, l *Link, goingAnyway bool) bool {
	silence := now.Sub(u.pingedAt)
	switch {
	case max(l.backlogEnd, l.answerEnd) > l.pinged:
		return len(l.unanswered) < mostOpen
	case len(l.unanswered) > 0:
		return goingAnyway && l.NeedsReceipt()
	case l.quickest == 0 || l.NeedsReceipt():
		return true
	case goingAnyway:
		return silence >= pingGap && (u.contended || u.live-u.liveLeft > u.liveWindow(now)/4)
	}
	wantsNews := u.Probing || u.contended || u.live-u.liveLeft > u.liveWindow(now)/2
	return wantsNews && silence >= 4*pingGap
}

// Pinged notes a ping, which follows all that Sent has counted.
func (u *Uplink) Pinged(now time.Time, l *Link, nonce uint32) {
	r := receipt{nonce: nonce, at: now, covers: l.sent, number: notOpen}
	if !slices.ContainsFunc(l.unanswered, func(r receipt) bool { return u.open.Has(r.number) }) {
		if u.open.Len() >= mostOpen+len(u.links) { // Each link may have one, and a hub must keep the oldest to see its queue.
			u.open.Pop()
		}
		r.number = u.open.End()
		u.open.Push(ping{lateAt: now.Add(cmp.Or(l.quickest, firstRoundTrip) + limit.UplinkQueue), live: u.live})
		if len(l.unanswered) == 0 {
			u.pingedAt = now
		}
	}
	l.unanswered, l.pinged = append(l.unanswered, r), l.sent
}

// promptWithin is how soon a link's receipt must come to show that the uplink has no queue. A link that has been
// quiet overrates its round trip by the steps at both ends, which would hide the queue of a busy phone for seconds.
func (u *Uplink) promptWithin(now time.Time, l *Link) time.Duration {
	if !u.Busy || u.IsBroad(now) {
		return l.quickest + limit.UplinkQueue
	}
	nearest := l.quickest
	for _, other := range u.links {
		nearest = min(nearest, cmp.Or(other.quickest, nearest))
	}
	return max(nearest+limit.UplinkQueue, l.quickest+stepTime/2)
}

// OnPong takes in a receipt, which stands for the link's earlier ones too.
func (u *Uplink) OnPong(now time.Time, l *Link, nonce uint32) {
	at := slices.IndexFunc(l.unanswered, func(r receipt) bool { return r.nonce == nonce })
	if at < 0 {
		return
	}
	answered := l.unanswered[at]
	took := max(now.Sub(answered.at), time.Millisecond)
	l.quickest = min(cmp.Or(l.quickest, took), took)
	l.onReceipt(now, took-l.quickest-u.StepDelay)
	// On a narrow line receipts trickle in. A gap is an outage, and what was late before it counts no more.
	followsOutage := now.Sub(u.delivered.at) > 2*time.Second
	if took < u.promptWithin(now, l) {
		u.timelyAt, u.lateSince = now, time.Time{}
	} else if u.lateSince.IsZero() || followsOutage {
		u.lateSince = now
	} else if answered.at.After(u.lateSince) {
		u.lateAgainAt = now
	}
	l.delivered.add(now, answered.covers-l.received)
	u.delivered.add(now, answered.covers-l.received)
	u.slowStart(now, min(answered.covers-l.received, l.backlogInFlight()))
	l.received = answered.covers
	if u.IsBroad(now) {
		u.narrowTill = time.Time{}
	}
	for _, r := range l.unanswered[:at+1] {
		if u.open.Has(r.number) {
			u.adjustHeadroom(now, r.at, now.Sub(r.at)-l.quickest)
			u.liveLeft, u.roundTrip = u.open.At(r.number).live, l.quickest
			u.open.DropBefore(r.number + 1)
		}
	}
	l.unanswered = slices.Delete(l.unanswered, 0, at+1)
}
