package tables

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
)

// A condition is a statement about verdicts, in the form of an insert's cause: it holds if every
// term of some one alternative is true. A condition is immutable.
type condition []alternative

type alternative []term

type term struct {
	merge.Term
	isTrue bool // under the present verdicts
}

func (t term) opposite() term {
	return term{merge.Term{Pos: t.Pos, Cancelled: !t.Cancelled}, !t.isTrue}
}

var (
	never  condition
	always = condition{{}}
)

// whileLive is the condition that the operation at p, which is live, stays so.
func whileLive(p Pos) condition { return condition{{{merge.Term{Pos: p}, true}}} }

// whileCancelled is the condition that the operation at p, which is cancelled, stays so.
func whileCancelled(p Pos) condition { return condition{{{merge.Term{Pos: p, Cancelled: true}, true}}} }

// onceCancelled is the condition that the operation at p, which is live, has been cancelled.
func onceCancelled(p Pos) condition { return condition{{{merge.Term{Pos: p, Cancelled: true}, false}}} }

// onceRevived is the condition that the operation at p, which is cancelled, has been revived.
func onceRevived(p Pos) condition { return condition{{{merge.Term{Pos: p}, false}}} }

func (c condition) isCertain() bool { return len(c) == 1 && len(c[0]) == 0 }

func (c condition) holdsNow() bool { return slices.ContainsFunc(c, alternative.holdsNow) }

// countHolding is how many alternatives hold now.
func (c condition) countHolding() (count int) {
	for _, a := range c {
		if a.holdsNow() {
			count++
		}
	}
	return count
}

func (a alternative) holdsNow() bool { return a.falseTerms() == 0 }

func (a alternative) falseTerms() (count int) {
	for _, t := range a {
		if !t.isTrue {
			count++
		}
	}
	return count
}

// implies reports whether a has every term of b.
func (a alternative) implies(b alternative) bool {
	return !slices.ContainsFunc(b, func(t term) bool { return !slices.Contains(a, t) })
}

// or holds if either does. If it has to leave alternatives out, it keeps those that
// have the fewest false terms, and then the first.
func (c condition) or(other condition) condition {
	either := slices.Clone(c)
	for _, a := range other {
		if !slices.ContainsFunc(either, a.implies) {
			either = slices.DeleteFunc(either, func(b alternative) bool { return b.implies(a) })
			either = append(either, a)
		}
	}
	slices.SortStableFunc(either, func(a, b alternative) int { return cmp.Compare(a.falseTerms(), b.falseTerms()) })
	return either[:min(len(either), limit.CauseAlternatives)]
}

// and holds if both do. If it has to leave terms out, it keeps those of c.
func (c condition) and(other condition) (both condition) {
	for _, a := range c {
		for _, b := range other {
			if terms, possible := a.and(b); possible {
				both = both.or(condition{terms})
			}
		}
	}
	return both
}

func (a alternative) and(b alternative) (both alternative, possible bool) {
	both = slices.Clone(a)
	for _, t := range b {
		switch {
		case slices.Contains(both, t):
		case slices.Contains(both, t.opposite()):
			return nil, false
		case len(both) < limit.CauseTerms:
			both = append(both, t)
		case !t.isTrue:
			return nil, false // leaving this out would make it hold now
		}
	}
	return both, true
}

// choose is ifLive while the operation at p is live, and otherwise ifCancelled.
func choose(p Pos, ifLive, ifCancelled condition) (chosen condition) {
	for _, a := range ifLive {
		guard := whileLive(p)
		if slices.ContainsFunc(ifCancelled, a.implies) {
			guard = always
		}
		chosen = chosen.or(guard.and(condition{a}))
	}
	for _, a := range ifCancelled {
		guard := onceCancelled(p)
		if slices.ContainsFunc(ifLive, a.implies) {
			guard = always
		}
		chosen = chosen.or(guard.and(condition{a}))
	}
	return chosen
}
