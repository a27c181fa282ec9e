package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Where every replica hears the authors themselves, an operation waits for one step, and no peer waits for what that step
// admits. Waking for each operation would then cost several times what the operation does, to show it a few milliseconds
// sooner. So such a replica waits for a batch even with time to spare. See journal/what-a-wake-up-costs.md.
const (
	// batchOps is about how many operations cost as much as waking for them does.
	batchOps = 10
	// leastBatchLinks is the fewest links whose frames are worth gathering. With fewer, the peers' own steps have made the batches.
	leastBatchLinks = 5
)

// batchTime is Cadence.Batch. It is zero if no second operation would come during the wait.
func (e *Engine) batchTime() time.Duration {
	rate, links := e.traffic.rate, len(e.links)
	wouldGather := links >= leastBatchLinks && rate*limit.ShowEvery.Seconds() >= 1
	if !wouldGather || !e.reader.HearsAuthors {
		return 0
	}
	isCentre := e.traffic.pushRate > rate*float64(links)/2 // Its peers do not hear one another.
	hasFollowers := slices.ContainsFunc(e.links, func(l *link) bool { return l.partial })
	if isCentre || hasFollowers {
		return 0
	}
	return min(time.Duration(batchOps/rate*float64(time.Second)), limit.ShowEvery, e.cadence.Step)
}
