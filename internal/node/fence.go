package node

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has how an old or damaged folder answers for the groups that are whole, while it waits for the rest.

// isSureOf reports whether none of the peers for which the roll call waits can have a group.
func (c *catchUp) isSureOf(group string, peers []engine.PeerStatus) bool {
	k := c.floor
	mayHold := func(peer op.Key) bool { return k.MayHold(peer, group) }
	mayGetMore := func(p engine.PeerStatus) bool {
		return p.Member && (!isLevel(p) || p.Absence >= wire.MaxAbsence) && mayHold(p.Key)
	}
	root := k.ToSyncing(schema.Root).Cause
	hasGrants := root == coverage.None || root == coverage.Old
	return group != schema.Root && hasGrants && !slices.ContainsFunc(c.roll.needed, mayHold) && !slices.ContainsFunc(peers, mayGetMore)
}

// moveFence fences off what the replica may have shown more of. It reports whether a replica that waits answers for some group.
func (c *catchUp) moveFence(s readyState) (answersInPart bool) {
	k, was, logged := c.floor, c.fence, c.node.history.Logged()
	waits, lack := s.waitsForWhatItHad(), k.ToReadingAll()
	if !waits && lack.Cause == coverage.None && was.AllFrom != replica.Never {
		return false
	}
	startOf := func(isFenced bool, before replica.Pos) replica.Pos {
		if isFenced {
			return replica.Never
		}
		return min(before, logged)
	}
	next := replica.Fence{Waits: startOf(waits, was.Waits), From: map[string]replica.Pos{}, Refusal: errBehind}
	next.AllFrom = next.Waits
	root := k.ToSyncing(schema.Root).Cause
	for _, group := range k.following.Groups {
		isFenced := k.ToReading(group).Cause != coverage.None
		if waits { // What the root is known to lack may be a revocation, which bears on every group.
			isFenced = !k.IsWhole(group) || root != coverage.None && root != coverage.Old || c.roll.isStarting() || !c.seeker.hasTriedSalvage()
			answersInPart = answersInPart || !isFenced
		}
		next.From[group] = startOf(isFenced, was.StartOf(group))
		next.AllFrom = max(next.AllFrom, next.From[group])
	}
	if waits {
		s.answersInPart = answersInPart
		next.Refusal = s.explain(s.refusal)
	} else if lack.Cause != coverage.None {
		next.Refusal = fmt.Errorf("%w: the statement may depend on missing rows, since %s. Link a member of that group, or name other groups in the statement, "+
			"or use a query, which names the unsynced groups. If its members are gone for good, give --accept-old-disk once", ErrCatchingUp, describe(lack))
	}
	c.fence = next
	c.node.replica.SetFence(&next)
	return answersInPart
}
