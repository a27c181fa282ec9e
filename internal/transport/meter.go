package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Refusing a frame after it has arrived is too late: by then a few dozen peers
// have filled the device's downlink, and honest packets queue behind theirs. So
// a metered link is read only as fast as it proves useful, and the transport
// holds its peer back. Whatever a link has not earned comes from an allowance
// that all members share, which in quiet times lets anything through at once.
// Strangers share another.

// A meter is what one link may read without waiting.
type meter struct {
	earned atomic.Int64
	unpaid atomic.Int64 // read within Collect, which cannot wait for the allowance
	narrow atomic.Bool  // the receive window is kept small
	wide   atomic.Bool  // the receive buffer has been enlarged
	free   float64      // only the link's reader touches these
	at     time.Time
}

// An allowance is a token bucket for which links wait in turn. Only the first in line has
// tokens reserved, so a link that ends while it waits leaves no debt for those behind it.
type allowance struct {
	bucket *rate.Limiter
	first  chan struct{} // full while a link is first in line
}

func newAllowance(r limit.Rate) *allowance {
	return &allowance{rate.NewLimiter(rate.Limit(r.PerSecond), int(r.Burst)), make(chan struct{}, 1)}
}

// wait takes n tokens, unless ctx ends first.
func (a *allowance) wait(ctx context.Context, n int) {
	select {
	case a.first <- struct{}{}:
		_ = a.bucket.WaitN(ctx, n) // the caller looks at ctx
		<-a.first
	case <-ctx.Done():
	}
}

// allowanceOf is what a key's link draws on.
func (m *Mesh) allowanceOf(k op.Key) *allowance {
	if m.isMember(k) || m.isGiven(k) {
		return m.membersAllowance
	}
	return m.strangersAllowance
}

// Earn lets a metered link read n more bytes at full speed.
func (l *Link) Earn(n int) {
	l.meter.earned.Add(min(int64(n), limit.EarnedBytes-l.meter.earned.Load()))
	if l.meter.narrow.Swap(false) {
		l.pipe.socket.Narrow(false)
	}
	const backlogBytes = 16 << 10 // Live traffic seldom earns so much at once.
	if n >= backlogBytes && l.pipe != nil && l.pipe.socket != nil && !l.meter.wide.Swap(true) {
		l.pipe.socket.Widen()
	}
}

// pay accounts for n bytes read, and returns how many the link could not cover.
func (m *meter) pay(now time.Time, n int) (owed int) {
	m.free, m.at = min(m.free+now.Sub(m.at).Seconds()*limit.FreeBytes.PerSecond, limit.FreeBytes.Burst), now
	free := min(n, int(m.free))
	earned := min(int64(n-free), m.earned.Load())
	m.free -= float64(free)
	m.earned.Add(-earned)
	return n - free - int(earned)
}

// pace waits until n bytes that were just read are paid for. It fails if the link's pipe is closed first.
func (l *Link) pace(n int) error {
	if !l.mesh.config.Metered {
		return nil
	}
	now := time.Now()
	owed := l.meter.pay(now, n) + int(l.meter.unpaid.Swap(0))
	if owed == 0 {
		return nil
	}
	shared := l.mesh.allowanceOf(l.Peer())
	if shared.bucket.AllowN(now, owed) {
		return nil
	}
	if l.collecting() {
		l.meter.unpaid.Store(int64(owed)) // the link is not held again until that is paid
		return nil
	}
	// No sooner than this, as BBR takes a narrow window for a slow path and is slow to recover.
	if l.pipe.socket != nil {
		l.meter.narrow.Store(true)
		l.pipe.socket.Narrow(true) // each time, as the kernel's own tuning undoes it
	}
	shared.wait(l.piped, owed)
	if l.piped.Err() != nil {
		return net.ErrClosed
	}
	return nil
}
