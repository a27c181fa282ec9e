package local

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// Every file of the journal is made of records:
//
//	salt      8  the same throughout a file
//	checksum  4  CRC-32C of the rest, seeded with the record's offset
//	size      4  of the payload
//	serial    8  of the commit or the checkpoint that wrote the record
//	payload
const recordHeader = 24

// A salt marks the start of each record, so that a reader can go on after damage. Peers never
// learn it, so no value that they write can imitate a record.
type salt [8]byte

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type record struct {
	at      int64 // the offset of the header
	serial  uint64
	payload []byte
}

func (r record) payloadAt() int64 { return r.at + recordHeader }
func (r record) end() int64       { return r.payloadAt() + int64(len(r.payload)) }

func (r record) encode(s salt) []byte { return r.encodeIn(nil, s) }

// encodeIn uses the memory of spare.
func (r record) encodeIn(spare []byte, s salt) []byte {
	b := slices.Grow(spare[:0], recordHeader+len(r.payload))[:recordHeader]
	copy(b, s[:])
	le.PutUint32(b[12:], uint32(len(r.payload)))
	le.PutUint64(b[16:], r.serial)
	b = append(b, r.payload...)
	le.PutUint32(b[8:], checksum(b[12:], r.at))
	return b
}

func checksum(b []byte, at int64) uint32 {
	return crc32.Update(uint32(at)^uint32(at>>32), castagnoli, b)
}

// A lane is one of the two copies of a run of records. A sector that keeps failing reads as zeros.
type lane struct {
	file        io.ReaderAt // nil if the file is missing
	start, size int64       // of the lane in the file
	hasFailed   bool        // some sector could not be read
}

// from reads the lane from an offset on.
func (l *lane) from(at int64) io.Reader {
	return laneReader{l, disk.NewSectorRange(l.file, l.start+min(at, l.size), l.start+l.size)}
}

type laneReader struct {
	lane    *lane
	sectors *disk.SectorReader
}

func (r laneReader) Read(b []byte) (int, error) {
	n, err := r.sectors.Read(b)
	r.lane.hasFailed = r.lane.hasFailed || r.sectors.HasFailed()
	return n, err
}

// first returns the lane's first record with its salt, if that record is sound.
func (l *lane) first() (r record, s salt, isSound bool) {
	in := bufio.NewReaderSize(l.from(0), recordHeader)
	header, _ := in.Peek(recordHeader)
	copy(s[:], header)
	r, isSound = l.read(in, 0)
	return r, s, isSound
}

// read takes the record at an offset from a reader that stands there.
func (l *lane) read(in *bufio.Reader, at int64) (r record, isSound bool) {
	header, err := in.Peek(recordHeader)
	if err != nil {
		return record{}, false
	}
	size := recordHeader + int64(le.Uint32(header[12:]))
	if at+size > l.size {
		return record{}, false
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(in, b); err != nil {
		return record{}, false
	}
	return record{at, le.Uint64(b[16:]), b[recordHeader:]}, le.Uint32(b[8:]) == checksum(b[12:], at)
}

// records yields the lane's sound records in order, and passes over whatever lies between them.
func (l *lane) records(s salt) iter.Seq[record] {
	return func(yield func(record) bool) {
		in := bufio.NewReaderSize(l.from(0), 64<<10)
		for at := int64(0); ; {
			passed, found := skipTo(in, s[:])
			if !found {
				return
			}
			at += passed
			r, isSound := l.read(in, at)
			if !isSound {
				at++
				in.Reset(l.from(at))
				continue
			}
			if !yield(r) {
				return
			}
			at = r.end()
		}
	}
}

// skipTo discards what comes before the next occurrence of a marker.
func skipTo(in *bufio.Reader, marker []byte) (passed int64, found bool) {
	for {
		if _, err := in.Peek(len(marker)); err != nil {
			return passed, false
		}
		b, _ := in.Peek(in.Buffered())
		skip := bytes.Index(b, marker)
		if found = skip >= 0; !found {
			skip = len(b) - len(marker) + 1
		}
		_, _ = in.Discard(skip) // So much is buffered.
		passed += int64(skip)
		if found {
			return passed, true
		}
	}
}

// merged yields in order each record that is sound in either of two lanes, and whether it is so in both.
func merged(lanes [2]*lane, s salt) iter.Seq2[record, bool] {
	return func(yield func(record, bool) bool) {
		next, stop := iter.Pull(lanes[1].records(s))
		defer stop()
		second, hasSecond := next()
		for first := range lanes[0].records(s) {
			for ; hasSecond && second.at < first.at; second, hasSecond = next() {
				if !yield(second, false) {
					return
				}
			}
			isInBoth := hasSecond && second.at == first.at
			if isInBoth {
				second, hasSecond = next()
			}
			if !yield(first, isInBoth) {
				return
			}
		}
		for hasSecond && yield(second, false) {
			second, hasSecond = next()
		}
	}
}

// A mirror is the name of a file of records that has a second copy.
type mirror string

func (m mirror) names() [2]string { return [2]string{string(m), string(m) + ".copy"} }

// read gives both copies to a function. A missing copy is empty.
func (m mirror) read(folder disk.FS, use func([2]*lane)) error {
	present, err := folder.List()
	if err != nil {
		return err
	}
	lanes := [2]*lane{{}, {}}
	for i, name := range m.names() {
		if !slices.Contains(present, name) {
			continue
		}
		file, err := folder.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		lanes[i].file = file
		if lanes[i].size, err = file.Size(); err != nil {
			return err
		}
	}
	use(lanes)
	return nil
}

// change makes the same change to each copy, durably. Only the names may still need an fsync.
func (m mirror) change(folder disk.FS, change func(disk.File) error) error {
	for _, name := range m.names() {
		if err := changeFile(folder, name, change); err != nil {
			return err
		}
	}
	return nil
}

func changeFile(folder disk.FS, name string, change func(disk.File) error) error {
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close() // After the fsync, a failure to close loses nothing.
	if err := change(file); err != nil {
		return err
	}
	return file.Sync()
}

// write adds an encoded record to both copies.
func (m mirror) write(folder disk.FS, b []byte, at int64) error {
	return m.change(folder, func(file disk.File) error {
		_, err := file.WriteAt(b, at)
		return err
	})
}
