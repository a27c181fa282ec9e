package gossip

import "time"

// A gauge finds how many links must be served at once to fill the uplink. Nothing tells
// a slow uplink from a slow reader but trying more readers, or fewer, and comparing.
type gauge struct {
	extra int // slots beyond the first

	// The present measurement. Bytes leave in lumps, so it runs from one to another.
	began   time.Time
	running bool
	bytes   int

	fewer  bool    // the direction of the present trial, or the next
	before int     // the slots before the present trial; 0 if there is none
	rate   float64 // bytes a second with those
	rest   int     // measurements to let pass before the next trial

	moved   time.Time     // when a lump last left
	gap     time.Duration // between lumps, lately
	widened time.Time     // when slots were last added because none did

	left       int       // bytes, since the last review
	second     time.Time // when the present second began,
	sent, peak int       // the bytes that have left in it, and the most lately
}

const (
	// What a socket swallows when its link is first served says nothing of the uplink.
	gaugeSettles = 250 * time.Millisecond
	// A measurement takes so many bytes, within these times.
	gaugeBytes    = 96 << 10
	gaugeShortest = 500 * time.Millisecond
	gaugeLongest  = 3 * time.Second
	gaugeRest     = 6
	// gaugeStalls is longer than a phone takes to send a frame.
	gaugeStalls = 1200 * time.Millisecond
	lumpBytes   = slotBytes / 4
)

func (u *gauge) slots() int { return 1 + u.extra }

// patience is how long nothing may leave before the readers are to blame.
func (u *gauge) patience() time.Duration { return max(gaugeStalls, 2*u.gap) }

// widest is the most slots to try. A very slow uplink looks like readers that have all
// stalled, and filling every queue would put minutes ahead of each request.
func (u *gauge) widest() int { return max(u.slots(), 4, u.peak/slotBytes) }

func (u *gauge) restart(now time.Time, slots int) {
	u.extra, u.began, u.bytes, u.running = slots-1, now.Add(gaugeSettles), 0, false
}

// count takes the bytes that have left a link since the last call.
func (u *gauge) count(now time.Time, d *drain) {
	if u.sent, u.left = u.sent+d.left, u.left+d.left; d.left >= lumpBytes {
		if u.moved != now {
			u.gap = min(max(min(now.Sub(u.moved), d.stood), u.gap/2), 4*gaugeStalls)
		}
		u.moved = now
	}
}

// review follows the counts. It takes how many links had a turn and how many waited,
// and whether those that had one ran dry at once.
func (u *gauge) review(now time.Time, holders, kept int, dry bool) {
	left := u.left
	if u.left = 0; now.Sub(u.second) >= time.Second {
		u.second, u.sent, u.peak = now, 0, max(u.sent, u.peak-u.peak/64)
	}
	if holders == 0 {
		u.moved = now
	}
	switch {
	case kept > 0 && dry:
		u.before = 0
		u.restart(now, u.slots()+1)
	case holders+kept < 2:
		u.before, u.fewer = 0, false
		u.restart(now, u.slots())
	case now.Before(u.began):
	case kept > 0 && min(now.Sub(u.moved), now.Sub(u.widened)) > u.patience():
		u.before, u.widened = 0, now
		u.restart(now, min(4*u.slots(), holders+kept, u.widest()))
	case !u.running && left > 0:
		u.running, u.began = true, now
	default:
		u.bytes += left
		took := now.Sub(u.began)
		if left > 0 && took >= gaugeShortest && u.bytes >= gaugeBytes || took >= gaugeLongest {
			u.restart(now, u.decide(float64(u.bytes)/took.Seconds(), holders, kept))
		}
	}
}

// decide ends a measurement, and returns the slots for the next.
func (u *gauge) decide(rate float64, holders, kept int) int {
	slots, before := u.slots(), u.before
	if u.before = 0; before != 0 && (u.fewer && rate < 0.8*u.rate || !u.fewer && rate < 1.3*u.rate) {
		u.fewer, u.rest = !u.fewer, gaugeRest
		return before
	}
	if u.rest > 0 && (kept == 0 || rate > float64(u.peak)/3) {
		u.rest--
		return slots
	}
	u.fewer = holders > 1 && (u.fewer && rate > float64(u.peak)/3 || kept == 0)
	if u.before, u.rate = slots, rate; u.fewer {
		return holders / 2
	}
	return min(2*slots, holders+kept, u.widest())
}
