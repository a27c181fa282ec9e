package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A follower is the device whose ledger this is. Nothing about it bears on a verdict.
type follower struct {
	key  op.Key
	only []string // if not empty, the groups to which its user has narrowed it, ascending
	// expected is the groups in which a peer has shown it a grant of its own, which may not have arrived.
	expected map[string]bool
	// lingering is the groups outside only that it still syncs, unshown, until it has handed over what it holds there.
	lingering []string
	// floor is nil unless the device has one.
	floor Floor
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

// A Floor tells a device's ledger what the log is known to lack. It bears on what the device signs, and on no verdict.
type Floor interface {
	// CheckWrite refuses a write in a partition if that might fork the device's key.
	CheckWrite(partition string) error
	// Unsettled lists the followed partitions in which the log cannot be taken for all the settled work, ascending.
	Unsettled() []string
}

// SetFloor gives the ledger its device's floor. SetFollower comes first.
func (l *Ledger) SetFloor(f Floor) { l.follower.floor = f }

// CheckWritable refuses a write in a partition that the device does not follow, or one that might take the place of a write that the log lacks.
func (desk Desk) CheckWritable(partition string) error {
	f := desk.l.follower
	if err := desk.CheckFollowed(partition); err != nil || f == nil || f.floor == nil {
		return err
	}
	return f.floor.CheckWrite(partition)
}

func (l *Ledger) unsettledPartitions() []string {
	if l.follower == nil || l.follower.floor == nil {
		return nil
	}
	return l.follower.floor.Unsettled()
}

// IsSuperior reports whether a key could alone revoke all the device's live grants that let it read a partition.
func (l *Ledger) IsSuperior(k op.Key, partition string) bool {
	own := l.follower.key
	if l.log.Len() == 0 || l.isFounder(own) {
		return false
	}
	if _, threshold := l.Founders(); l.isFounder(k) && threshold == 1 {
		return true
	}
	hasGrant := false
	for id := range atMost(limit.ReadableGroups, l.authority.LiveGrants(own)) {
		g, _ := l.authority.Grant(id)
		if partition != schema.Root && !l.catalog().Covers(g.Scope, partition) {
			continue
		}
		if hasGrant = true; !l.isAbove(k, g) {
			return false
		}
	}
	return hasGrant
}

// isAbove reports whether one of a key's live grants could revoke a grant.
func (l *Ledger) isAbove(k op.Key, g authority.Grant) bool {
	for id := range atMost(limit.ReadableGroups, l.authority.LiveGrants(k)) {
		if theirs, _ := l.authority.Grant(id); l.catalog().Outranks(theirs.Role, g.Role) && l.catalog().Covers(theirs.Scope, g.Scope) {
			return true
		}
	}
	return false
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

// GroupsUnseen is the groups that the device is narrowed away from, or whose settled work it may lack, ascending.
func (desk Desk) GroupsUnseen() (groups []string) {
	l := desk.l
	if only := l.Narrowed(); len(only) > 0 {
		groups = slices.DeleteFunc(l.Groups(), func(group string) bool { return slices.Contains(only, group) })
	}
	groups = slices.DeleteFunc(append(groups, l.unsettledPartitions()...), func(partition string) bool { return partition == schema.Root })
	slices.Sort(groups)
	return slices.Compact(groups)
}

// followsAllOf reports whether the device follows every group that exists and that a scope covers,
// and has all the settled work of those and of the root, as far as its floor can tell.
func (l *Ledger) followsAllOf(scope string) bool {
	isCovered := func(partition string) bool {
		return scope == schema.EveryScope || scope == partition || partition == schema.Root
	}
	if slices.ContainsFunc(l.unsettledPartitions(), isCovered) {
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

// CheckFollowed refuses a write to a group whose history the device is not keeping up with.
func (desk Desk) CheckFollowed(partition string) error {
	only := desk.l.Narrowed()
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
