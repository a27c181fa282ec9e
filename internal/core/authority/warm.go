package authority

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// WarmGrants warms some grants, and those under which they were made: see package flat. It sets
// makers to their likely positions, and uses scratch, which must be as long.
func (s *State) WarmGrants(refs []op.GrantRef, makers []Pos, scratch []uint32) {
	for i := range refs {
		scratch[i], makers[i] = flat.Hash(refs[i].Op), 0
	}
	s.makers.entries.Warm(scratch, func(i int, maker *Pos) uint32 {
		makers[i] = *maker
		return flat.Hash(GrantAt(*maker, int(refs[i].Index)))
	})
	s.grants.entries.Warm(scratch, func(_ int, g *storedGrant) uint32 { return g.terms - 1 })
	for i, number := range scratch {
		if number != flat.NoItem {
			terms := &s.terms.list[number]
			flat.Touch(terms)
			scratch[i] = flat.Hash(terms.under)
		}
	}
	s.grants.entries.Warm(scratch, func(int, *storedGrant) uint32 { return 0 })
}

// WarmAccounts warms the first account of each of some chains.
func (s *State) WarmAccounts(chains []uint32) { s.accounts.byChain.firsts.Warm(chains) }
