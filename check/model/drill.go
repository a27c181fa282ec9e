package model

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A step is an operation of a drill: a rule, or else a write of one amount. See app.Drill.
type step struct {
	*entry
	rule *app.Rule
	past []*step
}

// addStep bars, or ceases to bar, the writes of the drill that e belongs to, if any.
func (m *Model) addStep(e *entry) {
	s := &step{entry: e}
	var scope string
	if e.Kind == wire.Schema {
		if s.rule = app.ParseRule(e.Text); s.rule != nil {
			scope = s.rule.Scope
		}
	} else if len(e.Changes) == 1 && len(e.Changes[0].Sets) == 1 && len(e.Uses) == 1 {
		scope = m.grant(e.Uses[0]).Scope
	}
	if !strings.HasPrefix(scope, app.Drill) {
		return
	}
	for _, earlier := range m.drills[scope] {
		if m.descends(e, earlier.entry, map[*entry]bool{}) {
			s.past = append(s.past, earlier)
		}
	}
	if s.rule != nil {
		s.rule.Past = s.rules()
	}
	m.drills[scope] = append(m.drills[scope], s)
	for _, write := range m.drills[scope] {
		if write.rule == nil {
			write.barred = write.isBarred(m.drills[scope])
			m.rejudge(write.entry)
		}
	}
}

// rules is those in the step's past.
func (s *step) rules() (rules []*app.Rule) {
	for _, earlier := range s.past {
		if earlier.rule != nil {
			rules = append(rules, earlier.rule)
		}
	}
	return rules
}

// isBarred reports whether one concurrent barrier does not permit a write, or all of them together.
func (s *step) isBarred(drill []*step) bool {
	amount, _ := s.Changes[0].Sets[0].Value.(int64)
	together := s.rules()
	for _, b := range drill {
		if b.rule == nil || b.rule.Verb == app.Create || slices.Contains(s.past, b) || slices.Contains(b.past, s) {
			continue
		}
		if !app.Allows(append(s.rules(), b.rule), amount) {
			return true
		}
		together = append(together, b.rule)
	}
	return !app.Allows(together, amount)
}
