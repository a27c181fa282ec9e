package simnet

import (
	"hash/crc32"
	"slices"
	"time"
)

const (
	packetBytes = 1448
	// packetOverhead is the IP and TCP headers of a packet and its acknowledgement, and
	// the secure channel's framing.
	packetOverhead = 130
	// burstBytes is the most that one link puts on the line before another may.
	burstBytes = 8 * packetBytes

	// sendBuffer is how much a socket takes that it has not sent yet, and receiveBuffer how
	// much may be on its way or unread.
	sendBuffer    = 64 << 10
	receiveBuffer = 1 << 20

	firstWindow = 10 * packetBytes
	leastWindow = 2 * packetBytes
	// longestQueue is how long a packet may wait for a line before senders hear of a loss.
	longestQueue = 500 * time.Millisecond
)

// A Link is one end of a connection.
type Link struct {
	// ID is the same at both ends, and differs from that of every other connection.
	ID uint64

	edge   *edge
	host   *Host
	far    *Link
	broken bool // it carries nothing more, whether or not its ends know
	closed bool // this end's handler has heard that, or is about to

	// The rest is of the direction from this end to the far one.
	frames  [][]byte // not wholly sent yet
	offset  int      // how much of the first has been
	unsent  int
	wasLong bool // Queued has been above zero since the last Drained

	window    float64 // the congestion window
	threshold float64 // below which the window doubles in each round trip; zero before any loss
	slowedAt  time.Duration
	inFlight  int   // sent, and not acknowledged
	acks      []ack // on their way back, in order
	unread    int   // delivered to the far end's socket
	blocked   bool  // a call of pump is scheduled
	lastSent  time.Duration
	delivers  time.Duration // when the last burst is delivered
}

type ack struct {
	at        time.Duration
	bytes     int
	congested bool
}

// A burst is packets that are sent together.
type burst struct {
	bytes     int
	frames    [][]byte      // those that end in it
	queued    time.Duration // how long it waited for lines
	resending time.Duration // how long its lost packets take to be made good
}

func newLink(id uint64, e *edge, h *Host) *Link {
	return &Link{ID: id, edge: e, host: h, window: firstWindow}
}

// Peer is the host at the far end.
func (l *Link) Peer() *Host { return l.far.host }

// Dialled reports whether this end is that of the first host that was given to Join.
func (l *Link) Dialled() bool { return l.edge != nil && l.edge.a == l.host }

// Broken reports whether the link carries nothing more, which its ends may not know yet.
func (l *Link) Broken() bool { return l.broken }

// Queued is how many bytes given to Send the socket has had no room for. As on a real
// network, the sender cannot see what waits in the socket or on the line.
func (l *Link) Queued() int { return max(l.unsent-sendBuffer, 0) }

// Send sends a frame, which the caller must not change afterwards.
func (l *Link) Send(frame []byte) {
	if l.broken || len(frame) == 0 {
		return
	}
	n := l.host.net
	n.Trace = (n.Trace^uint64(crc32.ChecksumIEEE(frame)))*0x100000001b3 + uint64(n.now)
	l.frames = append(l.frames, frame)
	l.unsent += len(frame)
	l.pump()
	l.wasLong = l.wasLong || l.Queued() > 0
}

// Stall makes what is sent from this end wait for d, while the other direction flows.
func (l *Link) Stall(d time.Duration) { l.delivers = max(l.delivers, l.host.net.now+d) }

// Close closes the link from this end, whose handler hears of it too.
func (l *Link) Close() {
	l.Break(0)
	l.end()
}

// Break breaks the link. Each end finds out within notice, and then it is dialled again.
func (l *Link) Break(notice time.Duration) {
	if l.broken {
		return
	}
	n := l.host.net
	for _, end := range []*Link{l, l.far} {
		end.broken, end.frames = true, nil
		n.After(l.edge.delay+n.UpTo(notice), end.end)
	}
	n.After(4*l.edge.delay+n.UpTo(redialEvery), func() { n.dial(l.edge) })
}

// end tells this end's handler that the link is closed.
func (l *Link) end() {
	if l.closed {
		return
	}
	h := l.host
	l.closed = true
	h.links = slices.DeleteFunc(h.links, func(other *Link) bool { return other == l })
	h.Do(func() { h.handler.Disconnected(l) })
}

// pump sends all that the two windows allow.
func (l *Link) pump() {
	n := l.host.net
	l.takeAcks()
	for l.unsent > 0 && !l.broken {
		room := min(int(l.window), receiveBuffer-l.unread) - l.inFlight
		if room < min(l.unsent, packetBytes) {
			l.awaitAck()
			break
		}
		l.transmit(l.cut(min(l.unsent, room, burstBytes)))
	}
	if l.wasLong && l.Queued() == 0 {
		l.wasLong = false
		n.After(0, func() { l.tell(func(h Handler) { h.Drained(l) }) })
	}
}

// tell calls the handler when the processor is free, unless the link has closed by then.
func (l *Link) tell(call func(Handler)) {
	l.host.Do(func() {
		if !l.closed {
			call(l.host.handler)
		}
	})
}

// awaitAck pumps again at the next acknowledgement, if one is on its way.
func (l *Link) awaitAck() {
	if l.blocked || len(l.acks) == 0 || l.unsent == 0 {
		return
	}
	l.blocked = true
	l.host.net.at(l.acks[0].at, func() {
		l.blocked = false
		l.pump()
	})
}

// takeAcks adjusts the congestion window, as CUBIC does on short or lossy paths (RFC 9438, 4.3).
func (l *Link) takeAcks() {
	const decrease, increase = 0.7, 0.53
	taken := 0
	for _, a := range l.acks {
		if a.at > l.host.net.now {
			break
		}
		switch full := float64(2*l.inFlight) >= l.window; {
		case a.congested && a.at > l.slowedAt+2*l.edge.delay:
			l.window = max(decrease*l.window, leastWindow)
			l.threshold, l.slowedAt = l.window, a.at
		case a.congested || !full:
		case l.threshold == 0 || l.window < l.threshold:
			l.window += float64(a.bytes)
		case l.host.net.Path.Cubic:
			l.window += increase * packetBytes * float64(a.bytes) / l.window
		default: // BBR probes for a quarter more in every eight round trips
			l.window += max(float64(a.bytes)/32, packetBytes*float64(a.bytes)/l.window)
		}
		l.inFlight -= a.bytes
		taken++
	}
	l.acks = slices.Delete(l.acks, 0, taken)
}

// cut takes the next bytes of the stream.
func (l *Link) cut(bytes int) burst {
	l.unsent -= bytes
	l.offset += bytes
	ended := 0
	for ended < len(l.frames) && len(l.frames[ended]) <= l.offset {
		l.offset -= len(l.frames[ended])
		ended++
	}
	b := burst{bytes: bytes, frames: l.frames[:ended:ended]}
	l.frames = l.frames[ended:]
	if len(l.frames) == 0 {
		l.frames = nil
	}
	return b
}

func packetsOf(bytes int) int { return (bytes + packetBytes - 1) / packetBytes }

// cross puts a burst in the queue of a line, and returns when it has crossed.
func (b *burst) cross(free *time.Duration, now time.Duration, rate float64) (crossed time.Duration, size int) {
	size = b.bytes + packetsOf(b.bytes)*packetOverhead
	if rate == 0 {
		return now, size
	}
	b.queued += max(*free-now, 0)
	*free = max(*free, now) + seconds(float64(size)/rate)
	return *free, size
}

func (l *Link) transmit(b burst) {
	h, n := l.host, l.host.net
	left, size := b.cross(&h.upFree, n.now, h.Line.Up)
	h.BytesOut += size
	b.resending = l.resending(packetsOf(b.bytes))
	l.inFlight += b.bytes
	l.lastSent = n.now
	n.at(left+l.edge.delay, func() { l.reach(b) })
}

// resending is how long the unluckiest of some packets takes to be made good. A loss is
// noticed when a later packet is acknowledged, or else by a probe after two round trips.
// The gap since the last packet stands in for the gap until the next.
func (l *Link) resending(packets int) (longest time.Duration) {
	n, roundTrip := l.host.net, 2*l.edge.delay
	for range packets {
		var wait time.Duration
		for n.Rand.Float64() < n.Path.Loss {
			wait += min(roundTrip*5/4+n.now-l.lastSent, 3*roundTrip)
		}
		longest = max(longest, wait)
	}
	return longest
}

// reach is when a burst comes to the far end's downlink.
func (l *Link) reach(b burst) {
	if l.broken {
		return
	}
	h, n := l.far.host, l.host.net
	arrives, size := b.cross(&h.downFree, n.now, h.Line.Down)
	h.BytesIn += size

	// Selective acknowledgements keep the window moving while a lost packet is made good.
	congested := b.queued > max(2*l.edge.delay, 20*time.Millisecond)
	if n.Path.Cubic {
		congested = b.queued > longestQueue || b.resending > 0
	}
	l.acks = append(l.acks, ack{arrives + l.edge.delay, b.bytes, congested})
	l.awaitAck()

	l.unread += b.bytes
	l.delivers = max(l.delivers, arrives+b.resending)
	n.at(l.delivers, func() { h.Do(func() { l.deliver(b) }) })
}

// deliver is when the far end's program reads a burst.
func (l *Link) deliver(b burst) {
	for _, frame := range b.frames {
		if l.broken {
			return
		}
		l.far.host.handler.Received(l.far, frame)
	}
	wasShut := receiveBuffer-l.unread < int(l.window)+packetBytes
	l.unread -= b.bytes
	if wasShut && l.unsent > 0 {
		l.host.net.After(l.edge.delay, l.pump)
	}
}
