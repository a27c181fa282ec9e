package ledger

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// WarmedOps is the most operations that a Warmer takes at once. What they need fits the fastest cache.
const WarmedOps = 16

// A Warmer warms what the ledger is about to read for some operations: see package flat. Among tens of
// thousands of authors, each would otherwise wait for a dozen reads of memory, one after another.
type Warmer struct {
	refs    [WarmedOps]op.GrantRef
	makers  [WarmedOps]Pos
	numbers [WarmedOps]uint32
}

// BeforeCheck returns the operations' likely chains in the log, which are valid until the next call.
func (w *Warmer) BeforeCheck(l *Ledger, ops []*op.Op) (chains []uint32) {
	refs, makers, chains := w.refs[:len(ops)], w.makers[:len(ops)], w.numbers[:len(ops)]
	for _, o := range ops {
		flat.Touch(o)
	}
	for i, o := range ops {
		copy(refs[i:i+1], o.Uses)
		if rows, _ := o.Body.(op.Rows); len(rows) > 0 {
			flat.Touch(&rows[0])
		}
		flat.TouchSlice(o.Rest())
	}
	l.authority.WarmGrants(refs, makers, chains)
	l.log.WarmAuthors(ops, chains)
	warmChains(l, chains, makers)
	return chains
}

// BeforeAppend takes operations that are about to be appended.
func (w *Warmer) BeforeAppend(l *Ledger, valids []*Valid) {
	makers, chains := w.makers[:len(valids)], w.numbers[:len(valids)]
	for i, v := range valids {
		flat.Touch(v.Op())
		chains[i], makers[i] = uint32(v.chain), 0
		if len(v.uses) > 0 {
			makers[i] = v.uses[0].Pos()
		}
	}
	for _, v := range valids {
		flat.TouchSlice(v.Op().Rest())
	}
	warmChains(l, chains, makers)
}

func warmChains(l *Ledger, chains []uint32, makers []Pos) {
	for _, chain := range chains {
		if uses := l.source.usualUses(oplog.Author(chain)); uses != nil {
			flat.Touch(&uses[0])
		}
	}
	l.authority.WarmAccounts(chains)
	l.log.WarmParents(chains, makers)
}
