package node

import (
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/transport"
)

type eventKind uint8

const (
	connected eventKind = iota
	received
	drained
	disconnected
)

type event struct {
	kind  eventKind
	link  *transport.Link
	frame []byte
}

// An inbox carries what the links' goroutines hear to the next step, and
// decides when that step is. Waking a goroutine costs about as much as checking
// a signature, so a frame waits for a step that is due soon anyway.
type inbox struct {
	timer *time.Timer // fires when a step is due

	mu     sync.Mutex
	room   sync.Cond
	events []event
	bytes  int
	byLink map[*transport.Link]int
	urgent bool          // an event should not wait
	inStep bool          // the step in progress will call schedule
	due    time.Time     // zero if no step is scheduled
	rest   time.Time     // no step is scheduled before this
	tick   time.Duration // how long a frame may wait for a step that is due anyway
	closed bool
}

func newInbox() *inbox {
	in := &inbox{timer: time.NewTimer(0), byLink: map[*transport.Link]int{}}
	in.room.L = &in.mu
	return in
}

func (in *inbox) Connected(l *transport.Link)              { in.put(event{connected, l, nil}) }
func (in *inbox) Received(l *transport.Link, frame []byte) { in.put(event{received, l, frame}) }
func (in *inbox) Drained(l *transport.Link)                { in.put(event{drained, l, nil}) }
func (in *inbox) Disconnected(l *transport.Link)           { in.put(event{disconnected, l, nil}) }

// collected takes a frame that the step which is about to begin has read itself.
func (in *inbox) collected(l *transport.Link, frame []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events = append(in.events, event{received, l, frame})
}

// put blocks a link that has too much queued, and TCP slows its peer down.
func (in *inbox) put(e event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if e.kind == received {
		for in.byLink[e.link] >= limit.InboxLinkBytes && !in.closed {
			in.room.Wait()
		}
		cost := len(e.frame) + limit.InboxFrameOverhead
		in.byLink[e.link] += cost
		in.bytes += cost
	}
	if in.closed {
		return
	}
	in.events = append(in.events, e)
	in.urgent = in.urgent || e.kind != received || in.bytes > limit.InboxWakeBytes || gossip.Urgent(e.frame)
	if !in.inStep {
		in.arm(in.due)
	}
}

// take begins a step. It returns the queued events, and reuses spare.
func (in *inbox) take(spare []event) []event {
	in.mu.Lock()
	defer in.mu.Unlock()
	events := in.events
	clear(spare)
	clear(in.byLink)
	in.events, in.bytes, in.urgent, in.inStep, in.due = spare[:0], 0, false, true, time.Time{}
	in.room.Broadcast()
	return events
}

// schedule ends a step. The next is at due, or sooner for what is queued, but
// not before rest. Either may be zero.
func (in *inbox) schedule(due, rest time.Time, tick time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inStep, in.rest, in.tick = false, rest, tick
	in.timer.Stop()
	in.arm(due)
}

// hasten brings the next step forward to due, unless that is zero.
func (in *inbox) hasten(due time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.arm(earlier(in.due, due))
}

func (in *inbox) arm(due time.Time) {
	if len(in.events) > 0 {
		now := time.Now()
		if due.IsZero() || due.Sub(now) > in.tick || in.urgent && due.After(now) {
			due = now
		}
	}
	if !due.IsZero() && due.Before(in.rest) {
		due = in.rest
	}
	if !due.Equal(in.due) {
		in.due = due
		in.timer.Reset(time.Until(due))
	}
}

func (in *inbox) queued() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.timer.Stop()
	in.room.Broadcast()
}
