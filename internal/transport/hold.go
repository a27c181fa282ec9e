package transport

import (
	"sync/atomic"
	"time"
)

const (
	// A link is not held while it is new or busy, since then the two ends may
	// be waiting for each other.
	holdAfterTime = 3 * time.Second
	holdBytes     = 32 << 10
	// collectTime bounds Collect, whose caller may be what a handler is blocked on.
	collectTime = 5 * time.Millisecond
)

// Hold says whether the caller is about to Collect anyway. While that is so,
// frames may wait in the kernel for it, instead of each waking the process:
// waking costs several times what reading does. A caller that works in steps
// calls Collect before each, and Hold after it with whether the next is due
// soon. One goroutine at a time may call the two.
func (m *Mesh) Hold(soon bool) {
	now := time.Now()
	for _, l := range m.allLinks() {
		in := l.in.Load()
		hold := soon && now.Sub(l.opened) > holdAfterTime && in-l.inAtHold < holdBytes
		if l.inAtHold = in; hold != l.held && l.pipe.socket != nil {
			l.held = hold
			l.pipe.socket.Hold(hold)
		}
	}
}

// Collect has the frames that Hold kept back delivered to the handler, and
// waits for that, briefly.
func (m *Mesh) Collect() {
	var waiting atomic.Int32
	all := make(chan struct{})
	done := func() {
		if waiting.Add(-1) == 0 {
			close(all)
		}
	}
	waiting.Add(1)
	for _, l := range m.allLinks() {
		if l.held {
			waiting.Add(1)
			l.pipe.socket.Collect(&done)
		}
	}
	if waiting.Add(-1) == 0 {
		return
	}
	timeout := time.NewTimer(collectTime)
	defer timeout.Stop()
	select {
	case <-all:
	case <-timeout.C:
	}
}
