package tables

import (
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A chainIndex has the chain of every operation, for a search that would otherwise look up a good part of the log's entries, in no order.
// It is immutable.
type chainIndex struct {
	chains   []oplog.Author // by position
	isForked []bool         // by chain
}

// newChainIndex reads the log's entries up to a position. It gives nil after a failure, which is left in log.Err.
func newChainIndex(log *oplog.Reader, length Pos) *chainIndex {
	index := &chainIndex{chains: make([]oplog.Author, 1, 1+length), isForked: make([]bool, log.Authors())}
	tips := make([]Pos, log.Authors())
	for p, e := range log.Entries(1, length) {
		index.chains = append(index.chains, e.Author)
		index.isForked[e.Author] = index.isForked[e.Author] || e.Prev != tips[e.Author]
		tips[e.Author] = p
	}
	if len(index.chains) <= int(length) {
		return nil
	}
	return index
}

// has is false for a nil index.
func (x *chainIndex) has(p Pos) bool { return x != nil && p != 0 && int(p) < len(x.chains) }

// A chainSeenBy names what an operation has seen of a chain that has no fork, which is some prefix.
type chainSeenBy struct {
	later Pos
	chain oplog.Author
}

// A seenPrefix says that the prefix reaches through one position, and ends before another unless that is 0.
type seenPrefix struct{ through, before Pos }

// hasSeenByChain is HasSeen for an earlier operation whose chain has no fork.
func (s *conflictSource) hasSeenByChain(later, earlier Pos) bool {
	name := chainSeenBy{later, s.chains.chains[earlier]}
	if later <= earlier || s.chains.chains[later] == name.chain {
		return later >= earlier
	}
	known := s.prefixes[name]
	switch {
	case earlier <= known.through:
		return true
	case known.before != 0 && earlier >= known.before:
		return false
	case s.ancestry.HasSeen(s.fold.log, later, earlier):
		known.through = earlier
	default:
		known.before = earlier
	}
	s.prefixes[name] = known
	return known.through == earlier
}
