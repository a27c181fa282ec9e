package node

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// requestLocks lets one call at a time carry each request id, so that a retry waits for
// the outcome of the try before it.
type requestLocks struct {
	mu   sync.Mutex
	held map[string]chan struct{} // Each is closed when its call ends.
}

func (l *requestLocks) acquire(ctx context.Context, id string) error {
	for {
		released := l.tryAcquire(id)
		if released == nil {
			return nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tryAcquire returns nil if it has taken the lock, and otherwise what to wait for.
func (l *requestLocks) tryAcquire(id string) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if released, isHeld := l.held[id]; isHeld {
		return released
	}
	if l.held == nil {
		l.held = map[string]chan struct{}{}
	}
	l.held[id] = make(chan struct{})
	return nil
}

func (l *requestLocks) release(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.held[id])
	delete(l.held, id)
}

// once is the way in for every write that may have a request id. It gives the answer that the id
// has had, or else that of write, which must stage nothing under an id that has been answered.
//
// Prepare waits until the replica may write, or says why it may not. A retry gets its
// answer even then, and whatever its session token says, since a refusal would say that nothing was saved.
func (n *Node) once(ctx context.Context, requestID string, prepare func(context.Context) error, write func(context.Context) (replica.Result, error)) (replica.Result, error) {
	token := receipt.ToCheck(ctx)
	return call(receipt.WithoutCheck(ctx), n, func(ctx context.Context) (replica.Result, error) {
		write := func(ctx context.Context) (replica.Result, error) {
			return despiteRebuild(ctx, &n.shown, func() (replica.Result, error) { return write(ctx) })
		}
		refusal := n.receipts.honour(ctx, token)
		if refusal == nil {
			refusal = prepare(ctx)
		}
		if requestID == "" && refusal != nil {
			return replica.Result{}, refusal
		} else if requestID == "" {
			return write(ctx)
		}
		if err := n.requests.acquire(ctx, requestID); err != nil {
			return replica.Result{}, err
		}
		defer n.requests.release(requestID)

		// A lookup waits for the step's lock, and staging repeats it. So a request that seems new is looked up only if it fails.
		seemsNew := refusal == nil && !n.readiness.get().isCut() && !n.replica.IsInJournal(requestID)
		if seemsNew {
			result, err := write(ctx)
			if err == nil {
				return result, nil
			}
			refusal = err
		}
		first, at, found, err := n.lookUp(requestID)
		switch {
		case err == nil && found, err != nil && !seemsNew:
			n.shown.Reach(n.life, at) // A write that has just been fetched may not show yet.
			return first, err
		case refusal != nil:
			return replica.Result{}, refusal
		}
		return write(ctx)
	})
}

// lookUp finds the answer to a request id, and the position of its operation, if any. The caller holds that id's lock, so nothing
// that is staged carries it, and there is no need to wait for a save to end.
func (n *Node) lookUp(requestID string) (first replica.Result, at replica.Pos, found bool, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	first, found = n.replica.Answered(requestID)
	if !found && n.readiness.get().isCut() && n.replica.IsInDoubt(requestID) {
		err = errRepairing // The first try may be among what is missing, and may yet come back.
	}
	if first.Op != nil {
		// The operation of a group that was dropped may be staged again, and then need never show.
		at = min(n.replica.Log.Find(*first.Op), n.replica.Log.Snapshot().Len())
	}
	return first, at, found, cmp.Or(n.replica.Log.Err(), err)
}

// Answered gives the answer to an earlier write with a request id, if there is one. It
// waits for a write with that id that is still running.
func (n *Node) Answered(ctx context.Context, requestID string) (first replica.Result, found bool, err error) {
	errUnanswered := errors.New("the request has no answer")
	first, err = n.once(receipt.WithoutCheck(ctx), requestID, func(context.Context) error { return errUnanswered }, nil)
	if errors.Is(err, errUnanswered) {
		return first, false, nil
	}
	return first, err == nil, err
}
