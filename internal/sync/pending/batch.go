package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/history"
)

// Assembled arrivals gather in the open batch. In live traffic that batch never fills, and is
// verified and offered in the call of Admit that began it. In a backlog it fills and is started in
// the pipeline, where it stays from one call to the next. While any batch is there, the pipeline
// also builds the records' forms, so Admit only finds parents and offers results.

const (
	// batchesAhead is how many batches are started before the oldest is offered.
	batchesAhead = max(6/turn.Slowness, 2)
	// A batch is full at its share of a call's budget, but not below leastBatchWork.
	batchesPerBudget, leastBatchWork = 4, 512 / turn.Slowness
	// mostBatchIDs ends a batch sooner if its operations have many parents.
	mostBatchIDs = 16 << 10
)

// A batch is arrivals whose signatures are checked together.
type batch struct {
	// The pipeline owns the arrivals from start until it is done.
	arrivals []*arrival
	offered  int // how many of them have been
	work     int
	// ids has the memory of the arrivals' heldIDs.
	ids []op.ID
	// job is set once the batch is started, and until its results have been taken.
	job *pipeline.Batch
}

// empty keeps the batch's memory.
func (b *batch) empty() {
	clear(b.arrivals)
	*b = batch{arrivals: b.arrivals[:0], ids: b.ids[:0]}
}

// gather adds an assembled arrival to the open batch, and starts that if it is full.
func (p *Pool) gather(a *arrival) {
	b := p.open
	b.arrivals = append(b.arrivals, a)
	b.work += 1 + a.bulk()
	if b.work >= max(p.budget/batchesPerBudget, leastBatchWork) || len(b.ids) >= mostBatchIDs {
		p.start()
	}
}

// start hands the open batch to the pipeline.
func (p *Pool) start() {
	b, arrivals := p.open, p.open.arrivals
	p.spares.backlogAt = p.calledAt
	if p.open = p.spares.batches.take(); p.open == nil {
		p.open = &batch{arrivals: make([]*arrival, 0, cap(arrivals)), ids: make([]op.ID, 0, cap(b.ids))}
	}
	b.job = p.Pipeline.Start(func() []*op.Op {
		var builder builder
		return builder.unverified(arrivals)
	})
	p.started = append(p.started, b)
}

// buildAll builds the form of every arrival that has been assembled.
func (p *Pool) buildAll() {
	p.Pipeline.AwaitBuilt()
	unbuilt := len(p.open.arrivals)
	for unbuilt > 0 && p.open.arrivals[unbuilt-1].rest != nil {
		unbuilt--
	}
	for _, a := range p.open.arrivals[unbuilt:] {
		p.builder.build(a)
	}
}

// closeOpen is for when nothing more can be assembled just now.
func (p *Pool) closeOpen(now time.Time) {
	arrivals := p.open.arrivals
	switch {
	case len(arrivals) == 0:
		return
	case len(p.started) > 0:
		p.start()
		return
	}
	p.takeResults(arrivals, p.Pipeline.Verify(p.builder.unverified(arrivals)))
	for count, a := range arrivals {
		if count%history.WarmedOps == 0 {
			p.warm(arrivals[count:])
		}
		p.offerFirst(now, a)
	}
	p.open.empty()
}

// takeResults gives each arrival the verdict on its signatures. The results are for builder.unverified.
func (p *Pool) takeResults(arrivals []*arrival, results []op.Verified) {
	p.Verified += uint64(len(results))
	p.Batches++
	for _, a := range arrivals {
		if a.needsVerifying() {
			a.verified, results = results[0], results[1:]
		}
		if a.record != nil && a.form != nil {
			a.form.Hint = nil
		}
	}
}

// offerOldest offers the arrivals of the oldest started batch, up to about so much work, and returns the work.
func (p *Pool) offerOldest(now time.Time, most int) (work int) {
	b := p.started[0]
	if b.job != nil {
		_, results := b.job.Wait()
		p.takeResults(b.arrivals, results)
		b.job = nil
	}
	for count := 0; work < most && b.offered < len(b.arrivals); b.offered, count = b.offered+1, count+1 {
		if count%history.WarmedOps == 0 {
			p.warm(b.arrivals[b.offered:])
		}
		work += 1 + b.arrivals[b.offered].bulk()
		p.offerFirst(now, b.arrivals[b.offered])
	}
	if b.offered == len(b.arrivals) {
		p.started = slices.Delete(p.started, 0, 1)
		b.empty()
		p.spares.batches.put(b, batchesAhead)
	}
	return work
}

// offerFirst is offer for an arrival that comes from its batch, and whose id may be new to the Table.
func (p *Pool) offerFirst(now time.Time, a *arrival) {
	a.Op.ID = a.copy.ID
	p.offer(now, a)
}

// Awaited is the batch for which the next call of Admit will wait, or nil. The owner may wait for it
// beforehand, without holding its own lock.
func (p *Pool) Awaited() *pipeline.Batch {
	if !p.oldestIsDue {
		return nil
	}
	return p.started[0].job
}

// A builder works out arrivals' forms and ids. It uses nothing of the Pool or the history.
type builder struct {
	ids     []op.ID
	skimmer op.Skimmer
}

// build builds an arrival's form, unless that has been done. The form stays nil if the record is malformed.
func (b *builder) build(a *arrival) {
	if a.rest == nil {
		return
	}
	ids := a.heldIDs
	if len(a.assumed) > 0 {
		b.ids = append(b.ids[:0], ids...)
		for _, parent := range a.assumed {
			b.ids = append(b.ids, parent.ID)
		}
		ids = b.ids
	}
	header := op.Header{Author: a.copy.Author, Partition: a.copy.Partition, Seq: a.Seq, Depth: a.depth, Catalog: *a.catalog}
	if len(ids) > 0 { // Only the genesis has no parents, and its header names no database.
		header.DB = *a.db
	}
	if form, err := b.skimmer.Skim(header, ids, a.rest); err == nil {
		a.form, a.copy.ID, form.Hint = form, form.ID, &a.hint
	}
	a.rest, a.heldIDs = nil, nil
}

// unverified builds some arrivals, and returns the forms whose signatures have yet to be checked.
func (b *builder) unverified(arrivals []*arrival) []*op.Op {
	forms := make([]*op.Op, 0, len(arrivals))
	for _, a := range arrivals {
		if b.build(a); a.needsVerifying() {
			forms = append(forms, a.form)
		}
	}
	return forms
}

func (a *arrival) needsVerifying() bool { return a.form != nil && a.verified.Op() == nil }
