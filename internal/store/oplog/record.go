package oplog

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Record is an operation as the log holds it. Rest and Note are read-only,
// and may share a large buffer: clone what is kept for long.
type Record struct {
	Author   Author
	Seq      uint32
	Depth    uint32
	Context  Context
	Parents  []Pos  // ascending
	Rest     []byte // see op.Op.Rest
	Mark     Mark
	Note     []byte
	Received int64 // the time given to its Sync; zero while staged
}

// A record is encoded as
//
//	author<<4 | flags               a varint
//	seq, depth, context, mark       varints
//	partition, catalog              with hasContext
//	key                             with hasKey
//	note                            with hasNote: a length and the bytes
//	parents                         a count, and gaps (see appendParents)
//	database, parents' ids          with hasIDs
//	rest                            to the end
const (
	hasKey     = 1 << iota // on an author's first record, and with hasIDs
	hasNote                // when the note is not empty
	hasIDs                 // on the device's own records, which so depend on no other
	hasContext             // on a context's first record, and with hasKey
	flagBits   = iota
)

const (
	idBytes   = len(op.ID{})
	noteBytes = 16 << 20
	// minRecord and maxRecord bound an encoded record.
	minRecord = len(op.Signature{})
	maxRecord = limit.OpBytes + noteBytes + 8*limit.Parents
)

// stored is a Record with the parts that only some records have.
type stored struct {
	Record
	spelt *context
	key   []byte
	ids   []byte
}

func appendRecord(b []byte, p Pos, r *Record, o *op.Op, flags uint64) []byte {
	if len(r.Note) > 0 {
		flags |= hasNote
	}
	b = codec.AppendInt(b, uint64(r.Author)<<flagBits|flags)
	b = codec.AppendInt(codec.AppendInt(b, r.Seq), r.Depth)
	b = codec.AppendInt(codec.AppendInt(b, r.Context), r.Mark.Flags)
	b = codec.AppendInt(codec.AppendInt(b, r.Mark.Cost), r.Mark.RootDepth)
	if flags&hasContext != 0 {
		c := contextOf(o)
		b = c.appendTo(b)
	}
	if flags&hasKey != 0 {
		b = append(b, o.Author[:]...)
	}
	if flags&hasNote != 0 {
		b = codec.AppendBytes(b, r.Note)
	}
	b = appendParents(b, p, r.Parents)
	if flags&hasIDs != 0 {
		b = append(b, o.DB[:]...)
		for i := range o.Parents {
			b = append(b, o.Parents[i][:]...)
		}
	}
	return append(b, r.Rest...)
}

// decodeRecord reads the record at position p. The result aliases b.
func decodeRecord(b []byte, p Pos, received int64) (stored, error) {
	return redecodeRecord(nil, b, p, received)
}

// redecodeRecord uses the memory of spare for the parents.
func redecodeRecord(spare []Pos, b []byte, p Pos, received int64) (stored, error) {
	r := codec.NewReader(b)
	head := r.AtMost(math.MaxUint32<<flagBits, "an author's number")
	s := stored{Record: Record{Author: Author(head >> flagBits), Received: received}}
	s.Seq = readUint32(&r)
	s.Depth = readUint32(&r)
	s.Context = Context(readUint32(&r))
	s.Mark = Mark{readUint32(&r), readUint32(&r), readUint32(&r)}
	if head&hasContext != 0 {
		s.spelt = new(readContext(&r))
	}
	if head&hasKey != 0 {
		s.key = r.Take(len(op.Key{}))
	}
	if head&hasNote != 0 {
		s.Note = r.Bytes(noteBytes, "a note's length")
	}
	if n := int(r.AtMost(limit.Parents, "the number of parents")); spare == nil || n > cap(spare) {
		s.Parents = make([]Pos, n)
	} else {
		s.Parents = spare[:n]
	}
	if size, ok := decodeParents(s.Parents, b[len(b)-r.Len():], p); ok {
		r.Take(size)
	} else {
		r.Failf("bad parents")
	}
	if head&hasIDs != 0 {
		s.ids = r.Take((1 + len(s.Parents)) * idBytes)
	}
	s.Rest = r.Take(r.Len())
	return s, r.Err()
}

func readUint32(r *codec.Reader) uint32 { return uint32(r.AtMost(math.MaxUint32, "a number")) }

func readPosition(r *codec.Reader) Pos { return Pos(r.AtMost(uint64(bitmap.MaxPos), "a position")) }

// appendParents encodes ascending positions below p. Going down from p, it
// says how many positions to skip before each, as a varint of 4-bit digits. At
// peak about one recent operation in five is a parent, so most take one digit.
func appendParents(b []byte, p Pos, parents []Pos) []byte {
	b = codec.AppendInt(b, len(parents))
	const mostDigits = 16 // of one gap, since a position has 48 bits
	b = slices.Grow(b, mostDigits*(len(parents)+1))
	digits := b[len(b):cap(b)]
	return b[:len(b)+packDigits(digits, spellGaps(digits, p, parents))]
}

// spellGaps writes each digit in a byte of its own, and returns how many there are.
func spellGaps(digits []byte, p Pos, parents []Pos) (count int) {
	for i := len(parents) - 1; i >= 0; i-- {
		gap := p - parents[i] - 1
		p = parents[i]
		for ; gap >= Pos(len(shortGaps)); gap >>= 3 {
			digits[count] = byte(gap&7 | 8)
			count++
		}
		*(*[2]byte)(digits[count : count+2 : count+2]) = shortGaps[gap]
		count += int(gap+120) >> 6 // 1 below 8, and otherwise 2
	}
	return count
}

// shortGaps has the gaps of one and two digits, since a branch on which it is cannot be predicted.
var shortGaps = func() (spelt [64][2]byte) {
	for gap := range byte(len(spelt)) {
		spelt[gap][0] = gap
		if gap >= 8 {
			spelt[gap] = [2]byte{gap&7 | 8, gap >> 3}
		}
	}
	return spelt
}()

// packDigits puts the first digits two to a byte, in place, and returns their size. It needs eight more bytes of room.
func packDigits(digits []byte, count int) (size int) {
	clear(digits[count : count+8])
	for at := 0; at < count; at += 8 {
		eight := le.Uint64(digits[at : at+8 : at+8])
		eight = (eight | eight>>4) & 0x00ff00ff_00ff00ff
		eight = (eight | eight>>8) & 0x0000ffff_0000ffff
		le.PutUint32(digits[at/2:], uint32(eight|eight>>16))
	}
	return (count + 1) / 2
}

// decodeParents fills parents from the start of b, and says how many bytes that took.
func decodeParents(parents []Pos, b []byte, p Pos) (size int, ok bool) {
	// Whether a digit is the last of its gap cannot be predicted, so the loop does not branch
	// on that. It stores a parent after every digit, and moves on only after a last one.
	var digits, shift uint
	below := int64(p) - 1 // less the digits that have been read of the present gap
	for i := len(parents) - 1; i >= 0; digits++ {
		if digits/2 >= uint(len(b)) || shift > 8*posBytes {
			return 0, false
		}
		digit := uint(b[digits/2] >> (digits % 2 * 4))
		below -= int64(digit&7) << (shift & 63)
		if below < 1 {
			return 0, false
		}
		parents[i] = Pos(below)
		more := digit >> 3 & 1
		shift = (shift + 3) & -more
		below -= int64(1 - more)
		i -= int(1 - more)
	}
	return int(digits+1) / 2, true
}

// assemble rebuilds the operation, given the ids of positions. It shares no
// memory with r.
func (r *Record) assemble(h op.Header, id func(Pos) op.ID) (*op.Op, error) {
	parents := make([]op.ID, len(r.Parents))
	for i, p := range r.Parents {
		parents[i] = id(p)
	}
	return op.Assemble(h, op.AppendSorted(nil, parents), slices.Clone(r.Rest))
}

// standalone rebuilds the operation of a record that has its key and ids.
func (s *stored) standalone() (*op.Op, error) {
	parents := make([]op.ID, len(s.Parents))
	for i := range parents {
		parents[i] = op.ID(s.ids[(1+i)*idBytes:])
	}
	return op.Assemble(s.header(op.ID(s.ids), op.Key(s.key), *s.spelt), parents, slices.Clone(s.Rest))
}

func (s *stored) isStandalone() bool { return s.key != nil && s.ids != nil && s.spelt != nil }
