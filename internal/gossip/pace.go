package gossip

import (
	"cmp"
	"slices"
	"time"
)

// The protocol's delays, at full pace.
const (
	// Tick is the least time between steps, except when moving a backlog. A
	// message, an fsync and a small batch of signatures each cost nearly the same
	// whatever they carry, so a longer tick trades delay for CPU and headers.
	Tick = 50 * time.Millisecond
	// pushGrace is how long an upstream has, once another peer has announced an
	// operation: about what TCP needs to make good one lost packet.
	pushGrace = 150 * time.Millisecond
	// lazyEvery is how often a link that carries no pushes is brought up to date.
	lazyEvery = 250 * time.Millisecond
	// patience is how long a pull is left with one peer before another is asked.
	patience = 300 * time.Millisecond
)

// A pace stretches those delays when most peers answer slowly. That means slow
// links or busy devices, and then pulling what is merely late would double the
// load that made it late. It goes by the median, so a few liars cannot move it.
type pace struct {
	stretch  float64       // 1 or more
	lateness float64       // the share of its pushes that the median upstream is late with
	gap      time.Duration // between operations, lately; zero if there were none
	seen     pos           // the engine's, at the last review
	reviewed time.Time
}

const (
	longestStretch = 8
	longestTick    = 4 * Tick

	// A steady trickle keeps a replica stepping for a handful of operations, so
	// nearly all its CPU goes on the steps themselves. The tick then grows, to at
	// most trickleTick, until a step has stepWorth of them. With gaps beyond Tick,
	// few ticks have any work, and there is little to save.
	stepWorth   = 12
	trickleTick = 2 * Tick
	// A stretched tick gathers no more than this. Beyond it the delay adds heads
	// for every operation to name, which cost more than the longer tick saves.
	stretchedWorth = 40
)

func (p *pace) of(d time.Duration) time.Duration { return time.Duration(float64(d) * p.stretch) }

// Tick is the present time between steps.
func (g *Engine) Tick() time.Duration {
	p := &g.pace
	tick := max(Tick, min(p.of(Tick), stretchedWorth*p.gap, longestTick))
	if p.gap < Tick {
		tick = max(tick, min(stepWorth*p.gap, trickleTick))
	}
	return tick
}

func (g *Engine) reviewPace() {
	p := &g.pace
	if g.now.Sub(p.reviewed) < relianceStretch {
		return
	}
	var late []float64
	var roundTrips []time.Duration
	for _, l := range g.links {
		if r := &l.conduct.reliance; g.now.Sub(r.stretch) < 4*relianceStretch {
			late = append(late, r.lateness)
		}
		if s := &l.source; g.now.Sub(s.timed) < 4*relianceStretch {
			roundTrips = append(roundTrips, s.roundTrip)
		}
	}
	if p.gap = 0; g.seen > p.seen {
		p.gap = min(g.now.Sub(p.reviewed)/time.Duration(g.seen-p.seen), time.Second)
	}
	p.reviewed, p.seen, p.lateness = g.now, g.seen, median(late)
	p.stretch *= 0.9
	if len(roundTrips) >= min(3, len(g.links)) {
		p.stretch = max(p.stretch, float64(median(roundTrips))/float64(patience))
	}
	p.stretch = min(max(p.stretch, 1), longestStretch)
}

func median[T cmp.Ordered](values []T) (middle T) {
	if slices.Sort(values); len(values) > 0 {
		middle = values[(len(values)-1)/2]
	}
	return middle
}
