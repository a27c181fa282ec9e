package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// latest has what a child needs of each of the last operations, in two dense arrays. The same
// facts are in the window or the log, but hundreds of parents would each cost a cache miss there.
type latest struct {
	first Index // the first that it was told of
	end   Index // the last

	// These are by Index less first, modulo latestOps.
	ids    flat.Array[op.ID]
	depths []uint32 // zero unless the operation is ordinary: see ledger.Era

	era      ledger.Era
	eraBegan Index // the depths of the operations up to here are void
}

// latestOps is eight seconds at the peak rate.
const latestOps = 1 << 14

func newLatest(end Index) latest { return latest{first: end + 1, end: end, eraBegan: end} }

// add takes the next operation. Its depth is given only if it is ordinary in the present era.
func (l *latest) add(id op.ID, depth uint32) {
	l.end++
	slot := (l.end - l.first) % latestOps
	if int(slot) == l.ids.Len() {
		l.ids.Append(id)
		l.depths = append(l.depths, depth)
		return
	}
	l.ids.Set(int(slot), id)
	l.depths[slot] = depth
}

// enter says what the ledger's era now is.
func (l *latest) enter(era ledger.Era) {
	if era != l.era {
		l.era, l.eraBegan = era, l.end
	}
}

// appendIDs appends to ids those that it has of some operations. It returns the other operations
// in the memory of spare. Like telling, it makes no call in its loop, and so keeps all in registers.
func (l *latest) appendIDs(ids []op.ID, spare, of []Index) (_ []op.ID, older []Index) {
	older = slices.Grow(spare[:0], len(of))[:len(of)]
	found := slices.Grow(ids, len(of))[:len(ids)+len(of)]
	foundCount, olderCount := len(ids), 0
	first, end, known := l.first, l.end, l.ids
	for _, i := range of {
		if end-i < Index(known.Len()) {
			found[foundCount] = *known.At(int((i - first) % latestOps))
			foundCount++
		} else {
			older[olderCount] = i
			olderCount++
		}
	}
	return found[:foundCount], older[:olderCount]
}

// telling lists the parents that validation must look at: the deepest of those that are
// ordinary, and all the others. It uses the memory of spare.
func (l *latest) telling(spare, parents []Index) []Index {
	others := slices.Grow(spare[:0], len(parents))[:len(parents)]
	count := 0
	first, end, depths := l.first, l.end, l.depths
	span := min(end-l.eraBegan, Index(len(depths)))
	var deepest uint64 // its depth, and then its distance from the end
	for _, i := range parents {
		var depth uint32
		if end-i < span {
			depth = depths[(i-first)%latestOps]
		}
		if depth == 0 {
			others[count] = i
			count++
			continue
		}
		deepest = max(deepest, uint64(depth)<<32|uint64(end-i))
	}
	if deepest == 0 {
		return others[:count]
	}
	return append(others[:count], end-Index(uint32(deepest)))
}
