package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// IsMembership reports whether an operation is a membership operation.
func (h *History) IsMembership(id op.ID) bool { return h.byID[id].isMembership }

// isMembership follows "Membership operations", for an operation whose body is valid.
func (h *History) isMembership(n *node) bool {
	c, used := n.catalog, h.held(n)
	isLimited := func(g schema.Held) bool { return c.HasAllowance(g.Role) }
	if c.Rules() < 2 || !c.Partitioned() || n.Partition != schema.Root || !slices.ContainsFunc(used, isLimited) {
		return false
	}
	isGroupRole := func(g schema.Held) bool { return g.Scope != "*" && c.Allowance(g.Role, schema.Root) == 0 }
	endsGroupRole := func(ref op.GrantRef) bool {
		g, _ := h.grant(ref)
		return isGroupRole(g.Held)
	}
	switch body := n.Body.(type) {
	case op.Merge:
		return every(used, func(g schema.Held) bool { return c.Allowance(g.Role, schema.Root) == 0 && canGrant(c, g.Role) })
	case op.Grants:
		return every(body, func(g op.Grant) bool {
			role, _ := c.Role(g.Role)
			return isGroupRole(schema.Held{Role: role, Scope: g.Scope}) && h.showsOpen(n, g.Scope)
		})
	case op.Revocation:
		return every(body.Grants, endsGroupRole)
	case op.Withdrawal:
		return every(h.byID[body.Revocation].Body.(op.Revocation).Grants, endsGroupRole)
	}
	return false
}

// showsOpen holds if a grant that n uses, or one that a parent makes, has a group's name as its scope.
func (h *History) showsOpen(n *node, group string) bool {
	opens := func(parent *node) bool {
		grants, _ := parent.Body.(op.Grants)
		return slices.ContainsFunc(grants, func(g op.Grant) bool { return g.Scope == group })
	}
	return slices.ContainsFunc(h.held(n), func(g schema.Held) bool { return g.Scope == group }) || slices.ContainsFunc(n.parents, opens)
}

func canGrant(c *schema.Catalog, role schema.RoleID) bool {
	return slices.ContainsFunc(c.Roles, func(below *schema.Role) bool { return c.Outranks(role, below.ID) })
}

func every[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
