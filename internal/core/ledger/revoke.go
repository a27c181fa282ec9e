package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Keep says which of a revoked key's operations stay live. At most one field
// may be set. With none, all that is here stays.
type Keep struct {
	Through []Pos  // these, and what precedes them on the key's chain
	None    bool   // nothing
	SinceMs *int64 // what this replica had received by then, on its own clock
}

const (
	// A revocation's parents are its cut, the operations that made the revoked
	// grants, those that made the grants it uses, its prev and a head.
	revocationRoom = limit.Parents - limit.Uses - 2
	mostBranches   = revocationRoom - 64
)

// A Plan is the revocations that carry out one decision, in the order to write them.
type Plan struct {
	Revocations []op.Revocation
	Warning     string // if they keep less than was asked
}

// PlanRevocation returns the revocations that end every grant of target's which
// by could have made. That includes grants that are dead already: the new cut
// may be tighter, and what killed them may be undone. A founder's plan covers
// all that the founders together could revoke.
//
// There is more than one only if the grants do not fit in one operation, or no
// set of by's grants is above them all.
func (l *Ledger) PlanRevocation(by, target op.Key, keep Keep) (plan Plan, err error) {
	if l.log.Len() == 0 {
		return plan, ErrNoDatabase
	}
	if by == target {
		return plan, fmt.Errorf("%w: a device cannot revoke itself; ask someone of higher rank", schema.ErrForbidden)
	}
	groups, err := l.revocable(by, target)
	var cut []op.ID
	if err == nil {
		cut, plan.Warning, err = l.planCut(target, keep)
	}
	if err := cmp.Or(l.failure(), err); err != nil {
		return Plan{}, err
	}
	for _, grants := range groups {
		plan.Revocations = append(plan.Revocations, pack(grants, cut)...)
	}
	return plan, nil
}

// revocable groups the grants of target's that by may revoke, so that one
// operation may revoke each group.
func (l *Ledger) revocable(by, target op.Key) ([][]*authority.Grant, error) {
	c, theirs := l.schemas.latest, l.liveFirst(l.tree.GrantsOf(target))
	if len(theirs) == 0 {
		return nil, fmt.Errorf("%w: key %s has never been granted a role", ErrNotFound, target.Short())
	}
	mine := l.usable(by)
	if founders, _ := l.tree.Founders(); slices.Contains(founders, by) {
		mine = l.firstGrant(by)
	}
	var all []*authority.Grant
	groups := make([][]*authority.Grant, len(mine))
	for _, g := range theirs {
		if i := firstOver(c, mine, g.Held); i >= 0 {
			all, groups[i] = append(all, g), append(groups[i], g)
		}
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%w: this device holds no live grant above any of key %s's, in its scope; ask someone of higher rank",
			schema.ErrForbidden, target.Short())
	}
	// One operation will do if each of the grants that are needed is above them all.
	var needed []schema.Held
	for i, group := range groups {
		if len(group) > 0 {
			needed = append(needed, mine[i].Held)
		}
	}
	if len(needed) <= limit.Uses && allowAct(c, &authority.Act{Revokes: all}, needed) == nil {
		return [][]*authority.Grant{all}, nil
	}
	return groups, nil
}

// liveFirst orders grants so that the first revocation of a plan always ends some that
// are in force, if there are any.
func (l *Ledger) liveFirst(grants []*authority.Grant) []*authority.Grant {
	var live, dead []*authority.Grant
	judge := l.now()
	for _, g := range grants {
		if judge.Usable(g) {
			live = append(live, g)
		} else {
			dead = append(dead, g)
		}
	}
	return append(live, dead...)
}

// pack spreads grants over as few revocations as hold them. A thief can give
// itself more grants than one can name.
func pack(grants []*authority.Grant, cut []op.ID) (plan []op.Revocation) {
	for len(grants) > 0 {
		r := op.Revocation{Cut: cut}
		for parents := len(cut); len(grants) > 0 && len(r.Grants) < limit.Grants; grants = grants[1:] {
			ref := grants[0].Ref()
			if len(r.Grants) == 0 || r.Grants[len(r.Grants)-1].Op != ref.Op {
				if parents++; parents > revocationRoom {
					break
				}
			}
			r.Grants = append(r.Grants, ref)
		}
		plan = append(plan, r)
	}
	return plan
}

func (l *Ledger) planCut(target op.Key, keep Keep) (cut []op.ID, warning string, err error) {
	through, since := len(keep.Through) > 0, keep.SinceMs != nil
	if through && since || keep.None && (through || since) {
		return nil, "", fmt.Errorf("%w: say what to keep in one way only", schema.ErrConstraint)
	}
	tips := keep.Through
	if author, ok := l.log.AuthorOf(target); ok && !through && !keep.None {
		if tips = l.log.Tips(author); since {
			tips = l.receivedBy(tips, *keep.SinceMs)
		}
		if all := len(tips); all > mostBranches { // refusing would let a thief put off its revocation
			tips = l.firstBranches(tips)
			warning = fmt.Sprintf("key %s has forked into %d branches, and a revocation can keep %d; those that reached this replica first are kept, and the rest cancelled",
				target.Short(), all, mostBranches)
		}
	}
	tips = slices.Compact(slices.Sorted(slices.Values(tips)))
	if len(tips) > mostBranches {
		return nil, "", fmt.Errorf("%w: that names %d operations to keep, and a revocation can name %d; give only the last of each branch, or a time",
			op.ErrTooLarge, len(tips), mostBranches)
	}
	for _, p := range tips {
		if p == 0 || p > l.log.Len() {
			return nil, "", fmt.Errorf("%w: there is no operation at position %d", ErrNotFound, p)
		}
		tip := l.tip(p)
		if tip.Author != target {
			return nil, "", errForeignCut(tip)
		}
		cut = append(cut, tip.ID)
	}
	return cut, warning, nil
}

// firstBranches is the tips of as many branches as a cut holds, taken in the order in
// which they began to arrive. So all that came before a flood of forks is kept.
func (l *Ledger) firstBranches(tips []Pos) []Pos {
	prev := map[Pos]Pos{}
	for _, p := range tips {
		for _, seen := prev[p]; p != 0 && !seen; _, seen = prev[p] {
			prev[p] = l.log.Entry(p).Prev
			p = prev[p]
		}
	}
	kept := map[Pos]bool{}
	for _, p := range slices.Sorted(maps.Keys(prev)) {
		if kept[prev[p]] || len(kept) < mostBranches {
			delete(kept, prev[p])
			kept[p] = true
		}
	}
	return slices.Collect(maps.Keys(kept))
}

// receivedBy goes back from each tip to the last operation that was saved here
// by that time.
func (l *Ledger) receivedBy(tips []Pos, timeMs int64) (kept []Pos) {
	seen := map[Pos]bool{}
	for _, p := range tips {
		for ; p != 0 && !seen[p]; p = l.log.Entry(p).Prev {
			if seen[p] = len(tips) > 1; p <= l.view.Len && l.read(p).Received <= timeMs {
				kept = append(kept, p)
				break
			}
		}
	}
	return kept
}

// An Effect is what some revocations or withdrawals would change.
type Effect struct {
	// Revocations would begin or cease to stand. Each has the status that it
	// would have. These deserve a look first: one that falls lets a key back in.
	Revocations []Revocation
	// Grants would change status, to the one that they have here.
	Grants             []Grant
	Cancelled, Revived []Pos // ascending
}

// Preview says what would change if the bodies were written now, by someone
// entitled to. Only revocations and withdrawals change anything: a new policy
// bars nothing that it descends from.
func (l *Ledger) Preview(bodies ...op.Body) (Effect, error) {
	if l.log.Len() == 0 {
		return Effect{}, ErrNoDatabase
	}
	before := l.rejudge(l.view, l.tree.All())
	end := l.log.Len()
	defer l.tree.Truncate(end)
	for i, body := range bodies {
		if body.Kind() != op.KindRevocation && body.Kind() != op.KindWithdrawal {
			continue
		}
		a, err := l.rehearse(body)
		if err == nil {
			err = allowAct(l.schemas.latest, a, []schema.Held{l.tree.Numbered(0).Held})
		}
		if err != nil {
			return Effect{}, err
		}
		a.Pos = end + 1 + Pos(i)
		l.tree.Add(a)
	}
	after := l.rejudge(before, l.tree.All())
	after.Catalog = l.schemas.latest
	var e Effect
	e.Cancelled, e.Revived = bitmap.Diff(before.Cancelled, after.Cancelled)
	e.Grants, e.Revocations = after.Changes(before)
	e.Revocations = slices.DeleteFunc(e.Revocations, func(r Revocation) bool { return r.Pos > end })
	return e, l.failure()
}
