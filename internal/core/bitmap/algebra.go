package bitmap

import "math"

// fullChunk is shared by the sets that are made here, so that a long run of
// positions takes a pointer for each chunk, and no more.
var fullChunk = func() (c chunk) {
	for w := range c {
		c[w] = math.MaxUint64
	}
	return c
}()

// FromBits is the set that has p if bit p%64 of words[p/64] is set.
func FromBits(words []uint64) (s Set) {
	for len(words) > 0 {
		var c chunk
		words = words[copy(c[:], words):]
		s.push(c)
	}
	return s
}

// Union is the positions in either set.
func (s Set) Union(t Set) Set {
	if t.n == 0 {
		return s
	}
	return combine(s, t, func(a, b uint64) uint64 { return a | b })
}

// Intersect is the positions in both sets.
func (s Set) Intersect(t Set) Set { return combine(s, t, func(a, b uint64) uint64 { return a & b }) }

// Minus is the positions in s that are not in t.
func (s Set) Minus(t Set) Set { return combine(s, t, func(a, b uint64) uint64 { return a &^ b }) }

// combine works out each word with f, which must give zero for two zeros.
func combine(s, t Set, f func(a, b uint64) uint64) (out Set) {
	for i := range max(len(s.chunks), len(t.chunks)) {
		a, b := s.chunk(i), t.chunk(i)
		if a == &emptyChunk && b == &emptyChunk {
			out.chunks = append(out.chunks, nil)
			continue
		}
		var c chunk
		for w := range c {
			c[w] = f(a[w], b[w])
		}
		out.push(c, a, b)
	}
	return out
}

// push appends a chunk to a set under construction, sharing one of known if it can.
func (s *Set) push(c chunk, known ...*chunk) {
	if c == emptyChunk {
		s.chunks = append(s.chunks, nil)
		return
	}
	s.n += c.count()
	s.chunks = append(s.chunks, share(c, known))
}

func share(c chunk, known []*chunk) *chunk {
	if c == fullChunk {
		return &fullChunk
	}
	for _, k := range known {
		if c == *k {
			return k
		}
	}
	return new(c)
}
