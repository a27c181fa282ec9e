package gossip

import (
	"math"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A gauge is what the uplink is known to carry. It errs low, since a slow uplink and
// slow readers look the same, and buffers on the way swallow the start of any burst.
type gauge struct {
	peak   int // the most bytes delivered in each of two periods running, lately
	jammed int // periods running at whose end turns had much to deliver

	last  int       // bytes delivered in the last period
	began time.Time // the present period,
	bytes int       // and what has been delivered in it
}

const (
	gaugePeriod = 1500 * time.Millisecond // two frames on a phone's uplink
	gaugeJam    = 5                       // periods
	// A link is expected to carry slotPeak in a period, or leastPeak if readers may be slow.
	slotPeak  = 512 << 10
	leastPeak = 48 << 10
	fastPeak  = 400 << 10
)

// slots is how many links are served at once.
func (u *gauge) slots(wide bool) int {
	if wide {
		return max(3, u.peak/leastPeak)
	}
	return 1 + u.peak/slotPeak
}

// fast reports whether the uplink is known to be several times a phone's. Then it is
// seldom what holds readers up, and hardly anyone is made to wait, unless it has long been full.
func (u *gauge) fast() bool {
	return max(u.peak, u.last/2, u.bytes/2) >= fastPeak && u.jammed < gaugeJam
}

// full reports whether nobody else may be served.
func (u *gauge) full(taken share, wide bool) bool {
	busy := u.peak / 6
	if u.fast() {
		busy = max(u.peak, u.last, u.bytes)
	}
	return taken.slotted >= u.slots(wide)*slotBytes && taken.bytes >= busy
}

// depth is the most that one link may have on its way while others wait: half a second, if it is alone.
func (u *gauge) depth(wide bool) int {
	switch {
	case u.fast():
		return math.MaxInt32 / 2
	case wide:
		return 2 * slotBytes
	}
	return max(2*slotBytes, max(u.peak, u.bytes/2)/3)
}

// pace is the rate for each of so many paced links. Together they get a third of a phone's uplink.
// If nobody else wants it, they get twice what left in the last period, and so they soon fill it.
func (u *gauge) pace(links int, contested bool) limit.Rate {
	bytes := leastPeak
	if !contested && links > 0 {
		bytes = 2 * max(u.last, leastPeak)
	}
	return limit.Rate{Burst: slotBytes, PerSecond: float64(bytes/max(links, 1)) / gaugePeriod.Seconds()}
}

// review ends the period if it is over. Owed is what turns have yet to deliver.
func (u *gauge) review(now time.Time, owed int) {
	took := now.Sub(u.began)
	if took < gaugePeriod {
		return
	}
	bytes := int(float64(u.bytes) * float64(gaugePeriod) / float64(took))
	if lately := max(bytes, u.last); owed > lately {
		u.peak = min(u.peak, lately) // queues stand, so the peak was a buffer filling, or another network
	}
	if u.jammed++; owed <= u.peak/8 || owed <= u.peak/4 && u.jammed <= gaugeJam {
		u.jammed = 0
	}
	u.peak = max(min(bytes, u.last), u.peak-u.peak/32)
	u.began, u.last, u.bytes = now, bytes, 0
}
