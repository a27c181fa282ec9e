package history

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A locator knows where in the log the latest operations are, staged or saved. Each item of its
// arrays is for the 64 operations of one word of a set of parents.
type locator struct {
	shifts   flat.Ring[[64]int32]        // Pos less Index, which is zero for what the log held at the start
	unlogged flat.Ring[uint64]           // a bit for each operation that is not in the log
	chains   flat.Ring[[64]oplog.Author] // in the log, as far as that was known when the operation came
}

const locatedOps = 1 << 16

func newLocator(end Index) locator {
	const words = locatedOps / 64
	word := wordOf(end + 1)
	return locator{
		shifts:   flat.NewRing[[64]int32](word, words),
		unlogged: flat.NewRing[uint64](word, words),
		chains:   flat.NewRing[[64]oplog.Author](word, words),
	}
}

// set says that the operation at i, which is known or the next, is at p, or in no place if p is zero.
func (l *locator) set(i Index, p Pos) {
	shifts, unlogged := l.shifts.Reach(wordOf(i)), l.unlogged.Reach(wordOf(i))
	l.chains.Reach(wordOf(i))
	switch {
	case shifts == nil:
	case p == 0:
		*unlogged |= 1 << (i % 64)
	default:
		*unlogged &^= 1 << (i % 64)
		shifts[i%64] = int32(int64(p) - int64(i))
	}
}

// setChain takes the operation that was set last.
func (l *locator) setChain(i Index, inLog oplog.Author) { l.chains.At(wordOf(i))[i%64] = inLog }

// mayBeUnlogged is a word's bits, less some or all of those for operations that are in the log.
func (l *locator) mayBeUnlogged(word bitmap.Word[Index]) uint64 {
	if unlogged := l.unlogged.At(wordOf(word.First)); unlogged != nil {
		return word.Bits & *unlogged
	}
	return word.Bits
}

// unloggedAmong yields those of some operations that are not in the log.
func (h *History) unloggedAmong(ops bitmap.Sparse[Index]) iter.Seq[*waiting] {
	return func(yield func(*waiting) bool) {
		for _, word := range ops {
			for left := h.locator.mayBeUnlogged(word); left != 0; left &= left - 1 {
				if w := h.window.at(lowest(word, left)); w != nil && w.pos == 0 && !yield(w) {
					return
				}
			}
		}
	}
}

// locateSaved is the position of a saved operation. With that comes a guess at its chain, for Log.EntryOn.
func (h *History) locateSaved(i Index) (Pos, oplog.Author) {
	if tip := h.authors.namedTip(i); tip.index == i && h.log.Top(tip.inLog) == tip.seq {
		return h.log.At(tip.inLog, tip.seq), tip.inLog
	}
	if shifts := h.locator.shifts.At(wordOf(i)); shifts != nil {
		return Pos(int64(i) + int64(shifts[i%64])), h.locator.chains.At(wordOf(i))[i%64]
	}
	return h.order.posOf(i), oplog.NoAuthor
}

// position is where an operation is staged or saved, or zero.
func (h *History) position(i Index) Pos {
	if w := h.window.at(i); w != nil {
		return w.pos
	}
	p, _ := h.locateSaved(i)
	return p
}

// areLogged reports whether some operations are all in the log, staged or saved.
func (h *History) areLogged(ops bitmap.Sparse[Index]) bool {
	for range h.unloggedAmong(ops) {
		return false
	}
	return true
}

// locate is the positions of some operations that are in the log. It is valid until the next call.
func (h *History) locate(ops bitmap.Sparse[Index]) bitmap.Sparse[Pos] {
	sorter := &h.posSorter
	sorter.Begin(h.log.Len() + 1)
	for _, word := range ops {
		if shifts := h.locator.shifts.At(wordOf(word.First)); shifts != nil {
			sorter.AddShifted(bitmap.Word[Pos]{First: Pos(word.First), Bits: word.Bits}, shifts)
			continue
		}
		for left := word.Bits; left != 0; left &= left - 1 {
			sorter.Add(h.position(lowest(word, left)))
		}
	}
	return sorter.Finish()
}
