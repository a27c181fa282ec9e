package pace

import (
	"math"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// The system shares a full machine evenly among the processes that want it. A phone of a small group gets all that it asks for,
// so the whole shortfall lands on the phones of the largest groups, which then fall behind without bound. Most of what a small
// one asks for is the fixed cost of its steps. So on a full machine a last hop stretches its gap, by one over the square root of its
// rate. That matters only where many phones share one machine. See journal/crowded-phones.md.
const (
	// fullLoad is the machine's load at which the stretch begins. The stretch is whole when no time is left.
	fullLoad = 0.9
	// heavyRate is the operations a second from which a phone would save little by fewer steps.
	heavyRate = 180
	// longestYield is the longest gap.
	longestYield = limit.BehindAfter
	// gapPerWait bounds the gap by how long steps take with their waits. A phone whose steps wait for
	// nobody shares its machine with a few long jobs, and those would gain nothing.
	gapPerWait = 100
)

// yield stretches a last hop's gap.
func (p *Pacer) yield(gap time.Duration, c Conditions) time.Duration {
	fullness := max(c.MachineLoad-fullLoad, 0) / (1 - fullLoad)
	whole := min(scale(gap, math.Sqrt(heavyRate/max(c.Cadence.Rate, 1))), longestYield, gapPerWait*p.usuallyTook)
	return gap + scale(max(whole-gap, 0), fullness)
}
