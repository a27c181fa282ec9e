package sim

import (
	"hash/crc32"
	"time"

	"tidewatch.example/tidewatch/internal/gossip"
)

// Links describes every link. Each behaves as a TCP connection would: frames
// arrive in order, and a lost packet holds up all behind it until it is sent again.
type Links struct {
	Delay  time.Duration // one way
	Spread time.Duration // a random extra, fixed for each link
	Loss   float64       // of packets
	Uplink float64       // bytes a second from each device
}

// FieldLinks are those of the field benchmark.
var FieldLinks = Links{Delay: 50 * time.Millisecond, Loss: 0.02, Uplink: 50e6 / 8}

const (
	packetBytes = 1448
	// packetOverhead is the IP and TCP headers of a packet and its
	// acknowledgement, and the secure channel's framing.
	packetOverhead = 130
	redialEvery    = 2 * time.Second
	deadAfter      = 10 * time.Second // until an unanswered connection is closed
)

// An edge is two nodes that keep trying to be connected.
type edge struct {
	a, b  *node
	delay time.Duration
}

// A pipe is one direction of a connection.
type pipe struct {
	id       gossip.LinkID
	edge     *edge
	from, to *node
	back     *pipe
	arrives  time.Time // when the last frame sent does
	lastSent time.Time
	queued   int
	broken   bool // it delivers nothing more, whether or not its ends know
}

func (w *world) join(a, b *node) {
	if a == b || a.author.Key() == b.author.Key() {
		return
	}
	for _, e := range a.edges {
		if e.a == b || e.b == b {
			return
		}
	}
	e := &edge{a, b, w.links.Delay + w.upTo(w.links.Spread+1)}
	a.edges, b.edges = append(a.edges, e), append(b.edges, e)
	w.after(w.upTo(time.Second), func() { w.dial(e) })
}

func (w *world) dial(e *edge) {
	if !e.a.reachable(e.b) || !e.b.reachable(e.a) {
		w.after(w.upTo(redialEvery), func() { w.dial(e) })
		return
	}
	w.lastID++
	out := &pipe{id: w.lastID, edge: e, from: e.a, to: e.b}
	back := &pipe{id: w.lastID, edge: e, from: e.b, to: e.a, back: out}
	out.back = back
	for _, p := range []*pipe{out, back} {
		for _, old := range p.from.pipes() { // a new connection replaces a half-open one
			if old.edge == e {
				p.from.disconnect(old)
			}
		}
		p.from.connect(p)
	}
}

// sever breaks a connection. Each end finds out after its own delay.
func (w *world) sever(p *pipe, notice time.Duration) {
	if p.broken {
		return
	}
	p.broken, p.back.broken = true, true
	for _, end := range []*pipe{p, p.back} {
		w.after(p.edge.delay+w.upTo(notice+1), func() { end.from.disconnect(end) })
	}
	w.after(4*p.edge.delay+w.upTo(redialEvery), func() { w.dial(p.edge) })
}

func (w *world) send(p *pipe, frame []byte) {
	w.trace = (w.trace^uint64(crc32.ChecksumIEEE(frame)))*0x100000001b3 + uint64(w.now.UnixNano())
	packets := (len(frame) + packetBytes - 1) / packetBytes
	size := len(frame) + packets*packetOverhead
	n := p.from
	takes := time.Duration(float64(size) / w.links.Uplink * float64(time.Second))
	n.uplinkFree = later(n.uplinkFree, w.now).Add(takes)
	w.excuse.note(w, p, frame, takes, n.uplinkFree)
	if n.uplinkFree.Sub(w.now) > gossip.Tick/2 {
		p.queued += len(frame)
		w.at(n.uplinkFree, func() {
			if p.queued -= len(frame); p.queued == 0 && !p.broken && n.actor == nil {
				n.stepBy(w.now)
			}
		})
	}
	p.arrives = later(p.arrives, n.uplinkFree.Add(p.edge.delay+w.resending(p, packets)))
	p.lastSent = w.now
	w.at(p.arrives, func() {
		if !p.broken {
			p.to.received += size
			p.to.deliver(p.back, frame)
		}
	})
}

// resending is how long the unluckiest of some packets takes to be made good.
// A loss is noticed when a later packet is acknowledged, or else by a probe
// after two round trips; the gap since the last frame stands in for the next.
func (w *world) resending(p *pipe, packets int) (longest time.Duration) {
	roundTrip := 2 * p.edge.delay
	for range packets {
		var wait time.Duration
		for w.rand.Float64() < w.links.Loss {
			wait += min(roundTrip*5/4+w.now.Sub(p.lastSent), 3*roundTrip)
		}
		longest = max(longest, wait)
	}
	return longest
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
