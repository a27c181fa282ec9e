package gossip

import (
	"math"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// An inflow is what all links bring. Slow peers and a slow downlink look the same, unless
// the downlink has been seen to carry more. Asking other peers cures one, and worsens the other.
//
// A liar can make the downlink look full, so that must never do more than slow the asking.
type inflow struct {
	bytes int // in the present window,
	seen  pos // at whose start the log was so long
	since time.Time

	opsRate    float64 // a second, in the last window
	rate, peak float64 // bytes a second, fading over seconds and over minutes
	spare      float64 // bytes that auditions have not spent
}

const (
	inflowWindow = 500 * time.Millisecond
	rateFade     = 2 * time.Second
	peakFade     = 2 * time.Minute
)

func (g *Engine) reviewInflow() {
	in := &g.inflow
	span := g.now.Sub(in.since)
	if span < inflowWindow {
		return
	}
	seconds, bytes := span.Seconds(), float64(in.bytes)
	in.rate += (bytes/seconds - in.rate) * min(seconds/rateFade.Seconds(), 1)
	in.peak = max(in.peak*math.Exp(-seconds/peakFade.Seconds()), bytes/seconds)
	in.spare += bytes / 6
	if !in.full() && g.checking == nil { // with a lot at work, the processor sets the pace
		in.spare += max(in.peak*seconds-2*bytes, 0)
	}
	in.opsRate = float64(g.seen-in.seen) / seconds
	in.bytes, in.seen, in.since = 0, g.seen, g.now
}

// full reports whether the downlink may be carrying all that it can. Bursts make the peak too high.
func (in *inflow) full() bool { return in.rate > in.peak/3 }

// places is how many bulk sources to read at once. Two fill a narrow downlink, and
// more would only keep each other waiting.
func (in *inflow) places() int {
	const untried, narrow = 32 << 10, 1 << 20
	if untried < in.peak && in.peak < narrow {
		return 2
	}
	return limit.BulkSources
}
