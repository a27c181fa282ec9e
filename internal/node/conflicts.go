package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Settle applies or dismisses a conflict. It runs within a save, so it acts on the conflict as its operation's past has it.
func (n *Node) Settle(ctx context.Context, s replica.Settlement) (replica.Result, error) {
	prepare := func(ctx context.Context) error { return n.prepare(ctx, s.After, false) }
	return n.once(ctx, s.RequestID, prepare, func(ctx context.Context) (replica.Result, error) {
		if err := n.writeLock.acquire(ctx, exclusive); err != nil {
			return replica.Result{}, err
		}
		defer n.writeLock.release(exclusive)
		ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
		defer cancel()
		return n.saveAct(ctx, func(now time.Time) (result replica.Result, err error) {
			err = n.projector.WithTables(func(latest *replica.Snapshot) error {
				result, err = n.replica.StageSettlement(ctx, latest, now, s)
				return err
			})
			return result, err
		})
	})
}
