package oplog

import (
	"bufio"
	"io"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// An operation that comes back after a cut is saved with a new time of receipt. A revocation may
// go by such times long afterwards, so each cut adds the old ones to receivedFile. A record there is
//
//	author    4  the start of the key
//	id        8  the start of the id
//	received  8
//	checksum  4
const (
	receivedFile  = "first-received"
	receivedBytes = 24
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
	file, err := folder.Open(receivedFile)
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
	b := append(append(w.out.AvailableBuffer(), author[:4]...), id[:8]...)
	w.out.Write(appendChecksum(le.AppendUint64(b, uint64(max(received, w.earliest))), 0, 0))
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
type FirstReceived map[uint64]int64

// Of is when an operation of that key was first received, given the time in its record.
func (f FirstReceived) Of(id op.ID, received int64) int64 {
	if first, wasCut := f[le.Uint64(id[:])]; wasCut {
		return min(first, received)
	}
	return received
}

// FirstReceived reads the times for one key. They are empty unless the log has been cut.
func (l *Log) FirstReceived(author op.Key) (FirstReceived, error) {
	times := FirstReceived{}
	if found, err := disk.Exists(l.fs, receivedFile); !found {
		return times, err
	}
	file, err := l.fs.Open(receivedFile)
	if err != nil {
		return times, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return times, err
	}
	in, record := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), 1<<20), make([]byte, receivedBytes)
	for range size / receivedBytes {
		if _, err := io.ReadFull(in, record); err != nil {
			return times, err
		}
		if [4]byte(record) != [4]byte(author[:]) {
			continue
		}
		if _, ok := checked(record, 0); ok {
			var id op.ID
			copy(id[:], record[4:12])
			times[le.Uint64(id[:])] = times.Of(id, int64(le.Uint64(record[12:])))
		}
	}
	return times, nil
}
