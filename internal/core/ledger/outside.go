package ledger

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A span is a log up to some position, as outside needs to know it.
type span struct {
	log   *oplog.Reader
	last  Pos
	heads []Pos // Every operation that matters is one of these, an ancestor of one, or a leftover.
	// No operation that matters, but a leftover, has a leftover as its parent.
	leftover bitmap.Set
}

// outside finds the operations in a span that are neither in version nor its ancestors. It
// may also return some that do not matter. It goes back only until none of the heads and
// their ancestors is still in doubt, and so disregards old leftovers until the end.
//
// Children come after their parents, so an operation's side is known when its turn
// comes. The version's ancestors are also followed ahead of that, a little at a time: if
// they are few they run out, and then all the rest are outside without being read.
func (s span) outside(ctx context.Context, version []Pos) (bitmap.Set, error) {
	return s.outsideWithin(ctx, version, math.MaxUint64)
}

// upTo is the span that ends at an earlier position. Finding its heads reads all the later operations, on a few cores.
func (s span) upTo(ctx context.Context, last Pos) (span, error) {
	const readers, stretch = 4, 1 << 13
	var mu sync.Mutex
	heads := slices.DeleteFunc(slices.Clone(s.heads), func(p Pos) bool { return p > last })
	var reading errgroup.Group
	reading.SetLimit(readers)
	for from := last + 1; from <= s.last && ctx.Err() == nil; from += stretch {
		reading.Go(func() error {
			var parents, found []Pos
			for p, r := range s.log.Skim(from, min(from+stretch-1, s.last)) {
				var isSound bool
				if parents, isSound = r.LatestParents(parents, r.ParentCount); !isSound {
					_, err := s.log.Read(p)
					return err
				}
				if len(parents) > 0 && parents[0] <= last && !s.leftover.Has(p) {
					found = append(found, through(parents, last)...)
				}
			}
			slices.Sort(found)
			mu.Lock()
			defer mu.Unlock()
			heads = append(heads, slices.Compact(found)...)
			return s.log.Err()
		})
	}
	err := cmp.Or(reading.Wait(), ctx.Err())
	return span{s.log, last, heads, s.leftover.Minus(between(last, s.last))}, err
}

// between is the positions after one, up to and with another.
func between(after, last Pos) bitmap.Set {
	set := newDenseSet(last)
	for p := after + 1; p <= last; p++ {
		set.set(p)
	}
	return bitmap.FromBits(set)
}

var errLongWalk = errors.New("the walk would read too much")

// outsideWithin is outside, but returns errLongWalk rather than read operations that cost more than a budget.
func (s span) outsideWithin(ctx context.Context, version []Pos, budget uint64) (bitmap.Set, error) {
	last := s.last
	const aheadEvery = 8
	w := walk{ctx: ctx, log: s.log, inside: newDenseSet(last), reached: newDenseSet(last), from: last + 1, budget: budget}
	w.reach(s.heads)
	w.include(version)
	w.ancestor = w.inside.before(last + 1)
	left := newDenseSet(last)
	for p := last; w.doubts > 0 && w.err == nil; p-- {
		if p%aheadEvery == 0 && w.ancestor != 0 {
			w.followAncestor()
		}
		for w.ancestor > p && w.err == nil {
			w.followAncestor()
		}
		if w.ancestor == 0 {
			left.addComplement(w.inside, p)
			break
		}
		w.slide(p)
		if w.inside.has(p) {
			continue
		}
		left.set(p)
		if w.reached.has(p) {
			w.reach(w.parents(p))
			w.doubts--
		}
	}
	outside := w.withLeftovers(left, s.leftover)
	return outside, w.err
}

// outsideInGroup is outsideWithin for a span in which only one group matters. No operation of another partition descends
// from one of the group's, so it reads only the group's own, however far apart those lie in the log.
func (s span) outsideInGroup(ctx context.Context, version []Pos, isInGroup func(Pos) bool, budget uint64) (bitmap.Set, error) {
	w := walk{ctx: ctx, log: s.log, inside: newDenseSet(s.last), reached: newDenseSet(s.last), from: s.last + 1, budget: budget}
	left, due := newDenseSet(s.last), newDenseSet(s.last)
	meet := func(ps []Pos, note func([]Pos)) {
		ps = slices.DeleteFunc(slices.Clone(ps), func(p Pos) bool { return !due.has(p) && !isInGroup(p) })
		for _, p := range ps {
			due.set(p)
		}
		note(ps)
	}
	meet(s.heads, w.reach)
	meet(version, w.include)
	for p := due.before(s.last + 1); p != 0 && w.doubts > 0 && w.err == nil; p = due.before(p) {
		if w.inside.has(p) {
			meet(w.parents(p), w.include)
		} else {
			left.set(p)
			meet(w.parents(p), w.reach)
			w.doubts--
		}
		w.err = cmp.Or(w.err, ctx.Err())
	}
	outside := w.withLeftovers(left, s.leftover)
	return outside, w.err
}

// withLeftovers ends a walk. It adds the leftovers that are outside to the other operations that are.
func (w *walk) withLeftovers(left denseSet, leftover bitmap.Set) bitmap.Set {
	for _, p := range slices.Backward(slices.Collect(leftover.All())) {
		if w.inside.has(p) {
			w.include(w.parents(p))
		} else {
			left.set(p)
		}
	}
	return bitmap.FromBits(left)
}

type walk struct {
	ctx    context.Context
	log    *oplog.Reader
	err    error
	budget uint64 // what the operations that it has yet to read may cost, or math.MaxUint64

	inside   denseSet
	ancestor Pos      // the latest inside whose parents have not been included, or zero
	reached  denseSet // from the heads
	doubts   int      // reached, and neither inside nor passed

	from   Pos
	window [][]Pos // the parents of the operations from there on
}

func (w *walk) include(ps []Pos) {
	for _, p := range ps {
		if !w.inside.has(p) {
			w.inside.set(p)
			if w.reached.has(p) {
				w.doubts--
			}
		}
	}
}

func (w *walk) reach(ps []Pos) {
	for _, p := range ps {
		if !w.inside.has(p) && !w.reached.has(p) {
			w.reached.set(p)
			w.doubts++
		}
	}
}

func (w *walk) followAncestor() {
	w.include(w.parents(w.ancestor))
	w.ancestor = w.inside.before(w.ancestor)
}

// slide moves the window back to hold p, since the log is quicker to scan forwards.
func (w *walk) slide(p Pos) {
	const size = 128
	if p >= w.from {
		return
	}
	w.from, w.window = max(p, size)-size+1, w.window[:0]
	if !w.mayRead(w.from, p) {
		return
	}
	for _, r := range w.log.Scan(w.from, p) {
		w.window = append(w.window, r.Parents)
	}
	w.err = cmp.Or(w.err, w.log.Err(), w.ctx.Err())
}

// mayRead takes a range of operations off the budget, and reports whether that was enough.
func (w *walk) mayRead(from, to Pos) bool {
	if w.budget == math.MaxUint64 {
		return true
	}
	for _, e := range w.log.Entries(from, to) {
		if uint64(e.Mark.Cost) > w.budget {
			w.budget, w.err = 0, cmp.Or(w.err, errLongWalk)
			return false
		}
		w.budget -= uint64(e.Mark.Cost)
	}
	return true
}

func (w *walk) parents(p Pos) []Pos {
	if p >= w.from && int(p-w.from) < len(w.window) {
		return w.window[p-w.from]
	}
	if !w.mayRead(p, p) {
		return nil
	}
	r, err := w.log.Read(p)
	w.err = cmp.Or(w.err, err)
	return r.Parents
}

type denseSet []uint64

func newDenseSet(last Pos) denseSet { return make(denseSet, last/64+1) }
func (b denseSet) set(p Pos)        { b[p/64] |= 1 << (p % 64) }
func (b denseSet) has(p Pos) bool   { return b[p/64]&(1<<(p%64)) != 0 }

// bitsThrough is the bits of p's word up to and with p's.
func bitsThrough(p Pos) uint64 { return math.MaxUint64 >> (63 - p%64) }

// before is the greatest position in b below p, or zero. P must not be zero.
func (b denseSet) before(p Pos) Pos {
	for i, mask := int(p-1)/64, bitsThrough(p-1); i >= 0; i, mask = i-1, math.MaxUint64 {
		if word := b[i] & mask; word != 0 {
			return Pos(64*i + bits.Len64(word) - 1)
		}
	}
	return 0
}

// addComplement adds the positions from 1 to last that c lacks.
func (b denseSet) addComplement(c denseSet, last Pos) {
	for i := range last / 64 {
		b[i] |= ^c[i]
	}
	b[last/64] |= ^c[last/64] & bitsThrough(last)
	b[0] &^= 1
}
