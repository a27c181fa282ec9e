package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// isBarred reports whether the policy barriers forbid a write even with its author's standby grants.
func (m *Model) isBarred(e *entry) bool {
	if !e.forbidden || !m.hasSeveralGrants(e.Author) {
		return e.forbidden
	}
	// The barriers of other policies are needed too, since a standby against any one counts against all together.
	var concurrent []*entry
	for _, version := range m.versions {
		if m.isConcurrentBarrier(version, e) {
			if !m.permit(e, version) {
				return true
			}
			concurrent = append(concurrent, version)
		}
	}
	return !m.permit(e, concurrent...)
}

func (m *Model) hasSeveralGrants(key wire.ID) bool { return len(m.grantsTo[key]) > 1 }

// isConcurrentBarrier reports whether a version is a policy barrier that is concurrent with a write in the root.
func (m *Model) isConcurrentBarrier(version, e *entry) bool {
	return version.isPolicyBarrier && !version.isDisarmed && !m.hasSeen(e, version) && !m.hasSeen(version, e) && !m.spares(version, e)
}

// held is the grants that a write uses, and its standbys against any of some barriers.
// Only writes in the root can be forbidden, and only the grants that were made there work there.
func (m *Model) held(e *entry, barriers []*entry) (held []wire.Grant) {
	for _, g := range m.grantsTo[e.Author] {
		maker := m.ops[g.Op]
		isUnaware := slices.ContainsFunc(barriers, func(b *entry) bool { return !m.hasSeen(maker, b) })
		if slices.Contains(e.Uses, g) || isUnaware && maker.Partition == "" && m.upholds(g, e) {
			held = append(held, m.Grant(g))
		}
	}
	return held
}

// permit reports whether some barriers together permit a write. They change only the policies of shelters.
func (m *Model) permit(e *entry, barriers ...*entry) bool {
	held, rules, limit := m.held(e, barriers), e.rules, int64(app.LooseLimit)
	for _, b := range barriers {
		rules = app.Union(rules, b.rules)
		if b.Text == app.Tightening {
			limit = app.TightLimit
		}
	}
	return !slices.ContainsFunc(e.Changes, func(c wire.Change) bool {
		return c.Table == app.Shelters && !allowsReport(c, held, rules, limit)
	})
}

// allowsReport reports whether a policy of shelters allows a change that sets only what a volunteer may.
func allowsReport(c wire.Change, held []wire.Grant, rules []*app.Rule, limit int64) bool {
	org, _ := c.Key[0].(string)
	var amount int64
	for _, set := range c.Sets {
		if set.Column == app.Occupancy {
			amount, _ = set.Value.(int64)
		}
	}
	if hasRole(held, coordinators, org) || hasRole(held, volunteers, org) && -limit <= amount && amount <= limit {
		return true
	}
	byScope := map[string][]*app.Rule{}
	for _, r := range rules {
		byScope[r.Scope] = append(byScope[r.Scope], r)
	}
	for scope, rules := range byScope {
		if hasRole(held, volunteers, scope) && app.Allows(rules, amount) {
			return true
		}
	}
	return false
}

// Each of these lists a role, and the roles that outrank it.
var (
	coordinators = []string{"coordinator", "lead"}
	volunteers   = []string{"volunteer", "coordinator", "lead"}
)

func hasRole(held []wire.Grant, roles []string, scope string) bool {
	return slices.ContainsFunc(held, func(g wire.Grant) bool {
		return slices.Contains(roles, g.Role) && (g.Scope == scope || g.Scope == "*")
	})
}

// rejudgeExposed is called when the standbys of a key's writes may have changed.
func (m *Model) rejudgeExposed(key wire.ID) {
	if !m.hasSeveralGrants(key) {
		return
	}
	for _, e := range m.exposed[key] {
		m.rejudge(e)
	}
}
