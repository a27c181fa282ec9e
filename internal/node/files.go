package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transfer"
	"tidewatch.example/tidewatch/internal/values"
)

// Holdings sums up what this replica has.
func (n *Node) Holdings() (apitype.Holdings, error) {
	return call(context.Background(), n, func(ctx context.Context) (apitype.Holdings, error) {
		holdings, err := locked(n, n.replica.Holdings)
		if err == nil {
			err = n.values.addMissing(ctx, &holdings)
		}
		return holdings, err
	})
}

// errNoBackup keeps what is left of a log from replacing the backup that could mend it.
var errNoBackup = fmt.Errorf("%w: this would be no whole backup, so keep the last one; %w", ErrCatchingUp, errDamaged)

// errNoBackupOfCopy does the same for a restored folder that is still waiting for what it wrote later.
var errNoBackupOfCopy = fmt.Errorf("this would be no whole backup, so keep the last one, and import it if it is newer than this folder; %w", errCopied)

// errNoBackupOfPart does the same for a folder that began empty, and has yet to be filled.
var errNoBackupOfPart = fmt.Errorf("%w: this would be no whole backup, so keep the last one; the folder has only a part of the database, "+
	"so sync it first, or start it with --accept-old-disk", ErrCatchingUp)

// ErrGuest refuses what only the device's owner may have: see value.AsGuest.
var ErrGuest = fmt.Errorf("%w: the read-only token gets no confidential value, and no export of a device that holds a group which it does not show; "+
	"use the token in the replica's api-token file", schema.ErrForbidden)

// Export writes the operations that a replica with these holdings lacks. With no holdings
// that is a backup, which it refuses while operations that were cut from the log are missing,
// and while a restored or half-filled folder waits for its peers.
func (n *Node) Export(ctx context.Context, w io.Writer, except apitype.Holdings) error {
	return Export(ctx, n, w, except, false)
}

// Export is Node.Export for an owner who may have asked for confidential values.
func Export(ctx context.Context, n *Node, w io.Writer, except apitype.Holdings, isConfidential bool) error {
	// A write to w may never return, and so must not be made while the node's files are held.
	from, to := io.Pipe()
	var exporter sync.WaitGroup
	defer exporter.Wait()
	defer from.Close()
	exporter.Go(func() {
		to.CloseWithError(n.do(ctx, func(ctx context.Context) error {
			interrupt := func() { to.CloseWithError(cmp.Or(context.Cause(n.life), ctx.Err())) }
			defer context.AfterFunc(ctx, interrupt)()
			return n.export(ctx, to, except, isConfidential)
		}))
	})
	_, err := io.Copy(w, from)
	return err
}

func (n *Node) export(ctx context.Context, w io.Writer, except apitype.Holdings, isConfidential bool) error {
	if err := n.prepare(ctx, nil, true); err != nil {
		return err
	}
	export, err := locked(n, func() (*replica.Export, error) {
		if except.IsZero() {
			if err := n.catchUp.checkBackup(); err != nil {
				return nil, err
			}
		}
		export, err := n.replica.PlanExport(except)
		if err != nil {
			return nil, err
		}
		if value.IsGuest(ctx) && (isConfidential || export.HasAnyBeyond(n.replica.Ledger.View().Following)) {
			return nil, ErrGuest
		}
		export.Statement = n.floor.state(export.Gives).WithoutWasFilled()
		disclaimLed(export.Statement, n.engine.Leads())
		return export, nil
	})
	if err != nil {
		return err
	}
	return n.values.export(ctx, w, export, except, isConfidential)
}

// Import saves the operations in an export file, whose size may be 0 if unknown.
// It works while catching up.
func (n *Node) Import(ctx context.Context, r io.Reader, size int64, progress func(apitype.Progress)) (apitype.ImportReport, error) {
	ctx = receipt.WithoutCheck(ctx) // The file may bring what the token names.
	// A read from r may never return, and so is waited for only after the node's files are let go.
	ops := transfer.ReadOps(r, opfile.NewReader)
	defer ops.Close()
	report, err := importOps(ctx, n, ops, size, progress)
	if err != nil {
		return report, err
	}
	err = n.values.importAll(ctx, ops, &report)
	return report, err
}

func importOps(ctx context.Context, n *Node, ops *transfer.OpReader, size int64, progress func(apitype.Progress)) (apitype.ImportReport, error) {
	return call(ctx, n, func(ctx context.Context) (apitype.ImportReport, error) {
		im := n.replica.NewImporter()
		im.MayBeBackup = true
		file := &importedFile{node: n, partitions: map[string]bool{}}
		err := ops.Import(ctx, n.db, size, replica.NewMeter(time.Now, progress), func(c transfer.Chunk) error {
			file.takeIn(c)
			return n.importChunk(ctx, im, c)
		})
		report := im.Finish()
		_ = raiseRules(n)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.catchUp.imports -= oneIf(file.floor != nil)
		if err == nil && report.Refused == 0 {
			file.end(report)
		}
		report.Warning = file.warning()
		n.catchUp.seeker.wake()
		n.peers.changed = true
		n.reviewPeers(time.Now()) // the file may have brought the database, and made the replica ready
		n.inbox.Wake()
		return report, err
	})
}

func (n *Node) importChunk(ctx context.Context, im *replica.Importer, c transfer.Chunk) error {
	take := n.saver.Append
	if c.Err != nil {
		take = n.save // the last batch is shown before the answer
	}
	var costly *change
	im.Postpone = func(v ledger.Valid) bool {
		costly = n.forecaster.ofImported(v)
		return costly != nil
	}
	save := func(stage func() error) error {
		err := take(func(time.Time) error {
			mayNeed := func(o *op.Op) bool { return im.MayNeed(c.Checked, o) }
			if err := n.history.StageAllNeeded(mayNeed); err != nil { // the file may have the same operations
				return err
			}
			return stage()
		})
		if err == nil {
			im.Saved()
		}
		return err
	}
	err := save(func() error { return im.Stage(c.Checked) })
	for err == nil && im.Postponed() {
		err = n.speculator.speculateLocally(ctx, costly, func() error { return save(im.Resume) })
	}
	return err
}

// Verify checks the whole history again. If it finds damage, the node stops to
// be repaired.
func (n *Node) Verify(ctx context.Context, progress func(apitype.Progress)) (apitype.VerifyReport, error) {
	return call(ctx, n, func(ctx context.Context) (report apitype.VerifyReport, err error) {
		if err := n.prepare(ctx, nil, true); err != nil {
			return report, err
		}
		if !n.verifying.TryLock() {
			return report, fmt.Errorf("%w: the history is already being verified", ErrOverloaded)
		}
		defer n.verifying.Unlock()
		if err := disk.RemoveDir(n.scratch); err != nil { // what a crash left
			return report, err
		}
		defer disk.RemoveDir(n.scratch)
		scratch, err := disk.Dir(n.scratch)
		if err != nil {
			return report, err
		}
		latest, err := n.shown.rebuilt(ctx)
		if err != nil {
			return report, err
		}
		defer latest.Release()
		report, err = latest.Verify(ctx, crypt.Like(n.folder, scratch), replica.NewMeter(time.Now, progress))
		if replica.IsDamage(err) {
			n.fail(err)
			err = nil
		}
		if s := n.readiness.get(); s.damaged || s.lacksOwn && s.strandedOwn > 0 {
			report.OK, report.Problems = false, append(report.Problems, errDamaged.Error())
		}
		if err != nil || !report.OK {
			return report, err
		}
		err = n.values.use(func(keeper *values.Keeper) (err error) {
			var problems []string
			report.Values, problems, err = keeper.Verify(ctx)
			report.OK, report.Problems = len(problems) == 0, append(report.Problems, problems...)
			return err
		})
		return report, err
	})
}
