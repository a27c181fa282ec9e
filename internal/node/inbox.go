package node

import (
	"context"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/transport"
)

// A plan says when the next step may begin.
type plan struct {
	began  time.Time     // when the last step did
	news   time.Time     // the earliest, if a frame has come
	upkeep time.Time     // the earliest, if the step is only asked for
	write  time.Duration // how long after began it may, if a local write is to be sent
	due    time.Time     // when it begins if nothing happens, or zero for never
	// pusher, if not nil, is the only link whose frames are news. The others' only ask for a step. See pace.Arrivals.
	pusher *transport.Link
}

// An urgency says what a step is wanted for. The greater ones bring the step sooner.
type urgency uint8

const (
	notWanted urgency = iota
	forUpkeep
	forNews
)

type eventKind uint8

const (
	connected eventKind = iota
	received
	disconnected
)

type event struct {
	kind  eventKind
	link  *transport.Link
	frame []byte
}

// An inbox carries what the links' goroutines hear to the next step, and keeps the timer
// for that step. Steps are spaced out, since much of what one costs is the same however
// little it does: waking the process, and a packet on every link.
type inbox struct {
	timer tuning.Alarm // fires when a step is due

	mu     sync.Mutex
	room   sync.Cond
	events []event
	bytes  int
	byLink map[*transport.Link]int
	calls  int           // since the last step began
	taken  chan struct{} // closed when the next begins; nil if no call waits for that
	closed bool

	wanted urgency
	within time.Duration // if not zero, the next step should begin this soon after the last
	inStep bool          // the step in progress will call schedule
	plan   plan          // the last step's
	due    time.Time     // when the timer fires; zero if it is stopped
	armed  time.Time     // when it was set
}

func newInbox() *inbox {
	in := &inbox{timer: tuning.NewAlarm(), byLink: map[*transport.Link]int{}}
	in.room.L = &in.mu
	return in
}

func (in *inbox) Connected(l *transport.Link)              { in.put(event{connected, l, nil}) }
func (in *inbox) Received(l *transport.Link, frame []byte) { in.put(event{received, l, frame}) }
func (in *inbox) Drained(*transport.Link)                  { in.Hasten() }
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
		cost := cap(e.frame) + limit.InboxFrameOverhead
		in.byLink[e.link] += cost
		in.bytes += cost
	}
	if !in.closed {
		in.events = append(in.events, e)
		switch {
		case e.kind != received || in.bytes > limit.InboxWakeBytes:
			in.want(forNews, limit.LeastStep)
		case in.plan.pusher != nil && e.link != in.plan.pusher:
			in.want(forUpkeep, 0)
		default:
			in.want(forNews, 0)
		}
	}
}

// awaitTurn holds a call back until the next step, if many have come since the last. What a link
// has brought stays here after its slot is free again, so the slots alone do not bound it.
func (in *inbox) awaitTurn(ctx context.Context) error {
	in.mu.Lock()
	in.calls++
	if in.calls <= limit.InboxCalls {
		in.mu.Unlock()
		return nil
	}
	if in.taken == nil {
		in.taken = make(chan struct{})
	}
	taken := in.taken
	in.want(forNews, limit.LeastStep)
	in.mu.Unlock()
	select {
	case <-taken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Wake asks for a step, which nobody is waiting for.
func (in *inbox) Wake() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.want(forUpkeep, 0)
}

// WakeAfterSave is Wake, unless the step that waits for the pusher will do.
func (in *inbox) WakeAfterSave() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.plan.pusher == nil || in.inStep {
		in.want(forUpkeep, 0)
	}
}

// Hasten asks for a step as soon as may be.
func (in *inbox) Hasten() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.want(forNews, limit.LeastStep)
}

// WakeForWrite asks for a step that sends a local write.
func (in *inbox) WakeForWrite() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.want(forNews, in.plan.write)
}

func (in *inbox) want(u urgency, within time.Duration) {
	in.wanted = max(in.wanted, u)
	if in.within == 0 || within != 0 && within < in.within {
		in.within = within
	}
	if !in.inStep {
		in.arm(in.due)
	}
}

// take begins a step. It returns the queued events, and reuses spare.
func (in *inbox) take(spare []event) []event {
	in.mu.Lock()
	defer in.mu.Unlock()
	events := in.events
	clear(in.byLink)
	in.events, in.bytes = spare[:0], 0
	in.wanted, in.within, in.inStep = notWanted, 0, true
	in.room.Broadcast()
	if in.taken != nil {
		close(in.taken)
	}
	in.calls, in.taken = 0, nil
	return events
}

// schedule ends a step.
func (in *inbox) schedule(next plan) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inStep, in.plan, in.due = false, next, time.Time{}
	if next.due.IsZero() {
		in.timer.Stop()
	}
	in.arm(next.due)
}

// arm sets the timer for due, which may be zero, or sooner if a step is wanted.
func (in *inbox) arm(due time.Time) {
	switch in.wanted {
	case forUpkeep:
		due = earlier(due, in.plan.upkeep)
	case forNews:
		due = earlier(due, in.plan.news)
	}
	if in.within != 0 {
		due = earlier(due, in.plan.began.Add(in.within))
	}
	if !due.Equal(in.due) && !in.closed {
		in.due, in.armed = due, time.Now()
		in.timer.Set(due.Sub(in.armed))
	}
}

// dueAt is when the timer should have fired, or zero if it was not set.
func (in *inbox) dueAt() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.due.Before(in.armed) {
		return in.armed
	}
	return in.due
}

// newsAt is when the last step has allowed the next, for a frame.
func (in *inbox) newsAt() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.plan.news
}

// isOverdue reports whether a step that was due by some time has yet to end.
func (in *inbox) isOverdue(by time.Time) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return !in.due.IsZero() && in.due.Before(by) && in.armed.Before(by)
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
	in.timer.Close()
	in.room.Broadcast()
}
