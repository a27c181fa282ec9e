package save

import (
	"errors"
	"io/fs"
	"log/slog"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// LoansFile has the engine's accounts of what peers have had stored for operations that were never
// judged. Without it each liar gets its quota once more, which is no reason to stop the replica.
const LoansFile = "loans"

// A loansLog writes LoansFile. Its first write replaces the file, and the others append.
type loansLog struct {
	folder disk.FS
	engine *engine.Engine
	logger *slog.Logger

	size    int64  // of what this run has saved
	unsaved []byte // what a write has failed to save
}

// write saves changes, after any that it has failed to save before.
func (l *loansLog) write(changes []byte) (err error) {
	l.unsaved = append(l.unsaved, changes...)
	switch {
	case len(l.unsaved) == 0:
	case l.size == 0:
		err = disk.WriteFile(l.folder, LoansFile, l.unsaved)
	default:
		err = l.appendUnsaved()
	}
	if err == nil {
		l.size += int64(len(l.unsaved))
		l.unsaved = nil
	}
	return err
}

func (l *loansLog) appendUnsaved() error {
	file, err := l.folder.Open(LoansFile)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(l.unsaved, l.size)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// restore hands the file to the engine. It also compacts the file, so that no save has to.
func (l *loansLog) restore() {
	saved, err := disk.ReadFile(l.folder, LoansFile)
	if err == nil {
		err = l.engine.RestoreLoans(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.logger.Warn("cannot read all of which peers have brought cancelled operations; some quotas may start afresh", "error", err)
	}
	if err := l.write(l.engine.TakeLoans()); err != nil {
		l.logger.Warn(cannotSaveLoans, "error", err)
	}
}

const cannotSaveLoans = "cannot save which peers have brought cancelled operations"

// save goes before a commit, so that the log never has a loan of which the file knows nothing.
// If it fails, the next commit tries again. The caller holds both locks, and aside lets go of the step's.
func (l *loansLog) save(aside func(func())) {
	wasFailing := l.unsaved != nil
	changes := l.engine.TakeLoans()
	if changes == nil && !wasFailing {
		return
	}
	var err error
	aside(func() { err = l.write(changes) })
	if err != nil && !wasFailing {
		l.logger.Warn(cannotSaveLoans, "error", err)
	}
}
