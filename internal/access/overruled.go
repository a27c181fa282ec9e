package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A renewed member has a grant in its group and a grant in the root, and each is revoked where it was made.
// A replica may hear of the root's revocation long before the group's. So a standing revocation under rules 2
// of a grant in the root overrules every grant that was made in a group with the same key, role and scope.
// The grants that rest on an overruled grant are overruled too, until a revocation in the group says which are kept.
// An overruled grant lets nobody read, and is not renewed.
//
// Whoever may revoke the grant in the root may revoke the grant in the group, so a thief gains no power.

// noteRootRevocation files the grants that a revocation in the root names under their keys.
func (x *barrierIndex) noteRootRevocation(a *authority.Act) {
	for _, target := range a.Revokes {
		known := x.inRoot[target.Key]
		known.unread = append(known.unread, target.Grants...)
		x.inRoot[target.Key] = known
	}
}

// namedGrants is one key's grants in the root that a revocation names, whatever the verdict on either.
type namedGrants struct {
	unread []authority.GrantID // not yet in byHeld
	byHeld map[schema.Held][]authority.GrantID
}

// namedLike lists the grants in the root that a saved revocation names, and that have the key, role and scope of g.
// They may be cancelled, as a renewal is when its maker falls.
func (j *Judge) namedLike(g authority.Grant) []authority.GrantID {
	x := j.savedBarriers()
	known := x.inRoot[g.Key]
	if len(known.unread) == 0 {
		return known.byHeld[g.Right()]
	}
	if known.byHeld == nil {
		known.byHeld = map[schema.Held][]authority.GrantID{}
	}
	for _, id := range known.unread {
		named, _ := j.roster.Grant(id)
		known.byHeld[named.Right()] = append(known.byHeld[named.Right()], id)
	}
	x.inRoot[g.Key] = namedGrants{byHeld: known.byHeld}
	return known.byHeld[g.Right()]
}

// IsOverruled reports whether a revocation in the root overrules a grant.
func (j *Judge) IsOverruled(g authority.Grant) bool { return j.overrulingOf(g).since != 0 }

// OverruledBy is the revocation in the root that overrules a grant, or zero.
func (j *Judge) OverruledBy(g authority.Grant) Pos { return j.overrulingOf(g).cause.By }

// WasRevoked is the roster's, but also holds for a key whose live grants are all overruled.
func (j *Judge) WasRevoked(k op.Key) bool {
	live := j.roster.LiveGrants(k)
	if len(live) == 0 || j.roster.IsFounder(k) {
		return j.roster.WasRevoked(k)
	}
	return !slices.ContainsFunc(live, func(g authority.Grant) bool { return !j.IsOverruled(g) })
}

// overrulingOf says since when a grant has been overruled, or is the zero end. The grant need not be in the log.
func (j *Judge) overrulingOf(g authority.Grant) end {
	if g.Partition == schema.Root || len(j.savedBarriers().inRoot) == 0 {
		return end{}
	}
	e := j.endInRoot(g)
	if g.ID.Pos() == 0 {
		return e
	}
	for _, maker := range j.roster.Makers(g.ID) {
		for _, id := range j.roster.Op(maker).Uses {
			above, _ := j.roster.Grant(id)
			if isKept := j.isRevoked(id, 1) && !j.roster.Saved().Cancelled.Has(maker); !isKept {
				e = e.sooner(j.endInRoot(above))
			}
		}
	}
	return e
}

// endInRoot is the soonest end of a revoked grant in the root with the key, role and scope of a grant in a group.
func (j *Judge) endInRoot(g authority.Grant) (e end) {
	if g.Partition == schema.Root {
		return e
	}
	for _, like := range j.namedLike(g) {
		if j.isRevoked(like, 2) {
			e = e.sooner(j.endOf(like))
		}
	}
	return e
}

// isRevoked reports whether a grant has a standing revocation with at least some rules number.
func (j *Judge) isRevoked(id authority.GrantID, leastRules uint32) bool {
	for revocation := range j.roster.Authority().Revocations(id) {
		if j.roster.RulesAt(revocation) >= leastRules {
			return true
		}
	}
	return false
}

// overruling is overrulingOf for the key that is being heard. A device goes by its log for its own grants.
func (h *hearing) overruling(g authority.Grant) end {
	if h.roster.IsOwn(h.key) {
		return end{}
	}
	return h.overrulingOf(g)
}

// orOverruled is the sooner of a grant's own end and its overruling, so that a key reads nothing more when the group's
// revocation comes late. If that revocation is next in the log, the key may read it too, and its own log then shows that it is out.
func (e end) orOverruled(overruling end) end {
	if overruling.since != 0 && e.since == overruling.since+1 {
		return e
	}
	return e.sooner(overruling)
}

// admitLaterGrants looks past the earliest live grant in some scopes, which is all that the roster's membership goes by.
func (h *hearing) admitLaterGrants(scopes []string) {
	state := h.roster.Authority()
	for id := range state.LiveGrants(h.key) {
		g, _ := state.Grant(id)
		isNeeded := slices.Contains(scopes, g.Scope) && !h.access.Has(g.Scope)
		if isNeeded && h.heeds(g.Partition) && !h.roster.IsTentative(id) && h.overruling(g).since == 0 {
			h.admit(g.Scope)
		}
	}
}
