// Package ranges finds the difference between two sets of chain tips by
// range-based reconciliation (Meyer, 2023), as an alternative to package sketch.
//
// Both sides sort their tips by the author's salted hash. Each in turn splits
// every range whose fingerprints differ, until a range is small enough for the
// reader to list. As with sketches, only the feeder learns the difference.
package ranges

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/sketch"
	"tidewatch.example/tidewatch/internal/wire"
)

// A key places a tip in the order. One author's tips share a key, and so a range.
func key(it sketch.Item) uint64 { return it.Author >> 32 }

const keyEnd = 1 << 32

// A Kind is what a Range says.
type Kind uint8

const (
	Summed Kind = iota // the fingerprint of the sender's tips in it
	Wanted             // the feeder asks for a list
	Listed             // the reader's tips in it
)

// A Range is the keys from Low up to, and without, High.
type Range struct {
	Low, High uint64
	Kind      Kind
	Sum       uint64
	Items     []sketch.Item
}

// A Shape is how ranges are split.
type Shape struct {
	Ways int // parts of a range that differs
	Leaf int // tips that are listed rather than split again
}

// A Set is one side's tips. It must last the whole exchange, or be sorted again
// for every message.
type Set struct {
	shape Shape
	items []sketch.Item
	sums  []uint64 // sums[i] is the XOR of the ids of items[:i]
}

// NewSet sorts the items.
func NewSet(items iter.Seq[sketch.Item], shape Shape) *Set {
	s := &Set{shape: shape, items: slices.Collect(items)}
	slices.SortFunc(s.items, func(a, b sketch.Item) int { return cmp.Compare(a.Author, b.Author) })
	s.sums = make([]uint64, len(s.items)+1)
	for i, it := range s.items {
		s.sums[i+1] = s.sums[i] ^ it.ID
	}
	return s
}

func (s *Set) index(k uint64) int {
	return sort.Search(len(s.items), func(i int) bool { return key(s.items[i]) >= k })
}

func (s *Set) within(r Range) (items []sketch.Item, sum uint64) {
	from, to := s.index(r.Low), s.index(r.High)
	return s.items[from:to], s.sums[from] ^ s.sums[to]
}

// split appends the fingerprints of r's parts. Keys are uniform, so parts of
// equal width are of about equal size.
func (s *Set) split(out []Range, r Range) []Range {
	ways := min(uint64(s.shape.Ways), r.High-r.Low)
	for i := range ways {
		part := Range{Low: r.Low + (r.High-r.Low)*i/ways, High: r.Low + (r.High-r.Low)*(i+1)/ways}
		_, part.Sum = s.within(part)
		out = append(out, part)
	}
	return out
}

func (s *Set) isLeaf(r Range, items []sketch.Item) bool {
	return len(items) <= s.shape.Leaf || r.High-r.Low == 1
}

// Open is the reader's first message.
func (s *Set) Open() []Range { return s.split(nil, Range{High: keyEnd}) }

// Answer is the reader's reply to the feeder.
func (s *Set) Answer(in []Range) (out []Range) {
	for _, r := range in {
		switch items, sum := s.within(r); {
		case r.Kind == Summed && sum == r.Sum:
		case r.Kind == Wanted || s.isLeaf(r, items):
			out = append(out, Range{Low: r.Low, High: r.High, Kind: Listed, Items: items})
		default:
			out = s.split(out, r)
		}
	}
	return out
}

// Compare is the feeder's reply to the reader. It adds what it learns to d,
// which is Complete once there is no reply.
func (s *Set) Compare(in []Range, d *sketch.Difference) (out []Range) {
	for _, r := range in {
		switch items, sum := s.within(r); {
		case r.Kind == Listed:
			d.Theirs, d.Ours = appendMissing(d.Theirs, r.Items, items), appendMissing(d.Ours, items, r.Items)
		case sum == r.Sum:
		case s.isLeaf(r, items):
			out = append(out, Range{Low: r.Low, High: r.High, Kind: Wanted})
		default:
			out = s.split(out, r)
		}
	}
	d.Complete = len(out) == 0
	return out
}

// appendMissing appends the items of a that b lacks. Both are sorted by author.
func appendMissing(missing, a, b []sketch.Item) []sketch.Item {
	for _, it := range a {
		for len(b) > 0 && b[0].Author < it.Author {
			b = b[1:]
		}
		same := 0
		for same < len(b) && b[same].Author == it.Author {
			same++
		}
		if !slices.Contains(b[:same], it) {
			missing = append(missing, it)
		}
	}
	return missing
}

// Encode writes ascending ranges, each as its gap from the last and its width.
func Encode(ranges []Range) (b []byte) {
	var end uint64
	for _, r := range ranges {
		b = wire.AppendInt(wire.AppendInt(b, (r.Low-end)<<2|uint64(r.Kind)), r.High-r.Low)
		switch end = r.High; r.Kind {
		case Summed:
			b = binary.LittleEndian.AppendUint64(b, r.Sum)
		case Listed:
			b = wire.AppendInt(b, len(r.Items))
			for _, it := range r.Items {
				b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, it.Author), it.ID)
				b = wire.AppendInt(b, it.Seq)
			}
		}
	}
	return b
}

// Decode is the inverse of Encode. The ranges that it returns never overlap.
func Decode(b []byte) (ranges []Range, err error) {
	r, end := wire.NewReader(b), uint64(0)
	for r.Len() > 0 && r.Err() == nil {
		head := r.AtMost((keyEnd-end)<<2|3, "a range's start")
		next := Range{Low: end + head>>2, Kind: Kind(head & 3)}
		if end = next.Low + r.AtMost(keyEnd-next.Low, "a range's width"); end == next.Low || next.Kind > Listed {
			r.Failf("a bad range")
		}
		switch next.High = end; next.Kind {
		case Summed:
			next.Sum = r.Uint64()
		case Listed:
			next.Items = make([]sketch.Item, r.Count(len(b), 17, "a list's length"))
			for i := range next.Items {
				next.Items[i] = sketch.Item{Author: r.Uint64(), ID: r.Uint64(), Seq: uint32(r.AtMost(math.MaxUint32, "a seq"))}
			}
		}
		ranges = append(ranges, next)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return ranges, nil
}
