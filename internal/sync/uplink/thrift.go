package uplink

import (
	"tidewatch.example/tidewatch/internal/core/trace"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Second copies of operations buy time with bytes, which is a loss on a line that has none to spare. So a device
// whose line has a lasting queue, in either direction, is thrifty for a while: it asks for no
// stripes, and pushes only its own writes. It becomes a leaf only if the queue outlasts that.

// thrift is the latest spell of that.
type thrift struct {
	thriftySince time.Time
	spell        time.Duration
}

// Thrifty reports whether the line has no room for more than one copy of each operation.
func (t *thrift) Thrifty(now time.Time) bool { return now.Sub(t.thriftySince) < t.spell }

// beThrifty begins a spell, unless one is under way. A spell is four times as long as the last, if that ended lately.
func (t *thrift) beThrifty(now time.Time, least time.Duration) {
	if t.Thrifty(now) {
		return
	}
	if now.Sub(t.thriftySince) > t.spell+limit.ThriftyTime {
		t.spell = 0
	}
	t.thriftySince, t.spell = now, min(max(4*t.spell, least), limit.NarrowTime)
}

// A queue is what a link's receipts say of a standing queue anywhere on its path. A lost packet makes a few
// receipts late, and a queue makes them all late (Nichols and Jacobson, "Controlling Queue Delay", 2012).
type queue struct {
	lateSince time.Time // when the first late receipt came after the last prompt one, or zero
	queuedAt  time.Time // when the last came that showed a queue
}

func (q *queue) onReceipt(now time.Time, delay time.Duration) {
	switch {
	case delay < trace.Ms(trace.K.Queue):
		q.lateSince = time.Time{}
	case q.lateSince.IsZero():
		q.lateSince = now
	case now.Sub(q.lateSince) >= limit.LinkQueueTime:
		q.queuedAt = now
	}
}

// Queued reports whether the link has lately had a standing queue, so that second copies would only delay the first.
func (q *queue) Queued(now time.Time) bool { return now.Sub(q.queuedAt) < limit.QueuedRest }
