package node

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// This file has how a folder that waits asks a peer that has dropped one of its groups. Such a peer cannot bring the
// device's writes, but it shows the device's signature on the last ones that it had. The folder then waits for those from anyone.

// hearOfDroppedWrites takes the device's own signature for proof, as on any other write. The peer shows the same writes on every link, even once their loss has been accepted.
func (c *catchUp) hearOfDroppedWrites(p engine.PeerStatus) {
	n, k := c.node, c.floor
	if len(p.DroppedOwn) == 0 || c.acceptance == accepted || !p.Member || n.isRevoked(n.key) {
		return
	}
	for _, h := range p.DroppedOwn {
		if id := h.ID(); k.wantsOwn(h) && !k.HasAccountOf(h.Partition, id) {
			k.Prove(p.Key, h.Partition, id)
		}
	}
}

// unexplainedDrop is a followed group that an unasked peer has dropped without a record of its writes, as earlier builds do, and has not fetched again.
// It is empty if there is none.
func (c *catchUp) unexplainedDrop(p engine.PeerStatus) string {
	for _, group := range p.UnexplainedDrops {
		isBack := p.CaughtUpIn.Has(group) && !p.WaitsIn.Has(group)
		if !isBack && c.floor.following.Has(group) && !c.floor.HasAsked(p.Key) {
			return group
		}
	}
	return ""
}

// whyDropHolds says what the owner can do if an obstacle comes from a linked peer's drop. It is otherwise empty.
func (c *catchUp) whyDropHolds(o coverage.Obstacle, peers []engine.PeerStatus) string {
	isAwaited := func(h op.SignedHeader) bool { return h.Partition == o.Partition }
	for _, p := range peers {
		if o.Cause == coverage.Proved && o.Source == p.Key && slices.ContainsFunc(p.DroppedOwn, isAwaited) {
			return describe(o) + ", and has dropped that group; link a member who has the write, or import that peer's dropped.*.ops. " +
				"To go on without it, and so fork the key, give --accept-old-disk"
		}
		if group := c.unexplainedDrop(p); o.Cause == coverage.Old && group != "" {
			return fmt.Sprintf("%s has dropped the group %q, and may have this device's writes in its dropped.*.ops; "+
				"have it follow the group again, or import those files and give --accept-old-disk", p.Key.Short(), group)
		}
	}
	return ""
}
