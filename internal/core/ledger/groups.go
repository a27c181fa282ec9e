package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A grant in the root *opens* the group that its scope names. That grant may be cancelled later,
// while what others wrote in the group stays live. So whether a group is open decides only where
// an honest device writes, and never what work it takes from its peers, shows or hashes.
//
// An allowance counts in each group, so a grant for every group must not be spent in invented
// ones. That is a rule of validity, which depends on the operation's own past: see checkOpened.

// HasGroup reports whether a group is open: the database is partitioned, and a grant in the
// root that is not cancelled has that scope.
func (l *Ledger) HasGroup(name string) bool {
	return l.source.schemas.partitioned() && name != schema.EveryScope && l.authority.HasGroup(name)
}

// Groups lists the groups that are open or have a history here, ascending.
func (l *Ledger) Groups() []string {
	groups := slices.DeleteFunc(slices.Collect(l.authority.Groups()), func(name string) bool { return !l.HasGroup(name) })
	for _, head := range l.Heads() {
		if partition := l.source.partitionAt(head); partition != schema.Root {
			groups = append(groups, partition)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// hasPartition reports whether an honest device may write rows in a partition.
func (desk Desk) hasPartition(name string) bool {
	l := desk.l
	return name == schema.Root || l.HasGroup(name) || l.anyIsWorkIn(name, l.Heads())
}

// anyIsWorkIn reports whether one of some operations is in a group, and is no proof. Proofs
// use no grant, so they say nothing about whether the group was ever opened.
func (l *Ledger) anyIsWorkIn(group string, ops []Pos) bool {
	return slices.ContainsFunc(ops, func(p Pos) bool {
		return l.source.partitionAt(p) == group && l.log.Entry(p).Kind != op.KindProof
	})
}

// isRoving reports whether a grant has an allowance in every group.
func isRoving(c *schema.Catalog, g authority.Grant) bool {
	return g.Scope == schema.EveryScope && c.Allowance(g.Role, schema.AnyGroup) != schema.Unlimited
}

// checkOpened checks that an operation in a group which uses a roving grant has a parent that
// shows the group to have been opened: work in the group, or a grant in the root with its name.
func (l *Ledger) checkOpened(v *Valid, grants []authority.Grant, ahead []*Valid) error {
	o := v.Op()
	if o.Partition == schema.Root || o.Seq > 1 {
		return nil
	}
	if !slices.ContainsFunc(grants, func(g authority.Grant) bool { return isRoving(v.catalog, g) }) {
		return nil
	}
	isInGroup := func(parent *Valid) bool { return parent.partition == o.Partition }
	if slices.ContainsFunc(ahead, isInGroup) || l.anyIsWorkIn(o.Partition, v.parents) {
		return nil
	}
	if slices.ContainsFunc(v.parents, func(p Pos) bool { return l.opens(p, o.Partition) }) {
		return nil
	}
	return fmt.Errorf("%w: none of its parents opens the group %q, or is in it", schema.ErrForbidden, o.Partition)
}

// opens reports whether the operation at p makes a grant whose scope is a group's name.
func (l *Ledger) opens(p Pos, group string) bool {
	if l.log.Entry(p).Kind != op.KindGrants {
		return false
	}
	for index := 0; ; index++ {
		g, ok := l.grant(authority.GrantAt(p, index))
		if !ok || g.Scope == group {
			return ok
		}
	}
}

// IsStrayProof reports whether an operation is a proof in a group of which nothing else is known
// here. A key with a grant for every group can make those without end, even once it is revoked.
func (l *Ledger) IsStrayProof(o *op.Op) bool {
	if o.Body.Kind() != op.KindProof || o.Partition == schema.Root || !l.source.schemas.partitioned() {
		return false
	}
	return !l.HasGroup(o.Partition) && !l.log.Holds(o.Partition) && !l.isMarked(o)
}
