package gossip

import (
	"math"
	"time"
)

// A gauge finds how many links must be served at once to fill the uplink. Nothing tells
// a slow uplink from a slow reader but trying more readers, and seeing if more arrives.
type gauge struct {
	extra  int // slots beyond the first
	peak   int // the most bytes delivered in each of two periods running, lately
	jammed int // periods running at whose end turns had much to deliver
	trial  trial
	rest   int // periods until the next, if nothing calls for one sooner

	last  int       // bytes delivered in the last period
	began time.Time // the present period,
	bytes int       // what has been delivered in it,
	kept  bool      // and whether anyone has had to wait
	moved time.Time // when some turn's bytes were last delivered
	// gap is how long a link has seemed stuck, and was not. Some transports tell of
	// progress only by whole frames, each of which takes a very slow uplink seconds.
	gap time.Duration
}

const (
	gaugePeriod = 1500 * time.Millisecond // two frames on a phone's uplink
	gaugeRest   = 8                       // periods
	gaugeJam    = 5                       // periods
	// A link is expected to carry slotPeak in a period, and tried with as little as leastPeak.
	// Without the second, a very slow uplink would look like readers that have all stalled.
	slotPeak  = 512 << 10
	leastPeak = 48 << 10
	fastPeak  = 400 << 10
)

func (u *gauge) slots() int { return 1 + max(u.extra, u.peak/slotPeak) }

func (u *gauge) widest() int { return max(3, u.peak/leastPeak) }
func (u *gauge) widen()      { u.extra = max(u.extra, min(u.extra+1, u.widest()-1)) }

// fast reports whether the uplink is known to be several times a phone's. Then it is
// seldom what holds readers up, and hardly anyone is made to wait, unless it has long been full.
func (u *gauge) fast() bool {
	return max(u.peak, u.last/2, u.bytes/2) >= fastPeak && u.jammed < gaugeJam
}

// full reports whether nobody else may be served.
func (u *gauge) full(taken share) bool {
	if u.fast() {
		return taken.slotted >= u.slots()*slotBytes && taken.bytes >= max(u.peak, u.last, u.bytes)
	}
	return taken.slotted >= u.slots()*slotBytes && taken.bytes >= u.peak/6
}

// depth is the most that one link may have on its way while others wait: half a second.
func (u *gauge) depth() int {
	if u.fast() {
		return math.MaxInt32
	}
	return max(2*slotBytes, max(u.peak, u.bytes/2)/3)
}

// burst is the most that pushes may bring a slow uplink's load to.
func (u *gauge) burst() int { return 6*slotBytes + max(u.peak, u.last, u.bytes)/2 }

func (u *gauge) count(now time.Time, d *load) {
	if d.woke {
		u.gap = max(u.gap, min(now.Sub(d.served), 2*gaugePeriod))
	}
	if u.bytes, d.period = u.bytes+d.left, d.period+d.left; d.left > 0 && d.owed > 0 {
		u.moved = now
	}
}

// review ends the period if it is over, and then reports true. Owed is what turns have yet to deliver.
func (u *gauge) review(now time.Time, kept bool, owed int) bool {
	u.kept = u.kept || kept
	took := now.Sub(u.began)
	if took < gaugePeriod {
		return false
	}
	bytes := int(float64(u.bytes) * float64(gaugePeriod) / float64(took))
	if lately := max(bytes, u.last); owed > lately && lately >= 4*slotBytes && lately < u.peak*3/5 {
		u.peak = lately // queues stand, so the peak was a buffer filling, or another network
	}
	if u.jammed++; owed <= u.peak/8 || owed <= u.peak/4 && u.jammed <= gaugeJam {
		u.jammed = 0
	}
	u.extra = max(u.nextSlots(bytes)-1, 0)
	u.peak = max(min(bytes, u.last), u.peak-u.peak/32)
	if !u.kept {
		u.gap /= 2
	}
	u.began, u.last, u.bytes, u.kept = now, bytes, 0, false
	return true
}

func (u *gauge) nextSlots(bytes int) int {
	slots, t := u.slots(), u.trial
	u.trial, u.rest = trial{}, u.rest-1
	switch {
	case !u.kept:
		u.rest = max(u.rest, 2)
		return slots * 2 / 3
	case t.slots > 0 && !t.settled:
		u.trial = trial{t.slots, t.bytes, true}
		return slots
	case t.slots > 0 && bytes < t.bytes*13/10:
		u.peak, u.rest = max(bytes, t.bytes), gaugeRest // so it was full, whatever it could do before
		return t.slots
	case t.slots > 0 || u.rest < 0 || u.last > 0 && max(bytes, u.last) < u.peak*3/5:
		u.trial = trial{slots: slots, bytes: max(bytes, u.last)}
		return min(2*slots, u.widest())
	case bytes > u.peak*4/5:
		return slots * 2 / 3
	}
	return slots
}

// A trial is of more slots than these, which delivered so many bytes. In its first period,
// buffers on the way swallow what the new links are sent, so that one is not judged.
type trial struct {
	slots, bytes int
	settled      bool
}
