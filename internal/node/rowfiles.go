package node

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Trial calls try with a private copy of the tables as they are now, on which writes are judged and never saved.
func (n *Node) Trial(ctx context.Context, try func(context.Context, *replica.Trial) error) error {
	_, err := reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) (none struct{}, _ error) {
		trial, err := s.NewTrial(ctx, func(rows op.Rows) error {
			_, err := locked(n, func() (struct{}, error) { return none, n.replica.TryRows(time.Now(), rows) })
			return err
		})
		if err != nil {
			return none, err
		}
		defer trial.Close()
		return none, try(ctx, trial)
	})
	return err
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
