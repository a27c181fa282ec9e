package history

import (
	"math"
	"slices"
)

// A locator knows where in the log the latest operations are, staged or saved. Every parent
// of every operation is looked up several times, and this takes one read of a small array.
type locator struct {
	first  Index   // the first that it was told of
	end    Index   // the last
	shifts []int32 // Pos less Index, or unlogged, by Index less first modulo locatedOps
}

const (
	locatedOps = 1 << 16
	unlogged   = math.MinInt32
)

// set says that the operation at i, which is known or the next, is at p, or in no place if p is zero.
func (l *locator) set(i Index, p Pos) {
	l.end = max(l.end, i)
	if l.end-i >= locatedOps {
		return
	}
	slot := (i - l.first) % locatedOps
	if int(slot) == len(l.shifts) {
		l.shifts = append(l.shifts, 0)
	}
	l.shifts[slot] = unlogged
	if p != 0 {
		l.shifts[slot] = int32(int64(p) - int64(i))
	}
}

// fill puts in positions those of the first of some operations, as long as it has them, and
// returns how many that is.
func (l *locator) fill(positions []Pos, ops []Index) int {
	first, end, shifts := l.first, l.end, l.shifts
	positions = positions[:len(ops)]
	for n, i := range ops {
		if end-i >= Index(len(shifts)) {
			return n
		}
		shift := shifts[(i-first)%locatedOps]
		if shift == unlogged {
			return n
		}
		positions[n] = Pos(int64(i) + int64(shift))
	}
	return len(ops)
}

// locate finds some operations. It returns the positions of those that are in the log,
// staged or saved, and the others. Both are valid until the next call.
func (h *History) locate(ops []Index) (logged []Pos, others []*waiting) {
	logged, others = slices.Grow(h.positions[:0], len(ops)), h.unlogged[:0]
	for ; ; ops = ops[1:] {
		filled := h.locator.fill(logged[len(logged):], ops)
		logged, ops = logged[:len(logged)+filled], ops[filled:]
		if len(ops) == 0 {
			break
		}
		switch w := h.window.at(ops[0]); {
		case w == nil:
			logged = append(logged, h.order.posOf(ops[0]))
		case w.pos != 0:
			logged = append(logged, w.pos)
		default:
			others = append(others, w)
		}
	}
	h.positions, h.unlogged = logged, others
	return logged, others
}
