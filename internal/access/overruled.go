package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A renewed member has a grant in its group and a grant in the root, and each is revoked where it was made.
// A replica may hear of the root's revocation long before the group's. So a standing revocation under rules 2
// of a grant in the root overrules each grant in a group with the same key, role and scope: that grant lets nobody read.
// The exception is a grant that was made or reinstated in knowledge of the revocation, which is to say that
// the grant, or a live withdrawal of one of its revocations, descends from the revocation.
//
// Whoever may revoke the grant in the root may revoke the grant in the group, so a thief gains no power.

// rootRevocations is the revocations under rules 2 of one key's grants in the root.
type rootRevocations struct {
	unread []Pos                             // the revocations in the root that name the key, and are not yet in byHeld
	byHeld map[schema.Held][]authority.Cause // in the log's order
}

// noteRootRevocation files a revocation in the root under each key that it names.
func (x *barrierIndex) noteRootRevocation(a *authority.Act) {
	for _, target := range a.Revokes {
		known := x.inRoot[target.Key]
		known.unread = append(known.unread, a.Pos)
		x.inRoot[target.Key] = known
	}
}

// rootRevocationsLike lists the saved revocations that could overrule a grant, whatever their verdicts.
// The grants that they end may be cancelled, as a renewal is when its maker falls.
func (j *Judge) rootRevocationsLike(g authority.Grant) []authority.Cause {
	x := j.savedBarriers()
	known := x.inRoot[g.Key]
	if len(known.unread) == 0 {
		return known.byHeld[g.Held]
	}
	if known.byHeld == nil {
		known.byHeld = map[schema.Held][]authority.Cause{}
	}
	for _, p := range known.unread {
		if j.roster.RulesAt(p) < 2 {
			continue
		}
		for _, target := range j.roster.Act(p).Revokes {
			if target.Key != g.Key {
				continue
			}
			for _, id := range target.Grants {
				ended, _ := j.roster.Grant(id)
				known.byHeld[ended.Held] = append(known.byHeld[ended.Held], authority.Cause{Used: id, Ended: id, By: p})
			}
		}
	}
	x.inRoot[g.Key] = rootRevocations{byHeld: known.byHeld}
	return known.byHeld[g.Held]
}

// IsOverruled reports whether a grant in the log lets nobody read because its like was revoked in the root.
func (j *Judge) IsOverruled(id authority.GrantID) bool {
	g, _ := j.roster.Grant(id)
	return j.overrulingOf(g).since != 0
}

// overrulingOf is the earliest revocation that overrules a grant, or the zero end.
// A grant that is not in the log has no position, and cannot be shown to descend from anything.
func (j *Judge) overrulingOf(g authority.Grant) end {
	if g.Partition == schema.Root {
		return end{}
	}
	for _, cause := range j.rootRevocationsLike(g) {
		stands := !j.roster.Saved().Cancelled.Has(cause.By) && len(j.undoersOf(cause.By)) == 0
		if stands && !j.isAffirmedSince(g.ID, cause.By) {
			return end{cause, j.inForceAt(cause.By, newEffort())}
		}
	}
	return end{}
}

// isAffirmedSince reports whether a grant, or a live withdrawal of one of its revocations, descends from a revocation.
// The order of the log would not do, since the revoked key can choose when to hand over an old operation.
func (j *Judge) isAffirmedSince(id authority.GrantID, revocation Pos) bool {
	if j.descends(id.Pos(), revocation) {
		return true
	}
	affirms := func(withdrawal Pos) bool {
		return !j.roster.Saved().Cancelled.Has(withdrawal) && j.descends(withdrawal, revocation)
	}
	return slices.ContainsFunc(j.revocationsOf(id), func(r grantRevocation) bool {
		return slices.ContainsFunc(j.savedBarriers().withdrawals[r.pos], affirms)
	})
}

// descends reports whether a saved operation has another in its past. It may read all that lies between them, once.
func (j *Judge) descends(late, early Pos) bool {
	if late <= early || late > j.roster.Saved().Len {
		return false
	}
	known, pair := j.savedBarriers().descents, [2]Pos{late, early}
	if _, isKnown := known[pair]; !isKnown {
		known[pair] = !j.roster.Unseen(late, []Pos{early}, []Pos{late}).Has(early)
	}
	return known[pair]
}

// overruling is overrulingOf for the key that is being heard. A device goes by its log for its own grants.
func (h *hearing) overruling(g authority.Grant) end {
	if h.roster.IsOwn(h.key) {
		return end{}
	}
	return h.overrulingOf(g)
}

// orOverruled is the sooner of a grant's own end and its overruling, so that a key reads nothing more when the group's
// revocation comes late. If that comes next in the log, the key may read it too, and its own log then shows that it is out.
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
		if slices.Contains(scopes, g.Scope) && h.heeds(g.Partition) && !h.roster.IsTentative(id) && h.overruling(g).since == 0 {
			h.admit(g.Scope)
		}
	}
}
