package tidewatch

import (
	"context"
	"io"
	"sync"

	"tidewatch.example/tidewatch/internal/node"
)

// withProgress runs a job on a goroutine, and passes its reports to progress, which may be nil.
// The job holds the node's files, so it never waits for progress: a report that finds no room is dropped.
func withProgress[Report any](ctx context.Context, progress func(Progress), job func(context.Context, func(Progress)) (Report, error)) (report Report, err error) {
	if progress == nil {
		return job(ctx, func(Progress) {})
	}
	reports := make(chan Progress, 1)
	var worker sync.WaitGroup
	defer worker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // This ends the job if progress panics.
	worker.Go(func() {
		defer close(reports)
		report, err = job(ctx, func(p Progress) {
			select {
			case reports <- p:
			default:
			}
		})
	})
	for p := range reports {
		progress(Progress(p))
	}
	return report, err
}

// Holdings sums up what this replica has, for another's Export.
func (db *DB) Holdings() (Holdings, error) {
	h, err := db.node.Load().Holdings()
	return h, db.wrap(err)
}

// Export writes as a file the operations that a replica with these holdings
// lacks, which for the zero Holdings is all of them. It may add some that the replica has.
// An export of all fails with [ErrCatchingUp] while a damaged log lacks some that it had.
func (db *DB) Export(ctx context.Context, w io.Writer, except Holdings) error {
	return db.wrap(db.node.Load().Export(ctx, w, except))
}

// ExportConfidential is [DB.Export] for a file that may have confidential values, which Export refuses with [ErrForbidden].
// Whoever gets the file can read them, so encrypt it. A backup has all that this device holds, and a file for
// other holdings only those that their key may read.
func (db *DB) ExportConfidential(ctx context.Context, w io.Writer, except Holdings) error {
	return db.wrap(node.Export(ctx, db.node.Load(), w, except, true))
}

// Import saves the operations in an exported file, checking each like anything
// from a peer. Size is the file's length, or 0 if unknown. Progress may be nil.
// The report holds even with an error: what was saved stays saved.
func (db *DB) Import(ctx context.Context, r io.Reader, size int64, progress func(Progress)) (ImportReport, error) {
	report, err := withProgress(ctx, progress, func(ctx context.Context, tell func(Progress)) (ImportReport, error) {
		return db.node.Load().Import(ctx, r, size, tell)
	})
	return report, db.wrap(err)
}

// Verify checks every signature, hash and rule in the history again, and
// recomputes the state hash from nothing. Progress may be nil.
func (db *DB) Verify(ctx context.Context, progress func(Progress)) (VerifyReport, error) {
	report, err := withProgress(ctx, progress, db.node.Load().Verify)
	return report, db.wrap(err)
}
