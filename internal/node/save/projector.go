package save

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Projector shows what was saved, and checkpoints the tables.
//
// The tables belong to whoever holds the save lock and has called Settle, or
// else to the one goroutine that show has started. Batches that are saved while
// that is busy become one, so the further the tables fall behind, the larger their
// steps are, and the less each operation costs them.
type Projector struct {
	saver      *Saver
	generation uint64 // of the last batch; guarded by the save lock

	mu      sync.Mutex
	taken   sync.Cond // the goroutine has taken next, or ended
	running bool
	next    *replica.Saved  // the last of the batches that wait for the goroutine
	waiting int             // the operations in all of them
	hurry   chan struct{}   // holds a token if the goroutine should not wait for more
	rereads []tables.Reread // that have yet to be charged for

	// These belong to the tables' owner.
	cancelled     int           // how many operations were, when last shown
	bulk          bool          // the last advance was far larger than live traffic makes
	hasSlack      bool          // it was, and yet the tables were not what slowed the backlog
	timer         *time.Timer   // non-nil while a checkpoint is scheduled
	checkpointed  replica.Pos   // how much was shown when the last checkpoint began,
	reviewed      replica.Pos   // and when the timer last fired
	muchChanged   bool          // a restart would have to do a large change of verdicts without its speculation
	checkpointing chan struct{} // closed when the last checkpoint has ended
	saving        int           // the dirty bytes when it began

	failure  atomic.Pointer[error] // why the last checkpoint failed, if it did; only the timer tries again
	overfull atomic.Bool           // more than limit.UnsavedTableBytes are in memory only

	// These count the checkpoints, the speculations that were shown, and the time spent showing.
	Checkpoints atomic.Uint64
	Adopted     atomic.Uint64
	BusyNanos   atomic.Int64
	// FoldingSince is when the goroutine began on the batch that it is showing, or nil.
	FoldingSince atomic.Pointer[time.Time]
}

// Lag is how long the batch that is being shown has taken so far, if that is too long.
func (p *Projector) Lag(now time.Time) time.Duration {
	since := p.FoldingSince.Load()
	if since == nil || now.Sub(*since) <= limit.BehindAfter {
		return 0
	}
	return now.Sub(*since)
}

func newProjector(s *Saver) *Projector {
	p := &Projector{saver: s, checkpointing: make(chan struct{}), generation: s.Replica.Ledger.Generation()}
	p.cancelled = s.Replica.Ledger.Cancelled().Len()
	p.checkpointed = s.Shown.Position()
	p.taken.L, p.hurry = &p.mu, make(chan struct{}, 1)
	close(p.checkpointing)
	return p
}

// Settle waits until all that is saved is shown. The caller holds the save lock.
func (p *Projector) Settle() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.running {
		p.Hasten()
		p.taken.Wait()
	}
	return context.Cause(p.saver.Life)
}

// show shows a small batch at once, which is cheaper than waking a goroutine.
// One that is large, or may change verdicts, is left to overlap with the next save.
func (p *Projector) show(saved replica.Saved) {
	slow := isBacklog(saved) || saved.View.Generation != p.generation
	p.generation = saved.View.Generation
	if !p.enqueue(saved, slow) {
		p.advance(saved)
	}
}

// showSlice shows one of the slices in which a device that is writing takes a backlog. The slice is folded
// while the next is saved, and none waits behind it, so a local write waits for two slices at most.
func (p *Projector) showSlice(saved replica.Saved) {
	p.Settle() // If the node has stopped, the goroutine finds that out too.
	p.generation = saved.View.Generation
	p.enqueue(saved, true)
}

// enqueue leaves a batch to the goroutine, if it is slow or that is running.
// Only the last batch is kept: the tables read the others back from the log.
func (p *Projector) enqueue(saved replica.Saved, slow bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.next != nil && p.waiting+len(saved.Batch.Ops) > limit.UnshownOps {
		p.Hasten()
		p.taken.Wait()
	}
	if !p.running && !slow {
		return false
	}
	if !p.running {
		go p.run()
	} else if !isBacklog(saved) {
		p.Hasten()
	}
	p.running, p.next, p.waiting = true, new(saved), p.waiting+len(saved.Batch.Ops)
	return true
}

func (p *Projector) run() {
	for saved := p.take(); saved != nil; saved = p.take() {
		began, backlog := time.Now(), isBacklog(*saved)
		p.FoldingSince.Store(&began)
		p.advance(*saved)
		p.FoldingSince.Store(nil)
		if backlog {
			p.linger(began.Add(limit.ShowGap))
		}
	}
}

func isBacklog(saved replica.Saved) bool { return len(saved.Batch.Ops) > limit.InlineShowOps }

// linger lets a backlog gather, for as long as it keeps coming and nobody waits.
func (p *Projector) linger(until time.Time) {
	for had := -1; time.Now().Before(until); {
		p.mu.Lock()
		has := p.waiting
		p.mu.Unlock()
		if has == had {
			return
		}
		select {
		case <-p.hurry:
			return
		case <-time.After(limit.ShowPause):
			had = has
		}
	}
}

// Hasten shows a backlog that is gathering at once.
func (p *Projector) Hasten() {
	select {
	case p.hurry <- struct{}{}:
	default:
	}
}

func (p *Projector) take() *replica.Saved {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.next
	p.running, p.next, p.waiting = next != nil, nil, 0
	select {
	case <-p.hurry:
	default:
	}
	p.taken.Broadcast()
	return next
}

func (p *Projector) advance(saved replica.Saved) {
	if p.saver.Life.Err() != nil {
		return
	}
	start := time.Now()
	cancelled := saved.View.Cancelled.Len()
	if change := cancelled - p.cancelled; max(change, -change) > limit.CostlyVerdicts {
		p.muchChanged = true
	}
	ops := saved.View.Len - p.saver.Shown.Position()
	p.cancelled, p.bulk = cancelled, ops > limit.BulkShowOps
	p.hasSlack = p.bulk && ops < limit.UnshownOps*3/4
	snapshot, err := p.showSaved(saved)
	if err != nil {
		p.saver.Fail(err)
		return
	}
	isDear := !p.bulk && p.saver.Replica.IsDearToReplay()
	if isDear {
		p.checkpointNow()
	}
	p.noteRereads(snapshot.Rereads())
	p.saver.Shown.publish(snapshot)
	if isDear {
		p.showCheckpointed()
	}
	p.BusyNanos.Add(int64(time.Since(start)))
	p.tend()
}

// noteRereads leaves them for chargeRereads, since the projector must not wait for the step's lock.
func (p *Projector) noteRereads(rereads []tables.Reread) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rereads = append(p.rereads, rereads...)
}

// chargeRereads charges the sponsors' shares. The caller holds the step's lock.
func (p *Projector) chargeRereads(now time.Time) {
	p.mu.Lock()
	rereads := p.rereads
	p.rereads = nil
	p.mu.Unlock()
	for _, r := range rereads {
		p.saver.History.ChargeReread(now, r.By, r.Samples)
	}
}

func (p *Projector) showSaved(saved replica.Saved) (*replica.Snapshot, error) {
	r := p.saver.Replica
	if speculation := p.saver.Claim(saved); speculation != nil {
		p.Adopted.Add(1)
		p.muchChanged = true
		return r.ShowFrom(speculation, saved)
	}
	return r.Show(saved)
}

// WithTables runs f with the latest snapshot, which shows the whole log. The
// caller holds the save lock.
func (p *Projector) WithTables(f func(latest *replica.Snapshot) error) error {
	if err := p.Settle(); err != nil {
		return err
	}
	latest := p.saver.Shown.Current()
	defer latest.Release()
	return f(latest)
}

// Flushed is the latest snapshot in the form that past views and row histories need.
func (p *Projector) Flushed() (*replica.Snapshot, error) {
	p.saver.Lock()
	defer p.saver.Unlock()
	return p.Flush()
}

// Flush is Flushed for a caller that holds the save lock, and not the step's.
func (p *Projector) Flush() (snapshot *replica.Snapshot, err error) {
	err = p.WithTables(func(latest *replica.Snapshot) error {
		if snapshot, err = p.saver.Replica.Flush(latest); err != nil {
			p.saver.Fail(err)
		}
		return err
	})
	return snapshot, err
}

// ShowRebuilt shows the same rows again from rebuilt tables, and begins to save those. Nothing waits for that, since a restart would use a stand-in again.
func (p *Projector) ShowRebuilt(snapshot *replica.Snapshot) {
	p.saver.Shown.publish(snapshot)
	<-p.checkpointing
	p.checkpoint()
	p.showCheckpointed()
	p.tend()
}

// WithMergeState is the latest snapshot in the form that conflicts and row histories need. It waits while a table is closed.
func (p *Projector) WithMergeState(ctx context.Context) (*replica.Snapshot, error) {
	for {
		if err := p.saver.Shown.Await(ctx, func(s *replica.Snapshot) bool { return !s.HasClosedTables() }); err != nil {
			return nil, err
		}
		flushed, err := p.Flushed()
		if err != nil || !flushed.HasClosedTables() {
			return flushed, err
		}
		flushed.Release()
	}
}
