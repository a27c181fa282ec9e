package oplog

import "tidewatch.example/tidewatch/internal/core/bitmap"

// A stamp is what Append checks of each parent: its depth, and a part of its id. The stamp of
// several operations has the greatest of their depths, and the sum of those parts.
type stamp struct{ word, depth uint32 }

func stampOf(e *entry) stamp { return stamp{uint32(e.ID.Word()), e.Depth} }

func (s stamp) plus(other stamp) stamp { return stamp{s.word + other.word, max(s.depth, other.depth)} }

// stamps has those of the latest operations. An entry is eleven times as large, so reading
// hundreds of those would cost a cache miss each.
type stamps struct {
	byPos [stampedOps]stamp // modulo the length
	// Those from first on have been set, and not overwritten. It is zero until one has been.
	first Pos

	older [64]stamp // scratch space, for a word whose stamps are gone
}

const stampedOps = 1 << 13

// set takes the stamp of the operation that has just been staged at p.
func (s *stamps) set(p Pos, st stamp) {
	if s.first == 0 || s.first > p {
		s.first = p
	}
	if p-s.first == stampedOps {
		s.first++
	}
	s.byPos[p%stampedOps] = st
}

// of returns the stamps of a word's positions, which must be in the log, or nil if it lacks some.
func (s *stamps) of(word bitmap.Word[Pos]) *[64]stamp {
	if s.first == 0 || word.First < s.first {
		return nil
	}
	return (*[64]stamp)(s.byPos[word.First%stampedOps:])
}
