package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A sourceList is the keys that have offered something of a first download, ascending. It is immutable.
type sourceList []op.Key

// unknownSource stands for a source that cannot be named, such as a file. It is never linked, so it is always missing.
var unknownSource op.Key

func (s sourceList) with(k op.Key) sourceList {
	if len(s) >= limit.AwaitedPeers && !slices.Contains(s, k) {
		k = unknownSource
	}
	i, found := slices.BinarySearchFunc(s, k, op.Key.Compare)
	if found {
		return s
	}
	return slices.Insert(slices.Clone(s), i, k)
}

// An exhaustion finds out that a first download will get no more, since its sources have lost what they had. It reads no clock.
//
// A source that is away may come back with the rest, so it is waited for however long that takes. But one that is back
// with an empty disk fetches the part, and the two would then wait for each other. They find that out as the gate does
// with its rounds. A replica that misses a source, or has yet to get all that one has, states wire.MaxPending. Any other that holds a part
// states one less than the greatest of its sources. So the count reaches zero only if nobody within so many links misses a source.
type exhaustion struct {
	pending int       // what the replica states
	drained streak    // of having had all that every source has
	missing []op.Key  // the sources that were not linked at the last review
	due     time.Time // when time alone will change the count, or zero
}

// review takes in the peers' states, the sources, and the partitions of which the replica holds a part. It
// reports whether those are exhausted. MayHold says whether a key's grants cover a group.
func (x *exhaustion) review(now time.Time, peers []engine.PeerStatus, missesPeer bool, sources sourceList, parts []string, mayHold func(op.Key, string) bool) bool {
	x.missing = slices.DeleteFunc(slices.Clone(sources), func(k op.Key) bool {
		return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == k })
	})
	// Any other member that offers a part is about to become a source.
	suppliers := slices.DeleteFunc(slices.Clone(peers), func(p engine.PeerStatus) bool {
		return !slices.Contains(sources, p.Key) && !(p.Member && slices.ContainsFunc(parts, p.Lists.Has))
	})
	isUndrained := func(part string) bool {
		hasGivenAll := func(p engine.PeerStatus) bool { return levelIn(p).Has(part) }
		mayHaveMore := func(p engine.PeerStatus) bool {
			return !p.Member || !isLevel(p) || !hasGivenAll(p) && mayHold(p.Key, part)
		}
		return !slices.ContainsFunc(suppliers, hasGivenAll) || slices.ContainsFunc(suppliers, mayHaveMore)
	}
	isDrained := len(x.missing) == 0 && !slices.ContainsFunc(parts, isUndrained)

	x.pending, x.due = wire.MaxPending, time.Time{}
	// The patience gives discovery its time to find a member that has the whole.
	if x.drained.extend(now, isDrained) <= limit.CatchUpPatience {
		x.due = x.drained.outlasts(limit.CatchUpPatience)
		return false
	}
	if missesPeer {
		return false
	}
	x.pending = 0
	for _, p := range suppliers {
		x.pending = max(x.pending, p.Pending-1)
	}
	return x.pending == 0
}

// noteSources returns the fill with the peers that have offered something of it. The gate remembers those whose links have ended.
func (n *Node) noteSources(f fill, peers []engine.PeerStatus) fill {
	w, begun := &n.peers, slices.Concat(f.Final.Begun, f.Provisional.Begun)
	note := func(k op.Key, s source) {
		if slices.ContainsFunc(begun, s.final.begins.Has) || slices.ContainsFunc(begun, s.provisional.begins.Has) {
			f.GroupSources = f.GroupSources.with(k)
		}
	}
	for _, p := range peers {
		note(p.Key, sourceOf(p))
	}
	if w.gate != nil {
		lacksRoot := w.filling && !w.gate.hasHadAllOf(schema.Root)
		for k, wait := range w.gate.waits {
			note(k, wait.source)
			if lacksRoot && (wait.hasDelivered || wait.member && wait.behind > 0) {
				f.RootSources = f.RootSources.with(k)
			}
		}
	}
	if f.IsImporting {
		f.RootSources, f.GroupSources = f.RootSources.with(unknownSource), f.GroupSources.with(unknownSource)
	}
	if !w.filling {
		f.RootSources = nil
	}
	if len(begun) == 0 {
		f.GroupSources = nil
	}
	return f
}

// reviewExhaustion completes the downloads that will get no more. It returns when it must review again, or zero.
func (n *Node) reviewExhaustion(now time.Time, peers []engine.PeerStatus, hasWaited bool) (again time.Time) {
	w, f, g := &n.peers, n.peers.fill.fill, n.peers.gate
	isAwaited := func(partition string) bool { return g != nil && g.isFilling && !g.hasHadAllOf(partition) }
	groups := only(n.following.Load().groups, func(group string) bool {
		return n.isPart(group) || f.Provisional.Whole.Has(group) && isAwaited(group)
	})
	parts, sources := groups, sourceList{}
	if len(groups) > 0 {
		sources = f.GroupSources
	}
	if isAwaited(schema.Root) {
		parts = append(slices.Clone(groups), schema.Root)
		for _, k := range f.RootSources {
			sources = sources.with(k)
		}
	}

	x := &w.exhaustion
	mayHold := func(k op.Key, group string) bool {
		access := n.replica.Ledger.Access(k)
		return access.All || slices.Contains(access.Groups, group)
	}
	switch {
	case len(n.cutGroups()) > 0: // The rest is with members that it cannot name.
		*x = exhaustion{pending: wire.MaxPending}
	case len(parts) == 0:
		*x = exhaustion{}
		if !hasWaited && g != nil && g.rounds == wire.MaxRounds { // It may yet fetch a group that its peers wait for.
			x.pending = wire.MaxPending
		}
	case x.review(now, peers, n.unreached() > 0 || g != nil && len(g.expected) > 0, sources, parts, mayHold):
		n.logger.Warn("every source of the first download has lost the rest; going on with what they have", "groups", groups)
		f.Final = f.Final.completed(only(groups, f.Final.hasBegun))
		f.Provisional = f.Provisional.completed(only(groups, f.Provisional.hasBegun))
		n.setFill(f)
		if g != nil {
			g.exhausted = append(g.exhausted, parts...)
		}
		again = now
	}
	if n.engine.SetPending(x.pending) {
		return now
	}
	return earlier(again, x.due)
}
