package schema

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A grant may hand on an identity: the key of a lost device. Under that grant, author() means the lost key, so the
// replacement owns the lost device's rows and no row has to move. Whoever makes such a grant can pose as anyone, within the
// grant's role and scope. So only the founders may make one, unless the schema declares the role REPLACEABLE.

// heirRules is the first rules number that has heirs.
const heirRules = 4

// HasHeirs reports whether a grant may hand on an identity under the catalog's rules.
func (c *Catalog) HasHeirs() bool { return c.rules >= heirRules }

// IsReplaceable reports whether every granter of a role may hand on an identity with that role.
func (c *Catalog) IsReplaceable(id RoleID) bool {
	r := c.roleIDs[id]
	return r != nil && r.isReplaceable
}

// MayHandOn checks that an operation which uses some grants may make a grant of a role with an identity.
func (c *Catalog) MayHandOn(role RoleID, uses []Held) error {
	switch {
	case !c.HasHeirs():
		return fmt.Errorf("%w: a grant can hand on an identity only from rules %d on", ErrConstraint, heirRules)
	case !c.IsReplaceable(role) && !isFounder(uses):
		return fmt.Errorf("%w: the role %s is not REPLACEABLE, so only the founders can grant it in another key's place", ErrForbidden, c.RoleName(role))
	}
	return nil
}

// Identity is what author() means for a key that acts under the grant.
func (h Held) Identity(holder op.Key) op.Key { return cmp.Or(h.As, holder) }

// makeReplaceable compiles the word REPLACEABLE, in CREATE ROLE or ALTER ROLE.
func (c *compiler) makeReplaceable(role token) {
	id := lookUpRole(c.catalog, role).ID
	if !c.catalog.HasHeirs() {
		refuse(role.at, "raise the rules first", "REPLACEABLE needs rules %d", heirRules)
	}
	if id == Founder {
		refuse(role.at, "replace a founder by a change of founders", "founder is never granted, so it cannot be REPLACEABLE")
	}
	c.edit(func(c *Catalog) { c.roleIDs[id].isReplaceable = true })
}

// replaceable adds the step that makes an existing role REPLACEABLE, if the wanted schema has changed that.
func (d *differ) replaceable(at int, old, wanted *Role) {
	switch {
	case old.isReplaceable && !wanted.isReplaceable:
		refuse(at, "keep REPLACEABLE", "%s must stay REPLACEABLE: its granters may have named heirs already", old.Name)
	case wanted.isReplaceable && !old.isReplaceable:
		d.emit(at, "ALTER ROLE "+speller{}.name(old.Name)+" REPLACEABLE", "make %s REPLACEABLE", old.Name)
	}
}

// judge finds no objection if the definition allows a change for some identity of the held grants, given only the grants
// with that identity. So more grants never allow less, and no grant lends its identity to another grant's role or scope.
func (d *definition) judge(e *evaluator) (why objection) {
	e.identity, e.isNarrowed = e.author, d.testsAuthor
	if !d.testsAuthor || len(e.held) == 0 {
		return d.judgeAsIdentity(e)
	}
	tried := make([]op.Key, 0, 2)
	for i := range e.held {
		if e.identity = e.held[i].Identity(e.author); slices.Contains(tried, e.identity) {
			continue
		}
		if why = d.judgeAsIdentity(e); why == noObjection {
			break
		}
		tried = append(tried, e.identity)
	}
	return why
}

// counts reports whether has_role may go by a grant, for the identity that is being judged.
func (e *evaluator) counts(h *Held) bool { return !e.isNarrowed || h.Identity(e.author) == e.identity }

func (x *expr) testsAuthor() bool { return x != nil && x.root.testsAuthor() }

func (n *node) testsAuthor() bool {
	return n.op == opIsAuthor || slices.ContainsFunc(n.args, (*node).testsAuthor)
}

// TestsAuthorOf reports whether a policy that a grant of the role may pass goes by the writer's identity.
func (c *Catalog) TestsAuthorOf(role RoleID) bool {
	for _, t := range c.Tables {
		for _, p := range t.Policies {
			if slices.ContainsFunc(p.definitions, func(d definition) bool { return d.testsAuthor && !d.conditions().excludes(role) }) {
				return true
			}
		}
	}
	return false
}

// excludes reports whether the condition never holds for a grant of the role alone.
func (n *node) excludes(role RoleID) bool {
	switch n.op {
	case opHasRole:
		return !slices.Contains(n.roles, role)
	case opAnd:
		return slices.ContainsFunc(n.args, func(arg *node) bool { return arg.excludes(role) })
	case opOr:
		return !slices.ContainsFunc(n.args, func(arg *node) bool { return !arg.excludes(role) })
	}
	return false
}

// heirWarnings finds the policies under which the granter of a REPLACEABLE role can pose as a member of another scope.
func (c *Catalog) heirWarnings() (warnings []string) {
	for _, role := range c.Roles {
		if !role.isReplaceable {
			continue
		}
		for _, t := range c.Tables {
			for _, p := range t.Policies {
				if p.definitions[0].conditions().letsPose(role.ID) {
					warnings = append(warnings, fmt.Sprintf("%s is REPLACEABLE, and the policy %s on %s tests author() without a has_role that has a scope, "+
						"so whoever may grant %[1]s in any scope can write any device's rows there", role.Name, p.Name, t.Name))
				}
			}
		}
	}
	return warnings
}

// conditions is the definition's USING and WITH CHECK together.
func (d *definition) conditions() *node {
	both := &node{op: opAnd}
	for _, r := range []rule{d.using, d.check} {
		if r.expr != nil {
			both.args = append(both.args, r.root)
		}
	}
	return both
}

// letsPose reports whether a grant of the role, whatever its scope, can pass the condition's test of author().
func (n *node) letsPose(role RoleID) bool {
	if n.op != opAnd && n.op != opOr {
		return n.testsAuthor()
	}
	return !n.confines(role) && slices.ContainsFunc(n.args, func(arg *node) bool { return arg.letsPose(role) })
}

// confines reports whether the condition holds for a grant of the role only within that grant's scope, or never.
func (n *node) confines(role RoleID) bool {
	switch n.op {
	case opHasRole:
		return len(n.args) > 0 || !slices.Contains(n.roles, role)
	case opAnd:
		return slices.ContainsFunc(n.args, func(arg *node) bool { return arg.confines(role) })
	case opOr:
		return !slices.ContainsFunc(n.args, func(arg *node) bool { return !arg.confines(role) })
	}
	return false
}
