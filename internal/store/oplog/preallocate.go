package oplog

import (
	"cmp"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// An fsync that makes a file longer must also save its size and its new blocks, which on most
// file systems means a commit of their journal, behind every other program's. So the log is
// filled with zeros ahead of its end, and most fsyncs only overwrite those. The blocks that
// fallocate gives would not do, since the first write to each changes metadata too.
//
// That writes each byte twice, which wears a phone's flash. So it is done only on a device that
// writes often, whose clients wait for fsyncs.
//
// Zeros are not a frame, so recovery treats them like the rest of a torn write.

// zeroedShare is how many times as long a log is, at least, as the zeros that follow it.
const zeroedShare = 32

var zeroSector [sectorBytes]byte

// preallocate adds zeros once frames of so many bytes, which have just been written, have used
// up the last. It leaves large writes alone, since their fsyncs would gain little from writing
// everything twice. A failure only makes the next fsync slower.
func (l *Log) preallocate(written int64) {
	writesOften := l.lastOwn[0] != 0 && l.len < l.lastOwn[0]+limit.LogZeroedOps
	if !writesOften && l.opts.zeroBytes == 0 {
		return
	}
	end := l.end + written
	ahead := cmp.Or(l.opts.zeroBytes, min(end/zeroedShare, limit.LogZeroedBytes)/sectorBytes*sectorBytes)
	if end+frameHeader <= l.zeroedTo || ahead < 4*written {
		return
	}
	// Linux caches a larger write as one unit, and would write all of it again at each fsync.
	for l.zeroedTo = end; l.zeroedTo < end+ahead; {
		zeros := zeroSector[l.zeroedTo%sectorBytes:]
		l.zeroedTo += int64(len(zeros))
		if _, err := l.log.WriteAt(zeros, l.zeroedTo-int64(len(zeros))); err != nil {
			return
		}
	}
}

// trimZeros gives back what follows the last receipt. If it fails, the next Open does that.
func (l *Log) trimZeros() {
	if end := l.end + frameHeader; l.zeroedTo > end {
		_ = l.log.Truncate(end)
	}
}
