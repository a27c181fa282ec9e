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

// An alternative has its terms in the order of compareTerms.
type alternative []term

type term struct {
	merge.Term
	isTrue bool // under the present verdicts
}

func compareTerms(a, b term) int {
	if a.Pos != b.Pos {
		return cmp.Compare(a.Pos, b.Pos)
	}
	return a.Awaited.Compare(b.Awaited)
}

func (t term) opposite() term {
	return term{merge.Term{Pos: t.Pos, Awaited: t.Awaited, Cancelled: !t.Cancelled}, !t.isTrue}
}

var (
	never  condition
	always = condition{{}}
)

func (c condition) isCertain() bool { return len(c) == 1 && len(c[0]) == 0 }

func (c condition) holdsNow() bool { return slices.ContainsFunc(c, alternative.holdsNow) }

// essence is the first alternative that holds now, if any does.
func (c condition) essence() condition {
	if i := slices.IndexFunc(c, alternative.holdsNow); i >= 0 {
		return c[i : i+1]
	}
	return never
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
	for ; len(b) > 0 && len(a) >= len(b); a = a[1:] {
		if a[0] == b[0] {
			b = b[1:]
		}
	}
	return len(b) == 0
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

// and holds if both do, but for the alternatives that would be too long.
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

// mostLiveTerms is how many operations an alternative says are live, of those that are. Any more are
// taken as final, so that the depth of a tree does not lengthen the causes of its rows. A thief who fills
// that number gains nothing, since the alternative then falls with the thief.
const mostLiveTerms = 16

func (t term) saysLiveTruly() bool { return t.isTrue && !t.Cancelled }

func (a alternative) and(b alternative) (both alternative, possible bool) {
	both = slices.Clone(a)
	room := mostLiveTerms
	for _, t := range a {
		if t.saysLiveTruly() {
			room--
		}
	}
	for _, t := range b {
		place, found := slices.BinarySearchFunc(both, t, compareTerms)
		switch {
		case found && both[place] != t:
			return nil, false
		case found, t.saysLiveTruly() && room <= 0:
			continue
		case t.saysLiveTruly():
			room--
		}
		both = slices.Insert(both, place, t)
	}
	return both, len(both) <= limit.CauseTerms
}

// choose is ifTrue while a term is true, and otherwise ifFalse.
func choose(t term, ifTrue, ifFalse condition) condition {
	return guarded(t, ifTrue, ifFalse).or(guarded(t.opposite(), ifFalse, ifTrue))
}

// guarded adds a term to each alternative of c, but for those that imply another condition.
func guarded(t term, c, other condition) (result condition) {
	for _, a := range c {
		if slices.ContainsFunc(other, a.implies) {
			result = result.or(condition{a})
		} else {
			result = result.or(condition{a}.and(condition{{t}}))
		}
	}
	return result
}
