package ledger

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A follower is the device whose ledger this is. Nothing about it bears on a verdict.
type follower struct {
	key  op.Key
	only []string // if not empty, the groups to which its user has narrowed it, ascending
	// expected is the groups in which a peer has shown it a grant of its own, which may not have arrived.
	expected map[string]bool
	// lingering is the groups outside only that it still syncs, unshown, until it has handed over what it holds there.
	lingering []string
	// dropped has, by group, how long its own chain was when it dropped that group.
	dropped map[string]uint32
	// unfetched is the groups that it has left out or dropped, and has not caught up with since.
	unfetched []string
	// unmet is the groups that were opened after it had had them all, and that it has never fetched.
	unmet []string
	// isUnmetSifted is set once the groups that it has opened itself have been taken out of those.
	isUnmetSifted bool
	// granted is the scopes of the grants to its key, live or not, in the saved operations up to grantedUpTo.
	granted     map[string]bool
	grantedUpTo Pos
}

// SetFollower says whose ledger this is, and so which groups it takes. If only is not empty,
// it takes no others. A ledger that has not been told takes every group.
func (l *Ledger) SetFollower(key op.Key, only []string) {
	l.follower = &follower{key: key, only: slices.Compact(slices.Sorted(slices.Values(only))), expected: map[string]bool{}}
	l.now.Following = l.following()
	l.view.Following = l.now.Following
}

// A Following is a set of partitions. The zero Following has them all.
type Following struct {
	Limited bool
	Groups  []string // if Limited, those that it has beside the root, ascending

	// HeldElsewhere is the device's own live grants that lie in other groups, as far as it has heard. It has no bearing on the set.
	HeldElsewhere []schema.Held
	// Own is the device's key, if Limited. It has no bearing on the set either.
	Own op.Key `json:"-"`
}

// HasSameGroups reports whether two sets are equal.
func (f Following) HasSameGroups(other Following) bool {
	return f.Limited == other.Limited && slices.Equal(f.Groups, other.Groups)
}

// Has reports whether a partition is in the set.
func (f Following) Has(partition string) bool {
	_, found := slices.BinarySearch(f.Groups, partition)
	return found || !f.Limited || partition == schema.Root
}

// Equal reports whether the two sets are the same.
func (f Following) Equal(other Following) bool {
	return f.Limited == other.Limited && slices.Equal(f.Groups, other.Groups)
}

// following is Followed, as a set.
func (l *Ledger) following() Following {
	groups, all := l.Followed()
	if all {
		return Following{}
	}
	f := Following{Limited: true, Groups: groups, Own: l.follower.key}
	if len(l.Narrowed()) == 0 {
		return f
	}
	for id := range atMost(limit.ReadableGroups, l.authority.LiveGrants(l.follower.key)) {
		if g, _ := l.authority.Grant(id); !f.Has(g.Partition) {
			f.HeldElsewhere = append(f.HeldElsewhere, g.Held)
		}
	}
	return f
}

// Narrowed is the groups to which the device is narrowed, ascending, or nil if it is not.
func (l *Ledger) Narrowed() []string {
	if l.follower == nil || l.log.Len() > 0 && !l.source.schemas.partitioned() {
		return nil
	}
	return l.follower.only
}

// Linger has a narrowed device go on syncing these other groups, in place of those named before.
func (l *Ledger) Linger(groups []string) { l.follower.lingering = groups }

// AwaitOwn has the device write nothing in each of some groups until its own chain there is so long again.
func (l *Ledger) AwaitOwn(lengths map[string]uint32) { l.follower.dropped = maps.Clone(lengths) }

// checkOwnChain refuses a write that would take the place of one that the device has dropped.
func (l *Ledger) checkOwnChain(partition string) error {
	if l.follower == nil || l.follower.dropped[partition] == 0 {
		return nil
	}
	if chain, found := l.log.AuthorIn(l.follower.key, partition); found && l.log.Top(chain) >= l.follower.dropped[partition] {
		return nil
	}
	return fmt.Errorf("cannot write in the group %q: %w; sync with one of its members first, and if they have been cancelled since, import the folder's dropped.*.ops", partition, ErrOwnDropped)
}

// A DroppedHead is what a device remembers of the last live operation on a branch of a chain that uses certain grants, in a group that it has dropped.
type DroppedHead struct {
	ID   op.ID         `json:"id"`
	Seq  uint32        `json:"seq"`
	Uses []op.GrantRef `json:"uses"`
	// Author is zero if the chain had forked, so that its length says nothing of which operations are back.
	Author op.Key `json:"author,omitzero"`
	// Makers is the operations in the group that made those grants, or the grants that they use in turn.
	Makers []DroppedHead `json:"makers,omitempty"`
}

// HeadsToDrop describes each author's last live operations in a group, under each set of grants that it has used. The group's
// own heads would not do, since one that is cancelled later says nothing of the live work from which it descends.
func (l *Ledger) HeadsToDrop(group string) (heads []DroppedHead) {
	l.settle()
	for chain := range oplog.Author(l.log.Authors()) {
		if l.log.PartitionOf(chain) != group {
			continue
		}
		tips := l.log.Tips(chain)
		for _, p := range l.lastUnderEachGrant(tips) {
			head := l.describeDropped(p, group)
			if len(tips) == 1 {
				head.Author = l.log.KeyOf(chain)
			}
			heads = append(heads, head)
		}
	}
	return heads
}

// lastUnderEachGrant is the last live operation before each of a chain's tips that uses each set of grants.
func (l *Ledger) lastUnderEachGrant(tips []Pos) (last []Pos) {
	passed := map[Pos]bool{}
	for _, at := range tips {
		var seen [][]authority.GrantID
		for ; at != 0 && !passed[at]; at = l.log.Entry(at).Prev {
			passed[at] = true
			o := l.source.Op(at)
			isSeen := slices.ContainsFunc(seen, func(uses []authority.GrantID) bool { return slices.Equal(uses, o.Uses) })
			if !isSeen && !l.now.Cancelled.Has(at) && o.Kind != op.KindProof {
				seen, last = append(seen, o.Uses), append(last, at)
			}
		}
	}
	return last
}

func (l *Ledger) describeDropped(tip Pos, group string) DroppedHead {
	var all []DroppedHead
	for queue := []Pos{tip}; len(all) < len(queue); {
		o := l.source.Op(queue[len(all)])
		next := DroppedHead{ID: l.log.ID(o.Pos), Seq: o.Seq}
		for _, g := range o.Uses {
			next.Uses = append(next.Uses, l.ref(g))
			if l.source.partitionAt(g.Pos()) == group && !slices.Contains(queue, g.Pos()) {
				queue = append(queue, g.Pos())
			}
		}
		all = append(all, next)
	}
	all[0].Makers = all[1:]
	return all[0]
}

// HasCancelled reports whether the log shows that a dropped head is cancelled, and with it every earlier operation of its author
// that uses the same grants and is missing too. A cut may keep some of those, so it is the first missing seq that has to fail.
func (l *Ledger) HasCancelled(group string, head DroppedHead) bool {
	firstMissing := uint32(1)
	if chain, found := l.log.AuthorIn(head.Author, group); found && l.log.Top(chain) < head.Seq {
		firstMissing = l.log.Top(chain) + 1
	}
	isCancelled := func(maker DroppedHead) bool {
		return l.find(maker.ID) == 0 && l.anyGrantFails(group, maker.Uses, maker.Seq)
	}
	return l.find(head.ID) == 0 && (l.anyGrantFails(group, head.Uses, firstMissing) || slices.ContainsFunc(head.Makers, isCancelled))
}

// anyGrantFails reports whether one of some grants would not leave live a missing operation with that seq.
// A grant that has not come back shows nothing, since the source may be out of date.
func (l *Ledger) anyGrantFails(group string, uses []op.GrantRef, seq uint32) bool {
	return slices.ContainsFunc(uses, func(ref op.GrantRef) bool {
		if l.find(ref.Op) == 0 {
			return false
		}
		g, isKnown := l.grantByRef(ref)
		return isKnown && !l.authority.WouldAllow(g.ID, group, seq)
	})
}

// Lingering is what Linger was given last.
func (l *Ledger) Lingering() []string {
	if l.follower == nil {
		return nil
	}
	return l.follower.lingering
}

// Followed is the groups that the device follows beside the root, ascending, unless it follows
// all: those that its live grants cover, and that it has not been narrowed away from.
func (l *Ledger) Followed() (groups []string, all bool) {
	if l.follower == nil || l.log.Len() == 0 || !l.source.schemas.partitioned() {
		return nil, true
	}
	a, only := l.Membership(l.follower.key), l.follower.only
	switch {
	case len(only) == 0:
		return a.Groups, a.All
	case a.All:
		return only, false
	}
	return slices.DeleteFunc(a.Groups, func(group string) bool { return !slices.Contains(only, group) }), false
}

// SetUnfetched names the groups that the device has left out or dropped, and has not caught up with since.
// Even if it follows them again, it must not take what it holds of them for their settled work.
func (l *Ledger) SetUnfetched(groups []string) { l.follower.unfetched = slices.Clone(groups) }

// SetUnmet names the groups that were opened after the device had had them all, and that it has never fetched.
func (l *Ledger) SetUnmet(groups []string) {
	l.follower.unmet, l.follower.isUnmetSifted = slices.Clone(groups), false
}

// groupsUnmet is those groups, but for any whose opening the device has signed, and which it so has known from the beginning.
func (l *Ledger) groupsUnmet() []string {
	if l.follower == nil || len(l.follower.unmet) == 0 {
		return nil
	}
	f := l.follower
	if !f.isUnmetSifted {
		f.unmet, f.isUnmetSifted = l.OpenedByOthers(f.unmet), true
	}
	return f.unmet
}

// OpenedByOthers is those of some groups whose opening the device has not signed.
func (l *Ledger) OpenedByOthers(groups []string) []string {
	openers := l.authority.Openers()
	isOwn := func(group string) bool { return openers[group] != 0 && l.hasSigned(l.follower.key, openers[group]) }
	return slices.DeleteFunc(slices.Clone(groups), isOwn)
}

// hasSigned reports whether a key has written the operation at p, or approved it as a founder.
func (l *Ledger) hasSigned(k op.Key, p Pos) bool {
	if l.Roster().AuthorAt(p) == k {
		return true
	}
	if !l.isFounder(k) || !slices.Contains(l.source.Op(p).Uses, authority.Founders) {
		return false
	}
	o, err := l.log.Op(p)
	l.source.fail(p, err)
	return err == nil && slices.ContainsFunc(o.Cosigs, func(c op.Cosignature) bool { return c.Key == k })
}

// groupsLeftOut is the groups that the device is narrowed away from, or has not caught up with since it was, ascending.
func (l *Ledger) groupsLeftOut() (groups []string) {
	if l.follower == nil {
		return nil
	}
	if only := l.Narrowed(); len(only) > 0 {
		groups = slices.DeleteFunc(l.Groups(), func(group string) bool { return slices.Contains(only, group) })
	}
	groups = append(groups, l.follower.unfetched...)
	slices.Sort(groups)
	return slices.Compact(groups)
}

// GroupsLacked is the groups whose settled work the device cannot take itself to hold, ascending.
func (l *Ledger) GroupsLacked() []string {
	groups := slices.Concat(slices.DeleteFunc(l.Groups(), l.following().Has), l.groupsLeftOut(), l.groupsUnmet())
	slices.Sort(groups)
	return slices.Compact(groups)
}

// followsAllOf reports whether the device follows every group that exists and that a scope covers,
// and has caught up with each since it last left it out, or first heard of it.
func (l *Ledger) followsAllOf(scope string) bool {
	isCovered := func(group string) bool { return scope == schema.EveryScope || scope == group }
	if l.follower != nil && slices.ContainsFunc(l.follower.unfetched, isCovered) || slices.ContainsFunc(l.groupsUnmet(), isCovered) {
		return false
	}
	groups, all := l.Followed()
	if all {
		return true
	}
	followed := Following{Limited: true, Groups: groups}
	if scope != schema.EveryScope {
		return followed.Has(scope) || !l.HasGroup(scope)
	}
	return !slices.ContainsFunc(l.Groups(), func(group string) bool { return !followed.Has(group) })
}

// Expect has the device take some groups from now on, in which a peer has shown it grants of its own. Those may come last.
func (l *Ledger) Expect(groups []string) {
	if l.follower == nil {
		return
	}
	for _, group := range groups {
		if len(l.follower.expected) < limit.ReadableGroups {
			l.follower.expected[group] = true
		}
	}
}

// Takes reports whether an operation is in a partition that the device should store. Honest
// peers send only what it may read, so this keeps out what a liar would fill its disk with.
//
// A grant that was made in a group comes with that group. So the device takes more than it
// follows: any group while it knows of no grant of its own, a group that it holds and was once
// granted, one that it expects, and a grant to its key together with that grant's ancestors.
func (l *Ledger) Takes(o *op.Op) bool {
	if l.follower == nil || o.Partition == schema.Root {
		return true
	}
	if only := l.follower.only; len(only) > 0 {
		return slices.Contains(only, o.Partition) || slices.Contains(l.follower.lingering, o.Partition)
	}
	if l.follower.expected[o.Partition] {
		return true
	}
	grants, _ := o.Body.(op.Grants)
	if slices.ContainsFunc(grants, func(g op.Grant) bool { return g.Key == l.follower.key }) {
		return true
	}
	own := l.Membership(l.follower.key)
	if isNewcomer := !own.Member && !l.Roster().IsFormerMember(l.follower.key); isNewcomer || own.Has(o.Partition) {
		return true
	}
	// What it holds of any other group came in a file, or before its first grant.
	return l.log.Holds(o.Partition) && l.wasGranted(o.Partition)
}

// wasGranted reports whether the log has a grant to the device that covers a group, even one that is revoked or cancelled.
func (l *Ledger) wasGranted(group string) bool {
	f := l.follower
	if _, hasWritten := l.log.AuthorIn(f.key, group); hasWritten {
		return true
	}
	granted := l.grantedScopes()
	return granted[group] || granted[schema.EveryScope]
}

// grantedScopes brings the follower's granted up to date, and returns it.
func (l *Ledger) grantedScopes() map[string]bool {
	f := l.follower
	if f.granted == nil {
		f.granted = map[string]bool{}
	}
	acts := l.log.ControlOps()
	unread, _ := slices.BinarySearch(acts, f.grantedUpTo+1)
	for _, p := range acts[unread:] {
		if l.log.Entry(p).Kind != op.KindGrants {
			continue
		}
		for _, g := range l.source.Act(p).Makes {
			if g.Key == f.key {
				f.granted[g.Scope] = true
			}
		}
	}
	f.grantedUpTo = l.view.Len
	return f.granted
}

// checkFollowed refuses a write to a group whose history the device is not keeping up with.
func (l *Ledger) checkFollowed(partition string) error {
	only := l.Narrowed()
	if partition == schema.Root || len(only) == 0 || slices.Contains(only, partition) {
		return nil
	}
	return fmt.Errorf("%w: this device does not follow the group %q; add it to --follow, or write from a device that follows it",
		schema.ErrForbidden, partition)
}

// Follows reports whether the operation at p is in a partition that the device follows.
func (v View) Follows(p Pos) bool {
	return !v.Following.Limited || v.Following.Has(v.source.partitionAt(p))
}
