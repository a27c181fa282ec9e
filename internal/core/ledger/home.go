package ledger

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A grant does not say whether its maker's key was stolen, and concurrent grants arrive in any order.
// This file has what a device knows besides about which of its grants its owner meant it to use:
// the tickets that it has spent, and the operation with which its key began.

// Accept notes that the device's owner asked for the grants that some operations make for it, by
// spending tickets. The operations need not have arrived. It bears on no verdict.
func (l *Ledger) Accept(makers ...op.ID) { l.accepted = append(l.accepted, makers...) }

// IsAccepted reports whether Accept has been given an operation.
func (l *Ledger) IsAccepted(maker op.ID) bool { return slices.Contains(l.accepted, maker) }

// acceptedFirst moves the accepted grants ahead of all others, but for the one that the key began with.
func (l *Ledger) acceptedFirst(grants []authority.Grant, began authority.GrantID) []authority.Grant {
	if len(l.accepted) == 0 {
		return grants
	}
	var first, rest []authority.Grant
	for _, g := range grants {
		if g.ID == began && len(rest) == 0 || l.IsAccepted(l.log.ID(g.ID.Pos())) {
			first = append(first, g)
		} else {
			rest = append(rest, g)
		}
	}
	return append(first, rest...)
}

// foundersFirst moves each grant from the founders ahead of the lesser ones from others that came before it, but for
// the one that the key began with. No thief made it, and the maker of a lesser one may be of lower rank than its holder.
func (l *Ledger) foundersFirst(grants []authority.Grant, began authority.GrantID) []authority.Grant {
	ordered := make([]authority.Grant, 0, len(grants))
	isFromFounders := map[authority.GrantID]bool{}
	for _, g := range grants {
		isLesser := func(other authority.Grant) bool {
			mayBePassed := other.ID != began && !isFromFounders[other.ID]
			return mayBePassed && other.Held != g.Held && includes(l.catalog(), []authority.Grant{g}, other)
		}
		to := len(ordered)
		if slices.Contains(l.cachedOp(g.ID.Pos()).Uses, authority.Founders) {
			isFromFounders[g.ID] = true
			if lesser := slices.IndexFunc(ordered, isLesser); lesser >= 0 {
				to = lesser
			}
		}
		ordered = slices.Insert(ordered, to, g)
	}
	return ordered
}

// firstChain is the first of k's chains to have arrived, among those in the root and where it holds a grant.
func (l *Ledger) firstChain(k op.Key) (first oplog.Author, known bool) {
	consider := func(chain oplog.Author, exists bool) {
		if exists && (!known || chain < first) {
			first, known = chain, true
		}
	}
	consider(l.log.AuthorOf(k))
	for id := range l.authority.LiveScopes(k) {
		g, _ := l.authority.Grant(id)
		consider(l.log.AuthorIn(k, g.Scope))
		for chain := range l.authority.Accounts(id) {
			consider(oplog.Author(chain), true)
		}
	}
	return first, known
}

// firstWork is the first operation of k's chain in a partition, or else of another chain of k's, or zero.
func (l *Ledger) firstWork(k op.Key, partition string) Pos {
	chain, known := l.log.AuthorIn(k, partition)
	if !known {
		chain, known = l.firstChain(k)
	}
	if !known {
		return 0
	}
	return l.log.At(chain, 1)
}

// beganFirst reorders k's grants, which are in order of arrival, as they would have arrived before the
// device was restored. The grant that its key began with goes ahead of those that it did not hold
// then. It also returns that grant, or zero if it is of no account in this partition.
func (l *Ledger) beganFirst(k op.Key, partition string, grants []authority.Grant) (_ []authority.Grant, began authority.GrantID) {
	first := l.firstWork(k, partition)
	if first == 0 {
		return grants, 0
	}
	isRestored, isHere := !l.IsLocal(first), l.source.partitionAt(first) == partition
	if !isRestored && !isHere {
		return grants, 0
	}
	began = l.source.usualUses(l.log.Entry(first).Author)[0]
	from := slices.IndexFunc(grants, func(g authority.Grant) bool { return g.ID == began })
	for to := range max(from, 0) {
		// The device would have used a grant that includes this one, if it had held that.
		wouldHaveServed := includes(l.catalog(), grants[to:to+1], grants[from])
		if wouldHaveServed || isRestored && !l.precedes(grants[to].ID.Pos(), first) {
			return slices.Concat(grants[:to], grants[from:from+1], grants[to:from], grants[from+1:]), began
		}
	}
	return grants, began
}

// precedes reports whether one operation is in the past of another. It may read all that lies
// between them, so it remembers its answers.
func (l *Ledger) precedes(early, late Pos) bool {
	if early >= late || l.log.Entry(early).Depth >= l.log.Entry(late).Depth {
		return false
	}
	pair := [2]Pos{early, late}
	answer, known := l.ancestry[pair]
	if known {
		return answer
	}
	unseen, err := span{log: l.source.log, last: late, heads: []Pos{early}}.outside(context.Background(), []Pos{late})
	l.source.fail(late, err)
	if l.ancestry == nil {
		l.ancestry = map[[2]Pos]bool{}
	}
	l.ancestry[pair] = !unseen.Has(early)
	return l.ancestry[pair]
}

// Home is the scope that the history shows a key to have been enrolled for: that of the grant that it
// began with, or else of its first live grant from the founders. No thief can change either. It is
// empty if there is no such grant.
func (l *Ledger) Home(k op.Key) string {
	if chain, known := l.firstChain(k); known {
		g, _ := l.grant(l.source.usualUses(chain)[0])
		return g.Scope
	}
	for _, id := range slices.Sorted(l.authority.LiveScopes(k)) {
		if slices.Contains(l.cachedOp(id.Pos()).Uses, authority.Founders) {
			g, _ := l.authority.Grant(id)
			return g.Scope
		}
	}
	return ""
}
