package authority

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// Barriers is an immutable set of barriers, such as those in an operation's
// past. The zero value is empty.
//
// A tree numbers its barriers in order of arrival. An operation has nearly
// always seen the first so many and no others, so a set is that count, and a
// bitmap only of what follows the first gap. There is no table of sets for a
// liar to fill. The numbers are local, and never reach a verdict.
type Barriers struct {
	first int    // barriers 0 to first-1 are present, and the next is not
	rest  string // bit i of byte j is barrier 8*(first/8+j) + i; empty unless there is a gap
}

// First is the set of the first n barriers.
func First(n int) Barriers { return Barriers{first: n} }

// Prefix is the greatest n for which the set includes First(n), and whether
// that is the whole set.
func (b Barriers) Prefix() (n int, whole bool) { return b.first, b.rest == "" }

// Has reports whether the barrier a is in the set.
func (b Barriers) Has(a *Act) bool {
	return a.number < b.first || b.byteAt(a.number/8)&(1<<(a.number%8)) != 0
}

// HasThrough reports whether the set has a and every barrier that arrived before it.
func (b Barriers) HasThrough(a *Act) bool { return a.number < b.first }

// byteAt is the bits for barriers 8i to 8i+7.
func (b Barriers) byteAt(i int) byte {
	switch j := i - b.first/8; {
	case j < 0:
		return 0xff
	case j < len(b.rest):
		return b.rest[j]
	case j == 0:
		return 1<<(b.first%8) - 1
	}
	return 0
}

// end is an index from which on byteAt is zero.
func (b Barriers) end() int { return b.first/8 + max(len(b.rest), 1) }

// Union is the barriers in either set.
func (b Barriers) Union(c Barriers) Barriers {
	if b.first < c.first {
		b, c = c, b
	}
	if c.rest == "" || b == c {
		return b
	}
	from := b.first / 8
	bits := make([]byte, max(b.end(), c.end())-from)
	for i := range bits {
		bits[i] = b.byteAt(from+i) | c.byteAt(from+i)
	}
	return fromBits(from, bits)
}

// With is the set and the barrier a.
func (b Barriers) With(a *Act) Barriers {
	from := b.first / 8
	bits := make([]byte, max(b.end(), a.number/8+1)-from)
	for i := range bits {
		bits[i] = b.byteAt(from + i)
	}
	if a.number >= b.first {
		bits[a.number/8-from] |= 1 << (a.number % 8)
	}
	return fromBits(from, bits)
}

// fromBits gives a set its one spelling, so that == compares sets. The bytes
// before from are full.
func fromBits(from int, bits []byte) Barriers {
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	for len(bits) > 0 && bits[0] == 0xff {
		from, bits = from+1, bits[1:]
	}
	low := 0
	for len(bits) > 0 && bits[0]&(1<<low) != 0 {
		low++
	}
	if len(bits) == 0 || slices.Equal(bits, []byte{1<<low - 1}) {
		return First(8*from + low)
	}
	return Barriers{8*from + low, string(bits)}
}

// Append appends the encoding that ReadBarriers reads.
func (b Barriers) Append(buf []byte) []byte {
	return codec.AppendBytes(codec.AppendInt(buf, b.first/8), b.bits())
}

func (b Barriers) bits() string {
	if b.rest == "" {
		return string([]byte{b.byteAt(b.first / 8)})
	}
	return b.rest
}

// ReadBarriers is the inverse of Append.
func ReadBarriers(r *codec.Reader) Barriers {
	const most = math.MaxInt32 / 16
	from := int(r.AtMost(most, "a set's first gap"))
	return fromBits(from, r.Bytes(most, "a set's length"))
}
