package engine

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// Where every replica is linked to the authors themselves, an operation waits for one step, and no peer waits for what that step
// admits. Waking for each operation would then cost several times what the operation does, to show it a few milliseconds
// sooner. So such a replica waits for a batch even with time to spare. See journal/what-a-wake-up-costs.md.
const (
	// batchOps is about how many operations cost as much as waking for them does.
	batchOps = 10
	// leastBatchLinks is the fewest links whose frames are worth gathering. With fewer, the peers' own steps have made the batches.
	leastBatchLinks = 5
	// mostBatchLinks is the most. A replica with more may be linked to most authors while some of its peers are not, and wait for its relays.
	mostBatchLinks = 12
)

// batchTime is Cadence.Batch. It is zero if no second operation would come during the wait.
func (e *Engine) batchTime() time.Duration {
	rate, links := e.traffic.rate, len(e.links)
	wouldGather := links >= leastBatchLinks && rate*limit.Step.Seconds() >= 1
	if !wouldGather || links > mostBatchLinks || !e.traffic.authors.areLinked(e) {
		return 0
	}
	isCentre := e.traffic.pushRate > rate*float64(links)/2 // Its peers do not hear one another.
	hasFollowers := slices.ContainsFunc(e.links, func(l *link) bool { return l.partial })
	if isCentre || hasFollowers {
		return 0
	}
	return min(time.Duration(batchOps/rate*float64(time.Second)), limit.Step, e.cadence.Step)
}

// An authorSample estimates the share of operations whose authors are the replica's own peers, from the last operation of each step.
// The hops of the first copies would not do: an author's copy and a relay's often share a step, and either may be read first.
type authorSample struct {
	last   dag.Index // the operation that was looked at last
	linked float64
}

// areLinked ends a step, and reports whether most operations have lately been the peers' own.
func (s *authorSample) areLinked(e *Engine) bool {
	const samples, most = 32, 0.75
	if i := e.observed; i > s.last && i != e.lastWritten && e.young.IsYoung(e.flushedAt, i) {
		author := e.history.KeyOf(e.history.Entry(i).Author)
		s.last, s.linked = i, s.linked-s.linked/samples
		if slices.ContainsFunc(e.links, func(l *link) bool { return l.peer.Key == author }) {
			s.linked += 1.0 / samples
		}
	}
	return s.linked >= most
}
