package oplog

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file keeps the entry of each chain's top in memory. That operation is the prev of the chain's next,
// and among tens of thousands of authors it is mostly too old for the tail. So each write would read the index.
// A checkpoint has these entries too, or each chain's first writes after a start would.

// A tipEntry is an entry with what its successor needs in order to find its own jump.
type tipEntry struct {
	entry
	further [furtherJumps]Pos // its jump's jump, and so on; zero from where they are not known
}

const furtherJumps = 3

// A packedTip is what a chainTop lacks of its tipEntry, but for the frame. Positions are distances back from the top, or zero.
type packedTip struct {
	id         op.ID
	depth      uint32
	mark       Mark
	prev, jump uint32
	further    [furtherJumps]uint32
	kind       op.Kind
	restBits   uint8
}

func (t *chainTop) hasTip() bool { return t.tip.depth != 0 }

// pack keeps the top's entry, unless that reaches too far back.
func (t *chainTop) pack(e *tipEntry) {
	fits := true
	back := func(p Pos) uint32 {
		if p == 0 {
			return 0
		}
		fits = fits && t.pos-p <= math.MaxUint32
		return uint32(t.pos - p)
	}
	t.tip = packedTip{id: e.ID, depth: e.Depth, mark: e.Mark, prev: back(e.Prev), jump: back(e.jump), kind: e.Kind, restBits: e.restBits}
	for i, p := range e.further {
		t.tip.further[i] = back(p)
	}
	if !fits {
		t.tip = packedTip{}
	}
}

// numbers lists those of a packedTip's fields that follow its depth in a checkpoint.
func (t *packedTip) numbers() [5 + furtherJumps]*uint32 {
	return [...]*uint32{&t.mark.Flags, &t.mark.Cost, &t.mark.RootDepth, &t.prev, &t.jump, &t.further[0], &t.further[1], &t.further[2]}
}

// encodeTips gives each chain's depth, and then the rest of its tip unless that depth is zero.
func (t *chainTable) encodeTips() flat.Array[byte] {
	const usualTipBytes = 56
	all := flat.Reserve[byte](usualTipBytes * t.tops.Len())
	var b []byte
	for a := range t.tops.Len() {
		top := t.tops.At(a)
		if b = codec.AppendInt(b[:0], top.tip.depth); top.hasTip() {
			for _, number := range top.tip.numbers() {
				b = codec.AppendInt(b, *number)
			}
			b = append(append(b, top.tip.id[:]...), byte(top.tip.kind), top.tip.restBits)
		}
		all.Extend(all.Len() + len(b))
		copy(all.Items()[all.Len()-len(b):], b)
	}
	return all
}

// readTips is the inverse of encodeTips, for a table that has all its chains.
func (t *chainTable) readTips(r *codec.Reader) {
	for a := range t.tops.Len() {
		top := t.tops.At(a)
		if top.tip.depth = readUint32(r); top.hasTip() {
			for _, number := range top.tip.numbers() {
				*number = readUint32(r)
			}
			r.Fill(top.tip.id[:])
			top.tip.kind, top.tip.restBits = op.Kind(r.Byte()), r.Byte()
		}
	}
}

// topEntry sets e to the entry of a chain's top, which it reads if a rollback or a checkpoint has left that unknown. It returns the top's position.
func (l *Log) topEntry(a Author, e *tipEntry) Pos {
	top := l.chains.top(a)
	if !top.hasTip() {
		*e = tipEntry{entry: *l.entry(top.pos, &e.entry)}
		if top.pos != 0 {
			top.pack(e)
		}
		return top.pos
	}
	at := func(back uint32) Pos {
		if back == 0 {
			return 0
		}
		return top.pos - Pos(back)
	}
	tip := &top.tip
	e.Entry = Entry{ID: tip.id, Prev: at(tip.prev), Author: a, Seq: top.seq, Depth: tip.depth, Mark: tip.mark, Kind: tip.kind, restBits: tip.restBits}
	e.jump = at(tip.jump)
	for i, back := range tip.further {
		e.further[i] = at(back)
	}
	return top.pos
}

// EntryOn is Entry, but reads nothing if p is the top of the chain. That may be any chain, or NoAuthor.
func (l *Log) EntryOn(chain Author, p Pos) Entry {
	return l.entryOn(chain, p, new(tipEntry)).Entry
}

func (l *Log) entryOn(chain Author, p Pos, spare *tipEntry) *entry {
	if e := l.inTail(p); e != nil {
		return e
	}
	if l.chains.top(chain).pos == p {
		l.topEntry(chain, spare)
		return &spare.entry
	}
	return l.entry(p, &spare.entry)
}

// A Brief is the part of an Entry that validation needs of each of hundreds of parents.
type Brief struct {
	Author Author
	Depth  uint32
	Mark   Mark
}

// AppendBriefs appends the Brief of each parent of an operation on a chain, faster than EntryOn would.
func (l *Log) AppendBriefs(briefs []Brief, chain Author, parents []Pos) []Brief {
	var spare tipEntry
	from := len(briefs)
	briefs = slices.Grow(briefs, len(parents))[:from+len(parents)]
	for i, p := range parents {
		e := l.inTail(p)
		if e == nil {
			e = l.entryOn(chain, p, &spare)
		}
		// A composite literal would go through the stack, and wait there for each cache miss.
		b := &briefs[from+i]
		b.Author, b.Depth = e.Author, e.Depth
		b.Mark.Flags, b.Mark.Cost, b.Mark.RootDepth = e.Mark.Flags, e.Mark.Cost, e.Mark.RootDepth
	}
	return briefs
}
