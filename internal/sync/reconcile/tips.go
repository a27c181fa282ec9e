package reconcile

import (
	"sort"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// strictTip is the Number of a tip that shows nothing to a sender that lacks it.
const strictTip = 1

// appendTips appends a request that names the tip of every branch in view.
func (s Sampler) appendTips(frame []byte, strict bool) []byte {
	var part wire.Tips
	var number uint64
	if strict {
		number = strictTip
	}
	for chain := range s.View.All() {
		for _, tip := range firstTips(s.History, chain) {
			e := s.History.Entry(tip)
			if e.Leftover && !s.History.Forked(chain) {
				e = s.History.Entry(lastInHistory(s.History, chain))
			}
			if e.Leftover || e.Seq == 0 || !s.View.Covers(tip, chain) {
				continue
			}
			if len(part.Samples) == wire.MaxTips {
				frame = part.Append(frame)
				part.Samples = part.Samples[:0]
			}
			if len(frame) < mostTipsBytes {
				part.Samples = append(part.Samples, s.sampleOf(&e, number))
			}
		}
	}
	part.Last = true
	return part.Append(frame)
}

// lastInHistory is the last operation that is no leftover, of a chain that has not forked, or zero.
// No peer hears of a leftover, so none could tell that it is on another branch than the peer's own.
func lastInHistory(history dag.Reader, chain dag.Chain) dag.Index {
	isLeftover := func(n int) bool { return history.Entry(history.At(chain, uint32(n+1))).Leftover }
	count := sort.Search(int(history.Top(chain)), isLeftover)
	if count == 0 {
		return 0
	}
	return history.At(chain, uint32(count))
}

// firstTips is the tips of as many of a chain's branches as are compared. A forker may have thousands.
func firstTips(history dag.Reader, chain dag.Chain) []dag.Index {
	tips := history.Tips(chain)
	return tips[:min(len(tips), mostBranches)]
}

// mostTipsBytes keeps a request within one frame. The chains that it leaves out are listed whole.
const mostTipsBytes = limit.OpBytes * 3 / 4

// hasFewChains reports whether naming every tip is cheap. It is not if a chain has more branches than
// the sender will keep, since all its other branches would be listed again.
func (s Sampler) hasFewChains() bool {
	count := 0
	for chain := range s.View.All() {
		count++
		hasManyBranches := s.History.Forked(chain) && len(s.History.Tips(chain)) > mostBranches
		if count > limit.ExactChains || hasManyBranches {
			return false
		}
	}
	return true
}

// Holdings is what a reader's tips show it to hold. A sender keeps it only until it has listed
// its backlog. It errs by leaving things out, except where the reader is ahead on a chain that
// neither side knows to have forked. The sender's heads then bring the fork to light.
type Holdings struct {
	history dag.Reader
	// seqs has, by chain, how much of it the reader holds. It counts only while the chain has not forked.
	seqs []uint32
	// branches has the tips that the reader named on chains that have.
	branches map[dag.Chain][]dag.Index
	// compared counts the tips that it has named on each of those chains, since each costs a search.
	compared map[dag.Chain]int
}

// mostBranches is how many of a forked chain's tips are kept. The others' branches are listed again.
const mostBranches = 2 * limit.KeyBranches

// NewHoldings is the holdings of a reader who has named nothing yet.
func NewHoldings(history dag.Reader) *Holdings {
	return &Holdings{history: history, branches: map[dag.Chain][]dag.Index{}, compared: map[dag.Chain]int{}}
}

// Add takes in some of the reader's tips.
func (h *Holdings) Add(s Sampler, tips []wire.Sample) {
	for _, tip := range tips {
		for chain := range s.View.Matches(tip.Name) {
			if h.history.Forked(chain) {
				h.addBranch(s, chain, tip)
			} else {
				h.addChain(s, chain, tip)
			}
		}
	}
}

func (h *Holdings) addChain(s Sampler, chain dag.Chain, tip wire.Sample) {
	top := h.history.Top(chain)
	// A tip with an id is of a chain that has forked at the reader, so it may be ahead on another branch.
	ahead := tip.Seq > top && tip.ID == nil && tip.Number != strictTip
	if !ahead && (tip.Seq > top || !s.confirms(h.history.At(chain, tip.Seq), tip)) {
		return
	}
	if missing := int(chain) + 1 - len(h.seqs); missing > 0 {
		h.seqs = append(h.seqs, make([]uint32, missing)...)
	}
	h.seqs[chain] = max(h.seqs[chain], min(tip.Seq, top))
}

func (h *Holdings) addBranch(s Sampler, chain dag.Chain, tip wire.Sample) {
	if h.compared[chain] == mostBranches {
		return
	}
	h.compared[chain]++
	for _, end := range firstTips(h.history, chain) {
		if i := h.history.Ancestor(end, tip.Seq); i != 0 && s.confirms(i, tip) {
			h.branches[chain] = append(h.branches[chain], i)
			return
		}
	}
}

// Has reports whether the reader holds the operation at i, which e describes.
func (h *Holdings) Has(i dag.Index, e *dag.Entry) bool {
	if !h.history.Forked(e.Author) {
		return e.Seq <= h.seq(e.Author)
	}
	for _, tip := range h.branches[e.Author] {
		if h.history.Ancestor(tip, e.Seq) == i {
			return true
		}
	}
	return false
}

func (h *Holdings) seq(chain dag.Chain) uint32 {
	if int(chain) >= len(h.seqs) {
		return 0
	}
	return h.seqs[chain]
}

// First is an index before which the reader lacks nothing that is in view.
func (h *Holdings) First(s Sampler) dag.Index {
	first := h.history.Len() + 1
	for chain := range s.View.All() {
		if seq := h.seq(chain); seq < h.history.Top(chain) {
			first = min(first, h.history.At(chain, seq+1))
		}
		if first == 1 {
			break
		}
	}
	return first
}
