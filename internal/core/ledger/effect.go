package ledger

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An Effect is what some revocations or withdrawals would change.
type Effect struct {
	// Revocations would begin or cease to stand. Each has the status that it
	// would have. These deserve a look first: one that falls lets a key back in.
	// Like Grants, the list stops at limit.Listed.
	Revocations []Revocation
	// Grants would change status, to the one that they have here.
	Grants             []Grant
	Cancelled, Revived []Pos // ascending
	// Abandoned has the barred writes that would lose their grants. Their verdicts stay, but they could no longer be applied,
	// and any that have been would leave their rows.
	Abandoned []Pos
}

// An Outcome is the effect of operations that are staged, with the verdicts on either side of them.
type Outcome struct {
	Effect
	Before, After View
}

// Staged says what would change if all that is staged were committed. The outcome is good until the next Commit or Abort.
func (r Reviewer) Staged() (Outcome, error) {
	l := r.l
	l.settle()
	return Outcome{effectBetween(l.view, l.now), l.view, l.now}, l.failure()
}

// Preview says what would change if the bodies were written now, by someone
// entitled to. Only revocations and withdrawals change anything: a new policy
// bars nothing that it descends from.
func (r Reviewer) Preview(bodies ...op.Body) (Effect, error) {
	l := r.l
	if l.log.Len() == 0 {
		return Effect{}, ErrNoDatabase
	}
	l.settle()
	acts, err := r.barriersAmong(bodies)
	if err != nil {
		return Effect{}, err
	}
	after, _ := l.foresee(l.forecastOf(acts, nil, l.now.bars), &l.source, math.MaxInt)
	return effectBetween(l.now, after), l.failure()
}

// barriersAmong resolves the revocations and withdrawals among some bodies, which the founders could write.
func (r Reviewer) barriersAmong(bodies []op.Body) (acts []*act, _ error) {
	l := r.l
	for _, body := range bodies {
		if body.Kind() != op.KindRevocation && body.Kind() != op.KindWithdrawal {
			continue
		}
		l.settle()
		n, err := l.Desk().Draft(nil, 0, body)
		if err == nil {
			err = allowAct(l.catalog(), n.act.Kind, n.managed, []schema.Held{foundersGrant.Held})
		}
		if err != nil {
			return nil, err
		}
		acts = append(acts, n.act)
	}
	return acts, nil
}

// effectBetween compares two views.
func effectBetween(before, after View) (e Effect) {
	e.Cancelled, e.Revived = bitmap.Diff(before.Cancelled, after.Cancelled)
	e.Abandoned = slices.Collect(before.Barred().Minus(after.Barred()).Intersect(after.Cancelled).All())
	e.Revocations = slices.Collect(atMost(limit.Listed, after.ChangedRevocations(before)))
	e.Grants = slices.Collect(atMost(limit.Listed, after.toggledGrants(&before)))
	e.Grants = slices.AppendSeq(e.Grants, atMost(limit.Listed, after.ChangedGrants(before)))
	slices.SortFunc(e.Grants, func(a, b Grant) int { return cmp.Compare(a.Local, b.Local) })
	e.Grants = slices.Compact(e.Grants)
	e.Grants = e.Grants[:min(len(e.Grants), limit.Listed)]
	return e
}
