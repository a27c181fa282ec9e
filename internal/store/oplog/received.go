package oplog

import (
	"bufio"
	"cmp"
	"io"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// An operation that comes back after a cut or a drop is saved with a new time of receipt. A revocation may
// go by such times long afterwards, so each of those adds the old ones to receivedFile. A record there is
//
//	author    4  the start of the key
//	id        8  the start of the id
//	received  8
//	checksum  4
//
// Where times are lost, a record gives the interval that they lay in. It has the end in place of the
// id, the start in place of the time, and a checksum with another seed. The file is mirrored.
const (
	receivedFile  = "first-received"
	receivedBytes = 24
	gapSeed       = 1
)

// A receivedWriter adds to receivedFile.
type receivedWriter struct {
	file  disk.File
	start int64         // the file's length before
	out   *bufio.Writer // its errors are sticky
	// earliest is the time of the last operation before the cut. A frame that claims an
	// earlier one may be a value inside a torn write, by which a thief would backdate its work.
	earliest int64
}

func appendToReceived(folder disk.FS, earliest int64) (*receivedWriter, error) {
	file, err := disk.OpenMirrored(folder, receivedFile)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		file.Close()
		return nil, err
	}
	start := size - size%receivedBytes
	return &receivedWriter{file, start, bufio.NewWriterSize(io.NewOffsetWriter(file, start), 64<<10), earliest}, nil
}

func (w *receivedWriter) add(author op.Key, id op.ID, received int64) {
	w.out.Write(appendTime(w.out.AvailableBuffer(), author, id, max(received, w.earliest)))
}

func appendTime(b []byte, author op.Key, id op.ID, received int64) []byte {
	start := len(b)
	b = append(append(b, author[:4]...), id[:8]...)
	return appendChecksum(le.AppendUint64(b, uint64(received)), start, 0)
}

// addGap records that some operations were received between two times, and that it is not known when.
func (w *receivedWriter) addGap(from, to int64) {
	b := le.AppendUint64(le.AppendUint32(w.out.AvailableBuffer(), 0), uint64(max(from, to)))
	w.out.Write(appendChecksum(le.AppendUint64(b, uint64(min(from, to))), 0, gapSeed))
}

// KeepTimesOf records when a partition's operations were received, before they are dropped from the log.
// FirstReceived then has those times, should the operations come back.
func (l *Log) KeepTimesOf(partition string) error {
	w, err := appendToReceived(l.fs, 0)
	if err != nil {
		return err
	}
	for p, record := range l.Scan(1, l.Len()) {
		if l.PartitionOf(record.Author) == partition {
			w.add(l.KeyOf(record.Author), l.ID(p), record.Received)
		}
	}
	return w.finish(l.Err())
}

// lastReceived is the time of the last operation before the cut, or zero.
func (r *recovery) lastReceived() int64 {
	if last, ok, _ := r.file.try(r.lastFrame.offset); ok {
		return last.received()
	}
	return 0
}

// openedAt is a time by which all that the log has ever held was received.
func (r *recovery) openedAt() int64 { return cmp.Or(r.opts.NowMs, math.MaxInt64) }

// noteAllTimesLost is for a disk that has no room for the times. It may have none for this either.
func (r *recovery) noteAllTimesLost() {
	if w, err := appendToReceived(r.fs, r.lastReceived()); err == nil {
		w.addGap(w.earliest, r.openedAt())
		_ = w.finish(nil)
	}
}

// finish makes the records durable, or gives their space back if they or the rest of the salvage have failed.
func (w *receivedWriter) finish(err error) error {
	defer w.file.Close()
	if err == nil {
		err = w.out.Flush()
	}
	if err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		_ = w.file.Truncate(w.start) // What stays is true all the same.
	}
	return err
}

// FirstReceived has the times at which one key's operations were received before they were cut from the log.
type FirstReceived struct {
	byID map[uint64]int64
	gaps []interval // Some operations, of any key, were received in each of these, and their times are lost.
}

type interval struct{ from, to int64 }

// IsInDoubt reports whether some operation may have been received by that time, though Of gives a later one.
func (f *FirstReceived) IsInDoubt(timeMs int64) bool {
	return slices.ContainsFunc(f.gaps, func(gap interval) bool { return gap.from <= timeMs && timeMs < gap.to })
}

// Of is when an operation of that key was first received, given the time in its record.
func (f *FirstReceived) Of(id op.ID, received int64) int64 {
	if first, wasCut := f.byID[le.Uint64(id[:])]; wasCut {
		return min(first, received)
	}
	return received
}

// FirstReceived reads the times for one key. They are empty unless the log has been cut, or a group dropped.
func (l *Log) FirstReceived(author op.Key) (*FirstReceived, error) {
	times := &FirstReceived{byID: map[uint64]int64{}}
	var copies []io.Reader
	for _, name := range []string{receivedFile, receivedFile + disk.CopySuffix} {
		found, err := disk.Exists(l.fs, name)
		if err != nil {
			return times, err
		}
		if !found {
			continue
		}
		file, err := l.fs.Open(name)
		if err != nil {
			return times, err
		}
		defer file.Close()
		sectors, err := disk.NewSectorReader(file)
		if err != nil {
			return times, err
		}
		copies = append(copies, bufio.NewReaderSize(sectors, 1<<20))
	}
	record := make([]byte, receivedBytes)
	for isSpoilt := false; ; {
		isRead, isSound := false, false
		for _, in := range copies {
			if _, err := io.ReadFull(in, record); err == nil {
				isRead = true
				isSound = isSound || times.take(record, author)
			}
		}
		if !isRead { // That is the end, which a crash may have torn.
			return times, nil
		}
		if !isSound && !isSpoilt {
			isSpoilt = true
			times.gaps = append(times.gaps, interval{0, math.MaxInt64})
		}
	}
}

// take adds what a record says of a key, and reports whether the record is sound.
func (f *FirstReceived) take(record []byte, author op.Key) bool {
	received := int64(le.Uint64(record[12:]))
	if _, isGap := checked(record, gapSeed); isGap {
		f.gaps = append(f.gaps, interval{received, int64(le.Uint64(record[4:]))})
		return true
	}
	_, isTime := checked(record, 0)
	if isTime && [4]byte(record) == [4]byte(author[:]) {
		var id op.ID
		copy(id[:], record[4:12])
		f.byID[le.Uint64(id[:])] = f.Of(id, received)
	}
	return isTime
}
