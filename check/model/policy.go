package model

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A policyScope is the rules and the writes of one scope. See app.PolicyScope.
type policyScope struct {
	barriers []barrier
	writes   []*entry
}

type barrier struct {
	*app.Rule
	change *entry
	past   map[*entry]bool
	// spared has the operations that it spares, or that a schema change in its past does.
	spared map[wire.ID]bool
}

func (m *Model) newBarrier(rule *app.Rule, e *entry) barrier {
	b := barrier{rule, e, m.past(e, map[*entry]bool{}), map[wire.ID]bool{}}
	for _, version := range m.versions {
		if version != e && !b.past[version] {
			continue
		}
		for _, id := range version.Spares {
			b.spared[id] = true
		}
	}
	return b
}

// leaves reports whether a barrier has seen a write, or spares it.
func (b barrier) leaves(write *entry) bool { return b.past[write] || b.spared[write.ID] }

// addToPolicyScope bars, or ceases to bar, the writes of the policy scope that e belongs to, if any.
func (m *Model) addToPolicyScope(e *entry) {
	var scope string
	rule := app.ParseRule(e.Text)
	if rule != nil {
		scope = rule.Scope
	} else if len(e.Changes) == 1 && len(e.Changes[0].Sets) == 1 && len(e.Uses) == 1 {
		scope = m.Grant(e.Uses[0]).Scope
	}
	if !strings.HasPrefix(scope, app.PolicyScope) {
		return
	}
	for _, parent := range e.Parents {
		e.rules = app.Union(e.rules, m.ops[parent].rules)
	}
	d := m.scopes[scope]
	if rule == nil {
		d.writes = append(d.writes, e)
		m.exposed[e.Author] = append(m.exposed[e.Author], e)
		e.forbidden = d.bars(e)
		m.scopes[scope] = d
		return
	}
	rule.Past = e.rules
	e.rules = app.Union(e.rules, []*app.Rule{rule})
	if rule.Verb != app.Create {
		e.isPolicyBarrier = true
		d.barriers = append(d.barriers, m.newBarrier(rule, e))
		for i, write := range d.writes {
			if i > 0 && d.alike(write, d.writes[i-1]) {
				write.forbidden = d.writes[i-1].forbidden
			} else {
				write.forbidden = d.bars(write)
			}
			m.rejudge(write)
		}
	}
	m.scopes[scope] = d
}

func (m *Model) past(e *entry, into map[*entry]bool) map[*entry]bool {
	for _, id := range e.Parents {
		if parent := m.ops[id]; !into[parent] {
			into[parent] = true
			m.past(parent, into)
		}
	}
	return into
}

// alike reports whether two writes are the same in all that bars looks at. It saves time on a batch.
func (d policyScope) alike(a, b *entry) bool {
	return amount(a) == amount(b) && slices.Equal(a.rules, b.rules) &&
		!slices.ContainsFunc(d.barriers, func(bar barrier) bool { return bar.leaves(a) != bar.leaves(b) })
}

func amount(write *entry) int64 {
	n, _ := write.Changes[0].Sets[0].Value.(int64)
	return n
}

// bars reports whether some one concurrent barrier does not permit a write, or all of them together.
func (d policyScope) bars(write *entry) bool {
	together := slices.Clone(write.rules)
	for _, b := range d.barriers {
		if b.change.isDisarmed || b.leaves(write) || slices.Contains(write.rules, b.Rule) {
			continue
		}
		if !app.Allows(append(slices.Clone(write.rules), b.Rule), amount(write)) {
			return true
		}
		together = append(together, b.Rule)
	}
	return !app.Allows(together, amount(write))
}
