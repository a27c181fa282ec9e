package pending

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An arrival of a backlog has left the processor's caches by the time of each of its stages.
// So each stage warms a few arrivals at once: see package flat.

// warmQueued is for the next arrivals of a link that are to be assembled.
func (p *Pool) warmQueued(q *queue) {
	var tags [history.WarmedOps]wire.Tag
	first, count := q.inOrder.First(), uint64(min(q.inOrder.Len(), len(tags)))
	for n := range count {
		flat.Touch(*q.inOrder.At(first + n))
	}
	for n := range count {
		a := *q.inOrder.At(first + n)
		flat.Touch(a.Op)
		flat.TouchSlice(a.record)
		tags[n] = a.Prefix
	}
	chains := p.warmedChains[:count]
	p.Directory.Warm(tags[:count], chains)
	p.History.WarmChains(chains)
}

// warm is for the first of some arrivals that are to be offered.
func (p *Pool) warm(next []*arrival) {
	ops := p.warmed[:0]
	next = next[:min(len(next), cap(ops))]
	for _, a := range next {
		flat.Touch(a)
	}
	for _, a := range next {
		flat.Touch(a.Op)
		flat.Touch(a.copy)
		flat.TouchSlice(a.parents)
		flat.TouchSlice(a.unheld)
		flat.TouchSlice(a.assumed)
		if o := a.verified.Op(); o != nil {
			ops = append(ops, o)
		}
	}
	p.History.Warm(ops)
	clear(ops)
}
