package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// saveWhenDue wakes the saver if the window has operations that are due, or the accounts of loans
// are. Otherwise it returns when the window will have some, or zero. The caller holds the step's lock.
func (n *Node) saveWhenDue(now time.Time) time.Time {
	n.history.NoteRunning(time.Now())
	for id := range n.awaited {
		n.history.HurryID(id)
	}
	if !n.readiness.get().waited {
		n.history.Hurry(n.history.Len()) // the floor goes by what is saved
	}
	if missing := n.engine.Backlog().Missing; n.backlog.isEnding(now, missing) {
		n.projector.Hasten()
		if missing == 0 {
			n.history.Press()
		}
	}
	if n.pacer.IsSaturated() && n.history.Lag(now) == 0 {
		n.projector.Hasten() // Its saves are as large as a backlog's, but their operations are live.
	}
	return n.saver.WakeIfDue(now)
}

// newSaver ties saving to the rest of the node.
func newSaver(n *Node) *save.Saver {
	return save.New(save.Config{
		Life: n.life, Logger: n.logger, Enter: n.enter, Leave: n.busy.Done, Fail: n.fail,
		Folder: n.folder, Replica: n.replica, History: n.history, Engine: n.engine, Shown: n.shown.Shown,
		StepLock: &n.mu, Steps: n.inbox, Pacer: &n.pacer,
		Claim: func(saved replica.Saved) *replica.Speculation {
			return n.speculator.claim(func(ready *replica.Speculation) bool { return n.replica.Helps(ready, saved) })
		},
		NoteBacklog: n.lag.noteBacklog,
		BeforeStage: func() { n.forecaster.foresight = 0 },
		BeforeCommit: func() error {
			if err := n.catchUp.beforeCommit(); err != nil {
				return err
			}
			return n.floor.planOpenings()
		},
		AfterCommit: func(batch ledger.Batch) {
			n.updateMembers()
			n.floor.afterSave(batch)
		},
	})
}
