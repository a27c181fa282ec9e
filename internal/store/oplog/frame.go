package oplog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
)

// ops.log is a file header and then frames. A frame is
//
//	checksum  4  CRC-32C of the rest of the frame, seeded with its offset
//	size      4  of the whole frame
//	first     8  the position of its first record
//	saved     8  how many records were durable before it was written
//	count     1  its records
//	last      1  1 if it ends a Sync
//	received  8  the time of that Sync
//	records      each after its length
//	padding      zeros, only in an encrypted folder: see disk.Padding
//
// A Sync counts once the journal has it. The saved field shows the same if the journal is
// lost or out of date: what a crash tears was never called saved by a later frame.
// So that this holds for the last Sync too, each is followed by a receipt: a frame
// with no records, written after the journal's fsync, which the next Sync overwrites.
const (
	frameHeader = 34
	// frameBytes bounds a frame of several records, and so what one Read costs
	// and what one bad bit loses.
	frameBytes = 2048
	maxFrame   = frameHeader + binary.MaxVarintLen32 + maxRecord
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// errCorrupt marks bytes that are missing or wrong, as opposed to unreadable.
	errCorrupt = errors.New("missing or corrupt data")
)

// checksum binds b to its place, so that it fails anywhere else. The constant
// keeps a stretch of zeros from passing.
func checksum(b []byte, place int64) uint32 {
	return crc32.Update(uint32(place)^uint32(place>>32)^0x7e1de5a7, castagnoli, b)
}

// appendChecksum ends b with the checksum of b[from:], which checked tests.
func appendChecksum(b []byte, from int, place int64) []byte {
	return le.AppendUint32(b, checksum(b[from:], place))
}

func checked(b []byte, place int64) (body []byte, ok bool) {
	n := len(b) - 4
	if n < 0 || le.Uint32(b[n:]) != checksum(b[:n], place) {
		return nil, false
	}
	return b[:n], true
}

// A frame starts with a frame's header. It may run on past the frame's end.
type frame []byte

func (f frame) sum() uint32     { return le.Uint32(f) }
func (f frame) size() int64     { return int64(le.Uint32(f[4:])) }
func (f frame) first() Pos      { return Pos(le.Uint64(f[8:])) }
func (f frame) saved() Pos      { return Pos(le.Uint64(f[16:])) }
func (f frame) count() Pos      { return Pos(f[24]) }
func (f frame) isLast() bool    { return f[25] == 1 }
func (f frame) received() int64 { return int64(le.Uint64(f[26:])) }

// appendFrame appends an empty frame, to be filled with addRecord and then sealed.
func appendFrame(b []byte, first, saved Pos) []byte {
	var h [frameHeader]byte
	le.PutUint32(h[4:], frameHeader)
	le.PutUint64(h[8:], uint64(first))
	le.PutUint64(h[16:], uint64(saved))
	return append(b, h[:]...)
}

// addRecord extends the frame at b[start:], which must be the last in b.
func addRecord(b []byte, start int, record []byte) []byte {
	b = append(binary.AppendUvarint(b, uint64(len(record))), record...)
	le.PutUint32(b[start+4:], uint32(len(b)-start))
	b[start+24]++
	return b
}

// padFrame extends the frame at b[start:] with zeros.
func padFrame(b []byte, start, padding int) []byte {
	le.PutUint32(b[start+4:], uint32(len(b)-start+padding))
	return append(b, make([]byte, padding)...)
}

func (f frame) seal(offset, received int64, last bool) {
	if last {
		f[25] = 1
	}
	le.PutUint64(f[26:], uint64(received))
	le.PutUint32(f, checksum(f[4:f.size()], offset))
}

// plausible reports whether the header could be a frame's.
func (f frame) plausible() bool {
	return f.size() >= frameHeader && f.size() <= maxFrame && f.saved() < f.first() && f[25] <= 1
}

// records yields count encoded records. Those that do not fit are empty, and
// so fail to decode.
func (f frame) records() iter.Seq2[Pos, []byte] {
	return func(yield func(Pos, []byte) bool) {
		body := f[frameHeader:f.size()]
		for i := range f.count() {
			size, n := binary.Uvarint(body)
			if n <= 0 || size > uint64(len(body)-n) {
				size, n = 0, 0
			}
			end := n + int(size)
			if !yield(f.first()+i, body[n:end:end]) {
				return
			}
			body = body[end:]
		}
	}
}

func (f frame) record(p Pos) []byte {
	for at, b := range f.records() {
		if at == p {
			return b
		}
	}
	return nil
}

// A frameReader reads checked frames from the file, further ahead the longer
// it is used. What it returns stays valid, unless it was given a buffer or reuses its own.
type frameReader struct {
	file   io.ReaderAt
	end    int64  // of the part of the file that may be read
	until  int64  // the last frame that will be wanted, if known; it only limits reading ahead
	spare  []byte // a buffer for the first read, if any
	reuses bool   // each read may overwrite what was returned before
	window []byte
	at     int64 // of window
}

const maxReadAhead = 256 << 10

// reusedReadAhead is small enough to stay in the processor's cache.
const reusedReadAhead = 64 << 10

// frame returns the frame at offset, or an error that wraps errCorrupt if none is there.
func (r *frameReader) frame(offset int64) (frame, error) {
	f, ok, err := r.try(offset)
	if err == nil && !ok {
		err = fmt.Errorf("%s: %w at byte %d", logFile, errCorrupt, offset)
	}
	return f, err
}

func (r *frameReader) try(offset int64) (f frame, ok bool, err error) {
	f, err = r.peek(offset, frameHeader)
	if f == nil || !f.plausible() {
		return nil, false, err
	}
	f, err = r.peek(offset, f.size())
	if f == nil {
		return nil, false, err
	}
	return f, f.sum() == checksum(f[4:], offset), nil
}

// peek returns size bytes at offset, or nil if the file ends first.
func (r *frameReader) peek(offset, size int64) ([]byte, error) {
	if offset+size > r.end {
		return nil, nil
	}
	if offset < r.at || offset+size > r.at+int64(len(r.window)) {
		ahead := int64(min(max(4*len(r.window), frameBytes), maxReadAhead))
		if r.until >= offset {
			ahead = min(r.until-offset+frameBytes, maxReadAhead)
		}
		if r.reuses {
			ahead, r.spare, r.window = reusedReadAhead, r.window[:0], nil
		}
		want := int(min(max(size, ahead), r.end-offset))
		b := slices.Grow(r.spare, want)[:want]
		n, err := r.file.ReadAt(b, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read %s: %w", logFile, err)
		}
		r.window, r.at, r.spare = b[:n], offset, nil
		if int64(n) < size {
			return nil, nil
		}
	}
	return r.window[offset-r.at:][:size], nil
}

// survivors calls visit with every good frame from offset on, searching for
// the next wherever they break off. The records before offset number held.
func (r *frameReader) survivors(offset int64, held Pos, visit func(frame) error) error {
	return r.search(offset, offset, held, visit)
}

// search is survivors for when the records are counted only up to an earlier offset, start.
func (r *frameReader) search(offset, start int64, held Pos, visit func(frame) error) error {
	return r.searchPlaced(offset, start, held, func(f placedFrame) error { return visit(f.frame) })
}

// searchPlaced is search for a visit that needs the offsets too.
func (r *frameReader) searchPlaced(offset, start int64, held Pos, visit func(placedFrame) error) error {
	for offset+frameHeader <= r.end {
		head, err := r.peek(offset, frameHeader)
		// Keeping the position within what the file has room for spares most
		// checksums, and bounds the claims of a value that imitates a frame.
		f, ok := frame(head), false
		if f != nil && f.first() > held && f.first()-held-1 <= Pos(offset-start)/Pos(minRecord) {
			f, ok, err = r.try(offset)
		}
		if err != nil {
			return err
		}
		if !ok {
			offset++
			continue
		}
		if err := visit(placedFrame{f, offset}); err != nil {
			return err
		}
		offset += f.size()
	}
	return nil
}
