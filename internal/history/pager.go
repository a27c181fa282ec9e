package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// heldFile has the pages. No run reads what another wrote there.
const heldFile = "ops.held"

// A pager has the scratch file to which held operations are paged out. The file is never fsynced, since nothing
// in the window has been acknowledged.
type pager struct {
	folder disk.FS
	file   disk.File // nil until it is needed
	end    uint32    // the bytes that have been written since it was last emptied
	isUsed bool      // a write has been tried since then, and even one that failed may take space
	err    error     // the first failure to read it

	// buffer has the bytes of the file that were read last, from bufferAt on.
	buffer   []byte
	bufferAt uint32
	parents  bitmap.Sparse[Index] // the memory of the last page's
}

// A pageRef says where a page is in the file.
type pageRef struct{ offset, length uint32 }

func (r pageRef) end() uint32 { return r.offset + r.length }

// A heldPage is what the file has of one operation.
type heldPage struct {
	catalog [32]byte
	rest    []byte
	parents bitmap.Sparse[Index]
	gist    []byte // see op.Stub
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Each word of a page's parents is its distance from the last, and then the place of its one bit or else all its bits.
const manyBits = 64

func (page heldPage) appendTo(b []byte) []byte {
	start := len(b)
	b = append(binary.LittleEndian.AppendUint32(b, 0), page.catalog[:]...)
	b = codec.AppendBytes(codec.AppendBytes(b, page.rest), page.gist)
	var last Index
	for _, word := range page.parents {
		b, last = codec.AppendInt(b, (word.First-last)/64), word.First
		if word.Bits&(word.Bits-1) == 0 {
			b = append(b, byte(word.Lowest()%64))
		} else {
			b = binary.LittleEndian.AppendUint64(append(b, manyBits), word.Bits)
		}
	}
	binary.LittleEndian.PutUint32(b[start:], crc32.Checksum(b[start+crc32.Size:], castagnoli))
	return b
}

// write appends some pages.
func (p *pager) write(b []byte) (err error) {
	if p.file == nil {
		if p.file, err = p.folder.Open(heldFile); err != nil {
			return err
		}
	}
	p.isUsed = true
	if _, err = p.file.WriteAt(b, int64(p.end)); err == nil {
		p.end += uint32(len(b))
	}
	return err
}

func (p *pager) isBuffered(at pageRef) bool {
	return at.offset >= p.bufferAt && at.end() <= p.bufferAt+uint32(len(p.buffer))
}

// fill reads a part of the file into the buffer.
func (p *pager) fill(part pageRef) {
	p.buffer, p.bufferAt = slices.Grow(p.buffer[:0], int(part.length))[:part.length], part.offset
	if n, err := p.file.ReadAt(p.buffer, int64(part.offset)); n < len(p.buffer) {
		p.buffer = p.buffer[:0]
		p.fail(err)
	}
}

// read returns a page, which is valid until the next read or fill. It is empty after a failure.
func (p *pager) read(at pageRef) (page heldPage) {
	if !p.isBuffered(at) {
		p.fill(at)
	}
	if p.err != nil {
		return page
	}
	b := p.buffer[at.offset-p.bufferAt:][:at.length]
	if binary.LittleEndian.Uint32(b) != crc32.Checksum(b[crc32.Size:], castagnoli) {
		p.fail(errors.New("a checksum is wrong"))
		return page
	}
	r := codec.NewReader(b[crc32.Size:])
	r.Fill(page.catalog[:])
	page.rest = r.Bytes(limit.OpBytes, "an operation's length")
	page.gist = r.Bytes(limit.OpBytes, "the length of an operation's gist")
	page.parents = p.parents[:0]
	for word := (bitmap.Word[Index]{}); r.Len() > 0 && r.Err() == nil; page.parents = append(page.parents, word) {
		word.First += 64 * Index(r.Uvarint())
		if place := r.Uvarint(); place == manyBits {
			word.Bits = r.Uint64()
		} else {
			word.Bits = 1 << place
		}
	}
	p.parents = page.parents
	p.fail(r.Finish())
	return page
}

// fail notes an error, unless that is nil.
func (p *pager) fail(err error) {
	if err != nil {
		p.err = cmp.Or(p.err, fmt.Errorf("%w: reading %s: %w", oplog.ErrDamaged, heldFile, err))
	}
}

// empty is for when nothing is paged out.
func (p *pager) empty() {
	if p.isUsed {
		*p = pager{folder: p.folder, file: p.file, err: p.err}
		_ = p.file.Truncate(0) // only to give the space back
	}
}

func (p *pager) close() error {
	var err error
	if p.file != nil {
		err = p.file.Close()
	}
	return errors.Join(err, p.folder.Remove(heldFile))
}
