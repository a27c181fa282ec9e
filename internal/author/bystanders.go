package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// bystanders lists, ascending, the other keys that stay members and yet lose work by the plan. Each has used a further grant
// that rests on an operation beyond the cut, as an honest device does with a top-up from its granter's thief.
func (p *planner) bystanders() (keys []op.Key) {
	a, state := p.a, p.a.desk.Authority()
	isDoomed, fallsByMaker := p.doomed(p.cutOf), map[Pos]bool{}
	stays := func(id authority.GrantID) bool {
		if _, known := fallsByMaker[id.Pos()]; !known {
			fallsByMaker[id.Pos()] = slices.ContainsFunc(a.desk.Makers(id), isDoomed)
		}
		return !fallsByMaker[id.Pos()]
	}
	losesWork := func(id authority.GrantID) bool {
		for _, account := range state.Accounts(id) {
			if slices.Max(account.Live[:]) > 0 {
				return !stays(id)
			}
		}
		return false
	}
	isJudged := map[op.Key]bool{p.target: true}
	for id := range state.UsedGrants() {
		g, made := state.Grant(id)
		if !made || isJudged[g.Key] {
			continue
		}
		isJudged[g.Key] = true
		held := slices.Collect(state.LiveGrants(g.Key))
		ever := slices.AppendSeq(slices.Clone(held), state.RevokedGrants(g.Key))
		if len(ever) > 1 && slices.ContainsFunc(ever, losesWork) && slices.ContainsFunc(held, stays) {
			keys = append(keys, g.Key)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys[:min(len(keys), limit.Listed)]
}
