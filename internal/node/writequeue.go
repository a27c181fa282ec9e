package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A write is a transaction in the queue.
type write struct {
	ctx        context.Context
	statements []sandbox.Statement
	requestID  string

	done   chan struct{} // closed once the fields below are final
	result replica.Result
	err    error
	seen   replica.Pos // what must be shown before the answer
}

// A writeQueue makes group commit out of waiting: whoever gets the turn saves all
// that is queued, and those who queue meanwhile share the next fsync.
type writeQueue struct {
	life        context.Context
	writeLock   *writeLock
	replica     *replica.Replica
	shown       *shown
	projector   *projector
	pacer       *pace.Pacer
	stepWith    func(stage func(now time.Time) error) error // makes a save
	asideIfSlow func(sql func())

	turn chan struct{} // holds a token while someone is writing

	mu     sync.Mutex
	writes []*write

	// leastTime, which only tests set, is how long a save may run SQL for at least. The save's lock guards it.
	leastTime time.Duration
}

// push queues a write. The write lock bounds how many there can be.
func (q *writeQueue) push(w *write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writes = append(q.writes, w)
}

// pop takes the first write, or returns nil.
func (q *writeQueue) pop() *write {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.writes) == 0 {
		return nil
	}
	w := q.writes[0]
	q.writes[0] = nil
	q.writes = q.writes[1:]
	return w
}

// remove reports whether w was still waiting.
func (q *writeQueue) remove(w *write) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.writes, w)
	if i >= 0 {
		q.writes = slices.Delete(q.writes, i, i+1)
	}
	return i >= 0
}

func (q *writeQueue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.writes)
}

// errTooSlow means that a write's SQL must run outside a save, which it would hold up.
var errTooSlow = errors.New("the SQL is too slow for a step")

// writeQuickly queues a write, whose SQL then runs within the next save.
func (q *writeQueue) writeQuickly(w *write) (replica.Result, error) {
	if err := q.writeLock.acquire(w.ctx, shared); err != nil {
		return replica.Result{}, err
	}
	defer q.writeLock.release(shared)
	q.push(w)
	q.await(w)
	// A refusal waits too, since it may rest on an earlier write of its group. See save.
	q.shown.reach(q.life, w.seen)
	return w.result, w.err
}

// await takes turns at writing until w is done. Once it has been staged, the end
// of its context no longer matters: an error must mean that it was not saved.
func (q *writeQueue) await(w *write) {
	for {
		select {
		case <-w.done:
			return
		case q.turn <- struct{}{}:
			q.takeTurn(w)
			<-q.turn
		}
		if w.ctx.Err() != nil && q.remove(w) {
			w.err = w.ctx.Err()
			return
		}
	}
}

func (w *write) finished() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

func (q *writeQueue) takeTurn(own *write) {
	if own.finished() {
		return
	}
	var g group
	err := q.stepWith(func(now time.Time) (err error) {
		g, err = q.stageQueued(now)
		return err
	})
	if err != nil && len(g) == 0 && q.remove(own) {
		g = group{own}
	}
	g.finish(err)
}

// A group is the writes that share a save.
type group []*write

// finish answers them, given the outcome of the save's commit. If that failed, so does
// a refusal that may rest on an earlier write of the group: "the key is taken" would be untrue.
func (g group) finish(err error) {
	lost := false
	for _, w := range g {
		lost = err != nil && (lost || w.err == nil)
		if lost {
			w.result, w.err = replica.Result{}, err
		}
		if err != nil {
			w.seen = 0 // What was staged will never show.
		}
		close(w.done)
	}
}

// stageQueued stages the writes at the front of the queue. Nothing may be staged.
func (q *writeQueue) stageQueued(now time.Time) (g group, err error) {
	if q.len() == 0 {
		return nil, nil
	}
	err = q.projector.withTables(func(latest *replica.Snapshot) (err error) {
		g, err = q.stageGroup(now, latest)
		return err
	})
	return g, err
}

// stageGroup runs queued transactions within a save, so each is exactly its
// SQL run on its causal past. That holds up showing, so it is done only briefly.
func (q *writeQueue) stageGroup(now time.Time, latest *replica.Snapshot) (staged group, err error) {
	g, err := q.replica.NewGroup(latest)
	if err != nil {
		return nil, err
	}
	defer g.Close()
	g.Aside = q.asideIfSlow
	start, allowed := time.Now(), max(q.pacer.QuickWriteTime(), q.leastTime)
	for len(staged) < limit.GroupWrites && q.len() > 0 && time.Since(start) < allowed && g.Err() == nil {
		w := q.pop()
		if w == nil {
			break
		}
		ctx, cancel := context.WithTimeout(w.ctx, allowed)
		result, err := g.Stage(ctx, now, w.statements, w.requestID)
		cancel()
		w.result, w.err = result, err
		if errors.Is(w.err, context.DeadlineExceeded) && w.ctx.Err() == nil {
			w.err = errTooSlow
		}
		w.seen = q.replica.Log.Len()
		staged = append(staged, w)
	}
	return staged, nil
}
