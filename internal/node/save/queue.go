package save

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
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

// A Queue makes group commit out of waiting: whoever gets the turn saves all
// that is queued, and those who queue meanwhile share the next fsync.
type Queue struct {
	saver *Saver

	// Turn holds a token while someone is writing. A write that does not go through the queue takes it too.
	Turn chan struct{}

	mu     sync.Mutex
	writes []*write

	// LeastTime, which only tests set, is how long a save may run SQL for at least. The save's lock guards it.
	LeastTime time.Duration
}

func (q *Queue) push(w *write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.writes = append(q.writes, w)
}

// pop takes the first write, or returns nil.
func (q *Queue) pop() *write {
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
func (q *Queue) remove(w *write) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.writes, w)
	if i >= 0 {
		q.writes = slices.Delete(q.writes, i, i+1)
	}
	return i >= 0
}

// Len is how many writes are waiting.
func (q *Queue) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.writes)
}

// ErrTooSlow means that a write's SQL must run outside a save, which it would hold up.
var ErrTooSlow = errors.New("the SQL is too slow for a save")

// Write queues a transaction, whose SQL then runs within the next save. The caller bounds how many may be queued.
func (q *Queue) Write(ctx context.Context, statements []sandbox.Statement, requestID string) (replica.Result, error) {
	w := &write{ctx: ctx, statements: statements, requestID: requestID, done: make(chan struct{})}
	q.push(w)
	q.await(w)
	// A refusal waits too, since it may rest on an earlier write of its group.
	q.saver.Shown.Reach(q.saver.Life, w.seen)
	return w.result, w.err
}

// await takes turns at writing until w is done. Once it has been staged, the end
// of its context no longer matters: an error must mean that it was not saved.
func (q *Queue) await(w *write) {
	for {
		select {
		case <-w.done:
			return
		case q.Turn <- struct{}{}:
			q.takeTurn(w)
			<-q.Turn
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

func (q *Queue) takeTurn(own *write) {
	if own.finished() {
		return
	}
	var g group
	err := q.saver.Save(func(now time.Time) (err error) {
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
func (q *Queue) stageQueued(now time.Time) (g group, err error) {
	if q.Len() == 0 {
		return nil, nil
	}
	err = q.saver.Projector.WithTables(func(latest *replica.Snapshot) (err error) {
		g, err = q.stageGroup(now, latest)
		return err
	})
	return g, err
}

// stageGroup runs queued transactions within a save, so each is exactly its
// SQL run on its causal past. That holds up showing, so it is done only briefly.
func (q *Queue) stageGroup(now time.Time, latest *replica.Snapshot) (staged group, err error) {
	g, err := q.saver.Replica.NewGroup(latest)
	if err != nil {
		return nil, err
	}
	defer g.Close()
	g.Aside = q.saver.asideIfSlow
	start, allowed := time.Now(), max(q.saver.Pacer.QuickWriteTime(), q.LeastTime)
	for len(staged) < limit.GroupWrites && q.Len() > 0 && time.Since(start) < allowed && g.Err() == nil {
		w := q.pop()
		if w == nil {
			break
		}
		ctx, cancel := context.WithTimeout(w.ctx, allowed)
		result, err := g.Stage(ctx, now, w.statements, w.requestID)
		cancel()
		w.result, w.err = result, err
		if errors.Is(w.err, context.DeadlineExceeded) && w.ctx.Err() == nil {
			w.err = ErrTooSlow
		}
		w.seen = q.saver.Replica.Log.Len()
		staged = append(staged, w)
	}
	return staged, nil
}
