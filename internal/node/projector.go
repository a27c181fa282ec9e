package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A projector shows what was saved, and checkpoints the tables.
//
// The tables belong to whoever holds the save lock and has called settle, or
// else to the one goroutine that show has started. Batches that are saved while
// that is busy become one, so the further the tables fall behind, the larger their
// steps are, and the less each operation costs them.
type projector struct {
	node       *Node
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

	failure     atomic.Pointer[error] // why the last checkpoint failed, if it did; only the timer tries again
	overfull    atomic.Bool           // more than limit.UnsavedTableBytes are in memory only
	checkpoints atomic.Uint64
	adopted     atomic.Uint64
	busyNanos   atomic.Int64
	// foldingSince is when the goroutine began on the batch that it is showing, or nil.
	foldingSince atomic.Pointer[time.Time]
}

// lag is how long the batch that is being shown has taken so far, if that is too long.
func (p *projector) lag(now time.Time) time.Duration {
	since := p.foldingSince.Load()
	if since == nil || now.Sub(*since) <= limit.BehindAfter {
		return 0
	}
	return now.Sub(*since)
}

func newProjector(n *Node) *projector {
	p := &projector{node: n, checkpointing: make(chan struct{}), generation: n.replica.Ledger.Generation()}
	p.cancelled = n.replica.Ledger.Cancelled().Len()
	p.checkpointed = n.shown.position()
	p.taken.L, p.hurry = &p.mu, make(chan struct{}, 1)
	close(p.checkpointing)
	return p
}

// settle waits until all that is saved is shown. The caller holds the save lock.
func (p *projector) settle() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.running {
		p.hasten()
		p.taken.Wait()
	}
	return context.Cause(p.node.life)
}

// show shows a small batch at once, which is cheaper than waking a goroutine.
// One that is large, or may change verdicts, is left to overlap with the next save.
func (p *projector) show(saved replica.Saved) {
	slow := isBacklog(saved) || saved.View.Generation != p.generation
	p.generation = saved.View.Generation
	if !p.enqueue(saved, slow) {
		p.advance(saved)
	}
}

// showSlice shows one of the slices in which a device that is writing takes a backlog. The slice is folded
// while the next is saved, and none waits behind it, so a local write waits for two slices at most.
func (p *projector) showSlice(saved replica.Saved) {
	p.settle() // If the node has stopped, the goroutine finds that out too.
	p.generation = saved.View.Generation
	p.enqueue(saved, true)
}

// enqueue leaves a batch to the goroutine, if it is slow or that is running.
// Only the last batch is kept: the tables read the others back from the log.
func (p *projector) enqueue(saved replica.Saved, slow bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.next != nil && p.waiting+len(saved.Batch.Ops) > limit.UnshownOps {
		p.hasten()
		p.taken.Wait()
	}
	if !p.running && !slow {
		return false
	}
	if !p.running {
		go p.run()
	} else if !isBacklog(saved) {
		p.hasten()
	}
	p.running, p.next, p.waiting = true, new(saved), p.waiting+len(saved.Batch.Ops)
	return true
}

func (p *projector) run() {
	for saved := p.take(); saved != nil; saved = p.take() {
		began, backlog := time.Now(), isBacklog(*saved)
		p.foldingSince.Store(&began)
		p.advance(*saved)
		p.foldingSince.Store(nil)
		if backlog {
			p.linger(began.Add(limit.ShowGap))
		}
	}
}

func isBacklog(saved replica.Saved) bool { return len(saved.Batch.Ops) > limit.InlineShowOps }

// linger lets a backlog gather, for as long as it keeps coming and nobody waits.
func (p *projector) linger(until time.Time) {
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

func (p *projector) hasten() {
	select {
	case p.hurry <- struct{}{}:
	default:
	}
}

func (p *projector) take() *replica.Saved {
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

func (p *projector) advance(saved replica.Saved) {
	if p.node.life.Err() != nil {
		return
	}
	start := time.Now()
	cancelled := saved.View.Cancelled.Len()
	if change := cancelled - p.cancelled; max(change, -change) > limit.CostlyVerdicts {
		p.muchChanged = true
	}
	ops := saved.View.Len - p.node.shown.position()
	p.cancelled, p.bulk = cancelled, ops > limit.BulkShowOps
	p.hasSlack = p.bulk && ops < limit.UnshownOps*3/4
	snapshot, err := p.showSaved(saved)
	if err != nil {
		p.node.fail(err)
		return
	}
	isDear := !p.bulk && p.node.replica.IsDearToReplay()
	if isDear {
		p.checkpointNow()
	}
	p.noteRereads(snapshot.Rereads())
	p.node.shown.publish(snapshot)
	if isDear {
		p.showCheckpointed()
	}
	p.busyNanos.Add(int64(time.Since(start)))
	p.tend()
}

// noteRereads leaves them for chargeRereads, since the projector must not wait for the step's lock.
func (p *projector) noteRereads(rereads []tables.Reread) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rereads = append(p.rereads, rereads...)
}

// chargeRereads charges the sponsors' shares. The caller holds the step's lock.
func (p *projector) chargeRereads(now time.Time) {
	p.mu.Lock()
	rereads := p.rereads
	p.rereads = nil
	p.mu.Unlock()
	for _, r := range rereads {
		p.node.history.ChargeReread(now, r.By, r.Samples)
	}
}

func (p *projector) showSaved(saved replica.Saved) (*replica.Snapshot, error) {
	r := p.node.replica
	helps := func(speculation *replica.Speculation) bool { return r.Helps(speculation, saved) }
	if speculation := p.node.speculator.claim(helps); speculation != nil {
		p.adopted.Add(1)
		p.muchChanged = true
		return r.ShowFrom(speculation, saved)
	}
	return r.Show(saved)
}

// tend bounds both the memory that the tables hold and what a restart replays.
// In bulk it checkpoints at once, and more often if the tables have time to spare.
// Otherwise writes may be waiting, so that is left to the timer, which lets them in.
func (p *projector) tend() {
	r, most := p.node.replica, 2*limit.CheckpointBytes
	if !p.bulk {
		most = max(most, p.saving+limit.CheckpointBytes)
	}
	if r.Dirty() > most {
		<-p.checkpointing
	}
	p.overfull.Store(r.Dirty() > limit.UnsavedTableBytes)
	isLarge := r.Dirty() > limit.CheckpointBytes || p.muchChanged && r.Dirty() > 0
	isFree := p.hasSlack && r.Folded()-p.checkpointed > limit.CheckpointOps/4
	due := (isLarge || isFree) && p.failure.Load() == nil && !p.isCheckpointing()
	if due && p.bulk {
		p.checkpoint()
		if p.timer != nil && p.timer.Stop() {
			p.timer.Reset(checkpointGap()) // or it would halt the saves until the tables caught up
		}
	}
	if p.timer == nil && r.Dirty() > 0 {
		p.timer = time.AfterFunc(checkpointGap(), p.onTimer)
	}
	if due && !p.bulk && p.timer.Stop() {
		p.timer.Reset(0)
	}
}

// refusal says why nothing more may be saved, if the tables cannot be written and have filled their
// share of memory. The log may still have room, but all that it takes must be shown.
func (p *projector) refusal() error {
	if failure := p.failure.Load(); failure != nil && p.overfull.Load() {
		return fmt.Errorf("saving the tables: %w", *failure)
	}
	return nil
}

// checkpointGap varies, as replicas that started together should not write together.
func checkpointGap() time.Duration { return limit.CheckpointGap/2 + rand.N(limit.CheckpointGap/2) }

// putOff sets the timer again if changes keep coming, and a restart would have little to
// replay. The later a checkpoint is, the more changes share each page that it writes.
func (p *projector) putOff() bool {
	n := p.node
	n.saveMu.Lock()
	defer n.saveMu.Unlock()
	if p.settle() != nil {
		return false
	}
	position := n.shown.position()
	flowing := position > p.reviewed
	p.reviewed = position
	muchToReplay := p.muchChanged || position-p.checkpointed > limit.CheckpointOps
	if !flowing || muchToReplay || n.replica.Dirty() > limit.CheckpointBytes {
		return false
	}
	p.timer.Reset(checkpointGap())
	return true
}

// onTimer checkpoints. Most of the time that this takes the tables goes on their cached
// rows, so those are written in slices, with saves between.
func (p *projector) onTimer() {
	n := p.node
	if n.enter() != nil {
		return
	}
	defer n.busy.Done()
	if p.putOff() {
		return
	}
	for end := time.Now().Add(limit.FlushTime); p.checkpointAfter(time.Now().Before(end)); {
		time.Sleep(limit.FlushPause)
	}
}

// checkpointAfter writes a slice, if asked to, and checkpoints unless there is more.
func (p *projector) checkpointAfter(slice bool) (more bool) {
	n := p.node
	n.saveMu.Lock()
	defer n.saveMu.Unlock()
	if p.settle() != nil {
		return false
	}
	if slice && !p.bulk && n.replica.FlushSome(limit.FlushRows) {
		return true
	}
	p.timer = nil
	if n.replica.Dirty() > 0 {
		p.checkpoint()
		p.showCheckpointed()
		p.tend() // in case it fails
	}
	return false
}

// showCheckpointed shows the same rows again, from the pages that the last checkpoint has. Otherwise an idle
// replica's snapshot would keep all that the checkpoint has replaced, and the file could not shrink.
func (p *projector) showCheckpointed() {
	if same, err := p.node.replica.Flush(p.node.shown.last()); err == nil { // An error is lasting, and is met again.
		p.node.shown.publish(same)
	}
}

func (p *projector) isCheckpointing() bool {
	select {
	case <-p.checkpointing:
		return false
	default:
		return true
	}
}

// checkpointNow makes a checkpoint, and waits for it. A restart must show all that was shown before, and should not have to repeat a
// large change first.
func (p *projector) checkpointNow() {
	<-p.checkpointing
	if p.failure.Load() == nil {
		p.checkpoint()
		<-p.checkpointing
	}
}

// checkpoint starts one, unless one is under way.
func (p *projector) checkpoint() {
	if p.isCheckpointing() {
		return
	}
	write, done := p.node.replica.Checkpoint(), make(chan struct{})
	p.checkpointing, p.saving = done, p.node.replica.Dirty()
	p.checkpointed, p.muchChanged = p.node.replica.Folded(), false
	p.reviewed = p.checkpointed
	go func() {
		defer close(done)
		err := write()
		if err == nil {
			p.failure.Store(nil)
		} else {
			p.failure.Store(&err)
		}
		switch {
		case err == nil:
			p.checkpoints.Add(1)
		case replica.IsDamage(err):
			p.node.fail(err)
		default:
			p.node.logger.Warn("cannot save the tables; they stay in memory, and the log has everything", "error", err)
		}
	}()
}

// close is called once nothing else runs. Sound tables are saved, so that the
// next start replays nothing.
func (p *projector) close(sound bool) {
	p.settle()
	if p.timer != nil {
		p.timer.Stop()
	}
	<-p.checkpointing
	for range 3 { // All but the first are for a file that has been left mostly free.
		if sound && p.node.replica.Dirty() > 0 {
			p.checkpoint()
			p.showCheckpointed()
			<-p.checkpointing
			sound = p.failure.Load() == nil
		}
	}
}

// withTables runs f with the latest snapshot, which shows the whole log. The
// caller holds the save lock.
func (p *projector) withTables(f func(latest *replica.Snapshot) error) error {
	if err := p.settle(); err != nil {
		return err
	}
	latest := p.node.shown.current()
	defer latest.Release()
	return f(latest)
}

// flushed is the latest snapshot in the form that past views and row histories need.
func (p *projector) flushed() (*replica.Snapshot, error) {
	p.node.saveMu.Lock()
	defer p.node.saveMu.Unlock()
	return p.flush()
}

// flush is flushed for a caller that holds the save lock, and not the step's.
func (p *projector) flush() (snapshot *replica.Snapshot, err error) {
	err = p.withTables(func(latest *replica.Snapshot) error {
		if snapshot, err = p.node.replica.Flush(latest); err != nil {
			p.node.fail(err)
		}
		return err
	})
	return snapshot, err
}
