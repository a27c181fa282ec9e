package gossip

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

const (
	// lapTime is how long a link has to deliver two slots' worth, if it has the uplink to itself.
	lapTime = time.Second
	// stuckAfter is how long a load that does not move holds up the others of its rank.
	stuckAfter = 10 * time.Second
	// Loads below lumpBytes are not worth a system call to watch.
	lumpBytes = 4 << 10
)

// A load is what a link has put on the uplink, and has yet to be delivered.
type load struct {
	bytes  int
	left   int       // since the last Flush
	owed   int       // of those, up to the last that was served in a turn
	served time.Time // when it last had a turn
	moved  time.Time // when it was last seen to shrink, or be small
	lap    lap
	slow   bool // in the last lap that told
}

// A lap is a stretch of time in which a link has owed something.
type lap struct {
	began time.Time
	own   int    // bytes that it has delivered since
	all   uint64 // line.delivered at the start
}

// undelivered includes what this step has queued.
func (l *link) undelivered() int { return l.load.bytes + l.queued - l.unsent }

func (g *Engine) weigh(l *link) int {
	if g.Outstanding == nil {
		return l.unsent
	}
	if l.load.bytes < lumpBytes {
		return l.load.bytes
	}
	return l.unsent + g.Outstanding(l.id)
}

func (d *load) review(now time.Time, bytes int) {
	d.bytes, d.left = bytes, max(0, d.bytes-bytes)
	if d.owed = min(d.owed-d.left, bytes); d.owed < lumpBytes {
		d.owed = 0
	}
	if bytes < lumpBytes || d.left > 0 {
		d.moved = now
	}
}

// queuedOn accounts for what this step has queued on a link.
func (g *Engine) queuedOn(l *link) {
	added := l.queued - l.unsent
	l.drain.queue(g.now, l.unsent, added)
	if l.load.bytes += added; !l.conduct.turn.relays {
		most := l.paced.level(g.now, g.line.pace) + 2*slotBytes // a long debt would silence the feed
		l.paced.spend(g.now, g.line.pace, min(float64(added), most))
	}
}

// timeLink finds whether a link that owes something is slow. A lap in which the
// uplink was busy with other links tells nothing against it.
func (g *Engine) timeLink(l *link) {
	d := &l.load
	if d.owed > 0 || l.kept.Equal(g.line.served) {
		g.line.delivered += uint64(d.left)
	}
	d.lap.own += d.left
	switch {
	case d.lap.own >= 2*slotBytes:
		d.slow = false
	case d.owed == 0:
	case g.now.Sub(d.lap.began) < lapTime:
		return
	case g.line.delivered-d.lap.all < uint64(d.lap.own+slotBytes):
		d.slow = true
	}
	d.lap = lap{began: g.now, all: g.line.delivered}
}

// stuck reports whether a load has stayed for far longer than the uplink needs for all of them.
func (g *Engine) stuck(l *link) bool {
	d, ln := &l.load, &g.line
	clearing := gaugePeriod * time.Duration(ln.owed+ln.stuck) / time.Duration(max(ln.gauge.peak, leastPeak))
	return d.owed > 0 && max(g.now.Sub(d.moved), g.now.Sub(d.served)) > stuckAfter+min(clearing, limit.Unanswered/3)
}

// undelivered is the load on the uplink.
func (g *Engine) undelivered() (bytes int) {
	for _, l := range g.links {
		if g.now.Sub(l.load.moved) < stuckAfter {
			bytes += l.undelivered()
		}
	}
	return bytes
}
