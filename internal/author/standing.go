package author

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file has what a plan owes to the revocations of its key that stand already.

// standingOf lists the standing revocations of some grants, ascending.
func (r *revoker) standingOf(grants []authority.Grant) []Pos {
	standing := map[Pos]bool{}
	for _, g := range grants {
		for revocation := range r.a.desk.Authority().Revocations(g.ID) {
			standing[revocation] = true
		}
	}
	return slices.Sorted(maps.Keys(standing))
}

// checkAbsentMarks is for work that a standing revocation keeps, and that has not arrived. Cuts intersect, so a new one
// would cancel that work. A cut that is meant to keep everything is refused, and any other warns.
func (p *proposer) checkAbsentMarks(theirs []authority.Grant) {
	for _, revocation := range p.standingOf(theirs) {
		for _, m := range p.a.desk.Act(revocation).Marks {
			if at, _ := p.a.desk.Authority().Mark(m); at != 0 || m.Author != p.target {
				continue
			}
			reason := fmt.Sprintf("revocation %s keeps work by key %s in %s that has not reached this device, and that this cut would cancel",
				p.a.log.ID(revocation).Short(), p.target.Short(), ledger.DescribePartition(m.Partition))
			if p.keep.Partial || !p.keepsEverything() {
				p.warn("%s", reason)
			} else if p.refusal == nil {
				p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. Sync with a follower of that group, or revoke the key from one. "+
					"To cancel that work all the same, add partial (--partial)", schema.ErrForbidden, reason)
			}
			return
		}
	}
}

// leavesAlone reports whether a grant of the target's is no concern of the plan: a move ends no live grant.
// It does end the cancelled grants, since a wider or a tighter cut could bring any of those back, but not the base of a live grant.
func (r *revoker) leavesAlone(g authority.Grant) bool {
	if !r.moves {
		return false
	}
	for topUp := range r.a.desk.Authority().TopUps(g.ID) {
		if !r.a.desk.IsRevoked(topUp) {
			return true
		}
	}
	return !r.a.desk.IsRevoked(g.ID) && !r.a.desk.Now().Cancelled.Has(g.ID.Pos())
}

// withdrawStanding takes back the standing revocations of the grants that the plan ends anew. A revoker who has one
// of those is moving that one, and so leaves every other revoker's in place: even a wider cut bounds the next move.
func (p *planner) withdrawStanding(theirs []authority.Grant) error {
	a, standing := p.a, p.standingOf(theirs)
	isOwn := func(revocation Pos) bool { return a.desk.AuthorAt(revocation) == p.key }
	hasOwn := slices.ContainsFunc(standing, isOwn)
	for _, revocation := range standing {
		act := a.desk.Act(revocation)
		if !isOwn(revocation) && len(standing) > 1 && p.isLooserThan(act) {
			fate := "is withdrawn too"
			if hasOwn {
				fate = fmt.Sprintf("goes on standing; to overrule it, withdraw it (tidewatch unrevoke %s), which leaves the key revoked", act.ID.Short())
			}
			p.warn("revocation %s, by key %s, keeps less than this cut, and %s", act.ID.Short(), a.desk.AuthorAt(revocation).Short(), fate)
		}
		if hasOwn && !isOwn(revocation) {
			continue
		}
		if p.keep.Live && p.isLooserThan(act) {
			return fmt.Errorf("%w: nothing was changed, since key %s has live work that follows work which revocation %s cancels, and one cut would keep both. "+
				"Name the operations to keep, or revoke the key again, which leaves that cut standing", schema.ErrConstraint, p.target.Short(), act.ID.Short())
		}
		for _, ended := range act.Revokes {
			if ended.Key != p.target {
				return fmt.Errorf("%w: revocation %s also ends key %s's grants, and to move its cut would let that key back in; revoke that key again, and withdraw it",
					schema.ErrConstraint, act.ID.Short(), ended.Key.Short())
			}
			p.endTheRestAgain(ended, act.Marks)
		}
		p.withdrawals = append(p.withdrawals, op.Withdrawal{Revocation: act.ID})
	}
	if len(a.desk.LiveGrants(p.target)) > 0 {
		p.warn("key %s also holds a live grant, which moving the cut leaves alone, with all its work; to end that grant, revoke the key", p.target.Short())
	}
	return nil
}

// endTheRestAgain repeats a revocation that is to be withdrawn, with its own cut, for those of its grants that the plan is not about.
func (p *planner) endTheRestAgain(ended authority.Target, marks []op.Mark) {
	a := p.a
	var again op.Revocation
	scopes := map[string]bool{}
	for _, id := range ended.Grants {
		if g, found := a.desk.Grant(id); found && p.isUnchosen(g) {
			again.Grants, scopes[g.Scope] = append(again.Grants, a.desk.Ref(id)), true
		}
	}
	if len(again.Grants) == 0 {
		return
	}
	for _, tip := range ended.Cut {
		again.Cut = append(again.Cut, a.log.ID(tip))
	}
	again.Marks = marksWithin(scopes, marks)
	p.revocations = append(p.revocations, again)
}

// isLooserThan reports whether the plan keeps work that a revocation cancels.
func (p *planner) isLooserThan(revocation *authority.Act) bool {
	a := p.a
	for _, ended := range revocation.Revokes {
		if ended.Key != p.target {
			continue
		}
		kept := slices.Clone(ended.Cut)
		for _, m := range revocation.Marks {
			at, _ := a.desk.Authority().Mark(m)
			kept = append(kept, at)
		}
		isCancelled := func(at Pos) bool {
			return at != 0 && !slices.ContainsFunc(kept, func(tip Pos) bool { return a.log.Ancestor(tip, a.seq(at)) == at })
		}
		grants := slices.Clone(ended.Grants)
		for _, base := range ended.Grants {
			grants = append(grants, p.topUps[base]...)
		}
		for _, id := range grants {
			usesOthers := func(at Pos) bool { return !slices.Contains(a.desk.Op(at).Uses, id) }
			for chain := range a.desk.Authority().Accounts(id) {
				tips := p.tips[a.log.PartitionOf(oplog.Author(chain))]
				if slices.ContainsFunc(a.desk.TipsBefore(tips, usesOthers), isCancelled) {
					return true
				}
			}
		}
	}
	return false
}
