package node

import (
	"cmp"
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Trial calls try with a private copy of the tables as they are now, on which writes are judged and never saved.
func (n *Node) Trial(ctx context.Context, try func(context.Context, *replica.Trial) error) error {
	_, err := reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) (none struct{}, _ error) {
		trial, err := s.NewTrial(ctx, func(rows op.Rows) (left uint64, err error) {
			return locked(n, func() (uint64, error) { return n.replica.TryRows(time.Now(), rows) })
		})
		if err != nil {
			return none, err
		}
		defer trial.Close()
		tuning.ExpectBurst()
		return none, try(ctx, trial)
	})
	return err
}

// ListChanges has the fold list the rows that change, from the next snapshot that is taken until ctx ends.
func (n *Node) ListChanges(ctx context.Context) error {
	_, err := call(ctx, n, func(inCall context.Context) (none struct{}, _ error) {
		context.AfterFunc(ctx, n.shown.Last().ListChanges())
		saved, err := locked(n, func() (replica.Pos, error) { return n.replica.Log.Saved(), nil })
		return none, cmp.Or(err, n.shown.Reach(inCall, saved)) // A step of the fold may have begun without the list.
	})
	return err
}

// SaveInserts saves rows that a trial has kept, as one operation.
func (n *Node) SaveInserts(ctx context.Context, batch *replica.InsertBatch) (replica.Result, error) {
	prepare := func(ctx context.Context) error { return n.prepareIf(ctx, nil, n.mayRunSQL) }
	result, err := n.once(ctx, "", prepare, func(ctx context.Context) (replica.Result, error) {
		if err := n.writeLock.acquire(ctx, exclusive); err != nil {
			return replica.Result{}, err
		}
		defer n.writeLock.release(exclusive)
		return inTurn(ctx, n, func() (replica.Result, error) {
			return n.saveOne(func(now time.Time) (result replica.Result, err error) {
				err = n.projector.WithTables(func(latest *replica.Snapshot) (err error) {
					result, err = batch.Stage(n.replica, latest, now)
					return err
				})
				return result, err
			})
		})
	})
	return warnIfDisowned(result, n.engine), err
}

// WriteSQLite makes in an empty folder, as replica.SQLiteFile, a plain SQLite database with the tables as they are now.
func (n *Node) WriteSQLite(ctx context.Context, scratch disk.FS) error {
	_, err := ready(ctx, n, nil, func(ctx context.Context) (none struct{}, _ error) {
		lack := n.coverage().lack() // before the snapshot is taken, so that it holds for it
		latest, err := n.shown.rebuilt(ctx)
		if err != nil {
			return none, err
		}
		defer latest.Release()
		return none, latest.WriteSQLite(ctx, scratch, lack)
	})
	return err
}
