package oplog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// An Entry is what the index knows of an operation.
type Entry struct {
	ID     op.ID
	Prev   Pos
	Author Author
	Seq    uint32
	Depth  uint32 // 1 more than the greatest of its parents'; the genesis has 1
	Mark   Mark
	Kind   op.Kind

	restBits uint8 // the base 2 logarithm of RestBound
}

// A Mark is what the log's owner needs to know of an operation without reading its
// record. The log saves it, and gives it no meaning.
type Mark struct {
	Flags     uint32
	Cost      uint32
	RootDepth uint32
}

// RestBound is the length of the operation's rest, rounded up to a power of two.
func (e Entry) RestBound() int { return 1 << e.restBits }

type entry struct {
	Entry
	jump  Pos   // the ancestor on its chain that is jumpLength(Seq) back
	frame int64 // the offset of its frame in the log
}

// noEntry is what a failed lookup finds.
var noEntry entry

func isControl(k op.Kind) bool { return k != op.KindRows && k != op.KindMerge }

// A Digest identifies a prefix of a log: which operations, in which order.
// That of the empty prefix is zero.
type Digest = [16]byte

// ops.index is an array of full blocks, each written once:
//
//	digest    16  of the log before the block
//	base       8  the offset of the first entry's frame
//	entries       id; author, seq, depth, the mark's three fields and (frame-base)<<3|kind in 4 bytes each;
//	              prev and jump in 6; restBits in 1
//	checksum   4  seeded with the block's number
const (
	blockEntries = 16
	blockHeader  = len(Digest{}) + 8
	entryBytes   = idBytes + 7*4 + 2*posBytes + 1
	blockBytes   = blockHeader + blockEntries*entryBytes + 4
	kindBits     = 3
	posBytes     = 6
)

type block struct {
	before  Digest
	entries [blockEntries]entry
}

// locate returns the number of p's block, and p's place in it.
func locate(p Pos) (number, place int) {
	return int((p - 1) / blockEntries), int((p - 1) % blockEntries)
}

// digest is that of the log up to and including the block's first n entries.
func (b *block) digest(n int) Digest {
	buf := append(make([]byte, 0, len(Digest{})+blockEntries*idBytes), b.before[:]...)
	for i := range n {
		buf = append(buf, b.entries[i].ID[:]...)
	}
	sum := sha256.Sum256(buf)
	return Digest(sum[:])
}

// appendTo encodes the block with its first n entries, and zeros for the rest.
func (b *block) appendTo(buf []byte, number, n int) []byte {
	start, base := len(buf), b.entries[0].frame
	buf = le.AppendUint64(append(buf, b.before[:]...), uint64(base))
	for i := range n {
		e := &b.entries[i]
		buf = append(buf, e.ID[:]...)
		for _, field := range [...]uint32{
			uint32(e.Author), e.Seq, e.Depth, e.Mark.Flags, e.Mark.Cost, e.Mark.RootDepth,
			uint32(e.frame-base)<<kindBits | uint32(e.Kind),
		} {
			buf = le.AppendUint32(buf, field)
		}
		buf = appendPos(appendPos(buf, e.Prev), e.jump)
		buf = append(buf, e.restBits)
	}
	buf = append(buf, make([]byte, (blockEntries-n)*entryBytes)...)
	return appendChecksum(buf, start, int64(number))
}

// appendPos writes the low posBytes of a position, which hold any up to bitmap.MaxPos.
func appendPos(b []byte, p Pos) []byte {
	return le.AppendUint16(le.AppendUint32(b, uint32(p)), uint16(p>>32))
}

func readPos(b []byte) Pos { return Pos(le.Uint32(b)) | Pos(le.Uint16(b[4:]))<<32 }

// A rawBlock is a block as it is on disk.
type rawBlock [blockBytes]byte

func (raw *rawBlock) entry(place int) entry {
	b := raw[blockHeader+place*entryBytes:][:entryBytes]
	field := func(i int) uint32 { return le.Uint32(b[idBytes+4*i:]) }
	positions := b[idBytes+7*4:]
	return entry{
		Entry: Entry{
			ID: op.ID(b), Author: Author(field(0)), Seq: field(1), Depth: field(2), Prev: readPos(positions),
			Mark: Mark{field(3), field(4), field(5)}, Kind: op.Kind(field(6) % (1 << kindBits)), restBits: b[entryBytes-1],
		},
		jump:  readPos(positions[posBytes:]),
		frame: int64(le.Uint64(raw[len(Digest{}):])) + int64(field(6)>>kindBits),
	}
}

func (raw *rawBlock) decode() *block {
	b := &block{before: Digest(raw[:])}
	for i := range b.entries {
		b.entries[i] = raw.entry(i)
	}
	return b
}

// readChecked fills b with a unit that ends in its checksum, the nth of its file.
func readChecked(f disk.File, name string, b []byte, n int) error {
	offset := int64(n) * int64(len(b))
	read, err := f.ReadAt(b, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if _, ok := checked(b, int64(n)); !ok || read < len(b) {
		return fmt.Errorf("%s: %w at byte %d", name, errCorrupt, offset)
	}
	return nil
}

// A store is what a Log shares with its snapshots. It is safe for concurrent use.
type store struct {
	fs    disk.FS
	log   disk.File
	index disk.File
	ids   *idIndex
	err   atomic.Pointer[error]

	mu         sync.Mutex
	cacheLimit int
	citable    atomic.Int64            // how many control operations there are, up to a few for each author
	entries    flat.Array[cachedEntry] // by position, modulo the length
	blocks     []cachedBlock           // likewise by number; these serve scans
}

type cachedEntry struct {
	entry
	pos Pos
}

type cachedBlock struct {
	raw    rawBlock
	number int
	filled bool
}

const (
	cachedBlocks       = 16
	leastCachedEntries = 8192
)

// Err is the first failure of any lookup or read, on the log or a snapshot of
// it. It wraps ErrDamaged, or fs.ErrClosed for one made after Close.
func (s *store) Err() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

// fail records a failure to read, and has the next Open check everything.
func (s *store) fail(cause error) error {
	err, closed := cause, errors.Is(cause, fs.ErrClosed)
	if !closed {
		err = fmt.Errorf("%w: %w", ErrDamaged, cause)
	}
	if s.err.CompareAndSwap(nil, &err) && !closed {
		// If the mark cannot be left, the damage is only found once more.
		if f, err := s.fs.Open(damagedFile); err == nil {
			f.Close()
		}
	}
	return err
}

func (s *store) readBlock(raw *rawBlock, number int) error {
	return readChecked(s.index, indexFile, raw[:], number)
}

var rawBlocks = sync.Pool{New: func() any { return new(rawBlock) }}

// load returns the entry at p, one of the written entries in the index file.
// It reads without the lock, so that a slow disk holds up no other goroutine.
//
// A grant's operation is a parent again and again, and most others once. So
// only a control entry may evict another, and a scan evicts no other.
func (s *store) load(p Pos, written int) entry {
	if e, ok := s.cached(p, written); ok {
		return e
	}
	number, place := locate(p)
	raw := rawBlocks.Get().(*rawBlock)
	defer rawBlocks.Put(raw)
	if err := s.readBlock(raw, number); err != nil {
		s.fail(err)
		return noEntry
	}
	e := raw.entry(place)
	if s.cacheLimit < 0 {
		return e
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := &s.blocks[number%cachedBlocks]
	b.raw, b.number, b.filled = *raw, number, true
	if slot := s.slot(p); isControl(e.Kind) || !isControl(slot.Kind) {
		*slot = cachedEntry{e, p}
	}
	return e
}

func (s *store) slot(p Pos) *cachedEntry { return s.entries.At(int(p) & (s.entries.Len() - 1)) }

// cached looks in the caches, which it first grows to suit the index's size.
func (s *store) cached(p Pos, written int) (entry, bool) {
	if s.cacheLimit < 0 {
		return noEntry, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The old entries that are read again and again are those of the authors' grants. A phone has many other grants.
	if size := min(written, s.cacheLimit, max(leastCachedEntries, 4*int(s.citable.Load()))); s.entries.Len() < size {
		s.entries = flat.Make[cachedEntry](1 << bits.Len(uint(size-1)))
		s.blocks = make([]cachedBlock, cachedBlocks)
	}
	slot := s.slot(p)
	if slot.pos == p {
		return slot.entry, true
	}
	number, place := locate(p)
	b := &s.blocks[number%cachedBlocks]
	if !b.filled || b.number != number {
		return noEntry, false
	}
	e := b.raw.entry(place)
	if isControl(e.Kind) {
		*slot = cachedEntry{e, p}
	}
	return e, true
}

// scanBlocks is how many blocks a scan reads at a time.
const scanBlocks = 32

var scanBuffers = sync.Pool{New: func() any { return new([scanBlocks * blockBytes]byte) }}

// scanIndex yields written entries, and reports whether it came to the last.
func (s *store) scanIndex(p, to Pos, yield func(Pos, Entry) bool) bool {
	buf := scanBuffers.Get().(*[scanBlocks * blockBytes]byte)
	defer scanBuffers.Put(buf)
	last, _ := locate(to)
	for ahead := buf[:0]; p <= to; ahead = ahead[blockBytes:] {
		number, place := locate(p)
		if len(ahead) < blockBytes {
			// After a failure, reading the block by itself tells why.
			n, _ := s.index.ReadAt(buf[:min(last+1-number, scanBlocks)*blockBytes], int64(number)*int64(blockBytes))
			clear(buf[n:max(n, blockBytes)])
			ahead = buf[:max(n, blockBytes)]
		}
		raw := (*rawBlock)(ahead)
		if _, ok := checked(raw[:], int64(number)); !ok {
			if err := s.readBlock(raw, number); err != nil {
				s.fail(err)
				return false
			}
		}
		for ; place < blockEntries && p <= to; place, p = place+1, p+1 {
			if !yield(p, raw.entry(place).Entry) {
				return false
			}
		}
	}
	return true
}
