package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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

// errNoBackup keeps what is left of a log from replacing the backup that could mend it.
var errNoBackup = fmt.Errorf("%w: this would be no whole backup, so keep the last one; %w", ErrCatchingUp, errDamaged)

// errNoBackupOfCopy does the same for a restored folder that is still waiting for what it wrote later.
var errNoBackupOfCopy = fmt.Errorf("this would be no whole backup, so keep the last one, and import it if it is newer than this folder; %w", errCopied)

// errNoBackupOfPart does the same for a folder that began empty, and has yet to be filled.
var errNoBackupOfPart = fmt.Errorf("%w: this would be no whole backup, so keep the last one; the folder has only a part of the database, "+
	"so sync it first, or start it with --accept-old-disk", ErrCatchingUp)

// Export writes the operations that a replica with these holdings lacks. With no holdings
// that is a backup, which it refuses while operations that were cut from the log are missing,
// and while a restored or half-filled folder waits for its peers.
func (n *Node) Export(ctx context.Context, w io.Writer, except replica.Holdings) error {
	// A write to w may never return, and so must not be made while the node's files are held.
	from, to := io.Pipe()
	var exporter sync.WaitGroup
	defer exporter.Wait()
	defer from.Close()
	exporter.Go(func() {
		to.CloseWithError(n.do(ctx, func(ctx context.Context) error {
			defer context.AfterFunc(ctx, func() { to.CloseWithError(n.interruption(ctx)) })()
			return n.export(ctx, to, except)
		}))
	})
	_, err := io.Copy(w, from)
	return err
}

// interruption says why the context of a call has ended.
func (n *Node) interruption(ctx context.Context) error {
	return cmp.Or(context.Cause(n.life), ctx.Err())
}

func (n *Node) export(ctx context.Context, w io.Writer, except replica.Holdings) error {
	if err := n.prepare(ctx, nil, true); err != nil {
		return err
	}
	if except.IsZero() && n.readiness.get().isCut() {
		return errNoBackup
	}
	if except.IsZero() && errors.Is(n.CatchingUp(), errCopied) {
		return errNoBackupOfCopy
	}
	isHalfFilled := n.isHalfFilled()
	if except.IsZero() && isHalfFilled {
		return errNoBackupOfPart
	}
	export, err := locked(n, func() (*replica.Export, error) {
		export, err := n.replica.PlanExport(except)
		if err != nil {
			return nil, err
		}
		n.noteParts(export, isHalfFilled)
		if except.IsZero() {
			export.Notes.BackupOf = string(n.key[:])
		} else if except.Key != nil {
			export.Notes.MadeFor = string(except.Key[:])
		}
		return export, nil
	})
	if err != nil {
		return err
	}
	return export.Write(ctx, w)
}

// Import saves the operations in an export file, whose size may be 0 if unknown.
// It works while catching up.
func (n *Node) Import(ctx context.Context, r io.Reader, size int64, progress func(replica.Progress)) (replica.ImportReport, error) {
	// A read from r may never return, and so is waited for only after the node's files are let go.
	chunks, stop := readChunks(r, opfile.NewReader)
	defer stop()
	return call(ctx, n, func(ctx context.Context) (replica.ImportReport, error) {
		im := n.replica.NewImporter()
		im.MayBeBackup = true
		file := newImportedFile()
		file.knownBefore = n.following.Load().groups
		start, err := locked(n, func() (importStart, error) {
			file.unnamed = n.headsOfProvisionalParts()
			file.unfetchedBefore, _ = n.groupsUnfetched()
			return n.importStart()
		})
		if err != nil {
			return replica.ImportReport{}, err
		}
		err = n.importFile(ctx, im, chunks, size, replica.NewMeter(time.Now, progress), file)
		report, _ := im.Finish()
		n.mu.Lock()
		defer n.mu.Unlock()
		before := n.peers.restoreState()
		if err == nil {
			others := int(n.history.Len()) - report.Imported // the operations that the file has not brought
			isRest := start.digest != "" && file.notes.RestOf == start.digest && others == start.ops
			isWhole := file.founds && report.Known >= others
			file.covers = report.Refused == 0 && (isRest || isWhole)
			file.isFirst = report.Refused == 0 && file.founds && start.ops == 0
			file.isTaken = report.Refused == 0
			n.noteImported(file)
		}
		n.saveIfChanged(before)
		n.reviewPeers(time.Now()) // the file may have brought the database, and made the replica ready
		return report, err
	})
}

// An importStart is what a half-filled folder held when an import began. It is zero for any other folder.
type importStart struct {
	digest string // of its holdings
	ops    int
}

func (n *Node) importStart() (importStart, error) {
	if !n.peers.filling {
		return importStart{}, nil
	}
	holdings, err := n.replica.Holdings()
	return importStart{holdings.Digest(), int(n.history.Len())}, err
}

// An importedFile sums up what an import has read.
type importedFile struct {
	founds      bool     // it has the genesis
	covers      bool     // its writer had all that the log has, and the log now has all that its writer could give
	isFirst     bool     // it has the genesis, none of it was refused, and it began in no half-filled folder
	knownBefore []string // the groups that were followed when the import began
	partitions  map[string]bool
	opens       map[string]bool // the scopes of its grants in the root
	notes       opfile.Notes

	isTaken         bool     // none of it was refused
	unfetchedBefore []string // the groups that were unfetched when the import began
	// unnamed has the heads that each provisional part had when the import began, but for those that the file has or names as parents.
	unnamed map[string]map[op.ID]bool
}

func newImportedFile() *importedFile {
	return &importedFile{partitions: map[string]bool{}, opens: map[string]bool{}}
}

func (f *importedFile) has(partition string) bool { return f.partitions[partition] }

// coversPart reports whether the file's writer had all that the log had of a provisional part.
func (f *importedFile) coversPart(group string) bool {
	heads, wasPart := f.unnamed[group]
	return f.isTaken && wasPart && len(heads) == 0
}

// A chunk is a batch of a file, and what ended the file if anything did.
type chunk struct {
	replica.Checked
	db     op.ID // as the file's header says
	offset int64
	notes  opfile.Notes // those of the end mark, in the last chunk
	err    error
}

// readChunks reads an export file on a goroutine, for which stop waits. The first chunk is the header alone.
func readChunks(r io.Reader, newReader func(io.Reader) *opfile.Reader) (_ <-chan chunk, stop func()) {
	chunks, stopped := make(chan chunk, 1), make(chan struct{})
	var reader sync.WaitGroup
	reader.Go(func() {
		counted := &countingReader{Reader: r}
		file := newReader(counted)
		var verifier op.Verifier
		var c chunk
		c.db, c.err = file.DB()
		for {
			select {
			case chunks <- c:
			case <-stopped:
				return
			}
			if c.err != nil {
				return
			}
			c.Checked, c.err = replica.ReadChecked(file, &verifier)
			c.offset, c.notes = counted.n, file.Notes()
		}
	})
	return chunks, func() {
		close(stopped)
		reader.Wait()
	}
}

func nextChunk(ctx context.Context, chunks <-chan chunk) (chunk, error) {
	select {
	case c := <-chunks:
		return c, ctx.Err()
	case <-ctx.Done():
		return chunk{}, ctx.Err()
	}
}

// importFile keeps several batches in flight: one is read, one is verified, one is
// judged and saved, and the rest are shown.
func (n *Node) importFile(ctx context.Context, im *replica.Importer, chunks <-chan chunk, size int64, meter *replica.Meter, file *importedFile) error {
	header, err := nextChunk(ctx, chunks)
	if err := cmp.Or(err, header.err, n.checkDB(header.db)); err != nil {
		return err
	}
	for ops := int64(0); ; {
		c, err := nextChunk(ctx, chunks)
		if err != nil {
			return err
		}
		c.Wait()
		founded := c.Founds()
		foundsAnother := c.db != (op.ID{}) && founded != (op.ID{}) && founded != c.db
		if foundsAnother && n.db() == (op.ID{}) {
			return fmt.Errorf("%w: the file says that it is of the database %s, and founds %s", op.ErrMalformed, c.db, founded)
		}
		if err := n.noteRestore(c.SignedBy(n.key), c.notes.BackupOf == string(n.key[:])); err != nil {
			return err
		}
		if founded != (op.ID{}) {
			file.founds = true
			if err := n.beginFilling(true); err != nil {
				return err
			}
		}
		c.AddPartitions(file.partitions)
		c.AddOpened(file.opens)
		c.RemoveNamed(file.unnamed)
		if err := n.importChunk(ctx, im, c); err != nil {
			return err
		}
		ops += int64(c.Len())
		meter.Mark(ops, c.offset, size)
		if errors.Is(c.err, io.EOF) {
			file.notes = c.notes
			return nil
		} else if c.err != nil {
			return fmt.Errorf("after %d operations: %w", ops, c.err)
		}
	}
}

// noteRestore takes in the device's own operations that a file is about to bring. If the log lacks one, the
// folder is being restored from a backup, which may be old. So is an empty one whose key may have been used before,
// since the file may be older than its first write, and one that is being filled from the device's own backup.
// A log that was cut has its own account of what it lacks.
func (n *Node) noteRestore(own []op.ID, isOwnBackup bool) error {
	n.mu.Lock()
	w := &n.peers
	isLacking := func(id op.ID) bool { return n.history.Find(id) == 0 }
	isEmpty := n.history.Len() == 0
	mayHaveWritten := !n.hasUnusedKey() || len(n.config.enrolments) > 0
	hasLostAll := isEmpty && mayHaveWritten || isOwnBackup && (isEmpty || w.awaitsImport())
	isNews := !w.isWhollyRestored() && !n.readiness.get().isCut() && (hasLostAll || slices.ContainsFunc(own, isLacking))
	if isNews {
		w.restored, w.vouched = true, nil
		n.readiness.update(func(s *readyState) { s.copied = s.copied || !s.waited })
	}
	n.mu.Unlock()
	if !isNews {
		return nil
	}
	return n.savePeers(true)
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

// checkDB refuses a file that says it is of another database.
func (n *Node) checkDB(db op.ID) error {
	if own := n.db(); db != own && db != (op.ID{}) && own != (op.ID{}) {
		return fmt.Errorf("%w: the file is of the database %s, and this is %s", replica.ErrBadRequest, db, own)
	}
	return nil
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
		if s := n.readiness.get(); s.damaged || s.strandedOwn > 0 {
			report.OK, report.Problems = false, append(report.Problems, errDamaged.Error())
		}
		return report, err
	})
}
