package causes

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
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

// overflow stands for the alternatives that a cause has no room for. It never holds, and cannot be signed.
var overflow = alternative{{Term: merge.Term{Pos: bitmap.MaxPos}, author: math.MaxUint32}}

func (a alternative) overflows() bool { return len(a) > 0 && a[len(a)-1] == overflow[0] }

func (c condition) isCertain() bool { return len(c) == 1 && len(c[0]) == 0 }

func (c condition) holdsNow() bool { return slices.ContainsFunc(c, alternative.holdsNow) }

// lacks reports whether an alternative would add anything to the condition.
func (c condition) lacks(a alternative) bool { return !slices.ContainsFunc(c, a.implies) }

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
	for ; len(b) > 0 && len(a) >= len(b) && a[0].Pos <= b[0].Pos; a = a[1:] {
		if a[0].Pos == b[0].Pos && a[0] == b[0] {
			b = b[1:]
		}
	}
	return len(b) == 0
}

// or holds if either does, but for what anyOf leaves out.
func (c condition) or(other condition) condition {
	switch {
	case len(c) == 0:
		return other
	case len(other) == 0:
		return c
	}
	return anyOf(slices.Concat(c, other))
}

// anyOf makes a condition of any number of alternatives. It puts first those that have the fewest
// false terms, so one that holds now is always kept, and leaves out those that do not fit.
//
// A revocation cancels an author's operations together. So an alternative that rests on all the authors of another adds
// little, and is left out first. Otherwise two thieves' many writes would crowd out the one that holds once they are revoked.
func anyOf(alternatives []alternative) condition {
	if len(alternatives) <= 1 {
		return alternatives
	}
	var distinct, spare, mark condition
	if slices.ContainsFunc(alternatives, alternative.overflows) {
		mark = condition{overflow} // It takes no alternative's room.
	}
	for _, a := range bestFirst(alternatives) {
		switch {
		case len(a) == 0:
			return always
		case len(distinct) == limit.CauseAlternatives:
			return append(distinct, overflow)
		case a.overflows():
		case !slices.ContainsFunc(distinct, a.hasAuthorsOf):
			distinct = append(distinct, a)
		case len(distinct)+len(spare) < limit.CauseAlternatives && distinct.lacks(a) && spare.lacks(a):
			spare = append(spare, a)
		}
	}
	return slices.Concat(distinct, spare[:min(len(spare), limit.CauseAlternatives-len(distinct))], mark)
}

// bestFirst sorts a copy of some alternatives. Each comes after those that it implies.
func bestFirst(alternatives []alternative) []alternative {
	type rank struct {
		falseTerms, terms, place int
		latest                   Pos
	}
	ranks := make([]rank, len(alternatives))
	for i, a := range alternatives {
		ranks[i] = rank{a.falseTerms(), len(a), i, a.latest()}
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		return cmp.Or(a.falseTerms-b.falseTerms, a.terms-b.terms, cmp.Compare(a.latest, b.latest), a.place-b.place)
	})
	sorted := make([]alternative, len(ranks))
	for i, r := range ranks {
		sorted[i] = alternatives[r.place]
	}
	return sorted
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
	for _, t := range b {
		isAlike := func(u term) bool { return u.author == t.author && u.Cancelled == t.Cancelled && u.isTrue == t.isTrue }
		if !slices.ContainsFunc(a, isAlike) {
			return false
		}
	}
	return true
}

// and holds if both do, but for the alternatives that would be too long, and what anyOf leaves out.
func (c condition) and(other condition) condition {
	switch {
	case c.isCertain():
		return other
	case other.isCertain():
		return c
	}
	var both []alternative
	for _, a := range c {
		if !other.lacks(a) {
			both = append(both, a)
			continue
		}
		for _, b := range other {
			if terms, possible := a.and(b); possible {
				both = append(both, terms)
			}
		}
	}
	return anyOf(both)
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
	both = append(make(alternative, 0, len(a)+len(terms)), a...)
	for _, t := range terms {
		place, found := slices.BinarySearchFunc(both, t, compareTerms)
		switch {
		case !found:
			both = slices.Insert(both, place, t)
		case both[place] != t:
			return nil, false
		}
	}
	if len(both) > limit.CauseTerms || both.overflows() {
		return overflow, true
	}
	return both, true
}

// choose is ifTrue while a term is true, and otherwise ifFalse.
func choose(t term, ifTrue, ifFalse condition) condition {
	return anyOf(append(guarded(t, ifTrue, ifFalse), guarded(t.opposite(), ifFalse, ifTrue)...))
}

// guarded adds a term to each alternative of c, but for those that imply another condition.
func guarded(t term, c, other condition) (result []alternative) {
	for _, a := range c {
		possible := true
		if other.lacks(a) {
			a, possible = a.and(alternative{t})
		}
		if possible {
			result = append(result, a)
		}
	}
	return result
}
