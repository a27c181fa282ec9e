package oplog

import (
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
)

// A stamp is what Append checks of each parent: its depth, and a part of its id. The stamp of
// several operations has the greatest of their depths, and the sum of those parts.
type stamp struct{ word, depth uint32 }

func stampOf(e *entry) stamp { return stamp{uint32(e.ID.Word()), e.Depth} }

func (s stamp) plus(other stamp) stamp { return stamp{s.word + other.word, max(s.depth, other.depth)} }

// stamps has those of the latest operations. An entry is eleven times as large, so reading
// hundreds of those would cost a cache miss each.
type stamps struct {
	byPos flat.Array[stamp] // modulo the length, which is a power of two
	// Those from first on have been set, and not overwritten. It is zero until one has been.
	first Pos
	// expected is as ExpectParentsWithin last said.
	expected int

	older [64]stamp // scratch space, for a word whose stamps are gone
}

// So many are kept as a rule, and while a writer lags.
const stampedOps, laggingStampedOps = 1 << 13, 1 << 16

func (s *stamps) slot(p Pos) int { return int(p) & (s.byPos.Len() - 1) }

// set takes the stamp of the operation that has just been staged at p.
func (s *stamps) set(p Pos, st stamp, hasLaggingWriter bool) {
	length := stampedOps
	if hasLaggingWriter {
		length = laggingStampedOps
	}
	if length = max(length, s.expected); s.byPos.Len() != length {
		s.resize(length, p)
	}
	if s.first == 0 || s.first > p {
		s.first = p
	}
	if p-s.first == Pos(length) {
		s.first++
	}
	s.byPos.Set(s.slot(p), st)
}

// resize keeps what it can of the stamps before end.
func (s *stamps) resize(length int, end Pos) {
	old := *s
	s.byPos = flat.Make[stamp](length)
	if s.first == 0 {
		return
	}
	s.first = max(s.first, end-min(end, Pos(length)))
	for p := s.first; p < end; p++ {
		s.byPos.Set(s.slot(p), old.byPos.Get(old.slot(p)))
	}
}

// ExpectParentsWithin says how far back the next operations name most of their parents. That is a power of two, or zero.
func (l *Log) ExpectParentsWithin(ops int) { l.stamps.expected = ops }

// of returns the stamps of a word's positions, which must be in the log, or nil if it lacks some.
func (s *stamps) of(word bitmap.Word[Pos]) *[64]stamp {
	if s.first == 0 || word.First < s.first {
		return nil
	}
	return (*[64]stamp)(s.byPos.Items()[s.slot(word.First):])
}
