package node

import (
	"errors"
	"io/fs"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// loansFile has the engine's accounts of what peers have had stored for operations that were never
// judged. Without it each liar gets its quota once more, which is no reason to stop the replica.
const loansFile = "loans"

// A loansLog writes loansFile. Its first write replaces the file, and the others append.
type loansLog struct {
	size    int64  // of what this run has saved
	unsaved []byte // what a write has failed to save
}

// write saves changes, after any that it has failed to save before.
func (l *loansLog) write(folder disk.FS, changes []byte) (err error) {
	l.unsaved = append(l.unsaved, changes...)
	switch {
	case len(l.unsaved) == 0:
	case l.size == 0:
		err = disk.WriteFile(folder, loansFile, l.unsaved)
	default:
		err = l.appendUnsaved(folder)
	}
	if err == nil {
		l.size += int64(len(l.unsaved))
		l.unsaved = nil
	}
	return err
}

func (l *loansLog) appendUnsaved(folder disk.FS) error {
	file, err := folder.Open(loansFile)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(l.unsaved, l.size)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// restoreLoans also compacts the file, so that no save has to.
func (n *Node) restoreLoans() {
	saved, err := disk.ReadFile(n.folder, loansFile)
	if err == nil {
		err = n.engine.RestoreLoans(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read all of which peers have brought cancelled operations; some quotas may start afresh", "error", err)
	}
	if err := n.loans.write(n.folder, n.engine.TakeLoans()); err != nil {
		n.logger.Warn(cannotSaveLoans, "error", err)
	}
}

const cannotSaveLoans = "cannot save which peers have brought cancelled operations"

// saveLoans goes before a commit, so that the log never has a loan of which the file knows nothing.
// If it fails, the next commit tries again. The caller holds both locks.
func (n *Node) saveLoans() {
	wasFailing := n.loans.unsaved != nil
	changes := n.engine.TakeLoans()
	if changes == nil && !wasFailing {
		return
	}
	var err error
	n.waitAside(func() { err = n.loans.write(n.folder, changes) })
	if err != nil && !wasFailing {
		n.logger.Warn(cannotSaveLoans, "error", err)
	}
}
