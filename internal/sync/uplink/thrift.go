package uplink

import (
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

// drainTime is how long the queue may take to go once the device is thrifty.
const drainTime = time.Second

// Thrifty reports whether the line has no room for more than one copy of each operation.
func (t *thrift) Thrifty(now time.Time) bool { return now.Sub(t.thriftySince) < t.spell }

// beThrifty begins a spell, unless one is under way. A spell is four times as long as the last, if that ended lately.
func (t *thrift) beThrifty(now time.Time) {
	if t.Thrifty(now) {
		return
	}
	if now.Sub(t.thriftySince) > t.spell+limit.ThriftyTime {
		t.spell = 0
	}
	t.thriftySince, t.spell = now, min(max(4*t.spell, limit.ThriftyTime), limit.NarrowTime)
}
