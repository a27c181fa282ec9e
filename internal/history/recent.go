package history

// recentChains finds a recent operation by its author and seq, in two reads of memory.
//
// The log has to walk back along the chain for that. When a network is behind, lists run a minute
// late and records name hundreds of parents in that way, so those walks would keep it behind.
type recentChains struct {
	byAuthor []recentChain
	swept    int // the chain that was trimmed last
}

// A recentChain has the first operation to be admitted with each of some consecutive seqs.
type recentChain struct {
	firstSeq uint32
	indexes  []uint32 // the low bits of each Index
}

// recentOps is how far back recentChains reaches: two minutes at the peak rate, in about 2 MB.
const recentOps = 1 << 18

// add takes the operation at the history's end, which must be the first with that seq on its chain.
func (r *recentChains) add(a Author, seq uint32, end Index) {
	for int(a) >= len(r.byAuthor) {
		r.byAuthor = append(r.byAuthor, recentChain{})
	}
	c := &r.byAuthor[a]
	if seq != c.firstSeq+uint32(len(c.indexes)) { // own writes and imports are not told of
		c.firstSeq, c.indexes = seq, nil
	}
	c.indexes = append(c.indexes, uint32(end))

	r.swept = (r.swept + 1) % len(r.byAuthor)
	r.byAuthor[r.swept].trim(end)
}

func (c *recentChain) trim(end Index) {
	for len(c.indexes) > 0 && uint32(end)-c.indexes[0] > recentOps {
		c.firstSeq++
		c.indexes = c.indexes[1:]
	}
	if len(c.indexes) == 0 {
		c.indexes = nil
	}
}

// at is zero if the operation is not among the recent ones. End is the history's length.
func (r *recentChains) at(a Author, seq uint32, end Index) Index {
	if int(a) >= len(r.byAuthor) {
		return 0
	}
	c := &r.byAuthor[a]
	if place := seq - c.firstSeq; place < uint32(len(c.indexes)) {
		return end - Index(uint32(end)-c.indexes[place])
	}
	return 0
}
