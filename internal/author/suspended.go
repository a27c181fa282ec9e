package author

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A suspension is a proof against one grant, as it bears on one chain.
//
// A revocation of a suspended grant brings back whatever it keeps. Tips are of a whole chain, and one
// that is live under another grant may follow suspended work. So a cut brings back a suspended grant's
// work only if one of its tips is such work. Otherwise the grant keeps no more than it does now.
type suspension struct {
	a      *Author
	grant  authority.GrantID
	spared []Pos // the tips that standing revocations have brought back
}

// suspensionOf reports whether a grant is suspended on a chain.
func (a *Author) suspensionOf(g authority.GrantID, chain oplog.Author) (suspension, bool) {
	state := a.desk.Authority()
	if state.Proof(g, a.log.PartitionOf(chain)) == 0 {
		return suspension{}, false
	}
	return suspension{a, g, state.Kept(g, authority.Chain(chain))}, true
}

// suspensionsOn is the suspensions of the grants that one of the key's chains has used.
func (r *revoker) suspensionsOn(chain oplog.Author) (all []suspension) {
	for _, g := range r.grantsUsedOn(chain) {
		if s, found := r.a.suspensionOf(g.ID, chain); found {
			all = append(all, s)
		}
	}
	return all
}

// checkBranchesLeft is for a cut that brings back one of a suspended key's branches, and leaves others cancelled. A dry run shows only what
// changes, and the alert ends with the revocation, so nothing else would name those. If the revoker has named the operations to keep,
// and could have kept a further branch, the plan is refused unless the revoker has accepted that. Any other plan warns.
func (p *planner) checkBranchesLeft() {
	left, hasRoom := p.branchesLeft()
	if len(left) == 0 {
		return
	}
	var named []string
	for _, tip := range left[:min(len(left), limit.KeyBranches)] {
		named = append(named, p.a.log.ID(tip).Short())
	}
	if len(left) > len(named) {
		named = append(named, "more")
	}
	reason := fmt.Sprintf("the cut leaves cancelled key %s's branches that end at %s", p.target.Short(), strings.Join(named, ", "))
	if len(p.keep.Through) == 0 || p.keep.CancelUnordered || !hasRoom {
		p.warn("%s, and a recut can keep up to %d branches", reason, limit.KeyBranches)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. Name the last operation of each honest branch, as after a restore, with --keep-through. "+
			"To leave the rest cancelled, add cancel_unordered (--cancel-unordered)", schema.ErrConstraint, reason)
	}
}

// branchesLeft lists, ascending, the suspended tips that neither are nor follow a kept operation, on the chains where the cut brings work back.
func (p *planner) branchesLeft() (left []Pos, hasRoom bool) {
	a := p.a
	for _, chain := range a.desk.ChainsOf(p.target) {
		kept := p.tips[a.log.PartitionOf(chain)]
		if len(kept) == 0 || !a.log.Forked(chain) {
			continue
		}
		for _, s := range p.suspensionsOn(chain) {
			if !slices.ContainsFunc(kept, s.cancels) {
				continue
			}
			for _, tip := range a.log.Tips(chain) {
				leadsToTip := func(at Pos) bool { return a.log.Ancestor(tip, a.seq(at)) == at }
				if s.cancels(tip) && !slices.ContainsFunc(kept, leadsToTip) {
					left, hasRoom = append(left, tip), hasRoom || len(kept) < limit.KeyBranches
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(left))), hasRoom
}

func (s suspension) spares(at Pos) bool {
	return slices.ContainsFunc(s.spared, func(tip Pos) bool { return s.a.log.Ancestor(tip, s.a.seq(at)) == at })
}

// cancels reports whether the suspension cancels the operation at a position on its chain.
func (s suspension) cancels(at Pos) bool {
	return slices.Contains(s.a.desk.Op(at).Uses, s.grant) && !s.spares(at)
}

// lastCancelled is the last operation that the suspension cancels at or before each of some tips.
func (s suspension) lastCancelled(tips []Pos) []Pos { return s.lastWhere(tips, s.cancels) }

// keeps is what the grant keeps of a cut with these tips.
func (s suspension) keeps(tips []Pos) []Pos {
	switch {
	case slices.ContainsFunc(tips, s.cancels):
		return tips
	case len(s.spared) == 0:
		return nil
	}
	return s.lastWhere(tips, s.spares)
}

func (s suspension) lastWhere(tips []Pos, matches func(Pos) bool) []Pos {
	last := s.a.desk.TipsBefore(tips, func(at Pos) bool { return !matches(at) })
	return slices.DeleteFunc(last, func(at Pos) bool { return at == 0 })
}
