package engine

import (
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A process that wakes finds its caches cold, so a step costs as much as several operations do at
// the peak, and a save as much as ten, however little either does. Under light traffic those fixed
// costs are nearly all that a replica spends. Waiting saves them, and delays each operation that
// comes meanwhile. The sum of the two is least when the wait goes as one over the square root of the
// rate, as in the economic order quantity. See journal/a-quiet-member.md.

// A Cadence is how far apart steps and saves are worth taking, at the present traffic, if processor time is dear.
type Cadence struct {
	Rate float64       // of that traffic, in operations a second
	Step time.Duration // from the start of one step to the start of the next, while frames keep coming
	Save time.Duration // between two saves of what the peers have sent
	List time.Duration // between two frames on a link that have only entries or credit, unless the peer waits for those
	// Batch is the gap between steps that is worth taking even with time to spare, or zero.
	Batch time.Duration
	// IsThrifty is set for a leaf or a hub, whose frames are too dear for steps to be any closer, even with time to spare.
	IsThrifty bool
	// IsLastHop is set for a device whose only peers are the hubs on which it relies. No peer waits for what its steps admit.
	IsLastHop bool
	// IsHub is set while most links are followers that take turns. Those cost the same however far apart the steps are.
	IsHub bool
}

// Cadence is as of the last Flush.
func (e *Engine) Cadence() Cadence { return e.cadence }

const (
	// trafficMemory is about how far back the rate of operations is averaged.
	trafficMemory = time.Second
	// exchangeTime is how long a pull or the opening of a link's lists should take.
	exchangeTime = 700 * time.Millisecond
	// openingTime is how long a replica that is level with few peers allows for an opening.
	openingTime = 3 * time.Second
	// bytesPerOp is how many bytes of frames count as one operation, if operations are few and large.
	bytesPerOp = 2 << 10
	// savesStretch is how many times as fast as steps saves are spaced out. An operation waits for a
	// step at every hop, and for a save only once. See journal/forty-thousand.md.
	savesStretch = 4
)

// traffic measures how fast operations come or go.
type traffic struct {
	rate     float64   // operations a second
	admitted uint64    // the operations admitted in this step
	bytes    int       // the bytes of this step's frames, both ways
	served   uint64    // the records served before this step
	pushRate float64   // records sent unasked, a second
	pushed   uint64    // those before this step
	endedAt  time.Time // when the last step ended
	authors  authorSample
}

// endStep takes the number of records that have ever been served. They count if they outnumber
// the operations admitted, since a replica that sends a backlog may admit nothing.
func (t *traffic) endStep(now time.Time, served uint64) {
	ops := float64(max(t.admitted, served-t.served, uint64(t.bytes/bytesPerOp)))
	elapsed := max(now.Sub(t.endedAt), 0)
	t.rate = averaged(t.rate, ops, elapsed)
	t.admitted, t.bytes, t.served, t.endedAt = 0, 0, served, now
}

// notePushes takes the number of records that have ever been pushed. It comes before endStep.
func (t *traffic) notePushes(now time.Time, pushed uint64) {
	t.pushRate = averaged(t.pushRate, float64(pushed-t.pushed), max(now.Sub(t.endedAt), 0))
	t.pushed = pushed
}

// averaged is a rate once so many more have been counted in some time.
func averaged(rate, count float64, elapsed time.Duration) float64 {
	return (rate*trafficMemory.Seconds() + count) / (trafficMemory.Seconds() + elapsed.Seconds())
}

// reviewCadence ends a step.
func (e *Engine) reviewCadence(now time.Time) {
	e.traffic.notePushes(now, e.feeds.Pushed)
	e.traffic.endStep(now, e.feeds.Served)
	longest := e.longestStep(now)
	e.cadence = e.traffic.cadence(len(e.links), longest, e.isLeaf(now))
	e.cadence.Batch = e.batchTime()
	if longest > limit.Step && len(e.links) > 0 && !slices.ContainsFunc(e.links, func(l *link) bool { return !l.isToHub() }) {
		e.cadence.IsLastHop, e.cadence.IsThrifty = true, true
	}
	if e.workingLinks < len(e.links) { // The links that rest make a step no dearer.
		e.cadence.IsHub = 2*e.workingLinks < len(e.links)
		e.cadence.Step = e.traffic.cadence(max(e.workingLinks, limit.StepLinks), longest, e.isLeaf(now)).Step
	}
}

// longestStep is short while the replica is in an exchange with a peer, since each turn of that waits for a step.
// An exchange that has already taken long counts for nothing, or one liar could keep a quiet replica busy.
func (e *Engine) longestStep(now time.Time) time.Duration {
	level, isFetching := len(e.links), false
	for _, l := range e.visited {
		if l.isOpening() {
			level--
		}
		isFetching = isFetching || e.table.Len() > 0 && l.list.HeadOp() != nil && l.list.Lag(now) < exchangeTime
	}
	hasOpening, age := level < len(e.links), now.Sub(e.linkedAt)
	switch {
	case hasOpening && age < openingTime && level < limit.LeastSenders:
		return limit.Step
	case hasOpening && age < exchangeTime, isFetching:
		return limit.FetchingStep
	}
	return limit.QuietStep
}

// isOpening reports whether either of the link's lists has yet to reach its Level.
func (l *link) isOpening() bool { return !l.caughtUp || !l.feed.Levelled() }

// cadence is for a replica with that many links, which must not leave more than longest between steps.
// One with few links has few frames to gather, and no second path that could make up for a wait.
func (t *traffic) cadence(links int, longest time.Duration, isLeaf bool) Cadence {
	dearness := max(1, float64(links)/limit.StepLinks)
	if isLeaf { // It pulls every operation, which so waits for two steps.
		dearness /= 2
	}
	byRate := time.Duration(float64(limit.Step) * math.Sqrt(dearness*limit.StepRate/max(t.rate, 1)))
	byLinks := time.Duration(1+links) * limit.Step
	unhurried := max(min(byRate, byLinks, limit.QuietStep), limit.Step)
	step := min(unhurried, longest)
	round := unhurried * time.Duration(links) / limit.ListsPerStep
	save := max(step*limit.ShowEvery/limit.Step, min(limit.ShowEvery+savesStretch*(byRate-limit.Step), byLinks, limit.UnhurriedShowEvery))
	list := min(max(round, limit.ListDelay), limit.LazyListDelay)
	return Cadence{Rate: t.rate, Step: step, Save: save, List: list, IsThrifty: isLeaf || links > limit.StepLinks}
}
