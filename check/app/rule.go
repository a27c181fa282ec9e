package app

import (
	"fmt"
	"slices"
	"strings"
)

// PolicyScope begins the name of a scope whose volunteers may write only what its Rules allow.
// The operations of a policy scope have nothing in their past but each other and their grants.
const PolicyScope = "drill"

// The verbs of a Rule.
const (
	Create  = "CREATE"
	Replace = "CREATE OR REPLACE"
	Drop    = "DROP"
)

// A Rule is a schema change to one policy, which lets the volunteers of one
// policy scope add from Low to High to any shelter's occupancy. No name is created twice.
type Rule struct {
	Verb, Scope string
	Policy      int
	Low, High   int64
	// Past is the rules in its past.
	Past []*Rule
}

const (
	ruleName = "POLICY %s%d ON shelters"
	ruleBody = " FOR UPDATE OF occupancy USING (has_role('volunteer', '%s')) WITH CHECK (occupancy BETWEEN %d AND %d)"
)

// String is the text of the schema change.
func (r *Rule) String() string {
	text := r.Verb + " " + fmt.Sprintf(ruleName, r.Scope+"_", r.Policy)
	if r.Verb != Drop {
		text += fmt.Sprintf(ruleBody, r.Scope, r.Low, r.High)
	}
	return text
}

// ParseRule undoes String, and is nil for any other text.
func ParseRule(text string) *Rule {
	verb, rest, ok := strings.Cut(text, " POLICY ")
	if !ok {
		return nil
	}
	r := &Rule{Verb: verb}
	r.Scope, rest, _ = strings.Cut(rest, "_")
	_, bounds, _ := strings.Cut(rest, "BETWEEN")
	fmt.Sscan(rest, &r.Policy)
	fmt.Sscanf(bounds, " %d AND %d", &r.Low, &r.High)
	if r.String() != text {
		return nil
	}
	return r
}

// Union is the rules that are in a or in b. It changes neither.
func Union(a, b []*Rule) []*Rule {
	for _, r := range b {
		if !slices.Contains(a, r) {
			a = append(slices.Clip(a), r)
		}
	}
	return a
}

// Allows reports whether the schema that is made of some rules and their pasts allows an amount.
// See "Concurrent changes" in docs/protocol/sql.md.
func Allows(rules []*Rule, amount int64) bool {
	for _, r := range rules {
		rules = Union(rules, r.Past)
	}
	allows := map[int]bool{}
	for _, r := range rules {
		allows[r.Policy] = true
	}
	for _, r := range rules {
		replaced := slices.ContainsFunc(rules, func(by *Rule) bool { return by.Policy == r.Policy && slices.Contains(by.Past, r) })
		if r.Verb == Drop || !replaced && (amount < r.Low || amount > r.High) {
			delete(allows, r.Policy)
		}
	}
	return len(allows) > 0
}
