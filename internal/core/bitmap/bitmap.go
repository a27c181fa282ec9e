// Package bitmap holds immutable sets of log positions.
//
// A set is a bitmap cut into chunks. A changed set shares its unchanged chunks
// with the one it came from, so keeping old versions is cheap, and comparing
// two costs little more than their difference.
package bitmap

import (
	"iter"
	"math"
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A Pos is an operation's place in this replica's log, counted from 1. Zero
// means none.
type Pos uint64

// MaxPos is the last position that a log can reach. At 2,000 operations a second
// that takes over four thousand years.
const MaxPos Pos = 1<<48 - 1

const (
	chunkWords = 64
	chunkSize  = 64 * chunkWords
)

type chunk [chunkWords]uint64

var emptyChunk chunk

// A Set is an immutable set of positions. The zero Set is empty.
type Set struct {
	chunks []*chunk // nil where no position is present
	n      int
}

func split(p Pos) (c, word int, bit uint64) {
	return int(p / chunkSize), int(p % chunkSize / 64), 1 << (p % 64)
}

func (s Set) chunk(c int) *chunk {
	if c >= len(s.chunks) || s.chunks[c] == nil {
		return &emptyChunk
	}
	return s.chunks[c]
}

// Has reports whether p is in the set.
func (s Set) Has(p Pos) bool {
	c, word, bit := split(p)
	return s.chunk(c)[word]&bit != 0
}

// Len is the number of positions in the set.
func (s Set) Len() int { return s.n }

// All yields the positions in ascending order.
func (s Set) All() iter.Seq[Pos] {
	return func(yield func(Pos) bool) {
		for c, words := range s.chunks {
			if words == nil {
				continue
			}
			for w, word := range words {
				for ; word != 0; word &= word - 1 {
					if !yield(lowest(c, w, word)) {
						return
					}
				}
			}
		}
	}
}

// lowest is the position of the lowest bit in word w of chunk c.
func lowest(c, w int, word uint64) Pos {
	return Pos(c)*chunkSize + Pos(w*64+bits.TrailingZeros64(word))
}

// With returns s plus add, minus remove. Both may be in any order, and a
// position in both is removed.
func (s Set) With(add, remove []Pos) Set {
	e := editor{base: s, Set: s}
	for _, p := range add {
		if !e.Has(p) {
			e.flip(p)
			e.n++
		}
	}
	for _, p := range remove {
		if e.Has(p) {
			e.flip(p)
			e.n--
		}
	}
	for _, c := range e.copied {
		if *e.chunks[c] == emptyChunk {
			e.chunks[c] = nil
		}
	}
	return e.Set
}

// An editor is a Set under construction, which copies what it changes of base.
type editor struct {
	Set
	base   Set
	copied []int
}

func (e *editor) flip(p Pos) {
	c, word, bit := split(p)
	if e.copied == nil {
		e.chunks = append([]*chunk(nil), e.chunks...)
	}
	for len(e.chunks) <= c {
		e.chunks = append(e.chunks, nil)
	}
	if shared := e.base.chunk(c); e.chunk(c) == shared {
		e.chunks[c] = new(*shared)
		e.copied = append(e.copied, c)
	}
	e.chunks[c][word] ^= bit
}

// Diff returns the positions that only after has, and those that only before
// has, each in ascending order.
func Diff(before, after Set) (added, removed []Pos) {
	for c := range max(len(before.chunks), len(after.chunks)) {
		a, b := before.chunk(c), after.chunk(c)
		if a == b {
			continue
		}
		for w := range a {
			for word := b[w] &^ a[w]; word != 0; word &= word - 1 {
				added = append(added, lowest(c, w, word))
			}
			for word := a[w] &^ b[w]; word != 0; word &= word - 1 {
				removed = append(removed, lowest(c, w, word))
			}
		}
	}
	return added, removed
}

// AppendBinary appends the encoding that Decode reads: the number of
// positions, then how many are skipped before each. It never fails.
func (s Set) AppendBinary(b []byte) ([]byte, error) {
	b = codec.AppendInt(b, s.n)
	var next uint64
	for p := range s.All() {
		b = codec.AppendInt(b, uint64(p)-next)
		next = uint64(p) + 1
	}
	return b, nil
}

// Decode reads all of b as a set of positions up to last, which bounds its memory.
func Decode(b []byte, last Pos) (Set, error) {
	r := codec.NewReader(b)
	e := editor{Set: Set{n: r.Count(math.MaxInt32, 1, "the size of a set")}}
	var next uint64
	for i := 0; i < e.n && r.Err() == nil; i++ {
		p := next + r.AtMost(uint64(MaxPos), "a gap")
		if p > uint64(last) {
			r.Failf("position %d is out of range", p)
			break
		}
		e.flip(Pos(p))
		next = p + 1
	}
	if err := r.Finish(); err != nil {
		return Set{}, err
	}
	return e.Set, nil
}
