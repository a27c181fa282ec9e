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

// A Cadence is how far apart steps and saves are worth taking, at the present traffic.
type Cadence struct {
	Step time.Duration // from the start of one step to the start of the next, while frames keep coming
	Save time.Duration // between two saves of what the peers have sent
	List time.Duration // between two frames on a link that have only entries or credit, unless the peer waits for those
}

// Cadence is as of the last Flush.
func (e *Engine) Cadence() Cadence { return e.cadence }

const (
	// trafficMemory is about how far back the rate of operations is averaged.
	trafficMemory = time.Second
	// openingTime is how long a new link may take to open its lists. The two ends take turns in
	// that, so each wait for a step would be added to the others.
	openingTime = 3 * time.Second
	// bytesPerOp is how many bytes of frames count as one operation, if operations are few and large.
	bytesPerOp = 2 << 10
)

// traffic measures how fast operations come or go.
type traffic struct {
	rate     float64   // operations a second
	admitted uint64    // the operations admitted in this step
	bytes    int       // the bytes of this step's frames, both ways
	served   uint64    // the records served before this step
	endedAt  time.Time // when the last step ended
}

// endStep takes the number of records that have ever been served. They count if they outnumber
// the operations admitted, since a replica that sends a backlog may admit nothing.
func (t *traffic) endStep(now time.Time, served uint64) {
	ops := float64(max(t.admitted, served-t.served, uint64(t.bytes/bytesPerOp)))
	elapsed := max(now.Sub(t.endedAt), 0)
	t.rate = (t.rate*trafficMemory.Seconds() + ops) / (trafficMemory.Seconds() + elapsed.Seconds())
	t.admitted, t.bytes, t.served, t.endedAt = 0, 0, served, now
}

// reviewCadence ends a step.
func (e *Engine) reviewCadence(now time.Time) {
	e.traffic.endStep(now, e.feeds.Served)
	longest := time.Duration(limit.KQuiet*1e6)
	switch {
	case now.Sub(e.linkedAt) < openingTime && slices.ContainsFunc(e.links, (*link).isOpening):
		longest = limit.Step
	case e.table.Len() > 0: // An operation that is pulled would wait for several steps.
		longest = time.Duration(limit.KFetch*1e6)
	}
	e.cadence = e.traffic.cadence(len(e.links), longest)
}

// isOpening reports whether either of the link's lists has yet to reach its Level.
func (l *link) isOpening() bool { return !l.caughtUp || !l.feed.Levelled() }

// cadence is for a replica with that many links, which must not leave more than longest between steps.
// One with few links has few frames to gather, and no second path that could make up for a wait.
func (t *traffic) cadence(links int, longest time.Duration) Cadence {
	byRate := time.Duration(float64(limit.Step) * math.Sqrt(limit.KRate/max(t.rate, 1)))
	byLinks := time.Duration(1+links) * limit.Step
	unhurried := max(min(byRate, byLinks, limit.QuietStep), time.Duration(limit.KMin*1e6))
	step := min(unhurried, longest)
	round := unhurried * time.Duration(links) / limit.ListsPerStep
	return Cadence{Step: step, Save: time.Duration(max(float64(step)*limit.KSave, limit.KSaveMin*1e6)), List: min(max(round, limit.ListDelay), limit.LazyListDelay)}
}
