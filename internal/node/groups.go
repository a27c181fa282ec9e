package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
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
// immutable. The zero value is that of a database without groups.
type following struct {
	peering.Interest
	// groups is the followed groups by name, ascending, also if the replica follows all.
	groups []string
	// unsynced is those of them that no linked peer has brought up to date.
	unsynced []string
}

// groupWatch keeps a following up to date. The step's lock guards it.
type groupWatch struct {
	generation uint64 // the ledger's, when the groups were last listed

	// These groups have been caught up with, and count as synced once the tables reach showing.
	arriving []string
	showing  milestone

	everSynced map[string]bool // the groups that have been synced at some time in this run

	partSince map[string]time.Time // see awaitsWhole
	graceEnds time.Time            // when the first of those graces that are running ends, or zero

	heeded []string // the groups that the replica was last told are unfetched

	stranded   []string   // the groups in which salvaged operations wait for a parent
	lost       wire.Scope // see noteLostGroups
	lacksNamed bool       // an operation that the cut has named by its whole id is absent
	refetched  wire.Scope // see noteRefetched
}

// noteGroups lists the followed groups again, if the grants have changed or a save has brought
// the first of a group. A group that is new is not synced yet. The caller holds the step's lock.
func (n *Node) noteGroups(l *ledger.Ledger, saved []ledger.Applied) {
	if l.Catalog() == nil || !l.Catalog().Partitioned() {
		return
	}
	was := n.following.Load()
	isUnlisted := func(a ledger.Applied) bool { return was.All && !was.has(a.Op.Partition) }
	if was.Partitioned && n.groups.generation == l.Generation() && !slices.ContainsFunc(saved, isUnlisted) {
		return
	}
	n.groups.generation = l.Generation()
	next := &following{Interest: peering.Interest{Partitioned: true}}
	next.Groups, next.All = l.Followed()
	next.groups = next.Groups
	if next.All {
		next.groups = l.Groups()
	}
	next.unsynced = slices.DeleteFunc(slices.Clone(next.groups), was.isSynced)
	n.following.Store(next)
	n.noteLeftOut()
	n.heedUnfetched()
	n.peers.changed = true
	if n.peers.gate != nil && !slices.Equal(next.groups, was.groups) {
		// The peers that were asked may not have the new group. The next review decides afresh.
		n.readiness.update(func(s *readyState) { s.ownChain = false })
	}
}

func (f *following) has(partition string) bool {
	_, listed := slices.BinarySearch(f.groups, partition)
	return listed || partition == schema.Root
}

func (f *following) isSynced(group string) bool {
	_, unsynced := slices.BinarySearch(f.unsynced, group)
	return f.has(group) && !unsynced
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
	isFed := func(group string) bool {
		// The peer may itself be new to the group, so its word is not enough for one that was dropped.
		isOwed := func(head ledger.DroppedHead) bool { return n.isOwed(group, head) }
		return isVouchedFor(group, peers) && !slices.ContainsFunc(n.peers.droppedAt[group], isOwed) && (!n.isPart(group) || n.awaitsWhole(group))
	}
	w.graceEnds = time.Time{}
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
	n.following.Store(&next)
	return len(w.arriving) == 0
}

// awaitsWhole reports whether a synced group stays so for now, though it has become a part. A member that first writes in a group
// says that it has begun it, which counts at once, and that it has the whole, which is believed later. Each group has one such grace.
func (n *Node) awaitsWhole(group string) bool {
	w := &n.groups
	if !n.following.Load().isSynced(group) || n.peers.fill.Final.hasBegun(group) {
		return false
	}
	if w.partSince == nil {
		w.partSince = map[string]time.Time{}
	}
	if w.partSince[group].IsZero() {
		w.partSince[group] = time.Now()
	}
	ends := w.partSince[group].Add(limit.CatchUpPatience)
	if time.Now().After(ends) {
		return false
	}
	w.graceEnds = earlier(w.graceEnds, ends)
	return true
}

// noteLeftOut counts as unfetched the groups that a narrowed replica does not follow. A later run
// that is not narrowed, such as a command without serve, follows them but does not hold their work.
func (n *Node) noteLeftOut() {
	l := n.replica.Ledger
	only := l.Narrowed()
	if len(only) == 0 || l.Catalog() == nil {
		return
	}
	leftOut := slices.DeleteFunc(slices.Clone(l.Groups()), func(group string) bool { return slices.Contains(only, group) })
	n.peers.unsaid = n.setUnfetched(append(leftOut, n.peers.unfetched...)) || n.peers.unsaid
}

// noteUnheld counts as unfetched the groups of which the log has nothing. It is for a folder that has
// lost its record of what it had left out or dropped, as one has that was restored from an export.
func (n *Node) noteUnheld() {
	f := n.following.Load()
	unheld := slices.DeleteFunc(slices.Clone(f.unsynced), n.replica.Ledger.Log().Holds)
	n.peers.unsaid = n.setUnfetched(append(unheld, n.peers.unfetched...)) || n.peers.unsaid
}

// reviewUnfetched takes off that list the groups with which the replica has caught up, and those that exist no more.
func (n *Node) reviewUnfetched() {
	w, f := &n.peers, n.following.Load()
	if w.restored {
		n.noteUnheld()
	}
	isDone := func(group string) bool { return f.isSynced(group) || f.All && !f.has(group) }
	if slices.ContainsFunc(w.unfetched, isDone) {
		n.setUnfetched(slices.DeleteFunc(slices.Clone(w.unfetched), isDone))
		maps.DeleteFunc(w.droppedAt, func(group string, _ []ledger.DroppedHead) bool { return !slices.Contains(w.unfetched, group) })
		w.unsaid = true
	}
	if next := w.fill.fill; slices.ContainsFunc(next.Old, isDone) {
		next.Old = slices.DeleteFunc(slices.Clone(next.Old), isDone)
		n.setFill(next)
	}
	n.heedUnfetched()
}

// isOwed reports whether a dropped group must still wait for one of its old heads. No peer offers one that has been
// cancelled since, so the word of a final source takes its place. So does the word of the device's owner.
func (n *Node) isOwed(group string, head ledger.DroppedHead) bool {
	if n.history.Find(head.ID) != 0 {
		return false // It may be only admitted, but the group is not synced until all that is admitted has been shown.
	}
	isWhole := n.peers.fill.saved.Final.Whole.Has(group)
	return !n.config.AcceptOldDisk && !(isWhole && n.replica.Ledger.HasCancelled(group, head))
}

// setUnfetched replaces that list, and has the replica heed it.
func (n *Node) setUnfetched(groups []string) (changed bool) {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	changed = !slices.Equal(groups, n.peers.unfetched)
	n.peers.unfetched = groups
	n.heedUnfetched()
	return changed
}

// heedUnfetched has the replica heed that list, and with it the followed groups that it has never fetched, as after a
// wider grant. It does not if its owner has said to go on.
//
// A group that was opened after the replica had had them all is only unmet. Anyone above a group
// can open one that nobody serves, so those bear on no write of rows, and not at all if the device has opened them.
func (n *Node) heedUnfetched() {
	n.noteMet()
	if n.config.AcceptOldDisk {
		return
	}
	groups, unmet := n.groupsUnfetched()
	n.replica.Ledger.SetUnmet(unmet)
	if !slices.Equal(groups, n.groups.heeded) {
		n.groups.heeded = groups
		n.replica.SetUnfetched(groups)
	}
}

// groupsUnfetched is the groups that are unfetched and those that are unmet, whatever the owner has said.
func (n *Node) groupsUnfetched() (groups, unmet []string) {
	f, met := n.peers.fill.saved, n.peers.fill.Met
	groups = slices.Concat(n.peers.unfetched, n.peers.fill.Old, n.cutGroups())
	for _, group := range n.following.Load().groups {
		hasHad := f.Final.Whole.Has(group) || n.groups.everSynced[group] || f.Imported.Has(group) && !n.isPart(group)
		holdsOthersWork := met.Has(group) && n.holds(group) && !n.isPart(group)
		if !hasHad && !holdsOthersWork {
			groups = append(groups, group)
		} else if f.coversLaterGroups() && !met.Has(group) {
			unmet = append(unmet, group)
		}
	}
	return groups, unmet
}

// noteMet records the groups in which a follower has brought the replica up to date, or from which
// something has come before the device's first write there. Its own work says nothing of anyone else's.
func (n *Node) noteMet() {
	next := n.peers.fill.fill
	unmet := slices.DeleteFunc(slices.Clone(n.following.Load().groups), next.Met.Has)
	if len(unmet) == 0 {
		return
	}
	peers := n.linkedPeers()
	met := only(unmet, func(group string) bool {
		_, hasWritten := n.replica.Ledger.Log().AuthorIn(n.key, group) // A staged write is in the log before it is in the history.
		return isVouchedFor(group, peers) || n.holds(group) && !hasWritten
	})
	if len(met) > 0 {
		next.Met = next.Met.Union(wire.Scope{Groups: met})
		n.setFill(next)
	}
}

// isVouchedFor reports whether the replica has caught up in a group with one of some peers.
func isVouchedFor(group string, peers []engine.PeerStatus) bool {
	return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return isCaughtUp(p) && p.CaughtUpIn.Has(group) })
}

// reviewLingering has a narrowed replica sync another group for as long as its own writes there have reached
// no peer, a linked follower of that group lacks what is held here, or a repair needs something from there.
func (n *Node) reviewLingering() {
	only := n.replica.Ledger.Narrowed()
	if len(only) == 0 {
		return
	}
	isKept := func(group string) bool { return group == schema.Root || slices.Contains(only, group) }
	unsent := slices.Collect(maps.Keys(n.peers.acks.unacknowledgedByPartition()))
	lingering := slices.DeleteFunc(slices.Concat(n.groups.stranded, unsent, n.engine.Lacked()), isKept)
	slices.Sort(lingering)
	lingering = slices.Compact(lingering)
	n.history.Linger(lingering)

	// To send a write the device need not read its group, and its own groups would wait behind that one's backlog.
	// But no peer takes a write that is cancelled, and only its group can tell the device that it counts again.
	cancelled := n.peers.acks.partitionsWithLeftovers()
	isNeeded := func(group string) bool {
		return slices.Contains(n.groups.stranded, group) || cancelled[group] && slices.Contains(unsent, group)
	}
	n.engine.SetHandedOver(time.Now(), slices.DeleteFunc(slices.Clone(lingering), isNeeded))
}

func (n *Node) interest() peering.Interest { return n.following.Load().Interest }

// A Coverage says which groups an answer covers. It is empty in a database without groups.
type Coverage struct {
	// Groups is the followed groups, or just "*" if all are.
	Groups []string
	// Unsynced is those whose rows may be out of date or missing.
	Unsynced []string
	// Synced is true if the replica is in touch, and none of its own groups is unsynced.
	// One that follows all groups is not held to those whose members are all away.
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
	f := n.following.Load()
	c := Coverage{Groups: f.Groups, Unsynced: f.unsynced, Synced: n.rootSynced()}
	if !c.Synced {
		c.Unsynced = f.groups
	}
	switch {
	case f.All:
		c.Groups = []string{schema.EveryScope}
	case f.Partitioned:
		c.Groups = append([]string{}, f.Groups...)
		c.Synced = c.Synced && len(f.unsynced) == 0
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

// A Partition is the root, whose Group is nil, or a group that the replica follows.
type Partition struct {
	Group     *string `json:"group"`
	StateHash op.ID   `json:"state_hash"`
	Position  int64   `json:"position"`
	Synced    bool    `json:"synced"`
}

// partitions describes the followed partitions of a snapshot. A database without groups has none to describe.
func (n *Node) partitions(s *replica.Snapshot) (partitions []Partition) {
	f := n.following.Load()
	if !f.Partitioned {
		return nil
	}
	groups := f.groups
	if shown := s.View().Following; shown.Limited {
		groups = shown.Groups
	}
	names := append([]string{schema.Root}, groups...)
	sizes, synced := n.sizes.of(s.Log(), names), n.rootSynced()
	for i, name := range names {
		p := Partition{StateHash: s.HashOf(name), Position: sizes[i], Synced: synced}
		if name != schema.Root {
			p.Group, p.Synced = &name, synced && f.isSynced(name)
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
