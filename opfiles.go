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
// Holdings that were read from JSON fail with [ErrBadRequest] until the caller has set their Key.
func (db *DB) Export(ctx context.Context, w io.Writer, except Holdings) error {
	return db.export(ctx, w, except, false)
}

func (db *DB) export(ctx context.Context, w io.Writer, except Holdings, isConfidential bool) error {
	if err := checkReader(except); err != nil {
		return err
	}
	return db.wrap(node.Export(ctx, db.node.Load(), w, except, isConfidential))
}

// checkReader refuses a partial export whose reader the owner has not named. Whoever hands over holdings can put any key in them, or none.
func checkReader(except Holdings) error {
	switch {
	case except.Key == nil && !except.ForAnyone && !except.IsZero():
		return errorf(ErrBadRequest, "holdings are not signed, so name the device that the file is for, by a key that you know to be that device's: "+
			"--for KEY, for=KEY in the URL, or Holdings.Key in Go. With --for anyone, the file has every group")
	case except.Key != nil && except.ClaimedKey != nil && *except.Key != *except.ClaimedKey:
		return errorf(ErrBadRequest, "the file is to be for the device %s, but the holdings say that they are those of %s", except.Key.Short(), except.ClaimedKey.Short())
	}
	return nil
}

// ExportConfidential is [DB.Export] for a file that may have confidential values, which Export refuses with [ErrForbidden].
// Whoever gets the file can read them, so encrypt it. A backup has all that this device holds, and a file for
// other holdings only those that their key may read.
func (db *DB) ExportConfidential(ctx context.Context, w io.Writer, except Holdings) error {
	return db.export(ctx, w, except, true)
}

// Withheld counts the confidential values that even [DB.ExportConfidential] leaves out of a file for these holdings, though their groups are in the file.
// Only this device's own log can show that the reader has a value's role. If the reader has gained one since, import a file from the reader first.
func (db *DB) Withheld(ctx context.Context, except Holdings) (int, error) {
	if err := checkReader(except); err != nil {
		return 0, err
	}
	count, err := node.Withheld(ctx, db.node.Load(), except)
	return count, db.wrap(err)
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
	report, err := withProgress(unchecked(ctx), progress, db.node.Load().Verify)
	return report, db.wrap(err)
}
