package oplog

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/store/local"
)

// The journal's copies of the latest saves stay in its file after a checkpoint, until later commits are written over them.
// So they can fill the holes that damage leaves. A copy may be from before a cut or a drop, and is therefore never written
// into the log: it goes to the salvager, which checks each operation.

// A placedFrame is a frame with its offset in the log.
type placedFrame struct {
	frame
	offset int64
}

// framesIn lists the frames of some saves by offset. Of two at one offset, it keeps the later save's.
func framesIn(saves []local.SavedBytes) (frames []placedFrame) {
	for _, save := range slices.Backward(saves) {
		in := frameReader{window: save.Bytes, at: save.At, end: save.At + int64(len(save.Bytes))}
		for offset := save.At; ; {
			f, isSound, _ := in.try(offset) // The window has all that may be read.
			if !isSound {
				break
			}
			frames = append(frames, placedFrame{f, offset})
			offset += f.size()
		}
	}
	slices.SortStableFunc(frames, func(a, b placedFrame) int { return cmp.Compare(a.offset, b.offset) })
	return slices.CompactFunc(frames, func(a, b placedFrame) bool { return a.offset == b.offset })
}

// framesBeyondDamage visits, in order, the good frames that follow the replay, and those of the journal's copies that fit between them.
func (r *recovery) framesBeyondDamage(visit func(frame) error) error {
	saves, err := r.journal.LatestSaves()
	if err != nil {
		return err
	}
	copies := framesIn(saves)
	offset, next := r.end, r.saved+1
	pass := func(f placedFrame) error {
		offset, next = f.offset+f.size(), f.first()+f.count()
		return visit(f.frame)
	}
	fillHole := func(end int64, endPos Pos) error {
		for ; len(copies) > 0 && copies[0].offset < end; copies = copies[1:] {
			c := copies[0]
			fits := c.offset >= offset && c.offset+c.size() <= end && c.first() >= next && c.first()+c.count() <= endPos
			if !fits {
				continue
			}
			if err := pass(c); err != nil {
				return err
			}
		}
		return nil
	}
	err = r.file.searchPlaced(r.end, r.end, r.saved, func(f placedFrame) error {
		if err := fillHole(f.offset, f.first()); err != nil {
			return err
		}
		return pass(f)
	})
	if err != nil {
		return err
	}
	return fillHole(math.MaxInt64, r.damage.Had+1)
}
