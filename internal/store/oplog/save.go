package oplog

import (
	"tidewatch.example/tidewatch/internal/core/phase"
	"time"
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/store/local"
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
	save       local.Save // has the staged frames, which belong at log.end
	last       frameID    // the last of those
	checkpoint bool       // a checkpoint is due once the frames are saved
	err        error
}

// Seal begins to save the staged operations, as received at nowMs. It uses no file.
func (l *Log) Seal(nowMs int64) *Flush {
	f := &Flush{log: l, err: cmp.Or(l.Err(), l.refusal)}
	if f.err != nil || !l.HasStaged() {
		return f
	}
	if l.len == l.saved {
		f.save.Had = l.had.saved
	} else {
		f.save.Had = l.stagedHad()
	}
	frames := l.recent[l.end-l.recentAt:]
	for at := int64(0); at < int64(len(frames)); {
		next := frame(frames[at:])
		next.seal(l.end+at, nowMs, next.size() == int64(len(next)))
		f.last = frameID{l.end + at, next.sum()}
		at += next.size()
	}
	for _, e := range l.Entries(l.saved+1, l.len) {
		f.save.Arrivals = local.AppendArrival(f.save.Arrivals, nowMs, l.KeyOf(e.Author), e.ID)
	}
	f.save.Extent = local.Extent{Length: uint64(l.len), End: l.end + int64(len(frames))}
	f.save.Frames, f.save.Answers = frames, l.answers
	f.err = cmp.Or(l.Err(), l.uncut)
	return f
}

// HasStaged reports whether a Sync would save any operation or answer.
func (l *Log) HasStaged() bool { return l.len > l.saved || len(l.answers) > 0 }

// A FailedSave is the error of a save that may have reached the disk, and so may turn up after a restart.
type FailedSave struct{ error }

func (f FailedSave) Unwrap() error { return f.error }

// Save makes the sealed operations durable, with one fsync of the journal, on any goroutine. Of the log's
// fields it changes only those that no lookup reads. Finish reports any failure.
func (f *Flush) Save() {
	defer phase.End("disk", time.Now())
	l := f.log
	if f.err != nil || !l.HasStaged() {
		return
	}
	if err := l.write(f.save); err != nil {
		f.err = FailedSave{err}
		return
	}
	if len(f.save.Frames) == 0 {
		return
	}
	l.writeReceipt(l.len, f.save.Extent.End)
	if len(l.had.stagedOwn) > 0 && l.opts.AfterOwnSave != nil {
		l.opts.AfterOwnSave()
	}
	f.checkpoint = l.checkpointer.due(l.len, f.save.Extent.End)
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
	l.answers = nil
	if len(f.save.Frames) == 0 {
		return nil
	}
	l.had.saved, l.had.spare = f.save.Had, l.had.saved
	l.commit(f.last, f.save.Extent.End)
	l.trimTail()
	if f.checkpoint {
		l.awaitCheckpoint()
		l.startCheckpoint()
	}
	return nil
}

func (l *Log) write(save local.Save) error {
	if l.dirtyTail {
		if err := l.cutTail(); err != nil {
			return err
		}
	}
	if err := l.levelJournal(); err != nil {
		return err
	}
	err := l.journal.Save(save)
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
	l.dirtyTail, l.doubtful = false, 0
	l.writeReceipt(l.saved, l.end)
	return nil
}

// writeReceipt is allowed to fail, since the journal also shows that the last Sync was saved.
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
	l.commitOwn()
	l.ids.flush(l.len)
	l.undo.Reuse()
	l.heads.commit()
	l.recent = l.recent[max(len(l.recent)-l.opts.RecentBytes, 0):]
	l.recentAt = end - int64(len(l.recent))
	l.publish()
}

func (l *Log) publish() {
	l.snapshot = new(l.Reader)
	l.citable.Store(int64(min(len(l.controlOps), 4*l.Authors())))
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
const usualTailShare = 8

// tailLength is how many of the newest entries should stay in memory. All that are allowed
// do while some writer lags. Otherwise the only old parents are grants, which are cached, and prevs,
// which are the tops of their chains.
func (l *Log) tailLength() int {
	most := l.opts.RecentOps
	if l.len < l.laggingUntil {
		return most
	}
	return most / usualTailShare
}

// noteLag takes in the parents of the last operation. If many of them are near to
// leaving the usual tail, its writer is lagging, and the next one may be further behind.
func (l *Log) noteLag(parents bitmap.Sparse[Pos]) {
	const many = 16
	near := Pos(l.opts.RecentOps / usualTailShare * 4 / 5)
	old := 0
	for _, word := range parents {
		if l.len-word.Last() <= near {
			break
		}
		old += bits.OnesCount64(word.Bits)
	}
	if old > many {
		l.laggingUntil = l.len + Pos(l.opts.RecentOps)
	}
}
