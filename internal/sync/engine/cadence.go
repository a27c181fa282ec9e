package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Waking for a step costs about as much as admitting three operations, and a save as much as
// showing twenty, however little either does. At a few hundred writes a second or less, those
// fixed costs are most of what a replica spends. So each waits for about as long as a worthwhile
// batch takes to gather, within bounds. Network cards moderate their interrupts in the same way.

// A Cadence is how far apart steps and saves are worth taking, at the present traffic.
type Cadence struct {
	Step time.Duration // from the start of one step to the start of the next, while frames keep coming
	Save time.Duration // between two saves of what the peers have sent
}

// Cadence is as of the last Flush.
func (e *Engine) Cadence() Cadence { return e.traffic.cadence() }

const (
	// trafficMemory is about how far back the rate of operations is averaged.
	trafficMemory = time.Second
	// openingTime is how long a new link may take to open its lists. The two ends take turns in
	// that, so each wait for a step would be added to the others.
	openingTime = 3 * time.Second
)

// traffic measures how fast operations come or go.
type traffic struct {
	rate     float64   // operations a second
	admitted uint64    // the operations admitted in this step
	served   uint64    // the records served before this step
	endedAt  time.Time // when the last step ended
	linkedAt time.Time // when the newest link opened
}

// endStep takes the number of records that have ever been served. They count if they outnumber
// the operations admitted, since a replica that sends a backlog may admit nothing.
func (t *traffic) endStep(now time.Time, served uint64) {
	ops := float64(max(t.admitted, served-t.served))
	elapsed := max(now.Sub(t.endedAt), 0)
	t.rate = (t.rate*trafficMemory.Seconds() + ops) / (trafficMemory.Seconds() + elapsed.Seconds())
	t.admitted, t.served, t.endedAt = 0, served, now
}

func (t *traffic) cadence() Cadence {
	if t.endedAt.Sub(t.linkedAt) < openingTime {
		return Cadence{Step: limit.Step, Save: limit.ShowEvery}
	}
	return Cadence{
		Step: t.timeToGather(limit.StepOps, limit.Step, limit.LightStep),
		Save: t.timeToGather(limit.ShowOps, limit.ShowEvery, limit.LightShowEvery),
	}
}

// timeToGather is how long that many operations take to come, within the bounds.
func (t *traffic) timeToGather(ops int, least, most time.Duration) time.Duration {
	seconds := min(float64(ops)/t.rate, most.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), least)
}
