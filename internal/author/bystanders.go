package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// bystanders lists, ascending, the other keys that lose work by the plan, though they have a grant, live or revoked, that owes nothing to
// an operation beyond the cut. Each has used a further grant that does, as an honest device does with a top-up from its granter's thief.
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
		ever := slices.AppendSeq(slices.Collect(state.LiveGrants(g.Key)), state.RevokedGrants(g.Key))
		if len(ever) > 1 && slices.ContainsFunc(ever, losesWork) && slices.ContainsFunc(ever, stays) {
			keys = append(keys, g.Key)
		}
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys[:min(len(keys), limit.Listed)]
}
