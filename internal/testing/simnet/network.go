package simnet

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Path describes the network between any two hosts.
type Path struct {
	Delay  time.Duration // one way
	Spread time.Duration // a random extra, fixed for each pair of hosts
	Loss   float64       // of packets, each way
	// Cubic makes senders take every loss for congestion, so that a lossy link is narrow.
	// Otherwise they slow down only when a queue grows, as with BBR.
	Cubic bool
}

// A Line is a host's own connection to the network, in bytes a second. Zero means no limit.
type Line struct{ Up, Down float64 }

// The paths and lines of the benchmarks.
var (
	FieldPath = Path{Delay: 50 * time.Millisecond, Loss: 0.02}
	FieldLine = Line{Up: 50e6 / 8, Down: 50e6 / 8}
	PhoneLine = Line{Up: 0.75e6 / 8, Down: 1.6e6 / 8}
)

// StreamRate is about the most bytes a second that one link can carry on the longest such
// path, whatever the lines. Under loss that is the formula of Mathis and others (1997).
func (p Path) StreamRate() float64 {
	window := float64(receiveBuffer)
	if p.Cubic && p.Loss > 0 {
		window = min(window, packetBytes*math.Sqrt(1.5/p.Loss))
	}
	return window / (2 * (p.Delay + p.Spread)).Seconds()
}

const (
	// DeadAfter is how long it may take a host to notice that a link is broken.
	DeadAfter   = 10 * time.Second
	redialEvery = 2 * time.Second
)

// A Network is hosts, and the links between them.
type Network struct {
	Clock
	Path Path
	// Trace is a hash of every frame and when it was sent. Equal seeds give equal traces.
	Trace uint64

	hosts  []*Host
	lastID uint64
}

// New makes a network with no hosts.
func New(seed uint64, path Path) *Network {
	return &Network{Clock: Clock{Rand: rand.New(rand.NewPCG(seed, 0x7469646577617463))}, Path: path}
}

// A Handler is a host's program. It hears of each link in this order, and not while the host
// is paused or busy.
type Handler interface {
	Connected(*Link)
	Received(l *Link, frame []byte)
	// Drained says that Queued has fallen to zero.
	Drained(*Link)
	Disconnected(*Link)
}

// A Host is one device.
type Host struct {
	Line Line
	// Slowdown multiplies the time that Work takes. It starts at 1. See SetSlowdown.
	Slowdown float64
	// Tag is for the host's owner.
	Tag any

	// BytesIn and BytesOut count what has crossed the line, with headers. Worked is the
	// time for which the processor has been busy.
	BytesIn, BytesOut int
	Worked            time.Duration

	net     *Network
	handler Handler // nil while the host is down
	edges   []*edge
	links   []*Link // those that the handler has not heard the end of, oldest first
	side    int     // of a partition

	upFree, downFree time.Duration // when each queue of the line will be empty

	paused    bool
	busyUntil time.Duration
	backlog   []func()      // what waits for the processor
	wakesAt   time.Duration // when the last call of wake that was scheduled is
}

// NewHost adds a host, which is down.
func (n *Network) NewHost(line Line) *Host {
	h := &Host{Line: line, Slowdown: 1, net: n}
	n.hosts = append(n.hosts, h)
	return h
}

// Start starts the host's program.
func (h *Host) Start(handler Handler) { h.handler = handler }

// Stop ends the host's program, which hears nothing more. Its peers find out within notice.
func (h *Host) Stop(notice time.Duration) {
	for _, l := range h.links {
		l.Break(notice)
		l.closed = true
	}
	h.handler, h.links, h.backlog, h.paused, h.busyUntil = nil, nil, nil, false, 0
}

// Up reports whether the host's program has been started, and not stopped.
func (h *Host) Up() bool { return h.handler != nil }

// Paused reports whether the host's program is frozen.
func (h *Host) Paused() bool { return h.paused }

// Pause freezes the host's program. Its sockets fill, and hold its peers back.
func (h *Host) Pause() { h.paused = true }

// Resume undoes Pause.
func (h *Host) Resume() {
	h.paused = false
	h.wake()
}

// Work keeps the processor busy for d more, times Slowdown.
func (h *Host) Work(d time.Duration) {
	d = time.Duration(float64(d) * h.Slowdown)
	h.busyUntil = max(h.busyUntil, h.net.now) + d
	h.Worked += d
}

// SetSlowdown changes Slowdown, for the rest of the work in progress too.
func (h *Host) SetSlowdown(slowdown float64) {
	if left := h.busyUntil - h.net.now; left > 0 {
		h.busyUntil = h.net.now + time.Duration(float64(left)*slowdown/h.Slowdown)
		h.net.at(h.busyUntil, h.wake)
	}
	h.Slowdown = slowdown
}

func (h *Host) running() bool { return !h.paused && h.busyUntil <= h.net.now }

// Do calls f as soon as the processor is free, which may be at once, unless the host stops first.
func (h *Host) Do(f func()) {
	switch {
	case !h.Up():
	case h.running() && len(h.backlog) == 0:
		f()
	default:
		h.backlog = append(h.backlog, f)
		h.wakeWhenFree()
	}
}

func (h *Host) wakeWhenFree() {
	if !h.paused && h.wakesAt != h.busyUntil {
		h.wakesAt = h.busyUntil
		h.net.at(h.busyUntil, h.wake)
	}
}

func (h *Host) wake() {
	for len(h.backlog) > 0 && h.running() {
		f := h.backlog[0]
		h.backlog[0] = nil
		h.backlog = h.backlog[1:]
		f()
	}
	if len(h.backlog) > 0 {
		h.wakeWhenFree()
	}
}

// Links lists the host's ends of its links, oldest first.
func (h *Host) Links() []*Link { return slices.Clone(h.links) }

// Peers lists the hosts that this one is joined to, linked or not.
func (h *Host) Peers() []*Host {
	peers := make([]*Host, len(h.edges))
	for i, e := range h.edges {
		peers[i] = e.other(h)
	}
	return peers
}

// An edge is two hosts that keep trying to be linked.
type edge struct {
	a, b    *Host
	delay   time.Duration
	removed bool
}

func (e *edge) other(h *Host) *Host {
	if e.a == h {
		return e.b
	}
	return e.a
}

func (h *Host) edgeTo(other *Host) *edge {
	if i := slices.IndexFunc(h.edges, func(e *edge) bool { return e.other(h) == other }); i >= 0 {
		return h.edges[i]
	}
	return nil
}

// Join has two hosts link within the given time, and again whenever their link ends.
func (n *Network) Join(a, b *Host, within time.Duration) {
	if a == b || a.edgeTo(b) != nil {
		return
	}
	e := &edge{a: a, b: b, delay: n.Path.Delay + n.UpTo(n.Path.Spread)}
	a.edges, b.edges = append(a.edges, e), append(b.edges, e)
	n.After(n.UpTo(within), func() { n.dial(e) })
}

// Part undoes Join, and closes the two hosts' link.
func (n *Network) Part(a, b *Host) {
	e := a.edgeTo(b)
	if e == nil {
		return
	}
	e.removed = true
	for _, h := range []*Host{a, b} {
		h.edges = slices.DeleteFunc(h.edges, func(other *edge) bool { return other == e })
		for _, l := range h.links {
			if l.edge == e {
				l.Break(0)
			}
		}
	}
}

// Partition puts each host on the side that sideOf gives, and breaks the links between sides.
func (n *Network) Partition(sideOf func(*Host) int) {
	for _, h := range n.hosts {
		h.side = sideOf(h)
	}
	for _, h := range n.hosts {
		for _, l := range h.links {
			if l.Peer().side != h.side {
				l.Break(DeadAfter)
			}
		}
	}
}

// Heal ends a partition.
func (n *Network) Heal() { n.Partition(func(*Host) int { return 0 }) }

func (n *Network) dial(e *edge) {
	if e.removed {
		return
	}
	answers := func(h *Host) bool { return h.Up() && !h.paused }
	if !answers(e.a) || !answers(e.b) || e.a.side != e.b.side {
		n.After(n.UpTo(redialEvery), func() { n.dial(e) })
		return
	}
	n.lastID++
	out, back := newLink(n.lastID, e, e.a), newLink(n.lastID, e, e.b)
	out.far, back.far = back, out
	for _, l := range []*Link{out, back} {
		for _, old := range l.host.Links() { // a new link replaces one that is half open
			if old.Peer() == l.Peer() {
				old.end()
			}
		}
		l.host.links = append(l.host.links, l)
	}
	for _, l := range []*Link{out, back} {
		l.host.Do(func() { l.host.handler.Connected(l) })
	}
}
