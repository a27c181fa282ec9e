package history

import (
	"math/bits"
	"time"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A pagedOp is what stays in memory of an operation that is paged out: its verdict, and what the sync protocol
// asks about most. The operation is small, and extends a chain that has not forked.
type pagedOp struct {
	id         op.ID
	author     Author
	seq, depth uint32
	kind       op.Kind
	sizeBits   uint8
	page       pageRef
	prev       Index
	admitted   time.Duration // since pagedOps.epoch
	ruling     ledger.Ruling
	stub       op.Stub
}

func (p *pagedOp) entry() Entry {
	return Entry{ID: p.id, Author: p.author, Seq: p.seq, Depth: p.depth, Kind: p.kind, Size: 1 << p.sizeBits}
}

// pagedOps has the pagedOps by Index, outside the collected heap. The zero pagedOps is empty.
type pagedOps struct {
	count   int
	epoch   time.Time
	rulings ledger.Rulings

	chunks     []pagedChunk // from the one with the number firstChunk
	firstChunk uint64
	usedChunks int
}

// A pagedChunk is for chunkOps consecutive operations. It has no memory while none of those is paged out.
type pagedChunk struct {
	ops   flat.Array[pagedOp]
	count int
}

const chunkOps = 2048

func (p *pagedOps) bytes() int { return p.usedChunks * chunkOps * int(unsafe.Sizeof(pagedOp{})) }

func (p *pagedOps) chunkOf(i Index) *pagedChunk { return &p.chunks[uint64(i/chunkOps)-p.firstChunk] }

// at takes an operation that is paged out.
func (p *pagedOps) at(i Index) *pagedOp { return p.chunkOf(i).ops.At(int(i % chunkOps)) }

// add takes an operation that came after all that have been added.
func (p *pagedOps) add(w *waiting, ruling ledger.Ruling, page pageRef) {
	if len(p.chunks) == 0 {
		p.firstChunk, p.epoch = uint64(w.index/chunkOps), w.admitted
	}
	for p.firstChunk+uint64(len(p.chunks)) <= uint64(w.index/chunkOps) {
		p.chunks = append(p.chunks, pagedChunk{})
	}
	chunk := p.chunkOf(w.index)
	if chunk.count == 0 {
		chunk.ops = flat.Make[pagedOp](chunkOps)
		p.usedChunks++
	}
	chunk.count++
	p.count++
	*p.at(w.index) = pagedOp{
		id: w.ID, author: w.Author, seq: w.Seq, depth: w.Depth, kind: w.Kind, sizeBits: uint8(bits.TrailingZeros(uint(w.Size))),
		page: page, prev: w.prev, admitted: w.admitted.Sub(p.epoch), ruling: ruling, stub: w.op.Stub(),
	}
}

// remove takes an operation that is paged out.
func (p *pagedOps) remove(i Index) {
	chunk := p.chunkOf(i)
	chunk.count--
	p.count--
	if chunk.count == 0 {
		chunk.ops.Release()
		p.usedChunks--
	}
	if p.count == 0 {
		*p = pagedOps{}
	}
}
