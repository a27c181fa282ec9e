package vault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
)

const (
	// erasedFile has a record for each erased value: its handle's short form and a CRC-32. A record that fails its checksum lists nothing.
	erasedFile = "erasure.list"
	// A record has leastRecordBytes, or one more stepBytes for a confidential value. So each begins at a multiple of stepBytes.
	leastRecordBytes, stepBytes = 48, 16
)

// Erased lists the values that a device has erased on purpose. It is not safe for concurrent use.
type Erased struct {
	folder disk.FS
	name   string
	// offsets has the place of each value's record, and end is that of the next record.
	offsets map[value.Handle]int64
	end     int64
}

// OpenErased reads a key's list in a folder. The zero key stands for the folder's own.
// It also returns a usable list with an error: what cannot be read counts as not erased.
func OpenErased(folder disk.FS, of op.Key) (*Erased, error) {
	l := &Erased{folder: folder, name: erasedFile, offsets: map[value.Handle]int64{}}
	if of != (op.Key{}) {
		l.name += "." + of.String()
	}
	b, err := disk.ReadFile(folder, l.name)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	for at := 0; len(b)-at >= leastRecordBytes; {
		h, _, ok := value.Cut(b[at:])
		if record := recordOf(h); ok && bytes.HasPrefix(b[at:], record) {
			l.offsets[h] = int64(at)
			at += len(record)
		} else {
			at += stepBytes
		}
	}
	l.end = int64(len(b) / stepBytes * stepBytes)
	return l, err
}

func recordOf(h value.Handle) []byte {
	short := h.Append(nil)
	return binary.BigEndian.AppendUint32(short, crc32.ChecksumIEEE(short))
}

// Has reports whether a value is listed.
func (l *Erased) Has(h value.Handle) bool {
	_, isListed := l.offsets[h]
	return isListed
}

// All calls yield with each listed value.
func (l *Erased) All(yield func(value.Handle) bool) {
	for h := range l.offsets {
		if !yield(h) {
			return
		}
	}
}

// Add lists some values, durably unless it fails.
func (l *Erased) Add(handles []value.Handle) error {
	var records []byte
	from := l.end
	for _, h := range handles {
		if !l.Has(h) {
			l.offsets[h] = l.end
			records = append(records, recordOf(h)...)
			l.end = from + int64(len(records))
		}
	}
	return l.write(records, from)
}

// Strike takes a value off the list, if it is there.
func (l *Erased) Strike(h value.Handle) error {
	at, isListed := l.offsets[h]
	if !isListed {
		return nil
	}
	delete(l.offsets, h)
	return l.write(make([]byte, len(recordOf(h))), at)
}

func (l *Erased) write(records []byte, at int64) error {
	if len(records) == 0 {
		return nil
	}
	f, err := l.folder.Open(l.name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(records, at)
	return errors.Join(err, f.Sync(), f.Close(), l.folder.Sync())
}
