package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Holdings sums up what this replica has.
func (n *Node) Holdings() (replica.Holdings, error) {
	return call(context.Background(), n, func(context.Context) (replica.Holdings, error) { return locked(n, n.replica.Holdings) })
}

// Export writes the operations that a replica with these holdings lacks.
func (n *Node) Export(ctx context.Context, w io.Writer, except replica.Holdings) error {
	return n.do(ctx, func(ctx context.Context) error {
		if err := n.prepare(ctx, nil, true); err != nil {
			return err
		}
		export, err := locked(n, func() (*replica.Export, error) { return n.replica.PlanExport(except) })
		if err != nil {
			return err
		}
		return export.Write(ctx, w)
	})
}

// Import saves the operations in an export file, whose size may be 0 if unknown.
// It works while catching up.
func (n *Node) Import(ctx context.Context, r io.Reader, size int64, progress func(replica.Progress)) (replica.ImportReport, error) {
	return call(ctx, n, func(ctx context.Context) (replica.ImportReport, error) {
		im := n.replica.NewImporter()
		err := n.importFile(ctx, im, r, size, replica.NewMeter(time.Now, progress))
		report, _ := im.Finish()
		n.mu.Lock()
		defer n.mu.Unlock()
		n.reviewPeers(time.Now()) // the file may have brought the database, and made the replica ready
		return report, err
	})
}

// A chunk is a batch of a file, and what ended the file if anything did.
type chunk struct {
	replica.Checked
	offset int64
	err    error
}

// importFile keeps several batches in flight: one is read, one is verified, one is
// judged and saved, and the rest are shown.
func (n *Node) importFile(ctx context.Context, im *replica.Importer, r io.Reader, size int64, meter *replica.Meter) error {
	counted := &countingReader{Reader: r}
	file := opfile.NewReader(counted)
	db, err := n.checkDB(file)
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan chunk, 1)
	reader.Go(func() {
		defer close(chunks)
		var verifier op.Verifier
		for c := (chunk{}); c.err == nil && ctx.Err() == nil; {
			c.Checked, c.err = replica.ReadChecked(file, &verifier)
			c.offset = counted.n
			select {
			case chunks <- c:
			case <-ctx.Done():
			}
		}
	})

	var ops int64
	for c := range chunks {
		c.Wait()
		founded := c.Founds()
		foundsAnother := db != (op.ID{}) && founded != (op.ID{}) && founded != db
		if foundsAnother && n.db() == (op.ID{}) {
			return fmt.Errorf("%w: the file says that it is of the database %s, and founds %s", op.ErrMalformed, db, founded)
		}
		if err := n.importChunk(ctx, im, c); err != nil {
			return err
		}
		ops += int64(c.Len())
		meter.Mark(ops, c.offset, size)
		if errors.Is(c.err, io.EOF) {
			return nil
		} else if c.err != nil {
			return fmt.Errorf("after %d operations: %w", ops, c.err)
		}
	}
	return ctx.Err()
}

func (n *Node) importChunk(ctx context.Context, im *replica.Importer, c chunk) error {
	take := n.appendWith
	if c.err != nil {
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
		err = n.speculateLocally(ctx, costly, func() error { return save(im.Resume) })
	}
	return err
}

// checkDB returns the database that the file says it is of, unless this is another.
func (n *Node) checkDB(file *opfile.Reader) (op.ID, error) {
	db, err := file.DB()
	own := n.db()
	isAnothers := db != own && db != (op.ID{}) && own != (op.ID{})
	if err == nil && isAnothers {
		err = fmt.Errorf("%w: the file is of the database %s, and this is %s", replica.ErrBadRequest, db, own)
	}
	return db, err
}

type countingReader struct {
	io.Reader
	n int64
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.n += int64(n)
	return n, err
}

// Verify checks the whole history again. If it finds damage, the node stops to
// be repaired.
func (n *Node) Verify(ctx context.Context, progress func(replica.Progress)) (replica.VerifyReport, error) {
	return call(ctx, n, func(ctx context.Context) (report replica.VerifyReport, err error) {
		if err := n.prepare(ctx, nil, true); err != nil {
			return report, err
		}
		if !n.verifying.TryLock() {
			return report, fmt.Errorf("%w: the history is already being verified", ErrOverloaded)
		}
		defer n.verifying.Unlock()
		if err := os.RemoveAll(n.scratch); err != nil { // what a crash left
			return report, err
		}
		defer os.RemoveAll(n.scratch)
		scratch, err := disk.Dir(n.scratch)
		if err != nil {
			return report, err
		}
		latest := n.shown.current()
		defer latest.Release()
		report, err = latest.Verify(ctx, scratch, replica.NewMeter(time.Now, progress))
		if report.Damage != nil {
			n.fail(report.Damage)
		}
		if n.readiness.get().damaged {
			report.OK, report.Problems = false, append(report.Problems, errDamaged.Error())
		}
		return report, err
	})
}
