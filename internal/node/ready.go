package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/store/replica"
)

var (
	errNoDatabase = fmt.Errorf("%w: this replica does not hold the database yet; unless it is fetching one, use init, join or import", ErrCatchingUp)
	errBehind     = fmt.Errorf(`%w with the peers; try again, or read with "stale"`, ErrCatchingUp)
	errOwnChain   = fmt.Errorf("%w: the peers may hold writes of this device that it has lost; try again in a moment", ErrCatchingUp)
	errCopied     = fmt.Errorf(`%w: the folder is a copy or has been restored, and may lack what this device wrote later, so it waits for its peers; `+
		`run serve or sync, or read with "stale". If the copy is the latest, or those peers are gone for good, give --accept-old-disk once`, ErrCatchingUp)
	errRepairing = fmt.Errorf("%w: the log was damaged, and what was lost is being fetched again; "+
		"if no peer and no backup has it, give --accept-old-disk once", ErrCatchingUp)
	errDamaged = errors.New("the log was damaged, and what was lost has to come from a peer or an import; " +
		"to accept the loss, start it once with --give-up-lost-work")
)

// A readyState is what the last review of the peers and the floor has found.
type readyState struct {
	waited bool // The replica answers.
	// answersInPart is set while the replica answers only the statements that name whole groups.
	answersInPart bool
	// refusal is errBehind, errCopied or errRepairing, for as long as the replica does not answer.
	refusal error
	// awaited says what is missing and who has named it, or which peers are waited for. It may be set while the replica answers.
	awaited string
	// sureLack says what a replica that answers lacks beyond doubt, or is empty.
	sureLack string
	// doubt is a member's unproved word that a replica which answers lacks something, or zero. It is not of a backlog that is arriving.
	doubt coverage.Obstacle

	ownChain bool // The replica holds all that its peers have of its own key, so a write will not fork that.
	inTouch  bool // It is level with a linked member, and neither of the two waits.
	caughtUp bool // It has been in touch at some time in this run.

	damaged     bool // Something that was cut from the log is still missing.
	lacksOwn    bool // Some of the device's own operations that were cut from the log are not back.
	strandedOwn int  // So many of those wait in the salvage file for a parent.
}

// waitsForWhatItHad reports whether the replica does not answer because its folder is old or damaged.
func (s readyState) waitsForWhatItHad() bool {
	return s.refusal == errCopied || s.refusal == errRepairing
}

// isCut reports whether the log lacks something that it had, and that a backup may be the only one to have.
func (s readyState) isCut() bool { return s.damaged || s.lacksOwn }

// addTo returns a report that also has the alerts for a sure lack and for a doubt, if there are any. It does not change the report that it is given.
func (s readyState) addTo(report alert.Report, own op.Key) alert.Report {
	switch s.doubt.Cause {
	case coverage.Doubted:
		report.Alerts = append([]apitype.Alert{alert.Doubted(s.doubt.Source, describe(s.doubt))}, report.Alerts...)
	case coverage.Relayed:
		report.Alerts = append([]apitype.Alert{alert.Relayed(s.doubt.Source, describe(s.doubt))}, report.Alerts...)
	}
	if s.sureLack != "" {
		report.Alerts = append([]apitype.Alert{alert.Lacking(own, s.sureLack)}, report.Alerts...)
	}
	return report
}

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

func (r *readiness) set(s readyState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = s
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
	case s.waited:
		return nil
	case n.shown.Position() == 0 && s.refusal != errRepairing:
		return errNoDatabase
	default:
		return s.explain(cmp.Or(s.refusal, errBehind))
	}
}

// explain adds to a refusal whom the replica is waiting for.
func (s readyState) explain(refusal error) error {
	if s.answersInPart {
		refusal = fmt.Errorf("%w. Meanwhile it runs statements of one table that name a whole group, as in WHERE org = ?", refusal)
	}
	if s.awaited == "" {
		return refusal
	}
	return fmt.Errorf("%w (%s)", refusal, s.awaited)
}

// mayRunSQL is CatchingUp for statements, each of which the fence then judges.
func (n *Node) mayRunSQL() error {
	if n.readiness.get().answersInPart {
		return nil
	}
	return n.CatchingUp()
}

// mayReadStale is CatchingUp for a read that takes whatever the replica holds.
func (n *Node) mayReadStale() error {
	if n.shown.Position() > 0 {
		return nil
	}
	return n.CatchingUp()
}

// mayWriteStale is CatchingUp for a write that need not see what the peers have.
func (n *Node) mayWriteStale() error {
	err := n.mayRunSQL()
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
	return n.do(receipt.WithoutCheck(ctx), func(ctx context.Context) error { return n.waitUntil(ctx, n.CatchingUp) })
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
	return n.shown.Reach(ctx, last)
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
		n.aside(func() { err = n.shown.Reach(ctx, next) })
	}
	n.awaited[id]--
	if n.awaited[id] == 0 {
		delete(n.awaited, id)
	}
	return p, err
}
