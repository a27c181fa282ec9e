package node

import (
	"errors"
	"io/fs"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// loansFile has the engine's accounts of what peers have had stored for operations that were never
// judged. Without it each liar gets its quota once more, which is no reason to stop the replica.
const loansFile = "loans"

func (n *Node) restoreLoans() {
	saved, err := disk.ReadFile(n.folder, loansFile)
	if err == nil {
		err = n.engine.RestoreLoans(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read which peers have brought cancelled operations; their quotas start afresh", "error", err)
	}
}

// saveLoans goes before a commit, so that the log never has a loan of which the file knows nothing.
// If it fails, the next commit tries again. The caller holds both locks.
func (n *Node) saveLoans() {
	wasFailing := n.unsavedLoans != nil
	if loans := n.engine.TakeLoans(); loans != nil {
		n.unsavedLoans = loans
	}
	if n.unsavedLoans == nil {
		return
	}
	var err error
	n.waitAside(func() { err = disk.WriteFile(n.folder, loansFile, n.unsavedLoans) })
	if err == nil {
		n.unsavedLoans = nil
	} else if !wasFailing {
		n.logger.Warn("cannot save which peers have brought cancelled operations", "error", err)
	}
}
