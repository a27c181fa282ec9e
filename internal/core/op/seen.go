package op

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A Seen says which writes to one row a writer held. It is a version vector that counts in depths,
// which grow along a chain whether or not it has forked. It is kept as it is encoded: ascending
// dots of one size. The empty Seen covers nothing.
type Seen string

// A Dot is one entry of a Seen. It covers the writes, up to its depth, of the author whose key
// begins with its tag, or of every author if the tag is Anyone. With depth 0, it covers instead
// the writes of the operation whose id begins with its tag.
type Dot struct {
	Tag   uint64
	Depth uint32
}

// Anyone is the tag that stands for every author.
const Anyone = 0

// LastResort is Anyone for a reference of rules 3, but only while the reference's other dots cover no live insert.
const LastResort = math.MaxUint64

const dotBytes = 12

// An Origin is as much of an operation as a Seen tells apart.
type Origin struct {
	Author, Op uint64 // the tags of its author's key and of its id
	Depth      uint32
}

// OriginOf is the origin of the operation with that author, id and depth.
func OriginOf(author Key, id ID, depth uint32) Origin {
	return Origin{binary.BigEndian.Uint64(author[:]), id.Word(), depth}
}

func (d Dot) compare(e Dot) int {
	return cmp.Or(cmp.Compare(d.Tag, e.Tag), cmp.Compare(d.Depth, e.Depth))
}

// MakeSeen puts dots in order, and leaves out repeats.
func MakeSeen(dots ...Dot) Seen {
	dots = slices.Compact(slices.SortedFunc(slices.Values(dots), Dot.compare))
	b := make([]byte, 0, len(dots)*dotBytes)
	for _, d := range dots {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, d.Tag), d.Depth)
	}
	return Seen(b)
}

// Len is the number of dots.
func (s Seen) Len() int { return len(s) / dotBytes }

// At is the dot at a place.
func (s Seen) At(i int) Dot {
	b := []byte(s[i*dotBytes : (i+1)*dotBytes])
	return Dot{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:])}
}

// AppendDots appends all the dots.
func (s Seen) AppendDots(dots []Dot) []Dot {
	for i := range s.Len() {
		dots = append(dots, s.At(i))
	}
	return dots
}

// Seek finds the shallowest dot that has a tag and at least a depth.
func (s Seen) Seek(tag uint64, depth uint32) (_ Dot, found bool) {
	i := sort.Search(s.Len(), func(i int) bool {
		d := s.At(i)
		return d.Tag > tag || d.Tag == tag && d.Depth >= depth
	})
	if i == s.Len() || s.At(i).Tag != tag {
		return Dot{}, false
	}
	return s.At(i), true
}

// Covers reports whether a dot covers an operation's writes.
func (s Seen) Covers(o Origin) bool {
	_, byAuthor := s.Seek(o.Author, o.Depth)
	_, byAnyone := s.Seek(Anyone, o.Depth)
	dot, byID := s.Seek(o.Op, 0)
	return byAuthor || byAnyone || byID && dot.Depth == 0
}

// LastResort has a dot for anyone in place of the dots with that tag, and no other. It is empty if there are none.
func (s Seen) LastResort() Seen {
	if _, found := s.Seek(LastResort, 1); !found {
		return ""
	}
	return MakeSeen(Dot{Anyone, s.At(s.Len() - 1).Depth})
}

// WithoutLastResort leaves out the dots with that tag.
func (s Seen) WithoutLastResort() Seen {
	for s.LastResort() != "" {
		s = s[:len(s)-dotBytes]
	}
	return s
}

// Depth is the greatest that a dot has.
func (s Seen) Depth() (depth uint32) {
	for i := range s.Len() {
		depth = max(depth, s.At(i).Depth)
	}
	return depth
}

// Reach is the greatest depth that a covered write can have.
func (s Seen) Reach() uint32 {
	for i := range s.Len() {
		if s.At(i).Depth == 0 {
			return math.MaxUint32
		}
	}
	return s.Depth()
}

func (s Seen) appendTo(b []byte) []byte { return append(codec.AppendInt(b, s.Len()), s...) }

func (d *decoder) seen(most int) Seen {
	return Seen(d.ascending(d.Count(most, dotBytes, "the number of dots"), dotBytes, "dots"))
}
