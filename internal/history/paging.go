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
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file pages the operations that are held back out to a scratch file.
//
// A replica that is behind must hold its whole backlog until later writes cover it (frontier.go). If the
// window gives way first, it shows tens of thousands of heads, and each write then needs dozens of merges.
// An operation with hundreds of old parents takes 3 KB, so the oldest leave their bytes and their parents
// in the file. What stays is their verdict, and what the sync protocol asks about most.
//
// The file is never fsynced, since nothing in the window has been acknowledged. If it cannot be written,
// the operations stay in memory. If it cannot be read, History.Err says so.

// heldFile has the pages. No run reads what another wrote there.
const heldFile = "ops.held"

// pagedBytes is about the memory that an operation takes while it is paged out.
const pagedBytes = 600

// A pager has the scratch file.
type pager struct {
	folder disk.FS
	file   disk.File // nil until it is needed
	end    int64     // the bytes that have been written since it was last emptied
	isUsed bool      // a write has been tried since then, and even one that failed may take space
	err    error     // the first failure to read it

	passed Index // pageOut has looked at every operation up to here

	// These are of the last read, whose memory the next uses again.
	lastRead  paging
	lastPage  heldPage
	lastBytes []byte
}

// A paging says where an operation is in the file. It is zero for one that is all in memory.
type paging struct {
	offset int64
	length int32
	stub   op.Stub
}

// A heldPage is what the file has of one operation.
type heldPage struct {
	catalog [32]byte
	rest    []byte
	parents bitmap.Sparse[Index]
	gist    []byte // see op.Stub
}

func (w *waiting) isPagedOut() bool { return w.paging.length != 0 }

// mayPageOut is for small operations only, so that one read never takes long. Only those of the root are ever held.
func (w *waiting) mayPageOut() bool { return w.held && !w.chosen && !w.isPagedOut() && w.weight() == 1 }

// pageOut pages out the oldest held operations, while the others take too much memory.
func (h *History) pageOut() {
	const mostBatchBytes = 1 << 20
	window, p := &h.window, &h.pager
	excess := window.bytes - window.paged*pagedBytes - limit.HeldResidentBytes
	var chosen []*waiting
	var ends []int
	var b []byte
	passed := p.passed
	for _, w := range window.unstagedAfter(passed) {
		if excess <= 0 || len(b) >= mostBatchBytes || w.index > window.judged {
			break
		}
		passed = w.index
		if w.mayPageOut() {
			b = heldPage{w.op.Op().Catalog, w.op.Op().Rest(), w.parents, w.op.AppendGist(nil)}.appendTo(b)
			chosen, ends = append(chosen, w), append(ends, len(b))
			excess -= w.size
		}
	}
	if len(b) == 0 || p.end > limit.HeldFileBytes || p.write(b) != nil {
		return
	}
	p.passed = passed
	start := 0
	for n, w := range chosen {
		h.indexes = w.parents.AppendTo(h.indexes[:0])
		for _, i := range h.indexes {
			if parent := window.at(i); parent != nil {
				parent.hasPagedChild = true
			}
		}
		w.paging = paging{p.end + int64(start), int32(ends[n] - start), w.op.Stub()}
		w.op, w.valid, w.parents = op.Verified{}, w.valid.WithOp(op.Verified{}), nil
		window.resize(w, pagedBytes)
		window.paged++
		start = ends[n]
	}
	p.end += int64(len(b))
	if len(b) >= mostBatchBytes {
		h.pageOut()
	}
}

// opOf returns a waiting operation, from the file if need be. It is zero after a failure to read.
// It uses the History's scratch space.
func (h *History) opOf(w *waiting) op.Verified {
	if w.op.Op() != nil {
		return w.op
	}
	page := h.pager.read(w.paging)
	header := op.Header{DB: h.DB(), Author: h.KeyOf(w.Author), Seq: w.Seq, Depth: w.Depth, Catalog: page.catalog}
	if w.prev != 0 {
		header.Prev = h.ID(w.prev)
	}
	v, err := w.paging.stub.Restore(header, page.gist, slices.Clone(page.rest))
	h.pager.fail(err)
	return v
}

// pageIn brings an operation back for staging. Its parents stay in the file until it is saved.
func (h *History) pageIn(w *waiting) error {
	if w.op.Op() != nil {
		return nil
	}
	v := h.opOf(w)
	if err := h.Err(); err != nil {
		return err
	}
	w.op, w.valid = v, w.valid.WithOp(v)
	h.window.resize(w, sizeOf(w.valid.Op(), nil))
	return nil
}

// stopPaging brings everything back into memory, and empties the file. It is for after a failed save: the
// next needs all the operations at once, and on a full disk it needs the file's space too.
func (h *History) stopPaging() {
	for w := range h.window.all {
		if !w.isPagedOut() {
			continue
		}
		if h.pageIn(w) != nil {
			return
		}
		w.parents, w.paging = slices.Clone(h.parentSetOf(w)), paging{}
		h.window.resize(w, sizeOf(w.valid.Op(), w.parents))
		h.window.paged--
	}
	h.pager.empty()
}

// parentSetOf is a waiting operation's parents, which are valid until the next call. It is empty after a failure to read.
func (h *History) parentSetOf(w *waiting) bitmap.Sparse[Index] {
	if w.isPagedOut() {
		return h.pager.read(w.paging).parents
	}
	return w.parents
}

func (page heldPage) appendTo(b []byte) []byte {
	start := len(b)
	b = append(binary.LittleEndian.AppendUint32(b, 0), page.catalog[:]...)
	b = codec.AppendBytes(codec.AppendBytes(b, page.rest), page.gist)
	for _, word := range page.parents {
		b = binary.LittleEndian.AppendUint64(codec.AppendInt(b, word.First), word.Bits)
	}
	binary.LittleEndian.PutUint32(b[start:], crc32.ChecksumIEEE(b[start+crc32.Size:]))
	return b
}

func (p *pager) write(b []byte) (err error) {
	if p.file == nil {
		if p.file, err = p.folder.Open(heldFile); err != nil {
			return err
		}
	}
	p.isUsed = true
	_, err = p.file.WriteAt(b, p.end)
	return err
}

// read returns a page, which is valid until the next read.
func (p *pager) read(at paging) (page heldPage) {
	if at == p.lastRead { // Staging asks for the operation, and then for its parents.
		return p.lastPage
	}
	defer func() { p.lastRead, p.lastPage = at, page }()
	b := slices.Grow(p.lastBytes[:0], int(at.length))[:at.length]
	p.lastBytes, page.parents = b, p.lastPage.parents[:0]
	if n, err := p.file.ReadAt(b, at.offset); n < len(b) {
		p.fail(err)
		return page
	}
	if binary.LittleEndian.Uint32(b) != crc32.ChecksumIEEE(b[crc32.Size:]) {
		p.fail(errors.New("a checksum is wrong"))
		return page
	}
	r := codec.NewReader(b[crc32.Size:])
	r.Fill(page.catalog[:])
	page.rest = r.Bytes(limit.OpBytes, "an operation's length")
	page.gist = r.Bytes(limit.OpBytes, "the length of an operation's gist")
	for r.Len() > 0 && r.Err() == nil {
		page.parents = append(page.parents, bitmap.Word[Index]{First: Index(r.Uvarint()), Bits: r.Uint64()})
	}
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
