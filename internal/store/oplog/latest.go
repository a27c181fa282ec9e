package oplog

import (
	"errors"
	"io/fs"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// latestFile has the length of the log, and names the last saved operation of each of the device's own chains.
// A Sync that has decayed can look just like one that a crash has torn, and its receipt may have decayed
// with it. The index lags behind the log, and so would not name the very writes that are likeliest to exist
// nowhere else. This file shows that they were saved, and which operations have to come back.
//
// It sorts before the log, as the index does, so that a copy of a running folder has no later one.
const latestFile = "ops.latest"

// tipBytes divides a sector, so that a power cut leaves each tip either old or new.
const tipBytes = 64

// An ownTip is the last saved operation of one of the device's own chains.
type ownTip struct {
	chain Author
	pos   Pos
	id    op.ID
}

// wholeLog stands for the chain of the tip that has only the length of the log, and no id.
const wholeLog = ^Author(0)

func (t ownTip) encode() []byte {
	b := make([]byte, tipBytes-4, tipBytes)
	le.PutUint32(b, uint32(t.chain))
	le.PutUint64(b[4:], uint64(t.pos))
	copy(b[12:], t.id[:])
	return appendChecksum(b, 0, 0)
}

// readOwnTips returns the sound tips in latestFile, by slot. It reports false if the file cannot be read.
func readOwnTips(folder disk.FS) (tips []ownTip, ok bool) {
	for range sectorTries {
		contents, err := disk.ReadFile(folder, latestFile)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		for slot := range slices.Chunk(contents, tipBytes) {
			b, isSound := checked(slot, 0)
			if isSound && len(slot) == tipBytes {
				tips = append(tips, ownTip{Author(le.Uint32(b)), Pos(le.Uint64(b[4:])), op.ID(b[12:])})
			}
		}
		return tips, true
	}
	return nil, false
}

// A tipBook keeps latestFile. A tip is written after the fsync of its operation, and is fsynced before that counts as saved.
type tipBook struct {
	folder disk.FS
	file   disk.File // nil until the first write

	staged    []ownTip       // the device's operations that are not saved yet
	tips      []ownTip       // by slot in the file
	slots     map[Author]int // by chain
	unwritten []int          // the slots that the file may not have
}

// note takes in a saved operation, unless its chain has a later one.
func (b *tipBook) note(t ownTip) {
	slot, known := b.slots[t.chain]
	if known && b.tips[slot].pos >= t.pos {
		return
	}
	if !known {
		slot = len(b.tips)
		b.slots[t.chain] = slot
		b.tips = append(b.tips, t)
	}
	b.tips[slot] = t
	if !slices.Contains(b.unwritten, slot) {
		b.unwritten = append(b.unwritten, slot)
	}
}

// commit takes the staged operations as saved, in a log of that length.
func (b *tipBook) commit(length Pos) {
	b.note(ownTip{chain: wholeLog, pos: length})
	for _, t := range b.staged {
		b.note(t)
	}
	b.staged = b.staged[:0]
}

// save brings the file up to date, durably. A failed fsync may have dropped any write, so the next call makes them all again.
func (b *tipBook) save() error {
	if len(b.unwritten) == 0 {
		return nil
	}
	if err := b.open(); err != nil {
		return err
	}
	for _, slot := range b.unwritten {
		if _, err := b.file.WriteAt(b.tips[slot].encode(), int64(slot)*tipBytes); err != nil {
			return err
		}
	}
	if err := b.file.Sync(); err != nil {
		return err
	}
	b.unwritten = b.unwritten[:0]
	return nil
}

func (b *tipBook) open() error {
	if b.file != nil {
		return nil
	}
	file, err := b.folder.Open(latestFile)
	if err != nil {
		return err
	}
	if err := b.folder.Sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	b.file = file
	return nil
}

func (b *tipBook) close() {
	if b.file != nil {
		b.file.Close() // The file is only a cache, so a failure loses no operation.
	}
}

// SyncOwnTips makes sure that the loss of any of the device's saved operations would be noticed,
// even if a Sync has failed to record them. It may not run beside a Flush.
func (l *Log) SyncOwnTips() error {
	if l.doubtful != 0 || l.uncut != nil {
		return nil
	}
	return l.ownTips.save()
}

// lostTip returns the id of the device's own tip at a position beyond the cut, or zero.
func (r *recovery) lostTip(p Pos) op.ID {
	for _, t := range r.oldTips {
		if t.pos == p && t.chain != wholeLog {
			return t.id
		}
	}
	return op.ID{}
}

// settleOwnTips keeps the tips that the replay has not seen, and removes a file that may name what is being cut.
func (r *recovery) settleOwnTips() error {
	isCut := func(t ownTip) bool { return t.pos > r.saved }
	replayed := r.ownTips.tips
	r.ownTips = tipBook{folder: r.fs, slots: map[Author]int{}}
	r.ownTips.commit(r.saved)
	for _, t := range r.oldTips {
		if r.resumed && !isCut(t) {
			r.ownTips.note(t)
		}
	}
	for _, t := range replayed {
		r.ownTips.note(t)
	}
	if !r.hasReadTips || slices.ContainsFunc(r.oldTips, isCut) {
		return r.fs.Remove(latestFile)
	}
	return nil
}
