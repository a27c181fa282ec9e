package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/store/replica"
)

// A stageAct stages an act within a save.
type stageAct = func(now time.Time) (replica.Result, error)

// guarded has a guard judge the outcome of what stage stages. Nothing can arrive between that judgement and the commit.
func guarded(n *Node, guard replica.Guard, stage stageAct) stageAct {
	if guard == nil {
		return stage
	}
	return func(now time.Time) (replica.Result, error) {
		result, err := stage(now)
		if err != nil || !n.replica.Ledger.Revising() {
			return result, err
		}
		outcome, err := n.replica.Ledger.Reviewer().Staged()
		if err != nil {
			return result, err
		}
		latest := n.shown.Current()
		defer latest.Release()
		return result, guard(latest, outcome)
	}
}
