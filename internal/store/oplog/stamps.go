package oplog

// A stamp is what Append checks of each parent: its depth, and a part of its id.
type stamp struct{ word, depth uint32 }

func stampOf(e *entry) stamp { return stamp{uint32(e.ID.Word()), e.Depth} }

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

// at reports whether it has the stamp at p, in a log of that length.
func (s *stamps) at(p, length Pos) (stamp, bool) {
	return s.byPos[p%stampedOps], s.first-1 < p && p <= length
}
