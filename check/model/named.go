package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// NamesTooManyBranches reports whether an operation breaks the bound that "The parent rule" in docs/protocol/validity.md
// sets on revocations and withdrawals.
func (m *Model) NamesTooManyBranches(id wire.ID) bool {
	e := m.ops[id]
	own := m.named(e)
	hasAllowance := slices.ContainsFunc(e.Uses, func(g wire.Ref) bool { return app.HasAllowance(m.Grant(g).Role) })
	if e.rulesNumber < 2 || !hasAllowance || len(own) == 0 {
		return false
	}
	tips := map[*entry]bool{}
	var all []*entry
	for ; e != nil; e = m.ops[e.Prev] {
		for _, named := range m.named(e) {
			tips[named], all = true, append(all, named)
		}
	}
	reached := map[*entry]bool{}
	for _, named := range all {
		for prev := m.ops[named.Prev]; prev != nil && !reached[prev]; prev = m.ops[prev.Prev] {
			reached[prev] = true
			delete(tips, prev)
		}
	}
	return slices.ContainsFunc(own, func(named *entry) bool {
		branches := 0
		for tip := range tips {
			if tip.Author == named.Author && tip.Partition == named.Partition {
				branches++
			}
		}
		return branches > wire.NamedBranches
	})
}

// named is what a revocation or a withdrawal names.
func (m *Model) named(e *entry) (named []*entry) {
	parents := slices.Clone(e.Cut)
	for _, g := range e.Revokes {
		parents = append(parents, g.Op)
	}
	if e.Kind == wire.Withdrawal {
		parents = append(parents, e.Withdraws)
	}
	founders := wire.Ref{Op: m.world.DB}
	for _, id := range parents {
		for p := m.ops[id]; len(p.Uses) > 0 && !slices.Contains(p.Uses, founders); p = m.ops[p.Uses[0].Op] {
			named = append(named, p)
		}
	}
	return named
}
