package tidewatch

import (
	"context"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/internal/coverage"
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

// syncKeys makes the files that hold a folder's keys durable. The owner may have put one back by hand, which leaves no sign of a
// restore. A failure does not stop the start, since the files have nearly always been on the disk for long.
func syncKeys(dir string) {
	for _, name := range []string{"key", "encryption", "encryption.copy"} {
		_ = disk.SyncGivenFile(filepath.Join(dir, name))
	}
}

// A pulse is the node's [node.Pulse] in the folder of that name.
type pulse string

func (dir pulse) Note(p coverage.Progress) { local.Pulse(string(dir), p.Generation, p.Saved) }

func (dir pulse) Last() (p coverage.Progress) {
	p.Generation, p.Saved = local.Pulsed(string(dir))
	return p
}

// markAfterStart marks a folder that is no copy as in use here.
func (db *DB) markAfterStart(n *node.Node) {
	if node.BeganAsCopy(n) {
		db.isUnmarkedCopy.Store(true)
	} else {
		local.MarkOrigin(db.dir)
	}
	if local.IsStamped(db.dir) {
		node.NoteStamped(n)
	}
}

// markGap is the pause between two looks at whether a copy may be marked.
const markGap = 100 * time.Millisecond

// keepMarked marks the folder as in use here, though a copy only once it has no more need of that sign.
// It marks the folder again when ctx ends, so that a copy which was made meanwhile is known for one.
func (db *DB) keepMarked(ctx context.Context) {
	for db.isUnmarkedCopy.Load() {
		select {
		case <-ctx.Done():
		case <-time.After(markGap):
		}
		if db.node.Load().SaveCopied() == nil {
			local.MarkOrigin(db.dir)
			db.isUnmarkedCopy.Store(false)
		} else if ctx.Err() != nil {
			return
		}
	}
	<-ctx.Done()
	local.MarkOrigin(db.dir)
}

// IsCopy reports whether the folder has been copied or restored, and has yet to make up for that.
func (db *DB) IsCopy() bool { return db.isUnmarkedCopy.Load() }

// AcceptOldDisk is a person's word that the folder is the latest there is, or that the peers for which it waits are gone for good.
// The replica then answers, and a write may fork this device's key. What is known to be missing stays missing.
func (db *DB) AcceptOldDisk(ctx context.Context) error {
	return db.wrap(node.GoOn(ctx, db.node.Load(), coverage.Accepts))
}

// GiveUpLostWork is a person's word that the operations which the folder is known or said to lack are gone for good. See [Options.GiveUpLostWork].
func (db *DB) GiveUpLostWork(ctx context.Context) error {
	return db.wrap(node.GoOn(ctx, db.node.Load(), coverage.GivesUp))
}
