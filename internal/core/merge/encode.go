package merge

import (
	"encoding/binary"
	"math"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The encoding is local to a replica, and is no part of the protocol.
//
//	row  = flags  [removed]  [held  referenced]  last  last.Pos - first  latest - last.Time  chunk  count  {slot}  tail
//	slot = flags  [winner, relative to the one before]  [value]  [sum  sum - after]  [cause]  [trail] [trail]

// A row's flags.
const (
	isShown = 1 << iota
	hasRemoved
	removedByCancelling
	hasGenerations
)

// A slot's flags.
const (
	hasWinner  = 1 << iota
	sameWinner // as the slot before, which is usual: an insert sets them all
	hasCount
	isRaised
	isNulled
	hasTrail // and the next bit, for additions or raises
)

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Append appends the encoding of a resolved row.
func (r *Row) Append(b []byte) []byte {
	flags := flag(r.Shown, isShown) | flag(r.Removed.Pos != 0, hasRemoved) |
		flag(r.Removed.Cancelled, removedByCancelling) | flag(r.held != 0 || r.referenced != 0, hasGenerations)
	b = append(b, flags)
	if flags&hasRemoved != 0 {
		b = codec.AppendInt(b, r.Removed.Pos)
	}
	if flags&hasGenerations != 0 {
		b = codec.AppendInt(codec.AppendInt(b, r.held), r.referenced)
	}
	b = appendStamp(b, r.last, Stamp{})
	b = codec.AppendInt(b, r.last.Pos-r.first)
	b = codec.AppendInt(b, r.latest-r.last.Time)
	b = codec.AppendInt(codec.AppendInt(b, r.chunk), len(r.slots))
	base := r.last
	for i := range r.slots {
		b = r.slots[i].append(b, &base)
	}
	return append(b, r.tail...)
}

func (s *slot) append(b []byte, base *Stamp) []byte {
	flags := len(b)
	b = append(b, flag(s.raised, isRaised)|flag(s.nulled, isNulled))
	if s.winner.Pos != 0 {
		b[flags] |= hasWinner
		if s.winner == *base {
			b[flags] |= sameWinner
		} else {
			b, *base = appendStamp(b, s.winner, *base), s.winner
		}
		b = op.AppendValue(b, s.value)
	}
	if s.counted {
		b[flags] |= hasCount
		b = binary.AppendVarint(binary.AppendVarint(b, s.sum), s.sum-s.after)
	}
	if s.raised {
		b = codec.AppendInt(b, s.cause)
	}
	for i, t := range s.trails {
		if t.chunk != 0 {
			b[flags] |= hasTrail << i
			b = appendTrail(b, t)
		}
	}
	return b
}

// Decode replaces r, reusing its memory. Empty input gives the zero Row. It does
// not keep encoded.
func (r *Row) Decode(encoded []byte) error {
	*r = Row{slots: r.slots[:0], tail: r.tail[:0]}
	if len(encoded) == 0 {
		return nil
	}
	in := codec.NewReader(encoded)
	flags := in.Byte()
	r.Shown = flags&isShown != 0
	if flags&hasRemoved != 0 {
		r.Removed = Blame{bitmap.Pos(in.Uvarint()), flags&removedByCancelling != 0}
	}
	if flags&hasGenerations != 0 {
		r.held = uint32(in.AtMost(math.MaxUint32, "a generation"))
		r.referenced = in.Uvarint()
	}
	r.last = readStamp(&in, Stamp{})
	r.first = r.last.Pos - bitmap.Pos(in.Uvarint())
	r.latest = r.last.Time + int64(in.Uvarint())
	r.chunk = Chunk(in.Uvarint())
	base := r.last
	for i := range in.Count(maxSlots, 1, "the number of slots") {
		r.slot(i).read(&in, &base)
	}
	r.tail = append(r.tail, in.Take(in.Len())...)
	return in.Err()
}

func (s *slot) read(in *codec.Reader, base *Stamp) {
	flags := in.Byte()
	if flags&hasWinner != 0 {
		if flags&sameWinner == 0 {
			*base = readStamp(in, *base)
		}
		s.winner, s.value = *base, op.ReadValue(in)
	}
	s.counted = flags&hasCount != 0
	if s.counted {
		s.sum = in.Varint()
		s.after = s.sum - in.Varint()
	}
	s.raised, s.nulled = flags&isRaised != 0, flags&isNulled != 0
	if s.raised {
		s.cause = bitmap.Pos(in.Uvarint())
	}
	for i := range s.trails {
		if flags&(hasTrail<<i) != 0 {
			s.trails[i] = readTrail(in)
		}
	}
}

// appendStamp writes s as its difference from base. The position's lowest bit
// says whether a place follows.
func appendStamp(b []byte, s, base Stamp) []byte {
	pos := (int64(s.Pos) - int64(base.Pos)) << 1
	if s.Place == 0 {
		b = binary.AppendVarint(b, pos)
	} else {
		b = codec.AppendInt(binary.AppendVarint(b, pos|1), s.Place)
	}
	return binary.AppendVarint(binary.AppendVarint(b, s.Time-base.Time), int64(s.Depth)-int64(base.Depth))
}

func readStamp(in *codec.Reader, base Stamp) Stamp {
	pos := in.Varint()
	s := Stamp{Pos: base.Pos + bitmap.Pos(pos>>1)}
	if pos&1 != 0 {
		s.Place = int(in.AtMost(limit.Changes-1, "a write's place"))
	}
	s.Time = base.Time + in.Varint()
	s.Depth = base.Depth + uint32(in.Varint())
	return s
}

func appendTrail(b []byte, t trail) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(b, t.chunk), t.top.time), t.top.depth)
}

func readTrail(in *codec.Reader) trail {
	return trail{Chunk(in.Uvarint()), rank{int64(in.AtMost(limit.Time, "time")), uint32(in.AtMost(math.MaxUint32, "depth"))}}
}

func readLane(in *codec.Reader) lane { return lane(in.AtMost(maxLane, "a lane")) }
