package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A top-up or a replacement grants a key's roles anew, under the renewer's own grant. A role that
// a thief gave would so outlast the thief, and nobody can tell a thief from an honest granter.
// So a role is renewed only if it came with the key's enrolment, from the renewer, or from the founders.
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
	// Role, if set, renews that role alone, whoever gave it. Scope is needed only if the key has the role in several.
	Role, Scope string
}

// A renewer works out one Renewal.
type renewer struct {
	RenewalRequest
	l      *Ledger
	key    op.Key
	mine   []authority.Grant
	theirs []authority.Grant // live, in order of arrival
}

// PlanRenewal works out what by may renew of another key's live grants.
func (l *Ledger) PlanRenewal(by op.Key, request RenewalRequest) (Renewal, error) {
	if l.log.Len() == 0 {
		return Renewal{}, ErrNoDatabase
	}
	l.settle()
	r := renewer{request, l, by, l.acceptedGrants(by), l.liveGrants(request.Target)}
	if len(r.theirs) == 0 {
		return Renewal{}, fmt.Errorf("%w: the device %s holds no live grant; invite its owner afresh", ErrNotFound, r.Target.Short())
	}
	if l.isFounder(by) {
		r.mine = []authority.Grant{foundersGrant}
	}
	choose := r.sound
	if r.Role != "" || r.Scope != "" {
		choose = r.named
	}
	renewed, err := choose()
	c := l.catalog()
	others := slices.DeleteFunc(slices.Clone(r.theirs), func(g authority.Grant) bool { return includes(c, renewed, g) })
	renewed, others = r.considered(renewed), r.considered(others)
	renewal := Renewal{Roles: appendHeld(nil, renewed), Warning: l.describeLeftOut(others)}
	if err := cmp.Or(l.failure(), err); err != nil {
		return Renewal{}, err
	}
	if len(renewed) == 0 && len(others) > 0 {
		return Renewal{}, fmt.Errorf("%w: there is nothing to renew: %s", schema.ErrForbidden, renewal.Warning)
	}
	return renewal, nil
}

func (r *renewer) considered(grants []authority.Grant) []authority.Grant {
	return slices.DeleteFunc(slices.Clone(grants), func(g authority.Grant) bool { return r.Limited && !r.l.catalog().HasAllowance(g.Role) })
}

func (r *renewer) mayGrant(g authority.Grant) bool {
	return firstOver(r.l.catalog(), r.mine, g.Held) >= 0
}

// named is the grant that the request names.
func (r *renewer) named() ([]authority.Grant, error) {
	c := r.l.catalog()
	role, _ := c.Role(r.Role)
	named := slices.DeleteFunc(slices.Clone(r.theirs), func(g authority.Grant) bool { return g.Role != role || r.Scope != "" && g.Scope != r.Scope })
	if len(named) == 0 {
		return nil, fmt.Errorf("%w: the device %s holds no live grant of the role %.130q there; name one of its roles, or grant it this one", ErrNotFound, r.Target.Short(), r.Role)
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

// sound is what may be renewed without naming it. The grant that arrived first counts as the enrolment. But concurrent grants
// arrive in any order, and a thief can date one back. So it is refused if such a rival would lead to other roles.
func (r *renewer) sound() ([]authority.Grant, error) {
	l, enrolment := r.l, r.l.enrolmentOf(r.Target, r.key, r.theirs[0])
	renewed := r.given(enrolment)
	if len(enrolment) == 0 || l.isWordOf(r.key, enrolment[0].ID.Pos()) {
		return renewed, nil
	}
	first, rivals := enrolment[0], 0
	roles := appendHeld(nil, r.considered(renewed))
	for _, rival := range r.theirs {
		isSame := func(g authority.Grant) bool { return g.Held == rival.Held }
		if slices.ContainsFunc(enrolment, isSame) || !r.mayGrant(rival) {
			continue
		}
		// A thief can plant any number, so only the first few are looked into.
		if rivals++; rivals <= limit.RivalGrants {
			otherwise := appendHeld(nil, r.considered(r.given([]authority.Grant{rival})))
			if len(otherwise) == 0 || slices.Equal(otherwise, roles) || l.precedes(first.ID.Pos(), rival.ID.Pos()) {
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
	c := r.l.catalog()
	for _, g := range r.theirs {
		isSound := includes(c, enrolment, g) || r.l.isWordOf(r.key, g.ID.Pos())
		if isSound && r.mayGrant(g) {
			renewed = append(renewed, g)
		}
	}
	return withoutIncluded(c, renewed)
}

func (r *renewer) describe(g authority.Grant) string {
	return fmt.Sprintf("%s in %q, by key %s,", r.l.catalog().RoleName(g.Role), g.Scope, r.l.authorAt(g.ID.Pos()).Short())
}

// enrolmentOf is the live grants to k of the first operation that made any, given k's first live
// grant. A revoked one counts as the first, or a thief could take its place, unless trusted or
// the founders revoked it.
func (l *Ledger) enrolmentOf(k, trusted op.Key, firstLive authority.Grant) []authority.Grant {
	first := firstLive.ID
	for _, id := range slices.Sorted(l.authority.RevokedGrants(k)) {
		if id > first || !l.isWordOf(trusted, l.authority.BlameGrant(id).By) {
			first = min(first, id)
			break
		}
	}
	return slices.DeleteFunc(l.source.act(first.Pos()).Makes, func(g authority.Grant) bool {
		return g.Key != k || l.now.verdicts.IsRevoked(g.ID)
	})
}

// isWordOf reports whether the operation at p is k's or the founders'.
func (l *Ledger) isWordOf(k op.Key, p Pos) bool {
	return l.authorAt(p) == k || slices.Contains(l.source.Op(p).Uses, authority.Founders)
}

func (l *Ledger) authorAt(p Pos) op.Key { return l.log.KeyOf(l.log.Entry(p).Author) }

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

func (l *Ledger) describeLeftOut(grants []authority.Grant) string {
	if len(grants) == 0 {
		return ""
	}
	g, more := grants[0], ""
	if len(grants) > 1 {
		more = fmt.Sprintf(", and %d more of its grants", len(grants)-1)
	}
	return fmt.Sprintf("this leaves out the role %s in %q, which key %s gave the device%s. Only what it was surely enrolled with, or has from this device or the founders, "+
		"is renewed, and only by a device above that. If the rest is rightly its own, have someone who may do so grant it again",
		l.catalog().RoleName(g.Role), g.Scope, l.authorAt(g.ID.Pos()).Short(), more)
}
