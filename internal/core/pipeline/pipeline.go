// Package pipeline builds and verifies a long run of operations on other cores, while its owner
// judges those that came before. A backlog from peers, an import and a verification all use it.
//
// The run is cut into batches. Building an operation needs its parents' ids, so the batches are built
// one after another, in the order in which they were started. Their signatures are checked side by
// side. The owner takes the batches in the same order, so no result depends on timing.
package pipeline

import "tidewatch.example/tidewatch/internal/core/op"

// A Pipeline orders the batches of one owner, which calls its methods on one goroutine at a time.
type Pipeline struct {
	// Verify checks signatures, as op.VerifyAll does.
	Verify func([]*op.Op) []op.Verified
	// IsSerial has Start do all the work on the caller's goroutine, so that a run can be repeated. It is off because
	// a backlog would use one core. Seeded tests set it, and it has no gain to measure. See journal/simulator.md.
	IsSerial bool

	// built is closed once the last batch that was started has been built. It is nil before the first.
	built chan struct{}
}

// A Batch is some operations in a Pipeline.
type Batch struct {
	done     chan struct{}
	ops      []*op.Op
	verified []op.Verified
}

// Start begins a batch. Build runs after the builds of all earlier batches, and may read what they wrote.
func (p *Pipeline) Start(build func() []*op.Op) *Batch {
	b, earlier, built := &Batch{done: make(chan struct{})}, p.built, make(chan struct{})
	p.built = built
	run := func() {
		if earlier != nil {
			<-earlier
		}
		b.ops = build()
		close(built)
		b.verified = p.Verify(b.ops)
		close(b.done)
	}
	if p.IsSerial {
		run()
	} else {
		go run()
	}
	return b
}

// AwaitBuilt returns once every batch that has been started is built.
func (p *Pipeline) AwaitBuilt() {
	if p.built != nil {
		<-p.built
	}
}

// Wait returns what the batch's build returned, and for each operation its Verified, which is zero
// if a signature is bad. Any goroutine may call it, any number of times.
func (b *Batch) Wait() ([]*op.Op, []op.Verified) {
	<-b.done
	return b.ops, b.verified
}
