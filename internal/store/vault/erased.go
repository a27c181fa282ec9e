package vault

import (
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
	erasedFile  = "erasure.list"
	recordBytes = 48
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
	for ; len(b) >= recordBytes; b, l.end = b[recordBytes:], l.end+recordBytes {
		h, sum, ok := value.Cut(b)
		if ok && binary.BigEndian.Uint32(sum) == crc32.ChecksumIEEE(b[:recordBytes-crc32.Size]) {
			l.offsets[h] = l.end
		}
	}
	return l, err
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
			short := h.Append(nil)
			records = binary.BigEndian.AppendUint32(append(records, short...), crc32.ChecksumIEEE(short))
			l.offsets[h] = l.end
			l.end += recordBytes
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
	return l.write(make([]byte, recordBytes), at)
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
