package oplog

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

// has takes a position in the log.
func (s *stamps) has(p Pos) bool { return s.first-1 < p }

// sum takes positions whose stamps it has.
func (s *stamps) sum(positions []Pos) (all stamp) {
	for _, p := range positions {
		all = all.plus(s.byPos[p%stampedOps])
	}
	return all
}
