package stories

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
)

// A line is the way between two devices.
type line struct {
	isOpen bool
	delay  time.Duration
	// stallsAfter, if it is not zero, is how many long messages a connection carries each way before it goes silent.
	stallsAfter int
	// starved is the devices to which a connection goes silent at the first operation.
	starved set
}

// longMessage is the least size of a message that has a signature.
const longMessage = 64

// A network is the lines of one story. It is safe on any goroutine.
type network struct {
	mu          sync.Mutex
	lines       [devices][devices]line
	ports       [devices]*port // nil while a device cannot be reached
	changed     chan struct{}  // closed when a line or a port has
	connections []*connection  // until the judge has seen them end
	liar        *forger
}

// A connection is one link's two directions.
type connection struct {
	between [2]int
	line    line
	opened  time.Time
	flows   [2]*flow
}

func (c *connection) isOver() bool { return c.flows[0].isClosed() }

func (c *connection) close() {
	c.flows[0].close()
	c.flows[1].close()
}

func addressOf(device int) transport.Addr {
	a := must(transport.ParsePeer(fmt.Sprint("127.0.0.1:", 1+device)))
	a.Key = signers[device].Key()
	return a
}

// change edits the lines or the ports, and breaks the connections that have lost either.
func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	for _, c := range n.connections {
		if a, b := c.between[0], c.between[1]; n.lines[a][b] != c.line || n.ports[a] == nil || n.ports[b] == nil {
			c.close()
		}
	}
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *network) setLine(a, b int, l line) {
	n.change(func() { n.lines[a][b], n.lines[b][a] = l, l })
}

func (n *network) setPort(device int, p *port) { n.change(func() { n.ports[device] = p }) }

// takeConnections lists the connections that have been open at some time since the last call.
func (n *network) takeConnections() []*connection {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := slices.Clone(n.connections)
	n.connections = slices.DeleteFunc(n.connections, (*connection).isOver)
	return all
}

// A port is the carrier of one run of a device.
type port struct {
	network *network
	device  int
	calls   chan transport.Stream
}

func (n *network) newPort(device int) *port {
	return &port{n, device, make(chan transport.Stream, 4*devices)}
}

// Dial waits for as long as the line is shut, as if its packets were lost.
func (p *port) Dial(ctx context.Context, a transport.Addr) (transport.Stream, error) {
	for {
		s, changed := p.connect(deviceOf(a.Key))
		if changed == nil {
			return s, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return s, ctx.Err()
		}
	}
}

// connect returns a stream, or else a channel that is closed when it is worth trying again.
func (p *port) connect(to int) (transport.Stream, <-chan struct{}) {
	n, from := p.network, p.device
	n.mu.Lock()
	defer n.mu.Unlock()
	l, far := n.lines[from][to], n.ports[to]
	if !l.isOpen || n.ports[from] != p || far == nil || len(far.calls) == cap(far.calls) {
		return transport.Stream{}, n.changed
	}
	c := &connection{between: [2]int{from, to}, line: l, opened: time.Now()}
	for i, sender := range c.between {
		c.flows[i] = &flow{line: l, starves: l.starved.has(c.between[1-i]), wake: make(chan struct{}, 1), edit: n.liar.editor(sender, c.between[1-i])}
	}
	n.connections = append(n.connections, c)
	far.calls <- transport.Stream{ReadWriteCloser: end{c.flows[0], c.flows[1], c}, Remote: addressOf(from)}
	return transport.Stream{ReadWriteCloser: end{c.flows[1], c.flows[0], c}, Remote: addressOf(to)}, nil
}

func (p *port) Accept(ctx context.Context) (transport.Stream, error) {
	select {
	case s := <-p.calls:
		return s, nil
	case <-ctx.Done():
		return transport.Stream{}, ctx.Err()
	}
}

type end struct {
	io.Reader
	io.Writer
	connection *connection
}

func (e end) Close() error {
	e.connection.close()
	return nil
}

// askForPacking is the note Pack. A flow sends a beat in its place, since it must be able to read and edit every frame.
var askForPacking = []byte{13}

// A flow is one direction of a connection.
type flow struct {
	line    line
	starves bool
	edit    func(frame []byte, m wire.Message) []byte // appends what is sent in place of a message
	wake    chan struct{}

	mu       sync.Mutex
	closed   bool
	isSilent bool
	partial  []byte // written, and short of a whole frame
	isNote   bool   // The next frame is the transport's own.
	long     int    // how many long messages it has carried
	decoder  wire.Decoder
	underway []packet
}

type packet struct {
	bytes   []byte
	arrives time.Time
}

func (f *flow) isClosed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.closed
}

// close loses what is under way.
func (f *flow) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	f.wakeReader()
}

func (f *flow) wakeReader() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *flow) Write(b []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return 0, io.ErrClosedPipe
	}
	f.partial = append(f.partial, b...)
	for {
		size, header := binary.Uvarint(f.partial)
		if header <= 0 || len(f.partial) < header+int(size) {
			return len(b), nil
		}
		frame := f.partial[header : header+int(size)]
		f.partial = f.partial[header+int(size):]
		if f.isNote || size == 0 {
			f.isNote = !f.isNote
			if slices.Equal(frame, askForPacking) {
				frame = nil
			}
		} else if frame = f.filter(frame); len(frame) == 0 {
			continue
		}
		f.underway = append(f.underway, packet{append(binary.AppendUvarint(nil, uint64(len(frame))), frame...), time.Now().Add(f.line.delay)})
		f.wakeReader()
	}
}

// filter returns what gets through of a frame. To cut a frame between two messages is to lose the second of two frames.
func (f *flow) filter(frame []byte) (passed []byte) {
	for m, err := range f.decoder.Messages(frame) {
		switch must(m, err).(type) {
		case *wire.Answer, *wire.Full, *wire.Push:
			f.isSilent = f.isSilent || f.starves
		}
		if f.isSilent {
			break
		}
		before := len(passed)
		if passed = f.edit(passed, m); len(passed)-before > longMessage {
			f.long++
			f.isSilent = f.long == f.line.stallsAfter
		}
	}
	return passed
}

func (f *flow) Read(b []byte) (int, error) {
	for {
		n, arrival, err := f.take(b)
		if n > 0 || err != nil {
			return n, err
		}
		select {
		case <-f.wake:
		case <-arrival:
		}
	}
}

// take reads what has arrived. If nothing has, it returns a channel for the next arrival, or nil.
func (f *flow) take(b []byte) (n int, arrival <-chan time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.closed:
		return 0, nil, io.EOF
	case len(f.underway) == 0:
		return 0, nil, nil
	}
	first := &f.underway[0]
	if wait := time.Until(first.arrives); wait > 0 {
		return 0, time.After(wait), nil
	}
	n = copy(b, first.bytes)
	if first.bytes = first.bytes[n:]; len(first.bytes) == 0 {
		f.underway = f.underway[1:]
	}
	return n, nil, nil
}
