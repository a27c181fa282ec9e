package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

var (
	errNoDatabase = fmt.Errorf("%w: this replica does not hold the database yet", ErrCatchingUp)
	errBehind     = fmt.Errorf(`%w with the peers; try again, or read with "stale"`, ErrCatchingUp)
	errOwnChain   = fmt.Errorf("%w: the peers may hold writes of this device that it has lost; try again in a moment", ErrCatchingUp)
	errCopied     = fmt.Errorf(`%w: the folder is a copy or has been restored, and may lack what this device wrote later, so it waits for its peers; `+
		`read with "stale", or start it with --accept-old-disk if the copy is the latest`, ErrCatchingUp)
	errRepairing = fmt.Errorf("%w: the log was damaged, and what was lost is being fetched again; "+
		"if no peer can be reached, start it with --accept-old-disk", ErrCatchingUp)
	errDamaged = fmt.Errorf("the log was damaged, and what was lost has to come from a peer or an import; "+
		"to accept the loss, move the file %q out of the folder and start again", oplog.SalvageFile)
)

// A readyState only ever improves while a node runs, but for inTouch.
type readyState struct {
	waited   bool // the gate has opened
	alone    bool // it knew of no peer when it started
	copied   bool // its folder is a copy
	wary     bool // if it is that or damaged, it waits for a peer however long that takes
	ownChain bool // it holds all that its peers have of its own key, so a write will not fork that
	caughtUp bool // it has had all that some member had
	inTouch  bool // that is so of a member to whom it has a link now
	damaged  bool // operations that were cut from the log may still be missing
	salvaged bool // all the same, it has tried the salvage file since the gate opened

	// skippedWait says that it knew of peers and started offline, though its owner has not accepted an old disk.
	skippedWait bool

	awaited string // names the peers that keep the gate shut, if that is worth telling

	// These may outlast damaged, since no peer need have what this device wrote.
	lacksOwn    bool // some of the device's own operations that were cut from the log are not back
	strandedOwn int  // how many of them wait in the salvage file for a parent
}

// isCut reports whether the log may lack something that it had, and that no peer is going to bring.
func (s readyState) isCut() bool { return s.damaged || s.lacksOwn }

// waitsAsOld reports whether the replica is waiting for its peers, and knows that its disk lacks what it may once have had.
func (s readyState) waitsAsOld() bool { return !s.waited && s.wary && (s.copied || s.damaged) }

// whole reports whether the replica holds all that its key wrote in earlier runs, as far as it can tell.
func (s readyState) whole() bool { return s.waited && (s.caughtUp || s.alone) && !s.damaged }

// readiness is whether the replica may answer.
type readiness struct {
	mu      sync.Mutex
	state   readyState
	changed chan struct{} // closed at the next change; made on demand
}

func (r *readiness) get() readyState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

func (r *readiness) update(change func(*readyState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.state)
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

// next returns a channel that is closed at the next change.
func (r *readiness) next() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return r.changed
}

// CatchingUp says why the replica does not answer, or returns nil.
func (n *Node) CatchingUp() error {
	switch s := n.readiness.get(); {
	case n.life.Err() != nil:
		return context.Cause(n.life)
	case s.damaged && !s.salvaged:
		return s.explain(errRepairing)
	case s.waited:
		return nil
	case n.shown.position() == 0:
		return errNoDatabase
	case s.copied && s.wary:
		return s.explain(errCopied)
	default:
		return s.explain(errBehind)
	}
}

// explain adds to a refusal whom the replica is waiting for.
func (s readyState) explain(refusal error) error {
	if s.awaited == "" {
		return refusal
	}
	return fmt.Errorf("%w (%s)", refusal, s.awaited)
}

// mayReadStale is CatchingUp for a read that takes whatever the replica holds.
func (n *Node) mayReadStale() error {
	if n.shown.position() > 0 {
		return nil
	}
	return n.CatchingUp()
}

// mayWriteStale is CatchingUp for a write that need not see what the peers have.
func (n *Node) mayWriteStale() error {
	err := n.CatchingUp()
	switch {
	case !errors.Is(err, errBehind) && !errors.Is(err, errCopied):
		return err
	case n.readiness.get().ownChain:
		return nil
	}
	return errOwnChain
}

// WaitReady waits until CatchingUp is nil.
func (n *Node) WaitReady(ctx context.Context) error {
	return n.do(ctx, func(ctx context.Context) error { return n.waitUntil(ctx, n.CatchingUp) })
}

// waitUntil waits for as long as may says that the replica is catching up.
func (n *Node) waitUntil(ctx context.Context, may func() error) error {
	for {
		changed := n.readiness.next()
		if err := may(); !errors.Is(err, ErrCatchingUp) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ready is call for an f that needs the replica ready, and after visible.
func ready[T any](ctx context.Context, n *Node, after []op.ID, f func(context.Context) (T, error)) (T, error) {
	return call(ctx, n, func(ctx context.Context) (out T, err error) {
		if err := n.prepare(ctx, after, false); err != nil {
			return out, err
		}
		return f(ctx)
	})
}

// prepare fails unless the replica may answer. A caller who waits for operations
// anyway also waits, as long, for that.
func (n *Node) prepare(ctx context.Context, after []op.ID, stale bool) error {
	if stale {
		return n.prepareIf(ctx, after, n.mayReadStale)
	}
	return n.prepareIf(ctx, after, n.CatchingUp)
}

// prepareIf is prepare, with may to say why the replica does not answer.
func (n *Node) prepareIf(ctx context.Context, after []op.ID, may func() error) error {
	if len(after) == 0 {
		return may()
	}
	ctx, cancel := context.WithTimeout(ctx, limit.AfterWait)
	defer cancel()
	err := n.waitVisible(ctx, after)
	if err == nil {
		n.waitUntil(ctx, may)
	}
	if refusal := may(); refusal != nil {
		return refusal
	}
	return err
}

// waitVisible waits until some operations are visible. They skip their wait in the window.
func (n *Node) waitVisible(ctx context.Context, ids []op.ID) error {
	var last replica.Pos
	for _, id := range ids {
		p, err := n.waitSaved(ctx, id)
		if err != nil {
			return fmt.Errorf("the operation %s has not reached this replica: %w", id, err)
		}
		last = max(last, p)
	}
	return n.shown.reach(ctx, last)
}

func (n *Node) waitSaved(ctx context.Context, id op.ID) (p replica.Pos, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.awaited[id]++
	for err == nil {
		p, err = n.history.PosOf(n.history.Find(id)), n.history.Err()
		if p != 0 || err != nil {
			break
		}
		n.saveWhenDue(time.Now())
		next := n.history.Logged() + 1
		n.aside(func() { err = n.shown.reach(ctx, next) })
	}
	n.awaited[id]--
	if n.awaited[id] == 0 {
		delete(n.awaited, id)
	}
	return p, err
}
