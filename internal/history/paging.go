package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file pages the operations that are held back out to a scratch file (pager.go).
//
// A replica that is behind must hold its whole backlog until later writes cover it (frontier.go). If the
// window gives way first, it shows tens of thousands of heads, and each write then needs dozens of merges.
// A decoded operation takes 2 KB of the collected heap, so the oldest leave their bytes and their parents
// in the file, and keep only a flat record (paged.go). An operation is paged in again when it is staged.
//
// If the file cannot be written, the operations stay in memory. If it cannot be read, History.Err says so.

// A leaving operation is one whose page is about to be written.
type leaving struct {
	*waiting
	ruling ledger.Ruling
	page   pageRef
}

// pageOut pages out the oldest held operations, while the others take too much memory.
func (h *History) pageOut() {
	for h.window.bytes > limit.HeldResidentBytes && h.pager.end <= limit.HeldFileBytes && h.pageOutSome() {
	}
}

// pageOutSome makes one write to the file. It reports whether more operations could follow.
func (h *History) pageOutSome() (more bool) {
	const mostBatchBytes = 256 << 10
	window := &h.window
	excess, passed := window.bytes-limit.HeldResidentBytes, window.passed
	batch, b := h.leaving[:0], h.pages[:0]
	defer func() { h.leaving, h.pages = slices.Delete(batch, 0, len(batch)), b }()
	for i := range window.unstagedAfter(passed) {
		if more = len(b) >= mostBatchBytes; more || excess <= 0 || i > window.judged {
			break
		}
		passed = i
		w := window.at(i)
		if !h.mayPageOut(w) {
			continue
		}
		if ruling, ok := window.paged.rulings.Of(&w.valid); ok {
			var gist [128]byte
			start := len(b)
			b = heldPage{w.op.Op().Catalog, w.op.Op().Rest(), w.parents, w.op.AppendGist(gist[:0])}.appendTo(b)
			batch = append(batch, leaving{w, ruling, pageRef{h.pager.end + uint32(start), uint32(len(b) - start)}})
			excess -= w.size
		}
	}
	if len(b) > 0 && h.pager.write(b) != nil {
		return false
	}
	window.passed = passed
	for _, o := range batch {
		window.paged.add(o.waiting, o.ruling, o.page)
		window.slots[o.index-window.base-1] = pagedOut
		window.bytes -= o.size
		o.recycle()
	}
	return more
}

// mayPageOut is for small operations only, so that one read never takes long.
func (h *History) mayPageOut(w *waiting) bool {
	m := h.window.marksOf(w.index)
	isHeld := m.held&^m.chosen&bitOf(w.index) != 0
	return isHeld && w.weight() == 1 && !h.Forked(w.Author)
}

// restore reads an operation that is paged out. The operation is zero after a failure, and
// the parents are valid until the next read.
func (h *History) restore(p *pagedOp) (op.Verified, bitmap.Sparse[Index]) {
	page := h.pager.read(p.page)
	header := op.Header{
		DB: h.DB(), Author: h.KeyOf(p.author), Partition: h.window.paged.rulings.Partition(&p.ruling),
		Seq: p.seq, Depth: p.depth, Catalog: page.catalog,
	}
	if p.prev != 0 {
		header.Prev = h.ID(p.prev)
	}
	v, err := p.stub.Restore(header, page.gist, slices.Clone(page.rest))
	h.pager.fail(err)
	return v, page.parents
}

// pageIn brings back those of some ascending operations that are paged out.
func (h *History) pageIn(ops []Index) error {
	window := &h.window
	for n, i := range ops {
		p := window.pagedAt(i)
		if p == nil {
			continue
		}
		if !h.pager.isBuffered(p.page) {
			h.pager.fill(h.pagesTogether(p.page, ops[n+1:]))
		}
		v, parents := h.restore(p)
		if err := h.Err(); err != nil {
			return err
		}
		w := spareWaiting.Get().(*waiting)
		w.index, w.admitted, w.Entry, w.prev, w.below = i, window.admittedAt(i), p.entry(), p.prev, p.prev
		w.op, w.valid, w.parents = v, window.paged.rulings.Verdict(&p.ruling, v), append(w.parents, parents...)
		w.size = sizeOf(w.valid.Op(), w.parents)
		window.slots[i-window.base-1] = w
		window.bytes += w.size
		window.paged.remove(i)
	}
	return nil
}

// pagesTogether extends a page by those of the next operations that are cheaper to read with it than apart.
func (h *History) pagesTogether(part pageRef, next []Index) pageRef {
	const longestGap, mostBytes = 4 << 10, 64 << 10
	for _, i := range next {
		p := h.window.pagedAt(i)
		if p == nil || p.page.offset-part.end() > longestGap || part.length > mostBytes {
			break
		}
		part.length = p.page.end() - part.offset
	}
	return part
}

// stopPaging brings everything back into memory and empties the file, unless that would take too much memory.
// It is for after a failed save, since on a full disk the next needs the file's space.
func (h *History) stopPaging() {
	if h.window.paged.count <= limit.WindowOps && h.pageIn(slices.Collect(h.window.unstagedAfter(0))) == nil {
		h.pager.empty()
	}
}

// kinOf returns the partition and the parents of an operation in the window. The parents are valid until
// the next call, and are empty after a failure to read.
func (h *History) kinOf(i Index) (partition string, parents bitmap.Sparse[Index]) {
	if w := h.window.at(i); w != nil {
		return w.partition(), w.parents
	}
	return h.window.partitionOf(i), h.pager.read(h.window.paged.at(i).page).parents
}

// isPagedOutOn reports whether anything of an operation's chain may be paged out.
func (h *History) isPagedOutOn(o *op.Op) bool {
	author, known := h.AuthorIn(o.Author, o.Partition)
	return known && h.window.paged.count > 0 && h.window.has(h.authors.at(author).tip)
}
