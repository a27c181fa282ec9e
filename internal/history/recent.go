package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// recentChains finds a recent operation by its author and seq, without the log.
//
// The first operation to be admitted with each seq of a chain is a *rung*. Each is linked to the rung
// below, so the last few are found by climbing down. When a network is behind, lists run a minute late and
// records name hundreds of parents from further down. So a long climb is remembered, as a ladder.
type recentChains struct {
	drops   flat.Ring[uint32] // by Index, how far back the rung below is; zero if there is none within reach
	ladders map[Author]*ladder
}

// A ladder has the rungs of some consecutive seqs, as the low bits of each Index. It grows both ways.
type ladder struct {
	middle uint32   // the seq with which both lists begin
	down   []uint32 // by descending seq
	up     []uint32 // by ascending seq
}

// recentOps is how far back recentChains reaches: two minutes at the peak rate, in 1 MB.
const recentOps = 1 << 18

// A rung is an operation with its seq.
type rung struct {
	index Index
	seq   uint32
}

func newRecentChains(end Index) recentChains {
	return recentChains{drops: flat.NewRing[uint32](uint64(end)+1, recentOps)}
}

// add takes the next operation, and the rung below if the operation is a rung.
func (r *recentChains) add(i, below Index) {
	drop := r.drops.Reach(uint64(i))
	if below != 0 && i-below < 1<<31 {
		*drop = uint32(i - below)
	}
	if i%recentOps == 0 {
		r.ladders = nil
	}
}

// below is the rung below another, or zero if that is not known.
func (r *recentChains) below(i Index, window *window) Index {
	if drop := r.drops.At(uint64(i)); drop != nil && *drop != 0 {
		return i - Index(*drop)
	}
	if w := window.at(i); w != nil && i-w.below < 1<<31 {
		return w.below
	}
	if p := window.pagedAt(i); p != nil && i-p.prev < 1<<31 {
		return p.prev
	}
	return 0
}

// at finds a rung below the top of an author's chain. It is zero if that is too old.
func (r *recentChains) at(a Author, top rung, seq uint32, window *window) Index {
	const shortClimb = 3
	if top.seq-seq > shortClimb && r.below(top.index, window) != 0 {
		return r.climb(r.ladderOf(a, top), top, seq, window)
	}
	for ; top.seq > seq && top.index != 0; top.seq-- {
		top.index = r.below(top.index, window)
	}
	return top.index
}

func (r *recentChains) ladderOf(a Author, top rung) *ladder {
	l := r.ladders[a]
	if l == nil {
		if r.ladders == nil {
			r.ladders = map[Author]*ladder{}
		}
		l = &ladder{top.seq, []uint32{uint32(top.index)}, []uint32{uint32(top.index)}}
		r.ladders[a] = l
	}
	return l
}

// climb is at, and extends a ladder as far as it has to go.
func (r *recentChains) climb(l *ladder, top rung, seq uint32, window *window) Index {
	expand := func(low uint32) Index { return top.index - Index(uint32(top.index)-low) }
	if seq < l.middle {
		for uint32(len(l.down)) <= l.middle-seq {
			i := r.below(expand(l.down[len(l.down)-1]), window)
			if i == 0 {
				return 0
			}
			l.down = append(l.down, uint32(i))
		}
		return expand(l.down[l.middle-seq])
	}
	if had := len(l.up); uint32(had) <= seq-l.middle { // The rungs above are younger than the ladder, and so within reach.
		for i := top.index; uint32(len(l.up)) <= top.seq-l.middle; i = r.below(i, window) {
			l.up = append(l.up, uint32(i))
		}
		slices.Reverse(l.up[had:])
	}
	return expand(l.up[seq-l.middle])
}
