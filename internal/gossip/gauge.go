package gossip

import "time"

// A gauge finds how many links must be served at once to fill the uplink. Nothing tells
// a slow uplink from a slow reader but trying more readers, and seeing if more arrives.
type gauge struct {
	extra int // slots beyond the first
	peak  int // the most bytes delivered in a period, lately
	calm  int // periods since more slots were tried

	began time.Time // the present period,
	bytes int       // what has been delivered in it,
	kept  bool      // and whether anyone has had to wait
	moved time.Time // when some turn's bytes were last delivered
}

const (
	gaugePeriod = 1500 * time.Millisecond // two frames on a phone's uplink
	gaugeRetry  = 8                       // periods
	// A link is expected to carry slotPeak in a period, and tried with as little as leastPeak.
	// Without the second, a very slow uplink would look like readers that have all stalled.
	slotPeak  = 512 << 10
	leastPeak = 48 << 10
)

func (u *gauge) slots() int { return 1 + max(u.extra, u.peak/slotPeak) }

// full reports whether nobody else may be served. An uplink that is known to be fast always
// has room for a quarter of a second, so that short requests seldom meet the line.
func (u *gauge) full(taken share) bool {
	return taken.slotted >= u.slots()*slotBytes && taken.bytes >= u.peak/6
}

// depth is the most that one link may have on its way while others wait: half a second.
func (u *gauge) depth() int { return max(2*slotBytes, max(u.peak, u.bytes)/3) }

func (u *gauge) count(now time.Time, d *load) {
	if u.bytes += d.left; d.left > 0 && d.owed > 0 {
		u.moved = now
	}
}

func (u *gauge) review(now time.Time, kept bool) {
	u.kept = u.kept || kept
	took := now.Sub(u.began)
	if took < gaugePeriod {
		return
	}
	bytes, slots := int(float64(u.bytes)*float64(gaugePeriod)/float64(took)), u.slots()
	switch u.calm++; {
	case u.kept && (bytes > u.peak*5/4 || bytes <= u.peak*3/5 || u.calm > gaugeRetry):
		slots, u.calm = min(2*slots, max(3, bytes/leastPeak, u.peak/leastPeak)), 0
	case bytes > u.peak*4/5 || !u.kept:
		slots = slots * 2 / 3
	}
	u.extra, u.peak = max(slots-1, 0), max(bytes, u.peak-u.peak/32)
	u.began, u.bytes, u.kept = now, 0, false
}
