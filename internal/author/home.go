package author

import (
	"cmp"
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

// Home is the scope that a key works in, by grants that no thief can choose. That is the scope that the key was enrolled for,
// unless the key has left that scope and has accepted a grant elsewhere. Then it is the scope of those grants, or empty if they have several.
// LastTicket is the scope of the last ticket that the key's device has spent, if any.
func (a *Author) Home(k op.Key, lastTicket string) string {
	if tickets := a.consent.Tickets; len(tickets) > 0 && a.desk.Find(tickets[len(tickets)-1]) == 0 {
		return lastTicket // Its grant has yet to arrive.
	}
	home := cmp.Or(lastTicket, a.enrolledFor(k))
	if home == "" {
		return ""
	}
	accepted := a.acceptedGrants(k)
	worksAtHome := func(g authority.Grant) bool { return a.desk.Catalog().Covers(g.Scope, home) }
	switch {
	case len(accepted) == 0 || slices.ContainsFunc(accepted, worksAtHome):
		return home
	case slices.ContainsFunc(accepted, func(g authority.Grant) bool { return g.Scope != accepted[0].Scope }):
		return ""
	}
	return accepted[0].Scope
}

// enrolledFor is the scope of the grant that a key began with, or else of its first live grant from the founders, or empty.
func (a *Author) enrolledFor(k op.Key) string {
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
