package oplog

import (
	"errors"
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
//	parents                         a count, and gaps (see parents.go)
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
	Skimmed
	spelt *context
	key   []byte
	ids   []byte
}

func appendRecord(b []byte, r *Record, parents *parentList, o *op.Op, flags uint64) []byte {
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
	b = append(codec.AppendInt(b, parents.count), parents.gaps...)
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
	s, err := skimRecord(b, p, received)
	if err != nil {
		return s, err
	}
	var ok bool
	if s.Parents, ok = s.LatestParents(nil, s.ParentCount); !ok {
		err = errors.New("bad parents")
	}
	return s, err
}

// skimRecord leaves out the parents.
func skimRecord(b []byte, p Pos, received int64) (s stored, _ error) {
	r := codec.NewReader(b)
	head := r.AtMost(math.MaxUint32<<flagBits, "an author's number")
	s.pos, s.Author, s.Received = p, Author(head>>flagBits), received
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
	s.ParentCount = int(r.AtMost(limit.Parents, "the number of parents"))
	if size, ok := sizeOfGaps(b[len(b)-r.Len():], s.ParentCount); ok {
		s.gaps = r.Take(size)
	} else {
		r.Failf("bad parents")
	}
	if head&hasIDs != 0 {
		s.ids = r.Take((1 + s.ParentCount) * idBytes)
	}
	s.Rest = r.Take(r.Len())
	return s, r.Err()
}

func readUint32(r *codec.Reader) uint32 { return uint32(r.AtMost(math.MaxUint32, "a number")) }

func readPosition(r *codec.Reader) Pos { return Pos(r.AtMost(uint64(bitmap.MaxPos), "a position")) }

// A Skimmed is a record whose Parents have not been decoded.
type Skimmed struct {
	Record
	ParentCount int

	pos  Pos
	gaps []byte
}

// LatestParents decodes up to most of the last parents, ascending, in the memory of spare.
// It reports whether they make sense, which the frame's checksum has all but ensured.
func (s *Skimmed) LatestParents(spare []Pos, most int) (_ []Pos, ok bool) {
	count := min(most, s.ParentCount)
	if spare == nil || count > cap(spare) {
		spare = make([]Pos, count)
	}
	return spare[:count], decodeParents(spare[:count], s.gaps, s.pos)
}

// Descend begins above the record's latest parent.
func (s *Skimmed) Descend() Descent { return Descent{gaps: s.gaps, left: s.ParentCount, last: s.pos} }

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
