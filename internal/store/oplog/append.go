package oplog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// NoAuthor is the number of no chain.
const NoAuthor Author = math.MaxUint32

// An Addition is an operation that the log does not hold yet, with all that is saved beside it.
type Addition struct {
	Op      op.Verified
	Parents bitmap.Sparse[Pos]
	// Author is the number of its chain, which spares a search, or else NoAuthor.
	Author Author
	// Mark and Note, of up to 16 MB, are the caller's to define.
	Mark Mark
	Note []byte
	// IsLocal says that the operation begins on this device, whoever has signed it. It is
	// then stored as those of Options.Own are.
	IsLocal bool
}

// Append is Add for a caller that has the parents in any order.
func (l *Log) Append(v op.Verified, parents []Pos, mark Mark, note []byte) Pos {
	return l.Add(&Addition{Op: v, Parents: l.sorter.Sort(parents, l.len+1), Author: NoAuthor, Mark: mark, Note: note})
}

// Add stages an operation, and returns its position. It keeps none of the slices.
//
// If the Addition has the wrong parents, or the operation does not follow its prev, Add returns 0 and the next Sync fails.
func (l *Log) Add(a *Addition) Pos {
	o, p := a.Op.Op(), l.len+1
	e, err := l.link(o, a.Author, a.Parents, a.Mark)
	if err == nil && len(a.Note) > noteBytes {
		err = fmt.Errorf("its note has %d bytes", len(a.Note))
	}
	if err != nil {
		l.refusal = cmp.Or(l.refusal, fmt.Errorf("append operation %s: %w", o.ID.Short(), err))
		return 0
	}
	var flags uint64
	if int(e.Author) == l.keys.Len() {
		flags = hasKey
	}
	isOwn := a.IsLocal || o.Author == l.opts.Own
	if isOwn {
		l.had.stagedOwn = append(l.had.stagedOwn, p)
		flags, o = hasKey|hasIDs, o.WithParents(op.AppendSorted(nil, l.AppendIDs(nil, a.Parents.AppendTo(nil))))
	}
	context, isNew := l.numberContext(contextOf(o))
	if isNew || flags&hasKey != 0 {
		flags |= hasContext
	}
	record := Record{Author: e.Author, Seq: o.Seq, Depth: o.Depth, Context: context, Rest: o.Rest(), Mark: a.Mark, Note: a.Note}
	l.scratch = appendRecord(l.scratch[:0], &record, &l.parents, o, flags)
	e.frame = l.stageRecord(l.scratch, isOwn)
	l.stageEntry(&e, o, a.Parents)
	l.noteLag(a.Parents)
	return p
}

var errWrongParents = errors.New("the positions are not those of its parents")

// link works out the entry of the next operation, but for its frame. It also sets l.parents.
func (l *Log) link(o *op.Op, given Author, parents bitmap.Sparse[Pos], mark Mark) (e tipEntry, _ error) {
	e.Entry = Entry{ID: o.ID, Author: l.chainFor(o, given), Seq: o.Seq, Depth: o.Depth, Kind: o.Body.Kind(), Mark: mark}
	e.restBits = uint8(bits.Len(uint(len(o.Rest()) - 1)))
	switch {
	case l.len == bitmap.MaxPos:
		return e, errors.New("the log is full")
	case o.DB != l.db:
		return e, errors.New("it belongs to another database")
	case slices.ContainsFunc(parents, func(word bitmap.Word[Pos]) bool { return word.Last() > l.len }):
		return e, errWrongParents
	case o.Seq <= l.Top(e.Author) && l.Find(o.ID) != 0:
		return e, errors.New("the log holds it already")
	}
	l.listParents(e.Author, parents)
	switch all := l.parents.stamp; {
	case l.parents.count != o.ParentCount() || all.word != uint32(o.ParentsSum()): // catches a caller's mistake, which would be saved for ever
		return e, errWrongParents
	case o.Depth != all.depth+1:
		return e, errors.New("its depth is not what its parents give")
	case o.Seq > 1 && !l.follow(&e, &o.Prev, parents):
		return e, errors.New("it does not follow its prev")
	}
	return e, nil
}

// chainFor is the number of an operation's chain, which is the next number if the chain is new.
func (l *Log) chainFor(o *op.Op, given Author) Author {
	if top := l.chains.top(given); top.hasTip() && top.tip.id == o.Prev {
		return given
	}
	if author, known := l.AuthorIn(o.Author, o.Partition); known {
		return author
	}
	return Author(l.keys.Len())
}

// follow links an entry to its prev, and reports whether that is among the parents.
func (l *Log) follow(e *tipEntry, prev *op.ID, parents bitmap.Sparse[Pos]) bool {
	isPrev := func(other *entry) bool { return other.ID == *prev && other.Author == e.Author && other.Seq+1 == e.Seq }
	var top tipEntry
	if p := l.topEntry(e.Author, &top); isPrev(&top.entry) {
		l.setJumps(e, p, &top)
		return parents.Has(p)
	}
	var spare entry
	for _, p := range parents.AppendTo(nil) {
		if other := l.entry(p, &spare); isPrev(other) {
			l.setJumps(e, p, &tipEntry{entry: *other})
			return true
		}
	}
	return false
}

// setJumps takes an entry's prev, which is at p.
func (l *Log) setJumps(e *tipEntry, p Pos, prev *tipEntry) {
	e.Prev = p
	switch {
	case jumpLength(e.Seq) <= 1:
		e.jump, e.further[0] = p, prev.jump
		copy(e.further[1:], prev.further[:])
	case prev.further[0] != 0:
		e.jump = prev.further[0]
		copy(e.further[:], prev.further[1:])
	default:
		e.jump = l.entry(prev.jump, new(entry)).jump
	}
}

// stageRecord puts a record in a frame, and returns that frame's offset. One
// that is alone shares its fate with no other record.
func (l *Log) stageRecord(record []byte, alone bool) int64 {
	if need := frameHeader + len(record) + 8; cap(l.recent)-len(l.recent) < need {
		l.renewRecent(need)
	}
	offset, end := l.openFrame, l.recentAt+int64(len(l.recent))
	if offset == 0 || alone || end-offset+int64(len(record))+2 > frameBytes {
		offset, l.recent = end, appendFrame(l.recent, l.len+1, l.saved)
	} else {
		l.recent = l.recent[:len(l.recent)-l.padding]
	}
	l.recent = addRecord(l.recent, int(offset-l.recentAt), record)
	l.padding = int(disk.Padding(l.fs, l.recentAt+int64(len(l.recent))))
	l.recent = padFrame(l.recent, int(offset-l.recentAt), l.padding)
	l.openFrame = offset
	if alone {
		l.openFrame = 0
	}
	return offset
}

// renewRecent moves the staged frames to a new buffer, with room for so many more bytes.
func (l *Log) renewRecent(need int) {
	saved, staged := l.recent[:l.end-l.recentAt], l.recent[l.end-l.recentAt:]
	if len(saved) > 0 {
		l.lessRecent, l.lessRecentAt = saved, l.recentAt
	}
	size := max(2*len(staged)+need, min(2*len(l.recent), l.opts.RecentBytes))
	l.recent, l.recentAt = append(make([]byte, 0, size), staged...), l.end
}

// stageEntry adds the next operation to every index. Rollback undoes it.
func (l *Log) stageEntry(e *tipEntry, o *op.Op, parents bitmap.Sparse[Pos]) {
	p := l.len + 1
	number, place := locate(p)
	if place == 0 {
		l.tail = append(l.tail, &block{before: l.Digest(l.len)})
	}
	l.tail[number-l.tailAt].entries[place] = e.entry
	l.len = p
	l.stamps.set(p, stampOf(&e.entry), l.HasLaggingWriter())
	if p == 1 {
		l.db = e.ID
	}
	if int(e.Author) == l.keys.Len() {
		name := chainName{o.Author, l.partitionNumbers[o.Partition]}
		l.authors.Add(flat.Hash(name), l.keys.Len())
		l.keys.Append(name)
	}
	c := l.chains.get(e.Author)
	if c.undoneTo <= l.saved {
		c.ownsTips = false
		l.undo.Append(chainUndo{e.Author, c})
		c.undoneTo = p
	}
	c.add(p, &e.Entry)
	l.chains.set(e.Author, c)
	if c.top.pos == p {
		l.chains.top(e.Author).pack(e)
	}
	l.heads.cover(parents)
	l.heads.addLast(p)
	if isControl(e.Kind) {
		l.controlOps = append(l.controlOps, p)
	}
	l.ids.stage(&e.ID)
}
