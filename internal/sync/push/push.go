// Package push follows young operations as they spread. It decides which are sent without being
// asked for, and notices when one has been listed by half the links.
//
// There are no routes. An author pushes to every peer. A relay pushes the operations that have
// come the fewest hops, up to a fixed share of each list, and all else is pulled. Pushing is
// worth most in the first hops, when hardly anyone has the operation and no copy is wasted.
package push

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/ring"
)

// Pulled is the hop count of an operation that was asked for. It is never pushed on.
const Pulled = 255

const (
	// mostHops is the most hops after which an operation could be pushed on.
	mostHops = 6
	// mostYoung is how many operations are followed: those of a second at four times the peak rate.
	mostYoung = 8192
	// countedOps is about how many of the latest operations the shares of each hop count are taken over.
	countedOps = 4096
)

// A Tracker has the operations that were admitted last. The zero Tracker has none.
type Tracker struct {
	young ring.Ring[youngOp] // by Index

	// byHops counts the latest operations by the hops that they had come, out of total.
	byHops [mostHops + 1]int
	total  int
}

type youngOp struct {
	listed missing.Links
	at     int64 // when it was admitted, in Unix nanoseconds
	hops   uint8 // zero for an own write
	quorum uint8 // the links that must list it for it to be widespread; zero once they have
}

// Add takes in an operation that has just been admitted. Links is how many lists could have it.
// Add reports whether it is widespread already.
func (t *Tracker) Add(now time.Time, i dag.Index, hops uint8, listed missing.Links, links int) (widespread bool) {
	if t.young.End() != uint64(i) {
		t.young.Reset(uint64(i))
	}
	if t.young.Len() == mostYoung {
		t.young.Pop()
	}
	t.young.Push(youngOp{listed: listed, at: now.UnixNano(), hops: hops, quorum: uint8(max(links+1, 2) / 2)})
	t.count(hops)
	return t.young.Back().reachesQuorum()
}

func (t *Tracker) count(hops uint8) {
	if hops <= mostHops {
		t.byHops[hops]++
	}
	t.total++
	if t.total == 2*countedOps {
		t.total /= 2
		for i := range t.byHops {
			t.byHops[i] /= 2
		}
	}
}

// Listed notes that a link has listed an operation that is held, and reports whether that has
// made it widespread.
func (t *Tracker) Listed(i dag.Index, link missing.Link) (widespread bool) {
	if !t.young.Has(uint64(i)) {
		return false
	}
	o := t.young.At(uint64(i))
	o.listed.Add(link)
	return o.reachesQuorum()
}

func (o *youngOp) reachesQuorum() bool {
	if o.quorum == 0 || o.listed.Len() < int(o.quorum) {
		return false
	}
	o.quorum = 0
	return true
}

// A Budget is one link's allowance of pushes. Each entry on its list earns one part of a push.
type Budget struct{ parts int }

// burst is how many pushes a link can save up.
const burst = 32

// NewBudget returns a full budget.
func NewBudget() Budget { return Budget{burst * limit.PushShare} }

// Decide is called for each operation as it is listed on a link. It returns the hop count to
// push it with, or zero if it is not to be pushed.
func (t *Tracker) Decide(now time.Time, i dag.Index, link missing.Link, budget *Budget) (hops uint8) {
	budget.parts = min(budget.parts+1, burst*limit.PushShare)
	if !t.young.Has(uint64(i)) {
		return 0
	}
	o := t.young.At(uint64(i))
	if o.hops > mostHops || o.listed.Has(link) || time.Duration(now.UnixNano()-o.at) > limit.PushAge {
		return 0
	}
	if o.hops > 0 {
		if budget.parts < limit.PushShare || !t.isRare(o.hops) {
			return 0
		}
		budget.parts -= limit.PushShare
	}
	return o.hops + 1
}

// isRare reports whether all the operations that come in so few hops fit within the budget. The
// larger the network, the more hops that allows. What came straight from its author always may.
func (t *Tracker) isRare(hops uint8) bool {
	fewer := 0
	for _, count := range t.byHops[1 : hops+1] {
		fewer += count
	}
	return hops == 1 || fewer*limit.PushShare <= t.total
}
