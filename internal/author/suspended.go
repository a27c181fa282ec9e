package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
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
