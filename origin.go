package tidewatch

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// This file has when a folder is marked as being in use here. Package local says how a mark tells a copy from the original.

// detectCopy reports whether a folder has been copied or restored. The caller holds its lock, and has not opened its log.
func detectCopy(dir string, folder disk.FS, key Key) bool {
	local.NoteRestore(dir)
	if !local.IsCopy(dir) {
		return false
	}
	// A copy from before the folder was first opened has only a key, which the original may have used since.
	hasLog, err := disk.Exists(folder, "ops.log")
	if err == nil && !hasLog && replica.IsNewKey(folder, key) && replica.ForgetMadeKey(folder) == nil {
		local.MarkOrigin(dir)
		return false
	}
	return true
}

// markGap is the pause between two looks at whether a copy may be marked.
const markGap = 100 * time.Millisecond

// keepMarked marks the folder as in use here, though a copy only once it has no more need of that sign.
// It marks the folder again when ctx ends, so that a copy which was made meanwhile is known for one.
func (db *DB) keepMarked(ctx context.Context, isOffline bool) {
	for db.isUnmarkedCopy.Load() {
		select {
		case <-ctx.Done():
		case <-time.After(markGap):
		}
		if mayMark(db.node.Load(), isOffline, db.hasWritten.Load()) {
			local.MarkOrigin(db.dir)
			db.isUnmarkedCopy.Store(false)
		} else if ctx.Err() != nil {
			return
		}
	}
	<-ctx.Done()
	local.MarkOrigin(db.dir)
}

// mayMark reports whether a copy has saved what follows from being one. A copy whose log shows no other member has no
// floor to warn for it, so a command leaves the sign until the folder has gone on by itself.
func mayMark(n *node.Node, isOffline, hasWritten bool) bool {
	return n.SaveCopied() == nil && (!isOffline || hasWritten || n.IsPartlyRestored())
}

// IsCopy reports whether the folder has been copied or restored, and has yet to make up for that.
func (db *DB) IsCopy() bool { return db.isUnmarkedCopy.Load() }
