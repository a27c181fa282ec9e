// Package bitmap holds immutable sets of log positions.
//
// A set is a bitmap cut into chunks. A changed set shares its unchanged chunks
// with the one it came from, so keeping old versions is cheap, and comparing
// two costs little more than their difference.
package bitmap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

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

// HasAny reports whether the set has one of some positions.
func (s Set) HasAny(positions Sparse[Pos]) bool {
	return s.n > 0 && slices.ContainsFunc(positions, func(w Word[Pos]) bool {
		c, word, _ := split(w.First)
		return s.chunk(c)[word]&w.Bits != 0
	})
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
	e := s.Edit()
	for _, p := range add {
		e.Put(p, true)
	}
	for _, p := range remove {
		e.Put(p, false)
	}
	return e.Set()
}

// An Editor is a set that can be changed. It copies each chunk of the Set that it
// came from when it first changes that chunk. The zero Editor is empty.
type Editor struct {
	now    Set
	base   Set
	copied []int // the chunks of now that are not shared with base
}

// Edit returns an editor that starts as s.
func (s Set) Edit() Editor { return Editor{now: s, base: s} }

// Has reports whether p is in the set.
func (e *Editor) Has(p Pos) bool { return e.now.Has(p) }

// Len is the number of positions in the set.
func (e *Editor) Len() int { return e.now.n }

// Put adds p to the set, or removes it.
func (e *Editor) Put(p Pos, present bool) {
	if e.now.Has(p) == present {
		return
	}
	c, word, bit := split(p)
	if e.copied == nil {
		e.now.chunks = slices.Clone(e.now.chunks)
	}
	for len(e.now.chunks) <= c {
		e.now.chunks = append(e.now.chunks, nil)
	}
	if shared := e.base.chunk(c); e.now.chunk(c) == shared {
		e.now.chunks[c] = new(*shared)
		e.copied = append(e.copied, c)
	}
	e.now.chunks[c][word] ^= bit
	if present {
		e.now.n++
	} else {
		e.now.n--
	}
}

// Set is the set as it is now. Later edits do not change it.
func (e *Editor) Set() Set {
	for _, c := range e.copied {
		if *e.now.chunks[c] == emptyChunk {
			e.now.chunks[c] = nil
		}
	}
	*e = e.now.Edit()
	return e.now
}

// Same reports whether two sets are certainly equal, because they share their memory.
func Same(a, b Set) bool {
	if a.n == 0 || b.n == 0 {
		return a.n == b.n
	}
	return len(a.chunks) == len(b.chunks) && &a.chunks[0] == &b.chunks[0]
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

// sparseChunk is the most positions in a chunk that are shorter as a list than as bits.
const sparseChunk = chunkSize / 16

// AppendBinary appends the encoding that Decode reads. It never fails. For each chunk
// up to the last that is not empty, it has the number of positions and then, unless
// that says all, either the positions or the chunk's bits.
func (s Set) AppendBinary(b []byte) ([]byte, error) {
	for c, left := 0, s.n; left > 0; c++ {
		words := s.chunk(c)
		count := words.count()
		left -= count
		b = codec.AppendInt(b, count)
		for w, word := range words {
			if count > sparseChunk && count < chunkSize {
				b = binary.LittleEndian.AppendUint64(b, word)
				continue
			}
			for ; word != 0 && count <= sparseChunk; word &= word - 1 {
				b = codec.AppendInt(b, lowest(0, w, word))
			}
		}
	}
	return b, nil
}

func (c *chunk) count() (n int) {
	for _, word := range c {
		n += bits.OnesCount64(word)
	}
	return n
}

// Decode reads all of b as a set, none of whose positions may exceed most.
func Decode(b []byte, most Pos) (s Set, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		var c chunk
		switch count := int(r.AtMost(chunkSize, "the size of a chunk")); {
		case count == chunkSize:
			c = fullChunk
		case count > sparseChunk:
			for w := range c {
				c[w] = r.Uint64()
			}
		default:
			for range count {
				_, word, bit := split(Pos(r.AtMost(chunkSize-1, "a position")))
				c[word] |= bit
			}
		}
		s.push(c)
	}
	if again, _ := s.AppendBinary(nil); !bytes.Equal(again, b) {
		r.Failf("a set is not in its one encoding")
	}
	if last := s.last(); last > most {
		r.Failf("position %d is out of range", last)
	}
	if err := r.Finish(); err != nil {
		return Set{}, err
	}
	return s, nil
}

// last is the greatest position in the set, or zero.
func (s Set) last() Pos {
	for c := len(s.chunks) - 1; c >= 0; c-- {
		for w, word := range slices.Backward(s.chunk(c)[:]) {
			if word != 0 {
				return Pos(c)*chunkSize + Pos(w*64+bits.Len64(word)-1)
			}
		}
	}
	return 0
}

// AppendTo appends the set's encoding, with its length, for Read.
func (s Set) AppendTo(b []byte) []byte {
	encoded, _ := s.AppendBinary(nil)
	return codec.AppendBytes(b, encoded)
}

// Read is Decode for a set that other things follow.
func Read(r *codec.Reader, most Pos) Set {
	s, err := Decode(r.Bytes(r.Len(), "the length of a set"), most)
	if err != nil {
		r.Failf("%v", err)
	}
	return s
}
