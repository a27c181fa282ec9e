package oplog

import (
	"bytes"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Reader reads a prefix of the log. One from Log.Snapshot never changes, and
// is safe for concurrent use until the log is closed.
type Reader struct {
	*store
	db    op.ID
	len   Pos
	saved Pos
	end   int64 // where the saved frames end in the log file

	// The Log only appends to these arrays and to the last block, so a snapshot
	// needs no copy and no lock.
	keys     flat.Array[chainName]
	contexts []context
	tail     []*block // the newest blocks; all before them are in the index file
	tailAt   int      // the number of tail[0]
	recent   []byte   // the newest bytes of the log, staged frames included
	recentAt int64    // the offset of recent[0]
	// lessRecent is what recent was before it ran out of room, and lessRecentAt is its offset.
	lessRecent   []byte
	lessRecentAt int64
}

// Len is the number of operations, which is the position of the last. On a Log
// it counts those that are staged.
func (r *Reader) Len() Pos { return r.len }

// Saved is the number of operations that are durable.
func (r *Reader) Saved() Pos { return r.saved }

// DB is the id of the genesis, or zero if the log is empty.
func (r *Reader) DB() op.ID { return r.db }

// Authors is the number of authors.
func (r *Reader) Authors() int { return r.keys.Len() }

// KeyOf is an author's key, or zero if there is no such author.
func (r *Reader) KeyOf(a Author) op.Key {
	if uint64(a) >= uint64(r.keys.Len()) {
		return op.Key{}
	}
	return r.keys.Get(int(a)).key
}

// PartitionOf is the partition of an author's chain, or the root if there is no such author.
func (r *Reader) PartitionOf(a Author) string {
	if uint64(a) >= uint64(r.keys.Len()) {
		return ""
	}
	c, _ := r.context(r.keys.Get(int(a)).partition)
	return c.partition
}

func (r *Reader) holds(p Pos) bool { return p-1 < r.len }

// inTail returns the entry at p if it is in memory. It is small enough to inline,
// for the loops over an operation's parents.
func (r *Reader) inTail(p Pos) *entry {
	if i := uint(p-1)/blockEntries - uint(r.tailAt); p-1 < r.len && i < uint(len(r.tail)) {
		return &r.tail[i].entries[(p-1)%blockEntries]
	}
	return nil
}

// entry returns the entry at p, using spare for it if it is not in memory.
func (r *Reader) entry(p Pos, spare *entry) *entry {
	if !r.holds(p) {
		return &noEntry
	}
	if number, place := locate(p); number >= r.tailAt {
		return &r.tail[number-r.tailAt].entries[place]
	}
	*spare = r.load(p, r.tailAt*blockEntries)
	return spare
}

// Entry describes the operation at p. It is zero if there is none.
func (r *Reader) Entry(p Pos) Entry { return r.entry(p, new(entry)).Entry }

// ID is Entry(p).ID.
func (r *Reader) ID(p Pos) op.ID { return r.entry(p, new(entry)).ID }

// AppendIDs appends the id of each position, with less copying than ID.
func (r *Reader) AppendIDs(ids []op.ID, positions []Pos) []op.ID {
	var spare entry
	from := len(ids)
	ids = slices.Grow(ids, len(positions))[:from+len(positions)]
	for i, p := range positions {
		e := r.inTail(p)
		if e == nil {
			e = r.entry(p, &spare)
		}
		ids[from+i] = e.ID
	}
	return ids
}

// Entries yields the entries at from through to, both included, as far as the log
// has them. It disturbs no cache. If it cannot read one it stops early and sets Err.
func (r *Reader) Entries(from, to Pos) iter.Seq2[Pos, Entry] {
	return func(yield func(Pos, Entry) bool) {
		p, to := max(from, 1), min(to, r.len)
		if written := Pos(r.tailAt * blockEntries); p <= min(to, written) {
			if !r.scanIndex(p, min(to, written), yield) {
				return
			}
			p = written + 1
		}
		for ; p <= to && yield(p, r.Entry(p)); p++ {
		}
	}
}

// block returns a block by number, bypassing the caches.
func (r *Reader) block(number int) (*block, error) {
	if number >= r.tailAt {
		return r.tail[number-r.tailAt], nil
	}
	var raw rawBlock
	if err := r.readBlock(&raw, number); err != nil {
		return nil, r.fail(err)
	}
	return raw.decode(), nil
}

// Digest identifies the first upto operations. It is zero if there are fewer.
func (r *Reader) Digest(upto Pos) Digest {
	if !r.holds(upto) {
		return Digest{}
	}
	number, place := locate(upto)
	b, err := r.block(number)
	if err != nil {
		return Digest{}
	}
	return b.digest(place + 1)
}

// Digests lists Digest for from through to, which the log must hold. It reads each block once.
// If it cannot read one it stops early and sets Err.
func (r *Reader) Digests(from, to Pos) (digests []Digest) {
	var b *block
	for p := from; p <= to; p++ {
		if p == 0 {
			digests = append(digests, Digest{})
			continue
		}
		number, place := locate(p)
		if b == nil || place == 0 {
			var err error
			if b, err = r.block(number); err != nil {
				break
			}
		}
		digests = append(digests, b.digest(place+1))
	}
	return digests
}

// jumpLength is how far back along its chain an operation's jump goes: the last
// term of seq-1 as a greedy sum of numbers 2^k-1. With such skew-binary jumps,
// any ancestor is O(log n) steps away, and a new jump is found in two.
func jumpLength(seq uint32) uint32 {
	for n := seq - 1; ; {
		term := uint32(1)<<(bits.Len32(n+1)-1) - 1
		if term == n {
			return n
		}
		n -= term
	}
}

// Ancestor is the operation numbered seq on the prev-chain that ends at p, p
// included, or 0 if there is none.
func (r *Reader) Ancestor(p Pos, seq uint32) Pos {
	var spare entry
	for seq > 0 {
		switch e := r.entry(p, &spare); {
		case e.Seq < seq:
			return 0
		case e.Seq == seq:
			return p
		case e.Seq == seq+1:
			return e.Prev
		case jumpLength(e.Seq) <= e.Seq-seq:
			p = e.jump
		default:
			p = e.Prev
		}
	}
	return 0
}

// frameInMemory returns nil unless the frame at offset is recent.
func (r *Reader) frameInMemory(offset int64) frame {
	switch {
	case offset >= r.recentAt:
		return r.recent[offset-r.recentAt:]
	case uint64(offset-r.lessRecentAt) < uint64(len(r.lessRecent)):
		return r.lessRecent[offset-r.lessRecentAt:]
	}
	return nil
}

// frame returns the frame at offset, from memory if it is recent.
func (r *Reader) frame(from *frameReader, offset int64) (frame, error) {
	if f := r.frameInMemory(offset); f != nil {
		return f, nil
	}
	return from.frame(offset)
}

// frameOf returns the offset of the frame that holds p.
func (r *Reader) frameOf(p Pos) (int64, error) {
	if !r.holds(p) {
		return 0, fmt.Errorf("the log has no position %d, only %d operations", p, r.len)
	}
	if offset := r.entry(p, new(entry)).frame; offset != 0 {
		return offset, nil
	}
	return 0, r.Err()
}

var frameBuffers = sync.Pool{New: func() any { return new([frameBytes]byte) }}

// Read returns the record at p.
func (r *Reader) Read(p Pos) (Record, error) {
	s, err := r.SkimAt(p)
	if err != nil {
		return Record{}, err
	}
	return r.withParents(nil, &s)
}

// SkimAt is Read for a caller that needs few of the parents, or none. At the peak rate they are most of a Read's cost.
func (r *Reader) SkimAt(p Pos) (Skimmed, error) {
	offset, err := r.frameOf(p)
	if err != nil {
		return Skimmed{}, err
	}
	if f := r.frameInMemory(offset); f != nil {
		return r.skim(f.record(p), p, f)
	}
	buf := frameBuffers.Get().(*[frameBytes]byte)
	defer frameBuffers.Put(buf)
	from := frameReader{file: r.log, end: r.end, spare: buf[:0]}
	f, err := from.frame(offset)
	if err != nil {
		return Skimmed{}, r.fail(err)
	}
	return r.skim(bytes.Clone(f.record(p)), p, f)
}

// Peek is Read for one who goes through the log in order, and is done with each
// record before the next call. It uses the memory of spare for the Parents.
func (l *Log) Peek(spare []Pos, p Pos) (Record, error) { return l.peekWith(&l.peeked, spare, p) }

// peekWith is Peek in the memory of a frameReader, which may have read an earlier state of the same log.
func (r *Reader) peekWith(from *frameReader, spare []Pos, p Pos) (Record, error) {
	offset, err := r.frameOf(p)
	if err != nil {
		return Record{}, err
	}
	from.file, from.end, from.until, from.spare = r.log, r.end, offset+frameBytes, from.window[:0]
	f, err := r.frame(from, offset)
	if err != nil || cap(from.window) > maxReadAhead {
		from.window, from.spare = nil, nil
	}
	if err != nil {
		return Record{}, r.fail(err)
	}
	s, err := r.skim(f.record(p), p, f)
	if err != nil {
		return Record{}, err
	}
	return r.withParents(spare, &s)
}

func (r *Reader) skim(b []byte, p Pos, f frame) (Skimmed, error) {
	s, err := skimRecord(b, p, f.received())
	if err != nil {
		return Skimmed{}, r.fail(fmt.Errorf("record %d: %w", p, err))
	}
	return s.Skimmed, nil
}

// withParents decodes all of a record's parents, in the memory of spare.
func (r *Reader) withParents(spare []Pos, s *Skimmed) (Record, error) {
	var ok bool
	if s.Parents, ok = s.LatestParents(spare, s.ParentCount); !ok {
		return Record{}, r.fail(fmt.Errorf("record %d has bad parents", s.pos))
	}
	return s.Record, nil
}

// Op returns the operation at p.
func (r *Reader) Op(p Pos) (*op.Op, error) {
	record, err := r.Read(p)
	if err != nil {
		return nil, err
	}
	return r.Assemble(p, record)
}

// Assemble is Op for one who has already read the record at p.
func (r *Reader) Assemble(p Pos, record Record) (*op.Op, error) {
	o, err := record.assemble(r.Header(record), r.ID)
	if err != nil || o.ID != r.ID(p) {
		r.fail(fmt.Errorf("record %d does not have the id that the index gives it", p))
		return nil, r.Err()
	}
	return o, nil
}

// Scan yields the records at from through to, both included, as far as the log
// has them. If it cannot read one it stops early and sets Err.
func (r *Reader) Scan(from, to Pos) iter.Seq2[Pos, Record] {
	return func(yield func(Pos, Record) bool) {
		for p, s := range r.Skim(from, to) {
			if record, err := r.withParents(nil, &s); err != nil || !yield(p, record) {
				return
			}
		}
	}
}

// Skim is Scan for a caller that needs few of the parents, or none.
func (r *Reader) Skim(from, to Pos) iter.Seq2[Pos, Skimmed] {
	return func(yield func(Pos, Skimmed) bool) {
		next, to := max(from, 1), min(to, r.len)
		if next > to {
			return
		}
		offset, err := r.frameOf(next)
		if err != nil {
			return
		}
		// The loop's body may append to the log, or save it.
		view, file := *r, frameReader{file: r.log, end: r.end, until: r.entry(to, new(entry)).frame}
		for {
			f, err := view.frame(&file, offset)
			if err == nil && (f.first() > next || f.first()+f.count() <= next) {
				err = fmt.Errorf("the frame at byte %d lacks record %d", offset, next)
			}
			if err != nil {
				r.fail(err)
				return
			}
			for p, b := range f.records() {
				if p < next {
					continue
				}
				if s, err := r.skim(b, p, f); err != nil || !yield(p, s) || p == to {
					return
				}
			}
			next, offset = f.first()+f.count(), offset+f.size()
		}
	}
}

// Uncache has the next reads show what the disk has, and not the system's copy. A system that cannot do that goes by its copy.
func (r *Reader) Uncache() { _, _ = r.log.Uncache(), r.index.Uncache() }

// Scrub tests the checksums of about budget saved operations, and of their
// index entries, in their files: see Uncache. It starts at from and says where to go on, which
// is past Saved once it has reached the end.
func (r *Reader) Scrub(from Pos, budget int) (next Pos, err error) {
	from = max(from, 1)
	if from > r.saved {
		return from, nil
	}
	to := Pos(min(uint64(from)+uint64(max(budget, 1))-1, uint64(r.saved)))
	first, _ := locate(from)
	last, _ := locate(to)
	var raw rawBlock
	for number := first; number <= last && number < r.tailAt; number++ {
		if err := r.readBlock(&raw, number); err != nil {
			return from, r.fail(err)
		}
	}
	offset, err := r.frameOf(from)
	if err != nil {
		return from, err
	}
	file := frameReader{file: r.log, end: r.end, reuses: true}
	for next = from; next <= to; {
		f, err := file.frame(offset)
		if err != nil {
			return next, r.fail(err)
		}
		next, offset = f.first()+f.count(), offset+f.size()
	}
	return to + 1, nil
}
