package history

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A ranking has the order of the latest operations' ids. An id covers its operation's parents in that order, and
// operations of the same second draw hundreds of parents from the same few thousand. So those are sorted once for all.
type ranking struct {
	first, end Index // The operations from first up to end are ranked.
	// keys is ascending. Each has the start of an id, above the low bits of its Index.
	keys  []uint64
	ranks [rankedOps]uint16 // by Index, modulo the length

	// These are scratch space.
	fresh, merged []uint64
	ranked        []Index
	others        []Index
}

const (
	rankedOps = 1 << 12
	// A ranking is brought up to date when it lacks staleOps operations, and one of them is wanted.
	staleOps = 128
	// fewestRanked is the fewest parents that repay a ranking.
	fewestRanked = 64
	keyIndexBits = 16
)

// AppendParentIDs is AppendIDs in an order that is quick to sort: as a rule, all but the last few ascend.
func (h *History) AppendParentIDs(ids []op.ID, parents []Index) []op.ID {
	if len(parents) < fewestRanked {
		return h.AppendIDs(ids, parents)
	}
	r := &h.ranking
	taken := r.take(parents)
	if h.latest.end >= r.end+staleOps && slices.ContainsFunc(r.others, func(i Index) bool { return i >= r.end }) {
		r.update(&h.latest)
		taken = r.take(parents)
	}
	var before [len(taken)]uint16
	count := 0
	for n, word := range taken {
		before[n] = uint16(count)
		count += bits.OnesCount64(word)
	}
	if count != len(r.ranked) || !h.latest.hasID(r.first) { // A liar may name a parent twice.
		return h.AppendIDs(ids, parents)
	}
	ids = slices.Grow(ids, len(parents))[:len(ids)+count]
	r.place(ids[len(ids)-count:], &taken, &before, &h.latest)
	return h.AppendIDs(ids, r.others)
}

// take divides some operations into ranked and others, and returns the set of the ranks.
func (r *ranking) take(ops []Index) (taken [rankedOps / 64]uint64) {
	ranked, others := slices.Grow(r.ranked[:0], len(ops))[:len(ops)], slices.Grow(r.others[:0], len(ops))[:len(ops)]
	first, span, count := r.first, r.end-r.first, 0
	for n, i := range ops {
		if i-first >= span {
			others[n-count] = i
			continue
		}
		rank := r.ranks[i%rankedOps]
		taken[rank%rankedOps/64] |= 1 << (rank % 64)
		ranked[count] = i
		count++
	}
	r.ranked, r.others = ranked[:count], others[:len(ops)-count]
	return taken
}

// place fills sorted with the ids of the ranked operations. Before counts the ranks that are taken below each word.
func (r *ranking) place(sorted []op.ID, taken *[rankedOps / 64]uint64, before *[rankedOps / 64]uint16, l *latest) {
	first, mask, known := l.first, l.most-1, l.ids.Items()
	for _, i := range r.ranked {
		rank := r.ranks[i%rankedOps] % rankedOps
		at := int(before[rank/64]) + bits.OnesCount64(taken[rank/64]&(1<<(rank%64)-1))
		sorted[at].Set(&known[(i-first)&mask])
	}
}

// update ranks the last operations.
func (r *ranking) update(l *latest) {
	end := l.end + 1
	first := end - min(rankedOps, Index(len(l.ids.Items())))
	if r.end <= first || r.first > first {
		r.keys, r.end = r.keys[:0], first
	}
	fresh := r.fresh[:0]
	for i := r.end; i < end; i++ {
		fresh = append(fresh, l.ids.At(uint64(i)).Word()>>keyIndexBits<<keyIndexBits|uint64(uint16(i)))
	}
	slices.Sort(fresh)
	r.fresh = fresh
	merged := r.merged[:0]
	for _, key := range r.keys {
		for ; len(fresh) > 0 && fresh[0] < key; fresh = fresh[1:] {
			merged = append(merged, fresh[0])
		}
		if isKept := Index(uint16(key)-uint16(first)) < end-first; isKept {
			merged = append(merged, key)
		}
	}
	r.keys, r.merged = append(merged, fresh...), r.keys
	for rank, key := range r.keys {
		r.ranks[key%rankedOps] = uint16(rank)
	}
	r.first, r.end = first, end
}
