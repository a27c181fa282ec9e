package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Refusing a frame after it has arrived is too late: by then a few dozen peers
// have filled the device's downlink, and honest packets queue behind theirs. So
// a metered link is read only as fast as it proves useful, and the transport
// holds its peer back. Whatever a link has not earned comes from an allowance
// that all share, which in quiet times lets anything through at once.

// A meter is what one link may read without waiting.
type meter struct {
	earned atomic.Int64
	unpaid atomic.Int64 // read within Collect, which cannot wait for the allowance
	narrow atomic.Bool  // the receive window is kept small
	free   float64      // only the link's reader touches these
	at     time.Time
}

func newAllowance() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(limit.UnearnedBytes.PerSecond), int(limit.UnearnedBytes.Burst))
}

// Earn lets a metered link read n more bytes at full speed.
func (l *Link) Earn(n int) {
	l.meter.earned.Add(min(int64(n), limit.EarnedBytes-l.meter.earned.Load()))
	if l.meter.narrow.Swap(false) {
		l.pipe.socket.Narrow(false)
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

// pace waits until n bytes that were just read are paid for.
func (l *Link) pace(n int) {
	if l.mesh.allowance == nil {
		return
	}
	now := time.Now()
	owed := l.meter.pay(now, n) + int(l.meter.unpaid.Swap(0))
	if owed == 0 || l.mesh.allowance.AllowN(now, owed) {
		return
	}
	if l.collecting() {
		l.meter.unpaid.Store(int64(owed)) // the link is not held again until that is paid
		return
	}
	// No sooner than this, as BBR takes a narrow window for a slow path and is slow to recover.
	if l.pipe.socket != nil {
		l.meter.narrow.Store(true)
		l.pipe.socket.Narrow(true) // each time, as the kernel's own tuning undoes it
	}
	_ = l.mesh.allowance.WaitN(l.mesh.ctx, owed) // it fails only once the mesh is closed
}
