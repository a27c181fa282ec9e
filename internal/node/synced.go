package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
)

// This file has the one meaning of "synced". A replica is synced in a partition if it is level there with a linked member,
// and is not known to lack anything there or in the root, for as long as its lease holds (lease.go).
// Queries, the status, metrics, sync and erasure all go by that.

// A syncing is where the replica was synced at one moment. It is immutable.
type syncing struct {
	*following
	// isInTouch is set if the replica answers, has the database's rules, and is level in the root with a linked member that does not wait.
	isInTouch bool
	lease     lease
}

// syncing is safe on any goroutine.
func (n *Node) syncing() syncing {
	s := n.readiness.get() // A review publishes the readiness last, so it is read first.
	return syncing{n.following.Load(), s.inTouch && s.waited && !n.shown.upgradeNeeded(), leaseAt(n, time.Now())}
}

// in reports whether the replica is synced in a partition.
func (s syncing) in(partition string) bool {
	return s.isLevelIn(partition) && !s.isDoubtedIn(partition)
}

// isLevelIn is the half of in that goes by the links and by the replica's own evidence. No member's bare word clears it.
func (s syncing) isLevelIn(partition string) bool {
	return s.isInTouch && s.isSynced(partition) && s.lease.isHeardIn(partition)
}

// isDoubtedIn is the other half: a member has told of operations that do not show yet.
// Every group rests on the root, whose revocations and deletes change the group's rows.
func (s syncing) isDoubtedIn(partition string) bool {
	return s.lacking[schema.Root] || s.lacking[partition] || s.lease.isLateIn(partition)
}

// everywhere reports whether the replica is synced in the root and in all its groups. Some of a hub's groups are always away,
// and some have a liar. So a hub is held only to the root, to what it surely lacks, and to the word of another hub.
func (s syncing) everywhere() bool {
	if s.All {
		return s.in(schema.Root) && !s.lacking[schema.EveryScope]
	}
	return s.in(schema.Root) && !slices.ContainsFunc(s.groups, func(group string) bool { return !s.in(group) })
}

// onceShown is what would hold once the tables showed all that is admitted.
func (s syncing) onceShown() syncing {
	s.lease.unshown = nil
	return s
}

// isLevel is everywhere by the links alone, for the decisions that no member's bare word may hold up.
func (s syncing) isLevel() bool { return s.isInTouch && (s.All || len(s.unsynced) == 0) }

// lacks is the partitions in which the replica is known to lack something beside what a first download names.
// It has schema.EveryScope too if a hub is held to any of that: see syncing.everywhere.
func (c *catchUp) lacks() map[string]bool {
	k, found := c.floor, map[string]bool{}
	isHub := k.following.IsHub
	for _, doubt := range k.Doubts() {
		found[doubt.Partition] = true
		if isHub && !found[schema.EveryScope] && c.node.replica.Ledger.Membership(doubt.Source).All {
			found[schema.EveryScope] = true
		}
	}
	for _, lead := range c.node.engine.Leads() {
		found[lead.Group] = true
	}
	if isHub && k.SureLack().Cause != coverage.None {
		found[schema.EveryScope] = true
	}
	return found
}

// A lackWatch keeps a partition unsynced after a lack has ended, until the tables show what has arrived. The step's lock guards it.
type lackWatch map[string]*milestone

// showGap is the pause between two looks at whether the tables show that.
const showGap = 50 * time.Millisecond

// review takes in what the replica lacks now, and publishes the outcome. It returns when to review again at the latest, or zero.
// It hurries no save, since a member can begin and end a lack at will.
func (w *lackWatch) review(now time.Time, n *Node, lacks map[string]bool, shown history.Pos) (again time.Time) {
	was, showing := n.following.Load(), lackWatch{}
	for partition := range was.lacking {
		if lacks[partition] {
			continue
		}
		if m := cmp.Or((*w)[partition], &milestone{admitted: n.history.Len()}); !m.isShown(n.history, shown) {
			lacks[partition], showing[partition], again = true, m, now.Add(showGap)
		}
	}
	if !maps.Equal(lacks, was.lacking) {
		next := *was
		next.lacking = lacks
		n.following.Store(&next)
	}
	*w = showing
	return again
}

// A Coverage says which groups an answer covers. It is empty in a database without groups.
type Coverage struct {
	// Groups is the followed groups, or just "*" if all are.
	Groups []string
	// Unsynced is those whose rows may be out of date or missing.
	Unsynced []string
	// Synced is what syncing.everywhere says.
	Synced bool
}

// lack says in words which groups' rows may be missing. It is empty if none may.
func (c Coverage) lack() string {
	var reasons []string
	if c.Groups != nil && !slices.Contains(c.Groups, schema.EveryScope) {
		reasons = append(reasons, fmt.Sprintf("of the groups, this device follows only %q", c.Groups))
	}
	if len(c.Unsynced) > 0 {
		reasons = append(reasons, fmt.Sprintf("the groups %q are not synced, so their rows may be out of date or missing", c.Unsynced))
	}
	return strings.Join(reasons, "; ")
}

func (n *Node) coverage() Coverage {
	s := n.syncing()
	c := Coverage{Synced: s.everywhere()}
	switch {
	case s.All:
		c.Groups = []string{schema.EveryScope}
	case s.Partitioned:
		c.Groups = append([]string{}, s.Groups...)
	}
	if s.All && s.mayLackGroups {
		c.Unsynced = []string{schema.EveryScope}
	}
	for _, group := range s.groups {
		if !s.in(group) {
			c.Unsynced = append(c.Unsynced, group)
		}
	}
	return c
}

// of fits a coverage to a snapshot that was taken after it, and so may follow other groups.
func (c Coverage) of(shown ledger.Following) Coverage {
	wasAll := slices.Equal(c.Groups, []string{schema.EveryScope})
	switch {
	case !shown.Limited && (wasAll || c.Groups == nil):
		return c
	case !shown.Limited:
		return Coverage{Groups: []string{schema.EveryScope}, Unsynced: c.Unsynced}
	}
	fitted := Coverage{Groups: append([]string{}, shown.Groups...)}
	for _, group := range shown.Groups {
		wasFollowed := wasAll || slices.Contains(c.Groups, group)
		if !wasFollowed || slices.Contains(c.Unsynced, group) {
			fitted.Unsynced = append(fitted.Unsynced, group)
		}
	}
	fitted.Synced = c.Synced && len(fitted.Unsynced) == 0
	return fitted
}
