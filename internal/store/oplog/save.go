package oplog

import (
	"cmp"
	"fmt"
	"slices"
)

// Sync saves the staged operations, as received at nowMs. If it fails they are
// rolled back, and unless Err is set the log can be used again. (If the disk
// refuses the rollback too, a crash before the next Sync may bring them back.)
func (l *Log) Sync(nowMs int64) error {
	f := l.Seal(nowMs)
	f.Save()
	return l.Finish(f)
}

// A Flush is a Sync in three parts, so that the log's owner need not hold its lock
// while the disk works. From Seal until Finish the log may be read as usual, and
// nothing may be appended, rolled back or closed.
type Flush struct {
	log        *Log
	frames     []byte  // the staged frames, which belong at log.end
	last       frameID // the last of those
	times      []byte  // the staged operations' records for timesFile
	checkpoint bool    // a checkpoint is due once the frames are saved
	err        error
}

// Seal begins to save the staged operations, as received at nowMs. It uses no file.
func (l *Log) Seal(nowMs int64) *Flush {
	f := &Flush{log: l, err: cmp.Or(l.Err(), l.refusal)}
	if l.len > l.saved {
		f.err = cmp.Or(f.err, l.uncut)
	}
	if f.err != nil || l.len == l.saved {
		return f
	}
	f.frames = l.recent[l.end-l.recentAt:]
	f.times = l.stagedTimes(nowMs)
	for at := int64(0); at < int64(len(f.frames)); {
		next := frame(f.frames[at:])
		next.seal(l.end+at, nowMs, next.size() == int64(len(next)))
		f.last = frameID{l.end + at, next.sum()}
		at += next.size()
	}
	return f
}

// A FailedSave is the error of a save that may have reached the disk, and so may turn up after a restart.
type FailedSave struct{ error }

func (f FailedSave) Unwrap() error { return f.error }

// Save writes and fsyncs the sealed operations, on any goroutine. Of the log's
// fields it changes only those that no lookup reads. Finish reports any failure.
func (f *Flush) Save() {
	l := f.log
	if len(f.frames) == 0 {
		return
	}
	if err := l.writeFrames(f.frames); err != nil {
		f.err = FailedSave{err}
		return
	}
	l.writeReceipt(l.len, l.end+int64(len(f.frames)))
	l.writeTimes(f.times)
	if len(l.ownTips.staged) > 0 && l.opts.AfterOwnSave != nil {
		l.opts.AfterOwnSave()
	}
	l.ownTips.commit(l.len)
	_ = l.ownTips.save() // The operations are durable even if this fails, and the next Sync tries again.
	f.checkpoint = l.checkpointer.due(l.len, l.end+int64(len(f.frames)))
	if f.checkpoint {
		l.writeIndex(l.len, 1)
	} else {
		l.writeIndex(l.len, indexBatch)
	}
}

// Finish ends a Flush whose Save has returned, and reports what Sync would.
func (l *Log) Finish(f *Flush) error {
	if f.err != nil {
		l.Rollback()
		return fmt.Errorf("save the log: %w", f.err)
	}
	if len(f.frames) == 0 {
		return nil
	}
	l.commit(f.last, l.end+int64(len(f.frames)))
	l.trimTail()
	if f.checkpoint {
		l.awaitCheckpoint()
		l.startCheckpoint()
	}
	return nil
}

func (l *Log) writeFrames(frames []byte) error {
	if l.dirtyTail {
		if err := l.cutTail(); err != nil {
			return err
		}
	}
	_, err := l.log.WriteAt(frames, l.end)
	if err == nil {
		l.preallocate(int64(len(frames)))
		err = l.log.Sync()
	}
	if err != nil {
		l.dirtyTail = true
		_ = l.cutTail() // If this fails too, the next write tries again.
	}
	return err
}

// cutTail durably drops all that follows the saved frames. Nothing may be
// written until it has: a crash could mix old frames with new ones, in which
// the same positions mean other operations.
func (l *Log) cutTail() error {
	if l.doubtful != 0 {
		if err := rewrite(l.log, l.doubtful, l.end); err != nil {
			return err
		}
	}
	if err := l.log.Truncate(l.end); err != nil {
		return err
	}
	if err := l.log.Sync(); err != nil {
		return err
	}
	l.dirtyTail, l.doubtful, l.zeroedTo = false, 0, 0
	l.writeReceipt(l.saved, l.end)
	return nil
}

// writeReceipt is allowed to fail, since latestFile also shows that the last Sync was saved.
func (l *Log) writeReceipt(durable Pos, end int64) {
	l.scratch = appendReceipt(l.scratch[:0], durable, end)
	_, _ = l.log.WriteAt(l.scratch, end)
}

func appendReceipt(b []byte, durable Pos, offset int64) []byte {
	b = appendFrame(b, durable+1, durable)
	frame(b[len(b)-frameHeader:]).seal(offset, 0, true)
	return b
}

// commit takes the staged operations as saved, in frames that run up to end.
func (l *Log) commit(last frameID, end int64) {
	l.saved, l.end, l.lastFrame, l.openFrame = l.len, end, last, 0
	clear(l.undo)
	l.undo = l.undo[:0]
	l.heads.commit()
	l.recent = l.recent[max(len(l.recent)-l.opts.RecentBytes, 0):]
	l.recentAt = end - int64(len(l.recent))
	l.publish()
}

func (l *Log) publish() {
	l.snapshot = new(l.Reader)
	l.citable.Store(int64(len(l.controlOps)))
}

// indexBatch is how many blocks are worth a write.
const indexBatch = 16

// writeIndex writes the full blocks of the first durable operations, if there is
// a batch of them. If it cannot, they stay in memory, and only a checkpoint needs
// to know.
func (l *Log) writeIndex(durable Pos, batch int) {
	full := int(durable / blockEntries)
	if full-l.written < batch {
		return
	}
	for l.written < full {
		to := min(full, l.written+256)
		l.scratch = l.scratch[:0]
		for number := l.written; number < to; number++ {
			l.scratch = l.tail[number-l.tailAt].appendTo(l.scratch, number, blockEntries)
		}
		if _, err := l.index.WriteAt(l.scratch, int64(l.written)*int64(blockBytes)); err != nil {
			return
		}
		l.written = to
	}
}

// trimTail lets go of the blocks that are written and no longer recent. Nothing
// may be staged.
func (l *Log) trimTail() {
	old := l.written - l.tailLength()/blockEntries - l.tailAt
	if old <= 0 {
		return
	}
	l.tail = slices.Clone(l.tail[old:]) // A plain reslice would keep the old blocks alive.
	l.tailAt += old
	l.publish()
}

// DivideRecent keeps in memory only one part in so many of the recent entries and bytes that the
// options allow. It is for a log that grows slowly.
func (l *Log) DivideRecent(parts int) {
	l.opts.RecentOps = max(l.opts.RecentOps/parts, 1)
	l.opts.RecentBytes /= parts
}

// usualTailShare is the part of Options.RecentOps that stays in memory while parents are recent.
const usualTailShare = 5

// tailLength is how many of the newest entries should stay in memory. All that are allowed
// do while some writer lags. Otherwise the only old parents are grants, which are cached, and prevs,
// which cost one read each.
func (l *Log) tailLength() int {
	most := l.opts.RecentOps
	if l.len < l.laggingUntil {
		return most
	}
	return most / usualTailShare
}

// noteLag takes in the ascending parents of the last operation. If many of them are halfway to
// leaving the usual tail, its writer is lagging, and the next one may be further behind.
func (l *Log) noteLag(parents []Pos) {
	const many = 16
	halfway := Pos(l.opts.RecentOps / usualTailShare / 2)
	if len(parents) > many && l.len-parents[many] > halfway {
		l.laggingUntil = l.len + Pos(l.opts.RecentOps)
	}
}
