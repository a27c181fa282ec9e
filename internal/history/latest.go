package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// latest has what a child needs of each of the last operations, in dense arrays. The same facts
// are in the window or the log, but hundreds of parents would each cost a cache miss there.
type latest struct {
	first Index // the operation at the start of ids
	end   Index // the last

	most Index // how many it keeps: see fitTables

	ids flat.Ring[op.ID] // by Index

	// Each item of these is for the 64 operations of one word of a set of parents.
	depths flat.Ring[[64]uint32] // of the operations that are ordinary
	kinds  flat.Ring[ordinaries]

	grouped grouped

	era ledger.Era // in which those are ordinary
}

// ordinaries says which of 64 operations are ordinary, and in the root: see ledger.Era.
type ordinaries struct {
	all     uint64
	deepest uint64 // those that have the greatest depth
	depth   uint32 // that depth
}

const (
	// latestOps is eight seconds at the peak rate.
	latestOps = 1 << 14
	// laggingOps is for when a few writers name operations from a minute ago. It takes 5 MB.
	laggingOps = 1 << 17
)

func newLatest(end Index) latest {
	const words = latestOps / 64
	word := wordOf(end + 1)
	return latest{
		first: end + 1, end: end, most: latestOps,
		ids:    flat.NewRing[op.ID](uint64(end)+1, latestOps),
		depths: flat.NewRing[[64]uint32](word, words),
		kinds:  flat.NewRing[ordinaries](word, words),
	}
}

// resize changes how many operations are kept.
func (l *latest) resize(most Index) {
	if most != l.most {
		l.most, l.first = most, Index(l.ids.Resize(int(most)))
		l.depths.Resize(int(most / 64))
		l.kinds.Resize(int(most / 64))
		l.grouped.places.Resize(int(most))
	}
}

func wordOf(i Index) uint64 { return uint64(i / 64) }

// lowest is the first operation of a word that is among some bits.
func lowest(word bitmap.Word[Index], among uint64) Index {
	return word.First + Index(bitmap.LowestBit(among))
}

// addChecked takes the next operation, which has just been checked.
func (l *latest) addChecked(w *waiting) {
	switch {
	case !w.valid.IsOrdinary():
		l.add(w.ID, 0)
	case w.partition() == schema.Root:
		l.add(w.ID, w.Depth)
	default:
		l.add(w.ID, 0)
		l.grouped.set(w, l.most)
	}
}

// add takes the next operation. Its depth is given only if it is in the root, and ordinary in the present era.
func (l *latest) add(id op.ID, depth uint32) {
	l.end++
	if l.grouped.isUsed {
		l.grouped.places.Reach(uint64(l.end))
	}
	word, place := wordOf(l.end), l.end%64
	*l.ids.Reach(uint64(l.end)) = id
	l.depths.Reach(word)[place] = depth
	kinds := l.kinds.Reach(word)
	if depth == 0 {
		return
	}
	kinds.all |= 1 << place
	if depth > kinds.depth {
		kinds.depth, kinds.deepest = depth, 0
	}
	if depth == kinds.depth {
		kinds.deepest |= 1 << place
	}
}

// enter says what the ledger's era now is.
func (l *latest) enter(era ledger.Era) {
	if era != l.era {
		l.era = era
		l.kinds.Clear()
		l.grouped.numbers = nil
	}
}

// copyIDs copies the ids of the first of some operations, as long as it has them, and returns how many that is.
// It makes no call in its loop, and so keeps all in registers.
func (l *latest) copyIDs(ids []op.ID, of []Index) int {
	first, end, mask, known := l.first, l.end, l.most-1, l.ids.Items()
	ids = ids[:len(of)]
	for n, i := range of {
		if end-i >= Index(len(known)) {
			return n
		}
		ids[n].Set(&known[(i-first)&mask])
	}
	return len(of)
}

// telling lists the parents that validation must look at: the deepest of those that are
// ordinary, and all the others. It uses the memory of spare.
func (l *latest) telling(spare []Index, parents bitmap.Sparse[Index]) []Index {
	told := spare[:0]
	var deepest Index
	var depth uint32
	for _, word := range slices.Backward(parents) { // The later words are the deeper, so that most need no search.
		others := word.Bits
		if kinds := l.kinds.At(wordOf(word.First)); kinds != nil {
			others &^= kinds.all
			if kinds.depth > depth {
				deepest, depth = l.deeperAmong(word, kinds, deepest, depth)
			}
		}
		for ; others != 0; others &= others - 1 {
			told = append(told, lowest(word, others))
		}
	}
	slices.Reverse(told)
	if deepest != 0 {
		told = append(told, deepest)
	}
	return told
}

// deeperAmong returns the deepest of a word's ordinary operations and another, with its depth.
func (l *latest) deeperAmong(word bitmap.Word[Index], kinds *ordinaries, deepest Index, depth uint32) (Index, uint32) {
	if found := word.Bits & kinds.deepest; found != 0 {
		return lowest(word, found), kinds.depth
	}
	depths := l.depths.At(wordOf(word.First))
	for left := word.Bits & kinds.all; left != 0; left &= left - 1 {
		if i := lowest(word, left); depths[i%64] > depth {
			deepest, depth = i, depths[i%64]
		}
	}
	return deepest, depth
}
