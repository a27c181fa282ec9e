package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// From rules 2 on, honest devices write every grant, revocation and withdrawal in the root, so that every
// replica knows who is a member. A coordinator's small allowance in the root could not hand on a volunteer's.
// So the operations that manage a group's own members are paid from a second counter, which is as large as
// the allowance in a group. Every device stores those operations, so their bytes count limit.MembershipWeight times.
//
// journal/membership-in-the-root.md derives what a thief can do with that counter.

// hasMembershipInRoot reports whether a catalog has groups, and rules under which their members are granted in the root.
func hasMembershipInRoot(c *schema.Catalog) bool { return c.Partitioned() && c.Rules() >= 2 }

// isGroupRole reports whether a grant of that role and scope would write rows in one group, and nowhere else.
func isGroupRole(c *schema.Catalog, h schema.Held) bool {
	return c.Partitioned() && h.Scope != schema.EveryScope && c.Allowance(h.Role, schema.Root) == 0
}

// canGrant reports whether a role is above any other.
func canGrant(c *schema.Catalog, role schema.RoleID) bool {
	return slices.ContainsFunc(c.Roles, func(below *schema.Role) bool { return slices.Contains(below.GrantedBy, role) })
}

// managesOnlyGroupRoles reports whether an act in a partition, which manages some roles, is of the sort that the membership counter pays for.
func managesOnlyGroupRoles(c *schema.Catalog, partition string, managed []schema.Held) bool {
	isWider := func(h schema.Held) bool { return !isGroupRole(c, h) }
	return hasMembershipInRoot(c) && partition == schema.Root && len(managed) > 0 && !slices.ContainsFunc(managed, isWider)
}

// anyHasAllowance reports whether an operation that uses some grants has to pay.
func anyHasAllowance(c *schema.Catalog, grants []authority.Grant) bool {
	return slices.ContainsFunc(grants, func(g authority.Grant) bool { return c.HasAllowance(g.Role) })
}

// counterOf is the counter that pays for an operation whose body has been checked, and which uses those grants.
func (l *Ledger) counterOf(v *Valid, grants []authority.Grant) authority.Counter {
	c := v.catalog
	if v.partition != schema.Root || !hasMembershipInRoot(c) || !anyHasAllowance(c, grants) {
		return authority.Ordinary
	}
	switch {
	case v.Op().Body.Kind() == op.KindMerge:
		// Such a granter has no other way to pay for the merges that go before its grants.
		hasOtherWay := func(g authority.Grant) bool { return c.Allowance(g.Role, schema.Root) > 0 || !canGrant(c, g.Role) }
		if !slices.ContainsFunc(grants, hasOtherWay) {
			return authority.Membership
		}
	case v.act != nil && v.act.managesGroups && l.areOpenedBy(v.parents, scopesBeyond(grants, v.act.Makes)):
		return authority.Membership
	}
	return authority.Ordinary
}

// scopesBeyond is the scopes of some new grants that none of the used grants has as its own.
func scopesBeyond(used, made []authority.Grant) map[string]bool {
	scopes := map[string]bool{}
	for _, g := range made {
		scopes[g.Scope] = true
	}
	for _, g := range used {
		delete(scopes, g.Scope)
	}
	return scopes
}

// areOpenedBy reports whether each of some groups is the scope of a grant that one of some operations makes. It consumes groups.
func (l *Ledger) areOpenedBy(ops []Pos, groups map[string]bool) bool {
	for _, p := range ops {
		for index := 0; len(groups) > 0; index++ {
			g, exists := l.grant(authority.GrantAt(p, index))
			if !exists {
				break
			}
			delete(groups, g.Scope)
		}
	}
	return len(groups) == 0
}

// weighed is what some stored bytes cost on a counter.
func weighed(counter authority.Counter, bytes uint64) uint64 {
	if counter == authority.Membership {
		return bytes * limit.MembershipWeight
	}
	return bytes
}

// An Account is one of a grant's counters in one partition.
type Account struct {
	Partition string
	Counter   authority.Counter
}

// limitedAs is the partition whose allowance limits the account.
func (a Account) limitedAs() string {
	if a.Counter == authority.Membership {
		return schema.AnyGroup
	}
	return a.Partition
}

// accountFor is the account from which an honest writer with an allowance pays for an operation. The act is nil for row changes and merges.
func (desk Desk) accountFor(partition string, a *act) Account {
	opensGroup := func(g authority.Grant) bool { return !desk.l.HasGroup(g.Scope) }
	if a != nil && a.managesGroups && !slices.ContainsFunc(a.Makes, opensGroup) {
		return Account{partition, authority.Membership}
	}
	return Account{partition, authority.Ordinary}
}

// IsGroupRole reports whether a grant is for one group, and for a role that may not spend in the root.
// Under rules 1 such a grant is made in its group. Under any rules its holder's name is kept there.
func IsGroupRole(c *schema.Catalog, g op.Grant) bool {
	role, _ := c.Role(g.Role)
	return isGroupRole(c, schema.Held{Role: role, Scope: g.Scope})
}

// PartitionOfGrant is where a granter that uses some grants would now make another. The founders have none.
func (desk Desk) PartitionOfGrant(granter []authority.Grant, g op.Grant) string {
	l := desk.l
	c := l.catalog()
	if !IsGroupRole(c, g) || !l.HasGroup(g.Scope) {
		return schema.Root
	}
	if !hasMembershipInRoot(c) {
		return g.Scope
	}
	// A granter whose own grant was made in the group cannot write in the root until that has been renewed.
	role, _ := c.Role(g.Role)
	partition := schema.Root
	for _, own := range granter {
		if !c.Outranks(own.Role, role) || !c.Covers(own.Scope, g.Scope) {
			continue
		}
		if own.Partition == schema.Root {
			return schema.Root
		}
		partition = own.Partition
	}
	return partition
}
