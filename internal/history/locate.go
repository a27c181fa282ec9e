package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A locator knows where in the log the latest operations are, staged or saved. Each item of its
// arrays is for the 64 operations of one word of a set of parents.
type locator struct {
	most   Index                       // how many operations it keeps: see fitTables
	shifts flat.Ring[[64]int32]        // Pos less Index, which is zero for what the log held at the start
	chains flat.Ring[[64]oplog.Author] // in the log, as far as that was known when the operation came
}

const locatedOps = 1 << 16

func newLocator(end Index) locator {
	const words = locatedOps / 64
	word := wordOf(end + 1)
	return locator{
		most:   locatedOps,
		shifts: flat.NewRing[[64]int32](word, words),
		chains: flat.NewRing[[64]oplog.Author](word, words),
	}
}

func (l *locator) resize(most Index) {
	if most != l.most {
		l.most = most
		l.shifts.Resize(int(most / 64))
		l.chains.Resize(int(most / 64))
	}
}

// set says that the operation at i, which is known or the next, is at p. P is zero if it is in no place yet.
func (l *locator) set(i Index, p Pos) {
	l.chains.Reach(wordOf(i))
	if shifts := l.shifts.Reach(wordOf(i)); shifts != nil && p != 0 {
		shifts[i%64] = int32(int64(p) - int64(i))
	}
}

// setChain takes the operation that was set last.
func (l *locator) setChain(i Index, inLog oplog.Author) { l.chains.At(wordOf(i))[i%64] = inLog }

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
	if w := h.window.slot(i); w != nil {
		return w.pos // which is zero for pagedOut
	}
	p, _ := h.locateSaved(i)
	return p
}

// areLogged reports whether some operations are all in the log, staged or saved.
func (h *History) areLogged(ops bitmap.Sparse[Index]) bool {
	return !slices.ContainsFunc(ops, func(word bitmap.Word[Index]) bool { return word.Bits&h.window.marksOf(word.First).unstaged != 0 })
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
