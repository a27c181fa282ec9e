package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The encoding is local to a replica, and is no part of the protocol.
//
//	row  = flags  tail  trails  [endedReach  birth  count  {arrived}]  last  ceiling - last.Time  [anchored  depth]  [parted]  [first life]  [lives]  chunk  count  {slot}
//	lives = entered  count  {name  birth}
//	slot = flags  [winner, relative to the one before]  [value]  [sum  sum - after]
//	trails = length  {lane trail}

// A row's flags.
const (
	isShown = 1 << iota
	isReused
	isReplaced
	hasEndings
	hasAnchors
	isMovedIn
	hasNewLife
	isDivided
	isUnjoined
	hasOtherLives
	isUnited
	hasOrphanedCells
	isBonded
	hasParted
)

// A slot's flags, which fit one byte.
const (
	hasWinner  = 1 << iota
	sameWinner // as the slot before, which is usual: an insert sets them all
	hasCount
	isNulled
	isFresh
	isElided
	isOutlasting
)

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// Append appends the encoding of a resolved row.
func (r *Row) Append(b []byte) []byte {
	flags := flag(r.Shown, isShown) | flag(r.reused, isReused) | flag(r.replaced, isReplaced) | flag(r.anchored != 0, hasAnchors)
	flags |= flag(r.movedIn, isMovedIn) | flag(r.first != op.OldLife, hasNewLife) | flag(r.divided, isDivided) | flag(r.unjoined, isUnjoined)
	flags |= flag(r.hasOthers, hasOtherLives) | flag(r.united, isUnited) | flag(r.hasOrphans, hasOrphanedCells) | flag(r.bonded, isBonded)
	flags |= flag(r.Parted != "", hasParted)
	flags |= flag(r.endedReach != 0 || r.birth.Pos != 0 || len(r.arrived) > 0, hasEndings)
	b = codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(b, flags), r.tail), r.trails)
	if flags&hasEndings != 0 {
		b = appendStamp(codec.AppendInt(b, r.endedReach), r.birth, Stamp{})
		b = codec.AppendInt(b, len(r.arrived))
		for _, p := range r.arrived {
			b = codec.AppendInt(b, p)
		}
	}
	b = appendStamp(b, r.last, Stamp{})
	b = binary.AppendVarint(b, r.ceiling-r.last.Time)
	if flags&hasAnchors != 0 {
		b = codec.AppendInt(codec.AppendInt(b, r.anchored), r.anchoredDepth)
	}
	if flags&hasParted != 0 {
		b = codec.AppendBytes(b, r.Parted)
	}
	if flags&hasNewLife != 0 {
		b = binary.LittleEndian.AppendUint64(b, uint64(r.first))
	}
	if r.divided {
		b = codec.AppendInt(appendStamp(b, r.entered, r.last), len(r.members))
		for _, m := range r.members {
			b = appendStamp(binary.LittleEndian.AppendUint64(b, uint64(m.name)), m.birth, r.birth)
		}
	}
	b = codec.AppendInt(codec.AppendInt(b, r.chunk), len(r.slots))
	base := r.last
	for i := range r.slots {
		b = r.slots[i].append(b, &base)
	}
	return b
}

func (s *slot) append(b []byte, base *Stamp) []byte {
	flags := flag(s.winner.Pos != 0, hasWinner) | flag(s.winner == *base, sameWinner) | flag(s.counted, hasCount) |
		flag(s.nulled, isNulled) | flag(s.fresh, isFresh) | flag(s.isElided, isElided) | flag(s.outlasts, isOutlasting)
	b = append(b, byte(flags))
	if s.winner.Pos != 0 {
		if s.winner != *base {
			b, *base = appendStamp(b, s.winner, *base), s.winner
		}
		b = op.AppendValue(b, s.value)
	}
	if s.counted {
		b = binary.AppendVarint(binary.AppendVarint(b, s.sum), s.sum-s.after)
	}
	return b
}

// Decode replaces r, reusing its memory. Empty input gives the zero Row. It does
// not keep encoded.
func (r *Row) Decode(encoded []byte) error {
	*r = Row{slots: r.slots[:0], tail: r.tail[:0], trails: r.trails[:0], members: r.members[:0]}
	if len(encoded) == 0 {
		return nil
	}
	in := codec.NewReader(encoded)
	flags := in.Uvarint()
	r.tail = append(r.tail, in.Bytes(in.Len(), "the length of a history")...)
	r.trails = append(r.trails, in.Bytes(in.Len(), "the length of the trails")...)
	if in.Err() != nil {
		return in.Err()
	}
	in = codec.NewReader(bytes.Clone(in.Take(in.Len()))) // The values share this one copy.
	r.Shown = flags&isShown != 0
	r.reused, r.replaced, r.movedIn = flags&isReused != 0, flags&isReplaced != 0, flags&isMovedIn != 0
	if flags&hasEndings != 0 {
		r.endedReach = uint32(in.AtMost(math.MaxUint32, "a depth"))
		r.birth = readStamp(&in, Stamp{})
		for range in.Count(in.Len(), 1, "the number of arrivals") {
			r.arrived = append(r.arrived, bitmap.Pos(in.Uvarint()))
		}
	}
	r.last = readStamp(&in, Stamp{})
	r.ceiling = r.last.Time + in.Varint()
	if flags&hasAnchors != 0 {
		r.anchored = int64(in.AtMost(limit.Time, "time"))
		r.anchoredDepth = uint32(in.AtMost(math.MaxUint32, "a depth"))
	}
	if flags&hasParted != 0 {
		r.Parted = op.Lives(in.Bytes(in.Len(), "the length of a list of lives"))
	}
	if flags&hasNewLife != 0 {
		r.first = op.Life(in.Uint64())
	}
	r.divided, r.unjoined, r.hasOthers = flags&isDivided != 0, flags&isUnjoined != 0, flags&hasOtherLives != 0
	r.united, r.hasOrphans, r.bonded = flags&isUnited != 0, flags&hasOrphanedCells != 0, flags&isBonded != 0
	if r.divided {
		r.entered = readStamp(&in, r.last)
		count := in.Count(in.Len(), 8, "the number of lives")
		r.members = slices.Grow(r.members, count)
		for range count {
			r.members = append(r.members, member{op.Life(in.Uint64()), readStamp(&in, r.birth)})
		}
	}
	r.chunk = Chunk(in.Uvarint())
	base := r.last
	count := in.Count(maxSlots, 1, "the number of slots")
	r.slots = slices.Grow(r.slots, count)[:count]
	clear(r.slots)
	for i := range r.slots {
		r.slots[i].read(&in, &base)
	}
	return in.Err()
}

// AdmitsAll reports whether an encoded row shows and admits every reference of one kind, as nearly
// all parents do. It reads only the flags. If it reports false, the row's Standing has the answer.
func AdmitsAll(encoded []byte, plain bool) bool {
	flags, _ := binary.Uvarint(encoded)
	r := Row{divided: flags&isDivided != 0, reused: flags&isReused != 0, replaced: flags&isReplaced != 0}
	return flags&isShown != 0 && r.isSurelyFirst(plain)
}

func (s *slot) read(in *codec.Reader, base *Stamp) {
	flags := in.Byte()
	if flags&hasWinner != 0 {
		if flags&sameWinner == 0 {
			*base = readStamp(in, *base)
		}
		s.winner, s.value = *base, op.ReadStoredValue(in)
	}
	s.counted = flags&hasCount != 0
	if s.counted {
		s.sum = in.Varint()
		s.after = s.sum - in.Varint()
	}
	s.nulled = flags&isNulled != 0
	s.fresh = flags&isFresh != 0
	s.isElided = flags&isElided != 0
	s.outlasts = flags&isOutlasting != 0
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
