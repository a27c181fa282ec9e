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
//
// A peer may fill its link's receive window at any moment, however slowly that is read. So the
// window is narrowed once the allowance has run out, and at once if a crowd of links draws on it.

// These are receive windows, in bytes. Those of a whole crowd should fit in the queue of the device's line.
const (
	openWindow   = 1 << 30
	narrowWindow = 32 << 10
	crowdWindow  = 16 << 10
)

// crowdLinks is how many links may draw on an allowance in a second, and be no crowd.
const crowdLinks = 4

// A meter is what one link may read without waiting.
type meter struct {
	earned    atomic.Int64
	unpaid    atomic.Int64 // read within Collect, which cannot wait for the allowance
	narrow    atomic.Bool  // the receive window is kept small
	wide      atomic.Bool  // the receive buffer has been enlarged
	free      float64      // only the link's reader touches these
	at        time.Time
	countedAt time.Time // when the link last counted towards a crowd
}

// An allowance is a token bucket for which links wait in turn. Only the first in line has
// tokens reserved, so a link that ends while it waits leaves no debt for those behind it.
type allowance struct {
	bucket *rate.Limiter
	first  chan struct{} // full while a link is first in line

	drawers   *rate.Limiter // Each link that draws takes a token, once a second.
	crowdEnds atomic.Pointer[time.Time]
}

func newAllowance(r limit.Rate) *allowance {
	return &allowance{
		bucket: rate.NewLimiter(rate.Limit(r.PerSecond), int(r.Burst)), first: make(chan struct{}, 1),
		drawers: rate.NewLimiter(crowdLinks, crowdLinks),
	}
}

// joinsCrowd notes that a link draws on the allowance, and reports whether many others do.
func (a *allowance) joinsCrowd(now time.Time, m *meter) bool {
	if now.Sub(m.countedAt) >= time.Second {
		m.countedAt = now
		if !a.drawers.AllowN(now, 1) {
			a.crowdEnds.Store(new(now.Add(2 * time.Second)))
		}
	}
	ends := a.crowdEnds.Load()
	return ends != nil && now.Before(*ends)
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
	if l.meter.earned.Add(min(int64(n), limit.EarnedBytes-l.meter.earned.Load())) >= crowdWindow {
		l.setWindow(openWindow)
	}
	const backlogBytes = 16 << 10 // Live traffic seldom earns so much at once.
	if n >= backlogBytes && l.pipe != nil && l.pipe.socket != nil && !l.meter.wide.Swap(true) {
		l.pipe.socket.Widen()
	}
}

// setWindow repeats a narrowing, since the kernel's own tuning undoes it.
func (l *Link) setWindow(window int) {
	if l.pipe == nil || l.pipe.socket == nil {
		return
	}
	if wasNarrow := l.meter.narrow.Swap(window < openWindow); wasNarrow || window < openWindow {
		l.pipe.socket.Narrow(window)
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
	isPaid := shared.bucket.AllowN(now, owed)
	switch {
	case shared.joinsCrowd(now, &l.meter):
		l.setWindow(crowdWindow)
	case shared.bucket.TokensAt(now) > float64(shared.bucket.Burst())/2:
		l.setWindow(openWindow) // BBR takes a narrow window for a slow path, and is slow to recover.
	case !isPaid:
		l.setWindow(narrowWindow)
	}
	if isPaid {
		return nil
	}
	if l.collecting() {
		l.meter.unpaid.Store(int64(owed)) // the link is not held again until that is paid
		return nil
	}
	shared.wait(l.piped, owed)
	if l.piped.Err() != nil {
		return net.ErrClosed
	}
	return nil
}
