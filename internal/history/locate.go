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
	most   Index                // how many operations it keeps: see fitTables
	shifts flat.Ring[[64]int32] // Pos less Index, which is zero for what the log held at the start
	blocks flat.Ring[shiftedBlocks]
	chains flat.Ring[[64]oplog.Author] // in the log, as far as that was known when the operation came
}

// shiftedBlocks sorts some of a word's operations by their shifts. Operations that are staged in
// the order in which they came share a shift, so their bits can be moved together.
type shiftedBlocks struct {
	ops    [4]uint64
	shifts [4]int32
}

// set gives the operation with that bit a shift, which it may have had before. It leaves the operation out if there is no room.
func (b *shiftedBlocks) set(bit uint64, shift int32) {
	for n := range b.ops {
		b.ops[n] &^= bit
	}
	for n := range b.ops {
		if b.ops[n] == 0 || b.shifts[n] == shift {
			b.ops[n], b.shifts[n] = b.ops[n]|bit, shift
			return
		}
	}
}

const locatedOps = 1 << 16

func newLocator(end Index) locator {
	const words = locatedOps / 64
	word := wordOf(end + 1)
	return locator{
		most:   locatedOps,
		shifts: flat.NewRing[[64]int32](word, words),
		blocks: flat.NewRing[shiftedBlocks](word, words),
		chains: flat.NewRing[[64]oplog.Author](word, words),
	}
}

func (l *locator) resize(most Index) {
	if most != l.most {
		l.most = most
		l.shifts.Resize(int(most / 64))
		l.blocks.Resize(int(most / 64))
		l.chains.Resize(int(most / 64))
	}
}

// set says that the operation at i, which is known or the next, is at p. P is zero if it is in no place yet.
func (l *locator) set(i Index, p Pos) {
	l.chains.Reach(wordOf(i))
	blocks := l.blocks.Reach(wordOf(i))
	if shifts := l.shifts.Reach(wordOf(i)); shifts != nil && p != 0 {
		shifts[i%64] = int32(int64(p) - int64(i))
		blocks.set(bitOf(i), shifts[i%64])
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
		blocks := h.locator.blocks.At(wordOf(word.First))
		if blocks == nil {
			for left := word.Bits; left != 0; left &= left - 1 {
				sorter.Add(h.position(lowest(word, left)))
			}
			continue
		}
		left := bitmap.Word[Pos]{First: Pos(word.First), Bits: word.Bits}
		for n := 0; n < len(blocks.ops) && left.Bits != 0; n++ {
			if sorter.AddRun(left.First+Pos(blocks.shifts[n]), left.Bits&blocks.ops[n]) {
				left.Bits &^= blocks.ops[n]
			}
		}
		if left.Bits != 0 {
			sorter.AddShifted(left, h.locator.shifts.At(wordOf(word.First)))
		}
	}
	return sorter.Finish()
}
