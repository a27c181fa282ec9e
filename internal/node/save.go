package node

import (
	"context"
	"runtime"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// saveWhenDue wakes the saver if the window has operations that are due, or the accounts of loans
// are. Otherwise it returns when the window will have some, or zero. The caller holds the step's lock.
func (n *Node) saveWhenDue(now time.Time) time.Time {
	for id := range n.awaited {
		n.history.HurryID(id)
	}
	if !n.readiness.get().waited {
		n.history.Hurry(n.history.Len()) // the floor goes by what is saved
	}
	if missing := n.engine.Backlog().Missing; n.backlog.isEnding(now, missing) {
		n.projector.hasten()
		if missing == 0 {
			n.history.Press()
		}
	}
	due := n.history.NextStage(now)
	if n.engine.LoansAreDue() {
		due = now
	}
	if due.IsZero() || due.After(now) {
		return due
	}
	n.hasDeferred.Store(n.history.Deferred())
	nudge(n.saverDue)
	return time.Time{}
}

// saver saves and shows what the peers have sent, whenever a step asks.
func (n *Node) saver() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.saverDue:
		}
		turn.GiveWay()
		n.saveMu.Lock()
		var err error
		if n.writes.len() > 0 && !n.hasDeferred.Load() {
			n.inbox.wake() // The write's save takes what is due. If the write is abandoned, the next step asks again.
		} else {
			err = n.commit(n.admitDeferred)
		}
		n.saveMu.Unlock()
		if err != nil {
			sleep(n.life, limit.FailureGap)
		} else if n.writers.Load() > 0 {
			runtime.Gosched() // or this goroutine could have the lock again first
		}
	}
}

// admitDeferred admits the operations that must go straight to the log, such as grants.
func (n *Node) admitDeferred(now time.Time) error {
	if n.history.Deferred() {
		n.admitAppending(now)
		n.gather(now)
	}
	return nil
}

// gather lets the steps admit into a save that began at that time, for as long as a slow disk makes that worth while.
func (n *Node) gather(began time.Time) {
	n.history.Appending(func() {
		for n.life.Err() == nil && !n.history.Full() && n.engine.ShouldGather(time.Since(began), n.load.diskTook) {
			n.aside(func() { time.Sleep(engine.GatherPause) })
		}
	})
}

// admitAppending admits batch after batch for a while. Otherwise a device that is writing would
// take a forked key's operations at one small batch for each fsync.
func (n *Node) admitAppending(now time.Time) {
	until := now.Add(limit.AppendingTime)
	n.history.Appending(func() {
		for n.engine.AdmitUpTo(now, n.admitSize()) && time.Now().Before(until) {
			now = time.Now()
		}
	})
	n.inbox.hasten()
}

// stepWith makes a save, not a step, on the caller's goroutine. It saves what stage stages, or
// nothing if stage fails. When stage runs, nothing is staged and the tables show the whole log,
// so a write descends from just what it has seen. That includes a raise to this build's rules.
func (n *Node) stepWith(stage func(now time.Time) error) error {
	n.writers.Add(1)
	defer n.writers.Add(-1)
	n.saveMu.Lock()
	defer n.saveMu.Unlock()
	if err := n.saveAgain(); err != nil {
		return err
	}
	if desk := n.replica.Ledger.Desk(); desk.IsRaiseDue() {
		if err := n.commit(func(time.Time) error { return desk.StageRaise() }); err != nil {
			return err
		}
	}
	if err := n.projector.settle(); err != nil {
		return err
	}
	return n.commit(stage)
}

// appendWith is stepWith for a stage that does not use the tables.
func (n *Node) appendWith(stage func(now time.Time) error) error {
	n.saveMu.Lock()
	defer n.saveMu.Unlock()
	if err := n.saveAgain(); err != nil {
		return err
	}
	return n.commit(stage)
}

// saveAgain saves what the last save lost, if anything. The peers know of that, and it may be
// this device's own, so it must be in the log before another write. The caller holds saveMu.
func (n *Node) saveAgain() error {
	if !n.stuck {
		return nil
	}
	return n.commit(func(time.Time) error { return nil })
}

// commit saves what stage stages, with the operations that are due, and then shows it.
// The caller holds saveMu. Stage runs under the step's lock, and the fsync and the fold outside it.
func (n *Node) commit(stage func(now time.Time) error) error {
	saved, moreDue, err := n.stageAndSave(stage)
	switch ops := len(saved.Batch.Ops); {
	case moreDue && ops >= limit.SaveWhileWriting && !isBacklog(saved):
		n.projector.showSlice(saved)
	case ops > 0:
		n.projector.show(saved)
	}
	return err
}

func (n *Node) stageAndSave(stage func(now time.Time) error) (saved replica.Saved, moreDue bool, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return saved, false, context.Cause(n.life)
	}
	if err := n.projector.refusal(); err != nil {
		n.noteSave(ledger.Batch{}, 0, err)
		return saved, false, err
	}
	n.forecaster.foresight = 0
	err = stage(time.Now())
	start := time.Now()
	if err == nil {
		moreDue, err = n.history.StageUpTo(start, n.saveSize())
	}
	if err == nil {
		n.load.beginSave(start)
		n.loans.save(n.waitAside)
		if err = n.catchUp.beforeCommit(); err == nil {
			err = n.floor.planOpenings()
		}
		if err == nil {
			saved, err = n.replica.Commit(start)
		} else {
			n.replica.Abort()
		}
		n.load.noteSave(time.Now(), n.history.Full())
		n.noteSave(saved.Batch, time.Since(start), err)
	} else {
		n.replica.Abort()
	}

	listed, wasFull := n.history.Len(), n.history.Full()
	n.history.Settle()
	n.stuck = n.history.Stuck()
	if damage := n.history.Err(); damage != nil {
		n.fail(damage)
		return replica.Saved{}, false, err
	}
	n.updateMembers()
	n.floor.afterSave(saved.Batch)
	if moreDue && err == nil {
		n.saveWhenDue(time.Now())
	}
	switch {
	case wasFull && err == nil:
		n.inbox.hasten() // to admit more
	case n.history.Len() > listed:
		n.inbox.wakeWithin(n.gaps.Write) // to send own writes
	case len(saved.Batch.Ops) > 0 || n.stuck:
		n.inbox.wake() // to acknowledge, or to try again
	}
	return saved, moreDue, err
}

// saveSize is the most operations of peers' for one save. A local write waits for the save before it and
// for its own, so a device that is writing takes a backlog in slices, though in none that cost less than an fsync.
func (n *Node) saveSize() int {
	const opTime = 50 * time.Microsecond // to stage and show one, on a busy processor
	if !n.isWriting() {
		return limit.WindowOps
	}
	return max(limit.SaveWhileWriting, int(n.load.diskTook/opTime))
}

// waitAside is aside for what the replica waits for: the disk, or a client's SQL.
func (n *Node) waitAside(f func()) {
	var took time.Duration
	n.aside(func() {
		start := time.Now()
		f()
		took = time.Since(start)
	})
	n.load.waited += took
}

// isWriting reports whether a local write is in progress, or was lately.
func (n *Node) isWriting() bool { return n.writers.Load() > 0 || n.saves.wroteLately() }

// saveCounts is what has been saved, for pacing and for metrics.
type saveCounts struct {
	since             time.Time // the node's start
	commits, failures uint64
	wrote             time.Time // when a fresh operation of this device's was last saved
	heard             time.Time // when another's fresh row change last was
	time              time.Duration
	failing           bool
	trouble           saveTrouble
	lag               lag

	rate       float64 // operations a second, over the last whole window
	windowOps  int
	windowFrom time.Time
}

func (s *saveCounts) wroteLately() bool { return wasLately(s.wrote) }

func (s *saveCounts) anyoneWroteLately() bool {
	return s.wroteLately() || wasLately(s.heard)
}

// wasLately is asked about each operation of a join, and spares those a look at the clock.
func wasLately(at time.Time) bool {
	return !at.IsZero() && time.Since(at) < limit.WritingLately
}

// noteSave logs only the first of a run of failures: a full disk makes many.
func (n *Node) noteSave(batch ledger.Batch, took time.Duration, err error) {
	s, ops, now := &n.saves, len(batch.Ops), time.Now()
	n.projector.chargeRereads(now)
	// An operation is fresh if it is being written now, and so is no part of a backlog.
	freshFrom, freshTo := max(s.since.UnixMilli(), now.Add(-limit.CatchUpPatience).UnixMilli()), now.Add(limit.CatchUpPatience).UnixMilli()
	for _, a := range batch.Ops {
		switch {
		case a.Op.Time < freshFrom || a.Op.Time > freshTo:
			s.lag.noteBacklog(now, len(a.Op.Rest()))
		case a.Op.Author == n.key:
			s.wrote = now
			n.history.NoteOwnWrite(now)
		case a.Op.Body.Kind() == op.KindRows: // A flood of barriers goes quickest if none waits for a speculation.
			s.heard = now
		}
	}
	s.windowOps += ops
	if window := now.Sub(s.windowFrom); window > 2*time.Second {
		s.rate, s.windowOps, s.windowFrom = float64(s.windowOps)/window.Seconds(), 0, now
	}
	switch {
	case err != nil:
		if !s.failing {
			n.logger.Error("cannot save; reads go on", "error", err)
		}
		s.failures++
		s.failing = true
		s.trouble.noteFailure(now, err, n.history.Len() > n.history.Saved() || n.history.Deferred())
	case ops > 0:
		if s.failing {
			n.logger.Info("saving again")
		}
		s.commits++
		s.trouble.noteSuccess()
		s.failing, s.time = false, s.time+took
	}
}
