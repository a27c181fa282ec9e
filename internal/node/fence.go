package node

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// This file has how an old or damaged folder answers for the groups that are whole, while it waits for the rest.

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
	// Every group rests on the root, whose grants say who may have the group, and whose revocations and deletes change its rows.
	hasRoot := k.IsWhole(schema.Root) && !c.roll.isStarting() && c.seeker.hasTriedSalvage()
	for _, group := range k.following.Groups {
		isFenced := k.ToReading(group).Cause != coverage.None
		if waits {
			isFenced = !hasRoot || !k.IsWhole(group)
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
