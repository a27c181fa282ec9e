package ledger

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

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
