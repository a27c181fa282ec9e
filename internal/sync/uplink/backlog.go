package uplink

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// The holder of the slot is sent all that its own window allows. The other readers get only what
// is spare: they are served, in their order, while less backlog is in flight over all links than
// the uplink's window. That fills the gaps between turns, and serves slow readers together.
//
// The window is what the uplink delivers in a round trip, and some headroom. The headroom is found
// as in LEDBAT (RFC 6817): it grows while receipts are prompt, and is halved when they are late.
// Too much is far worse than too little. Links that queue share the uplink equally, so no reader
// gets ahead, and none has anything to pass on.

// backlog is the state of that window.
type backlog struct {
	// inFlight is the bytes of backlog for which there is no receipt yet. A link's own receipts
	// are needed for this, as a socket may hold its bytes back while other links' pings pass them.
	inFlight int64
	// lastMessage is the size of the last message of backlog. Every link's window has room for a
	// second such, or large operations would go one to a round trip.
	lastMessage int64

	headroom   int64
	halvedAt   time.Time // when the headroom last was
	queuedAt   time.Time // when a receipt last showed any queue
	queuedRate float64   // the bytes that were then delivered in a second
}

const (
	// leastSpare is the least window, and what the headroom gains with each prompt receipt.
	leastSpare = 2 << 10
	// calmTime is how long the uplink must show no queue at all for the window to grow faster than that.
	calmTime = 250 * time.Millisecond
)

func (l *Link) backlogInFlight() int64 { return max(l.backlogEnd-l.received, 0) }

// countInFlight leaves out what is most likely queued at the far end, or has stalled: all of a link
// that has been sent nothing for a second, and what a link with its own window has been sent beyond an ordinary window.
func (u *Uplink) countInFlight(now time.Time) {
	u.inFlight = 0
	for _, l := range u.active {
		switch {
		case now.Sub(l.backlogAt) > time.Second:
		case u.hasOwnWindow(now, l):
			u.inFlight += min(l.backlogInFlight(), u.ordinaryWindow(now, l))
		default:
			u.inFlight += l.backlogInFlight()
		}
	}
}

// BacklogRoom is how many bytes of backlog a link may be sent now.
func (u *Uplink) BacklogRoom(now time.Time, l *Link) int {
	room := u.windowOf(now, l) - (l.sent - l.received)
	switch {
	case u.hasOwnWindow(now, l):
		return int(room)
	case u.Interleaved && u.IsBroad(now): // The shared window would leave the last readers in line with nothing for seconds.
		return int(min(room, max(u.window(now)-u.inFlight, u.ordinaryWindow(now, l)-l.backlogInFlight())))
	case u.isSpreading(now) && u.isScarce(now):
		return 0
	}
	return int(min(room, u.window(now)-u.inFlight))
}

// hasOwnWindow reports whether a link is sent backlog whatever the others have in flight. Another hub that is behind has thousands
// of followers of its own, so it must not wait in line with this hub's, unless the line is too narrow to serve two readers.
func (u *Uplink) hasOwnWindow(now time.Time, l *Link) bool {
	return l == u.holder || l.IsFellowHub && !l.Suspect && u.isFast(now)
}

// Holds reports whether a link has the upload slot.
func (u *Uplink) Holds(l *Link) bool { return l == u.holder }

// isScarce reports whether a slow uplink is in use, and a long queue on it would keep others waiting.
func (u *Uplink) isScarce(now time.Time) bool {
	isShared := now.Sub(u.contendedAt) < time.Second || u.Narrow(now)
	return isShared && !u.isFast(now) && now.Sub(u.queuedAt) < time.Second
}

// windowOf is how much one link may have in flight.
func (u *Uplink) windowOf(now time.Time, l *Link) int64 {
	switch {
	case l != u.holder && !u.isFast(now):
		return u.ordinaryWindow(now, l)
	case u.isScarce(now): // This is just enough to fill the uplink.
		return u.leastWindow() + u.delivered.inRoundTrip(now, l.quickest)
	}
	// This is two seconds' worth, since the link may have to double its rate many times.
	return limit.UplinkBytes + int64(2*l.delivered.rate(now))
}

// ordinaryWindow lets a link's rate double in a round trip.
func (u *Uplink) ordinaryWindow(now time.Time, l *Link) int64 {
	return u.leastWindow() + 2*l.delivered.inRoundTrip(now, l.quickest)
}

func (u *Uplink) leastWindow() int64 { return max(2*pingBytes, u.lastMessage) }

// window is how much backlog all links may have in flight, before only the holder is sent more.
func (u *Uplink) window(now time.Time) int64 {
	if u.isFast(now) {
		return u.headroom + u.liveWindow(now)/2
	}
	return u.headroom + leastSpare + u.delivered.inRoundTrip(now, u.roundTrip)
}

// fillsWindow reports whether it could be the window that holds the readers back.
func (u *Uplink) fillsWindow(now time.Time) bool { return u.inFlight > u.window(now)/2 }

// adjustHeadroom takes in how late a receipt was that no later one had overtaken.
func (u *Uplink) adjustHeadroom(now, sentAt time.Time, late time.Duration) {
	if late < stepTime {
		if u.fillsWindow(now) {
			u.headroom += leastSpare
		}
		return
	}
	u.queuedAt, u.queuedRate = now, u.delivered.rate(now)
	// A fast uplink has many receipts in a round trip, which all tell of the same queue.
	if sentAt.After(u.halvedAt) || !u.isFast(now) {
		u.headroom, u.halvedAt = u.headroom/2, now
	}
}

// slowStart takes in a receipt for so many bytes of backlog. As in TCP's slow start, that makes
// room for more than so many, until a queue shows. But the sockets of a full uplink can keep its
// queue too short to show, so a slow one must also be delivering more than when it last had one.
func (u *Uplink) slowStart(now time.Time, bytes int64) {
	const leastGain = 1.15
	isFaster := u.isFast(now) || u.delivered.rate(now) > leastGain*u.queuedRate
	if isFaster && now.Sub(u.queuedAt) > calmTime && u.fillsWindow(now) {
		u.headroom += 2 * bytes
	}
}
