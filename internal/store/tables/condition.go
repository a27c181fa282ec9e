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
	isTrue bool   // under the present verdicts
	author uint32 // of its operation, or 0 if that has not come
}

func compareTerms(a, b term) int {
	if a.Pos != b.Pos {
		return cmp.Compare(a.Pos, b.Pos)
	}
	return a.Awaited.Compare(b.Awaited)
}

func (t term) opposite() term {
	t.Cancelled, t.isTrue = !t.Cancelled, !t.isTrue
	return t
}

var (
	never  condition
	always = condition{{}}
)

func (c condition) isCertain() bool { return len(c) == 1 && len(c[0]) == 0 }

// terms is how many terms the alternatives have in all.
func (c condition) terms() (count int) {
	for _, a := range c {
		count += len(a)
	}
	return count
}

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

// or holds if either does, but for what trimmed leaves out.
func (c condition) or(other condition) condition {
	either := slices.Clone(c)
	for _, a := range other {
		if !slices.ContainsFunc(either, a.implies) {
			either = slices.DeleteFunc(either, func(b alternative) bool { return b.implies(a) })
			either = append(either, a)
		}
	}
	return either.trimmed()
}

// trimmed puts first the alternatives that have the fewest false terms, in place, and leaves out those that do not fit.
//
// A revocation cancels an author's operations together. So an alternative that rests on all the authors of another adds
// little, and is left out first. Otherwise two thieves' many writes would crowd out the one that holds once they are revoked.
func (c condition) trimmed() condition {
	slices.SortStableFunc(c, func(a, b alternative) int {
		return cmp.Or(cmp.Compare(a.falseTerms(), b.falseTerms()), cmp.Compare(len(a), len(b)), cmp.Compare(a.latest(), b.latest()))
	})
	if len(c) <= limit.CauseAlternatives {
		return c
	}
	var distinct, spare condition
	for _, a := range c {
		if slices.ContainsFunc(distinct, a.hasAuthorsOf) {
			spare = append(spare, a)
		} else {
			distinct = append(distinct, a)
		}
	}
	return append(distinct, spare...)[:limit.CauseAlternatives]
}

// latest is the position of the last operation that the alternative mentions. A cut is likeliest to cancel that one.
func (a alternative) latest() Pos {
	if len(a) == 0 {
		return 0
	}
	return a[len(a)-1].Pos
}

// hasAuthorsOf reports whether, for each term of b, a says the same of some operation by that author.
func (a alternative) hasAuthorsOf(b alternative) bool {
	type claim struct {
		author            uint32
		cancelled, isTrue bool
	}
	claims := make(map[claim]bool, len(a))
	for _, t := range a {
		claims[claim{t.author, t.Cancelled, t.isTrue}] = true
	}
	return !slices.ContainsFunc(b, func(t term) bool { return !claims[claim{t.author, t.Cancelled, t.isTrue}] })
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

func (a alternative) and(b alternative) (both alternative, possible bool) {
	// A long chain of ancestors then shares one copy of an alternative.
	switch {
	case a.implies(b):
		return a, true
	case b.implies(a):
		return b, true
	}
	return a.with(b)
}

// inOrder makes an alternative of terms that are in any order.
func (a alternative) inOrder() (_ alternative, possible bool) { return alternative{}.with(a) }

// with adds terms, which may be in any order, to a copy of a.
func (a alternative) with(terms []term) (both alternative, possible bool) {
	both = slices.Clone(a)
	for _, t := range terms {
		place, found := slices.BinarySearchFunc(both, t, compareTerms)
		switch {
		case !found:
			both = slices.Insert(both, place, t)
		case both[place] != t:
			return nil, false
		}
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
