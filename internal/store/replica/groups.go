package replica

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file splits an action among partitions, since an operation is in only one.

// placeGrants chooses a partition for each grant. A group comes to be through a grant in the
// root. One is enough, so the others for a new group are kept from the members of other groups.
func (r *Replica) placeGrants(grants []Grant) (partitions []string) {
	opened := map[string]bool{}
	for _, g := range grants {
		if r.Ledger.NeedsRoot(g.body()) {
			opened[g.Scope] = true
		}
	}
	for _, g := range grants {
		if r.Ledger.NeedsRoot(g.body()) || !opened[g.Scope] && !r.Ledger.HasGroup(g.Scope) {
			partitions, opened[g.Scope] = append(partitions, schema.Root), true
		} else {
			partitions = append(partitions, g.Scope)
		}
	}
	return partitions
}

func (g Grant) body() op.Grant { return op.Grant{Key: g.Key, Role: g.Role, Scope: g.Scope} }

// inOrder is all that a plan writes. Names precede their grants, and the root precedes the
// groups, some of which it may open.
func (p plan) inOrder(names *schema.Table) []op.Body {
	byPartition := map[string]op.Rows{}
	for _, naming := range p.names {
		partition, _ := names.PartitionOf(naming.Key)
		byPartition[partition] = append(byPartition[partition], naming)
	}
	firstInGroup := len(p.bodies) - p.groups
	bodies := slices.Clone(p.bodies[:firstInGroup])
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		if partition == schema.Root {
			bodies = slices.Insert(bodies, 0, op.Body(byPartition[partition]))
		} else {
			bodies = append(bodies, byPartition[partition])
		}
	}
	return append(bodies, p.bodies[firstInGroup:]...)
}
