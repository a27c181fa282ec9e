package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// firstChain is the first of k's chains to have arrived, among those in the root and where it holds a grant.
func (a *Author) firstChain(k op.Key) (first oplog.Author, known bool) {
	consider := func(chain oplog.Author, exists bool) {
		if exists && (!known || chain < first) {
			first, known = chain, true
		}
	}
	consider(a.log.AuthorOf(k))
	for id := range a.desk.Authority().LiveScopes(k) {
		g, _ := a.desk.Authority().Grant(id)
		consider(a.log.AuthorIn(k, g.Scope))
		for chain := range a.desk.Authority().Accounts(id) {
			consider(oplog.Author(chain), true)
		}
	}
	return first, known
}

// precedes reports whether one operation is in the past of another. It may read all that lies
// between them, so it remembers its answers.
func (a *Author) precedes(early, late Pos) bool {
	if early >= late || a.log.Entry(early).Depth >= a.log.Entry(late).Depth {
		return false
	}
	if aborts := a.desk.Aborts(); a.ancestry == nil || a.ancestryAt != aborts {
		a.ancestry, a.ancestryAt = map[[2]Pos]bool{}, aborts
	}
	pair := [2]Pos{early, late}
	answer, known := a.ancestry[pair]
	if known {
		return answer
	}
	unseen := a.desk.Unseen(late, []Pos{early}, []Pos{late})
	a.ancestry[pair] = !unseen.Has(early)
	return a.ancestry[pair]
}

// Home is the scope that the history shows a key to have been enrolled for: that of the grant that it
// began with, or else of its first live grant from the founders. No thief can change either. It is
// empty if there is no such grant.
func (a *Author) Home(k op.Key) string {
	if chain, known := a.firstChain(k); known {
		g, _ := a.desk.Grant(a.desk.FirstUse(chain))
		return g.Scope
	}
	for _, id := range slices.Sorted(a.desk.Authority().LiveScopes(k)) {
		if slices.Contains(a.desk.Uses(id.Pos()), authority.Founders) {
			g, _ := a.desk.Authority().Grant(id)
			return g.Scope
		}
	}
	return ""
}
