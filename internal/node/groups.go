package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// following is which groups the replica follows, and which of them are synced. It is
// immutable. A database without groups has only the last two fields.
type following struct {
	peering.Interest
	// groups is the followed groups by name, ascending, also if the replica follows all.
	groups []string
	// unsynced is those of them that no linked peer has brought up to date.
	unsynced []string
	// lacking is what lackWatch has last found. It may rest on a member's bare word, so it changes only what is called synced.
	lacking map[string]bool
	// mayLackGroups is set while a hub may lack a group of which it has not even heard: see hubGrants.
	mayLackGroups bool
}

// groupWatch keeps a following up to date. The step's lock guards it.
type groupWatch struct {
	generation uint64 // the ledger's, when the groups were last listed

	// These groups have been caught up with, and count as synced once the tables reach showing.
	arriving []string
	showing  milestone

	everSynced map[string]bool // the groups that have been synced at some time in this run

	stranded []string // the groups in which salvaged operations wait for a parent
	ended    hubGrants
	lacks    lackWatch
	silence  silenceWatch
}

// noteGroups lists the followed groups again, if the grants have changed or a save has brought
// the first of a group. A group that is new is not synced yet. The caller holds the step's lock.
// It reports whether it has listed them.
func (n *Node) noteGroups(l *ledger.Ledger, saved []ledger.Applied) bool {
	if l.Catalog() == nil || !l.Catalog().Partitioned() {
		return false
	}
	was := n.following.Load()
	isUnlisted := func(a ledger.Applied) bool { return was.All && !was.has(a.Op.Partition) }
	if was.Partitioned && n.groups.generation == l.Generation() && !slices.ContainsFunc(saved, isUnlisted) {
		return false
	}
	n.groups.generation = l.Generation()
	next := &following{Interest: peering.Interest{Partitioned: true}, lacking: was.lacking, mayLackGroups: was.mayLackGroups}
	next.Groups, next.All = l.Followed()
	next.groups = next.Groups
	if next.All { // The log may know nothing any more of a group that it has lost whole.
		next.groups = wire.Scope{Groups: l.Groups()}.Union(wire.Scope{Groups: n.floor.GroupsWithLosses()}).Groups
	}
	next.unsynced = slices.DeleteFunc(slices.Clone(next.groups), was.isSynced)
	n.following.Store(next)
	n.peers.changed = true
	return true
}

func (f *following) has(partition string) bool {
	_, listed := slices.BinarySearch(f.groups, partition)
	return listed || partition == schema.Root
}

func (f *following) isSynced(group string) bool {
	_, unsynced := slices.BinarySearch(f.unsynced, group)
	return f.has(group) && !unsynced
}

// standIn is the partition in which a hub must be synced to know a group's rows. That is the root if all the group's grants and work are
// cancelled, since no list has such a group, and only an operation of the root can revive it.
func (f *following) standIn(group string) string {
	if f.All && !f.has(group) && !f.mayLackGroups {
		return schema.Root
	}
	return group
}

// lacksCarrier reports whether a followed group is on no peer's list.
func (f *following) lacksCarrier(peers []engine.PeerStatus) bool {
	return slices.ContainsFunc(f.groups, func(group string) bool {
		return !slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Lists.Has(group) })
	})
}

// reviewGroups works out which groups are synced. It reports false if some have yet to be shown.
func (n *Node) reviewGroups(peers []engine.PeerStatus, position history.Pos) (done bool) {
	was, w := n.following.Load(), &n.groups
	if !was.Partitioned {
		return true
	}
	peers = upgraded(peers)
	isVouched := vouchedGroups(peers)
	isFed := func(group string) bool { return isVouched(group) && n.floor.IsSynced(group) }
	if len(w.arriving) == 0 {
		w.arriving = slices.DeleteFunc(slices.Clone(was.unsynced), func(group string) bool { return !isFed(group) })
		w.showing = milestone{}
	}
	var shown []string
	if len(w.arriving) > 0 && w.showing.reached(n, readyState{}, position) {
		shown, w.arriving = w.arriving, nil
	}
	for _, group := range shown {
		w.everSynced[group] = true
	}
	next := *was
	next.unsynced = slices.DeleteFunc(slices.Clone(was.groups), func(group string) bool {
		return isFed(group) && (was.isSynced(group) || slices.Contains(shown, group))
	})
	isHub := func(p engine.PeerStatus) bool { return isCaughtUp(p) && p.CaughtUpIn.All }
	next.mayLackGroups = was.All && !slices.ContainsFunc(peers, isHub) && w.ended.anyIn(n.replica.Ledger)
	n.following.Store(&next)
	if was.All && slices.ContainsFunc(peers, isHub) && len(next.unsynced) == 0 && n.history.Saved() == n.history.Len() {
		n.floor.NoteAllGroupsKnown()
	}
	if next.mayLackGroups != was.mayLackGroups {
		n.floor.noteLackedGroups()
	}
	return len(w.arriving) == 0
}

// hubGrants keeps track of the standing revocations of grants that could open any group. Such a grant's holder may have opened
// a group in which others then did live work. No list offers the cancelled opening, so only another hub can tell of that group.
type hubGrants struct {
	asOf        ledger.View
	revocations map[op.ID]bool
}

// anyIn reports whether a ledger has such a revocation.
func (h *hubGrants) anyIn(l *ledger.Ledger) bool {
	if h.revocations == nil {
		h.revocations = map[op.ID]bool{}
	} else if h.asOf.Generation == l.Generation() {
		return len(h.revocations) > 0
	}
	couldOpen := func(g ledger.Grant) bool {
		return g.Scope == schema.EveryScope && l.Roster().CanRevoke(g.Key, []op.GrantRef{g.Ref})
	}
	for r := range l.View().ChangedRevocations(h.asOf) {
		delete(h.revocations, r.Op)
		if r.Status == authority.Live && slices.ContainsFunc(r.Grants, couldOpen) {
			h.revocations[r.Op] = true
		}
	}
	h.asOf = l.View()
	return len(h.revocations) > 0
}

// isVouchedIn reports whether the replica has caught up in a partition with one of some peers.
func isVouchedIn(partition string, peers []engine.PeerStatus) bool {
	return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool {
		return isCaughtUp(p) && (partition == schema.Root || p.CaughtUpIn.Has(partition) && !p.WaitsIn.Has(partition))
	})
}

// vouchedGroups is isVouchedIn for many groups. A hub that has yet to catch up with another would ask thousands of peers about each.
func vouchedGroups(peers []engine.PeerStatus) func(group string) bool {
	var hubs []engine.PeerStatus
	byFollowers := map[string]bool{}
	for i := range peers {
		if p := &peers[i]; p.CaughtUpIn.All {
			hubs = append(hubs, *p)
		} else {
			for _, group := range p.CaughtUpIn.Groups {
				byFollowers[group] = byFollowers[group] || isVouchedIn(group, peers[i:i+1])
			}
		}
	}
	return func(group string) bool { return byFollowers[group] || isVouchedIn(group, hubs) }
}

// reviewLingering has a narrowed replica sync another group for as long as its own writes there have reached
// no peer, a linked follower of that group lacks what is held here, a repair needs something from there, or its own values there may be due for erasure.
func (n *Node) reviewLingering() {
	only := n.replica.Ledger.Narrowed()
	if len(only) == 0 {
		return
	}
	isKept := func(group string) bool { return group == schema.Root || slices.Contains(only, group) }
	unsent := slices.Collect(maps.Keys(n.peers.acks.unacknowledgedByPartition()))
	needed := slices.Concat(n.groups.stranded, n.values.groupsToRevisit())
	lingering := slices.DeleteFunc(slices.Concat(needed, unsent, n.engine.Lacked()), isKept)
	slices.Sort(lingering)
	lingering = slices.Compact(lingering)
	if !slices.Equal(lingering, n.replica.Ledger.Lingering()) {
		n.inbox.Wake() // The engine asks for another scope only in a step, and on an idle link none may be due.
	}
	n.history.Linger(lingering)

	// The device can send a write without reading the write's group, whose backlog would hold up the device's own groups. But no peer
	// takes a cancelled write, and only reading the group can tell the device that the write is live again.
	cancelled := n.peers.acks.leftoverTips()
	isNeeded := func(group string) bool {
		return slices.Contains(needed, group) || len(cancelled[group]) > 0 && slices.Contains(unsent, group)
	}
	n.engine.SetHandedOver(time.Now(), slices.DeleteFunc(slices.Clone(lingering), isNeeded))
}

// partitions describes the followed partitions of a snapshot. A database without groups has none to describe.
func (n *Node) partitions(s *replica.Snapshot) (partitions []apitype.Partition) {
	f := n.following.Load()
	if !f.Partitioned {
		return nil
	}
	groups := f.groups
	if shown := s.View().Following; shown.Limited {
		groups = shown.Groups
	}
	names := append([]string{schema.Root}, groups...)
	sizes, synced := n.sizes.of(s.Log(), names), n.syncing()
	for i, name := range names {
		p := apitype.Partition{StateHash: s.HashOf(name), Position: sizes[i], Synced: synced.in(name)}
		if name != schema.Root {
			p.Group = &name
		}
		partitions = append(partitions, p)
	}
	return partitions
}

// partitionSizes counts the operations of each partition, reading each entry of the log once.
type partitionSizes struct {
	mu      sync.Mutex
	counted oplog.Pos
	byName  map[string]int64
}

func (c *partitionSizes) of(log *oplog.Reader, names []string) (sizes []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byName == nil {
		c.byName = map[string]int64{}
	}
	for p, entry := range log.Entries(c.counted+1, log.Len()) {
		c.byName[log.PartitionOf(entry.Author)]++
		c.counted = p
	}
	for _, name := range names {
		sizes = append(sizes, c.byName[name])
	}
	return sizes
}
