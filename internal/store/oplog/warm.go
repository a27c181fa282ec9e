package oplog

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// WarmAuthors warms what AuthorIn reads for some operations: see package flat. It sets
// chains to their likely Authors.
func (l *Log) WarmAuthors(ops []*op.Op, chains []uint32) {
	for i, o := range ops {
		chains[i] = flat.Hash(chainName{o.Author, l.partitionNumbers[o.Partition]})
	}
	l.authors.Warm(chains)
	l.keys.Warm(chains)
}

// WarmChains warms the keys and tops of some chains.
func (l *Log) WarmChains(chains []uint32) {
	l.keys.Warm(chains)
	l.chains.tops.Warm(chains)
}

// WarmParents warms the tops of some chains, and the cached entries at some positions.
func (l *Log) WarmParents(chains []uint32, positions []Pos) {
	l.chains.tops.Warm(chains)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries.Len() == 0 {
		return
	}
	for _, p := range positions {
		flat.Touch(l.slot(p))
	}
}
