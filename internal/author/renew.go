package author

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A top-up or a replacement grants a key's roles anew, under the renewer's own grant. A role that
// a thief gave would so outlast the thief, and nobody can tell a thief from an honest granter.
// So a role is renewed only if it came with the key's enrolment or a move of that, from the renewer, or from the founders.
// If either of two grants could be the enrolment, the renewer must name the role.

// A Renewal is the roles that one key may grant again, of those that another holds.
type Renewal struct {
	Roles   []schema.Held // highest first, and none that another of them includes
	Warning string        // if the key holds others
}

// A RenewalRequest says what to renew of a key's grants.
type RenewalRequest struct {
	Target op.Key
	// Limited considers only the roles that have an allowance.
	Limited bool
	// Replacing lets a key that holds no live grant pass on a revoked role, since the grant is for another key.
	Replacing bool
	// Role, if set, renews that role alone, whoever gave it. Scope is needed only if the key has the role in several.
	Role, Scope string
}

// A renewer works out one Renewal.
type renewer struct {
	RenewalRequest
	a      *Author
	key    op.Key
	mine   []authority.Grant
	theirs []authority.Grant // live and not overruled, or else revoked; in order of arrival
	moved  []authority.Grant // the live ones that moves have made
}

// WasRevoked reports whether a key is out by a revocation or a succession, so that no ticket may enrol it again.
func (a *Author) WasRevoked(k op.Key) bool { return a.readers.WasRevoked(k) }

// OutSince is the position since which a key has been no member without a break, or zero.
func (a *Author) OutSince(k op.Key) Pos { return a.readers.Access(k, nil).Until }

// PlanRenewal works out what by may renew of another key's live grants.
func (a *Author) PlanRenewal(by op.Key, request RenewalRequest) (Renewal, error) {
	if a.log.Len() == 0 {
		return Renewal{}, ledger.ErrNoDatabase
	}
	a.desk.Settle()
	r := renewer{request, a, by, a.acceptedGrants(by), slices.DeleteFunc(a.desk.LiveGrants(request.Target), a.readers.IsOverruled), nil}
	r.moved = slices.DeleteFunc(a.movedGrants(by, r.Target), func(g authority.Grant) bool { return a.desk.IsRevoked(g.ID) })
	choose := r.sound
	if len(r.theirs) == 0 && r.Replacing {
		r.theirs, choose = a.desk.Authority().MadeGrants(r.Target), r.onlyRole
	}
	if len(r.theirs) == 0 {
		return Renewal{}, fmt.Errorf("%w: the device %s holds no live grant; invite its owner afresh", ledger.ErrNotFound, r.Target.Short())
	}
	if a.desk.IsFounder(by) {
		r.mine = []authority.Grant{ledger.FoundersGrant()}
	}
	if r.Role != "" || r.Scope != "" {
		choose = r.named
	}
	renewed, err := choose()
	c := a.desk.Catalog()
	others := slices.DeleteFunc(slices.Clone(r.theirs), func(g authority.Grant) bool { return includes(c, renewed, g) })
	renewed, others = r.considered(renewed), r.considered(others)
	renewal := Renewal{Roles: rightsOf(renewed), Warning: a.describeLeftOut(others)}
	if err := cmp.Or(a.desk.Err(), err); err != nil {
		return Renewal{}, err
	}
	if len(renewed) == 0 && len(others) > 0 {
		return Renewal{}, fmt.Errorf("%w: nothing was changed, since there is nothing to renew: %s, or name it (--role)", schema.ErrForbidden, renewal.Warning)
	}
	return renewal, nil
}

func rightsOf(grants []authority.Grant) (rights []schema.Held) {
	for _, g := range grants {
		rights = append(rights, g.Right())
	}
	return rights
}

func (r *renewer) considered(grants []authority.Grant) []authority.Grant {
	return slices.DeleteFunc(slices.Clone(grants), func(g authority.Grant) bool { return r.Limited && !r.a.desk.Catalog().HasAllowance(g.Role) })
}

func (r *renewer) mayGrant(g authority.Grant) bool {
	return firstOver(r.a.desk.Catalog(), r.mine, g.Held) >= 0
}

// named is the grant that the request names.
func (r *renewer) named() ([]authority.Grant, error) {
	c := r.a.desk.Catalog()
	role, _ := c.Role(r.Role)
	named := slices.DeleteFunc(slices.Clone(r.theirs), func(g authority.Grant) bool { return g.Role != role || r.Scope != "" && g.Scope != r.Scope })
	if len(named) == 0 {
		return nil, fmt.Errorf("%w: the device %s holds no live grant of the role %.130q there; name one of its roles, or grant it this one", ledger.ErrNotFound, r.Target.Short(), r.Role)
	}
	for _, g := range named {
		if g.Scope != named[0].Scope {
			return nil, fmt.Errorf("%w: the device %s is %s in both %q and %q; name the scope too (--scope)", schema.ErrConstraint, r.Target.Short(), r.Role, named[0].Scope, g.Scope)
		}
	}
	if !r.mayGrant(named[0]) {
		return nil, fmt.Errorf("%w: this device holds no role above %s in scope %q", schema.ErrForbidden, r.Role, named[0].Scope)
	}
	return named[:1], nil
}

// onlyRole is the one role that a revoked key has ever held. Of several, one may be a thief's, or have been taken away long before.
func (r *renewer) onlyRole() ([]authority.Grant, error) {
	first := r.theirs[0]
	if at := slices.IndexFunc(r.theirs, func(g authority.Grant) bool { return g.Right() != first.Right() }); at >= 0 {
		return nil, fmt.Errorf("%w: the device %s is revoked already, and has been both %s and %s so name the role that its successor gets (--role)",
			schema.ErrConstraint, r.Target.Short(), r.describe(first), r.describe(r.theirs[at]))
	}
	r.Role = r.a.desk.Catalog().RoleName(first.Role)
	return r.named()
}

// sound is what may be renewed without naming it. The grant that arrived first counts as the enrolment. But concurrent grants
// arrive in any order, and a thief can date one back. So it is refused if such a rival would lead to other roles.
func (r *renewer) sound() ([]authority.Grant, error) {
	a, enrolment := r.a, r.a.enrolmentOf(r.Target, r.key, r.theirs[0])
	renewed := r.given(enrolment)
	if len(enrolment) == 0 || a.isWordOf(r.key, enrolment[0].ID.Pos()) {
		return renewed, nil
	}
	first, rivals := enrolment[0], 0
	roles := rightsOf(r.considered(renewed))
	for _, rival := range r.theirs {
		isSame := func(g authority.Grant) bool { return g.Right() == rival.Right() }
		if slices.ContainsFunc(enrolment, isSame) || !r.mayGrant(rival) {
			continue
		}
		// A thief can plant any number, so only the first few are looked into.
		if rivals++; rivals <= limit.RivalGrants {
			otherwise := rightsOf(r.considered(r.given([]authority.Grant{rival})))
			if len(otherwise) == 0 || slices.Equal(otherwise, roles) || a.precedes(first.ID.Pos(), rival.ID.Pos()) {
				continue
			}
		}
		return nil, fmt.Errorf("%w: nothing was renewed, since the device %s may have been enrolled either as %s or as %s and the other grant may be a thief's. "+
			"Name the role that is rightly its own (--role)", schema.ErrConstraint, r.Target.Short(), r.describe(first), r.describe(rival))
	}
	return renewed, nil
}

// given is what to renew if some grants were the enrolment.
func (r *renewer) given(enrolment []authority.Grant) (renewed []authority.Grant) {
	c := r.a.desk.Catalog()
	for _, g := range r.theirs {
		isSound := includes(c, enrolment, g) || includes(c, r.moved, g) || r.a.isWordOf(r.key, g.ID.Pos())
		if isSound && r.mayGrant(g) {
			renewed = append(renewed, g)
		}
	}
	return withoutIncluded(c, renewed)
}

func (r *renewer) describe(g authority.Grant) string {
	return fmt.Sprintf("%s in %q, by key %s,", r.a.desk.Catalog().RoleName(g.Role), g.Scope, r.a.desk.AuthorAt(g.ID.Pos()).Short())
}

// enrolmentOf is the live grants to k of the first operation that made any, given k's first live
// grant. A revoked one counts as the first, or a thief could take its place, unless trusted or
// the founders revoked it.
func (a *Author) enrolmentOf(k, trusted op.Key, firstLive authority.Grant) []authority.Grant {
	first := firstLive.ID
	for _, id := range slices.Sorted(a.desk.Authority().RevokedGrants(k)) {
		if id > first || !a.isWordOf(trusted, a.desk.Authority().BlameGrant(id).By) {
			first = min(first, id)
			break
		}
	}
	return slices.DeleteFunc(a.desk.Act(first.Pos()).Makes, func(g authority.Grant) bool {
		return g.Key != k || a.desk.IsRevoked(g.ID)
	})
}

// isWordOf reports whether the operation at p is k's or the founders'.
func (a *Author) isWordOf(k op.Key, p Pos) bool {
	return a.desk.AuthorAt(p) == k || slices.Contains(a.desk.Op(p).Uses, authority.Founders)
}

// includes reports whether one of some grants allows all that g does.
func includes(c *schema.Catalog, grants []authority.Grant, g authority.Grant) bool {
	return slices.ContainsFunc(grants, func(other authority.Grant) bool {
		return (other.Role == g.Role || c.Outranks(other.Role, g.Role)) && c.Covers(other.Scope, g.Scope)
	})
}

// withoutIncluded keeps the grants that no other includes, highest first.
func withoutIncluded(c *schema.Catalog, grants []authority.Grant) (kept []authority.Grant) {
	narrowness := func(g authority.Grant) int {
		if g.Scope == schema.EveryScope {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(grants, func(a, b authority.Grant) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(narrowness(a), narrowness(b)))
	})
	for _, g := range grants {
		if !includes(c, kept, g) {
			kept = append(kept, g)
		}
	}
	return kept
}

func (a *Author) describeLeftOut(grants []authority.Grant) string {
	if len(grants) == 0 {
		return ""
	}
	g, more := grants[0], ""
	if len(grants) > 1 {
		more = fmt.Sprintf(", and %d more of its grants", len(grants)-1)
	}
	return fmt.Sprintf("this leaves out the role %s in %q, which key %s gave the device%s. Only what it was surely enrolled with, or has from this device or the founders, "+
		"is renewed, and only by a device above that. If the rest is rightly its own, have someone who may do so grant it again",
		a.desk.Catalog().RoleName(g.Role), g.Scope, a.desk.AuthorAt(g.ID.Pos()).Short(), more)
}
