package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A move revokes a key's enrolment, and the move's own grant takes its place. The log does not mark a move, so a grant counts as one if
// its granter has revoked an earlier grant of the key's with the same role and identity. A thief who can do that could as well
// have enrolled a key there. The earlier grant must itself be one to rely on, or a thief could launder a planted role by moving it.

// movedGrants lists those of a key's live and revoked grants that moves have put in the place of grants on which by can rely.
func (a *Author) movedGrants(by, k op.Key) (moved []authority.Grant) {
	made := a.desk.Authority().MadeGrants(k)
	var left []authority.Grant // the first few that by can rely on, and that are revoked
	for _, g := range made {
		isMoved := slices.ContainsFunc(left, func(earlier authority.Grant) bool { return a.takesPlaceOf(g, earlier) })
		if isMoved {
			moved = append(moved, g)
		}
		if !a.desk.IsRevoked(g.ID) || !isMoved && !a.isWordOf(by, g.ID.Pos()) && !a.isUnrivalledFirst(g, made) {
			continue
		}
		// Each move leaves one more, and the next move begins from the latest.
		left = append(left[max(len(left)+1-limit.RivalGrants, 0):], g)
	}
	return moved
}

func (a *Author) takesPlaceOf(g, earlier authority.Grant) bool {
	if g.Role != earlier.Role || g.As != earlier.As || g.Scope == earlier.Scope {
		return false
	}
	granter := a.desk.AuthorAt(g.ID.Pos())
	for revocation := range a.desk.Authority().Revocations(earlier.ID) {
		if a.desk.AuthorAt(revocation) == granter {
			return true
		}
	}
	return false
}

// isUnrivalledFirst reports whether a grant was the first of its key's to arrive, and no concurrent one has another role or identity.
func (a *Author) isUnrivalledFirst(g authority.Grant, made []authority.Grant) bool {
	isRival := func(other authority.Grant) bool {
		return (other.Role != g.Role || other.As != g.As) && other.ID.Pos() != g.ID.Pos() && !a.precedes(g.ID.Pos(), other.ID.Pos())
	}
	return g.ID.Pos() == made[0].ID.Pos() && !slices.ContainsFunc(made[:min(len(made), limit.RivalGrants)], isRival)
}
