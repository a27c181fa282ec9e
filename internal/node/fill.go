package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A fill records in which groups a folder's first download has been completed. It is immutable.
//
// To be level with a peer completes nothing if that peer never had the group. So a group is whole only in the
// founder's folder, and in one that has had all that a folder had in which it was whole. The others are of two kinds:
//
//   - It is begun once a peer has offered it in which it is whole or begun. What the log has of it is then a part.
//   - Otherwise no source of it is known. It may have nobody else in it, so the members who meet make do with each other.
type fill struct {
	Whole wire.Scope `json:"whole"`
	Begun []string   `json:"begun,omitempty"` // ascending, and none of them is whole
}

// A source is what one peer does for a fill.
type source struct {
	begins    wire.Scope // the groups that it offers, and that are whole or begun there
	completes wire.Scope // the groups that are whole there, and of which the replica has had all that it had
}

func sourceOf(p engine.PeerStatus) (s source) {
	// A member of another group may not be known as one, but a stranger that brings nothing begins nothing.
	if p.Member || p.Fetched > 0 {
		s.begins = p.Begun
	}
	if isLevel(p) {
		s.completes = levelIn(p).Intersect(p.Whole)
	}
	return s
}

// levelIn is the groups of which the replica has had all that a peer had, whether or not that still follows them.
func levelIn(p engine.PeerStatus) wire.Scope { return p.CaughtUpIn.Union(p.Handed) }

// after returns the fill as some sources leave it. It names only followed groups, so that no peer can make it grow.
func (f fill) after(sources []source, followed []string) fill {
	if f.Whole.All || slices.ContainsFunc(sources, func(s source) bool { return s.completes.All }) {
		return fill{Whole: wire.Everything}
	}
	var completed, begun []string
	for _, group := range followed {
		switch {
		case f.Whole.Has(group):
		case slices.ContainsFunc(sources, func(s source) bool { return s.completes.Has(group) }):
			completed = append(completed, group)
		case slices.ContainsFunc(sources, func(s source) bool { return s.begins.Has(group) }):
			begun = append(begun, group)
		}
	}
	f.Begun = wire.Scope{Groups: f.Begun}.Union(wire.Scope{Groups: begun}).Groups
	return f.completed(completed)
}

// completed returns the fill with some more groups whole, which are in ascending order.
func (f fill) completed(groups []string) fill {
	whole := f.Whole.Union(wire.Scope{Groups: groups})
	return fill{whole, slices.DeleteFunc(slices.Clone(f.Begun), whole.Has)}
}

func (f fill) hasBegun(group string) bool { return wire.Scope{Groups: f.Begun}.Has(group) }

func (f fill) equal(other fill) bool {
	return f.Whole.Equal(other.Whole) && slices.Equal(f.Begun, other.Begun)
}

// A fillWatch keeps a fill up to date. The step's lock guards it.
type fillWatch struct {
	fill
	// saved is what the next run may go by. A group is whole there only once the log has reached completedAt.
	saved       fill
	completedAt history.Index
}

// recallFill takes in the last run's fill. A folder with no record of one has not been filled by peers, and is whole.
func (n *Node) recallFill(saved savedPeers) {
	var f fill
	switch {
	case n.peers.wasEmpty:
	case saved.Fill != nil:
		f = *saved.Fill
	case !saved.Filling:
		f.Whole = wire.Everything
	}
	if len(saved.Dropped) > 0 && n.following.Load().Partitioned {
		isGone := func(group string) bool { return !f.Whole.Has(group) || slices.Contains(saved.Dropped, group) }
		f.Whole = wire.Scope{Groups: slices.DeleteFunc(n.replica.Ledger.Groups(), isGone)}
	}
	if n.config.AcceptOldDisk {
		f = f.completed(f.Begun)
	}
	n.peers.fill = fillWatch{fill: f, saved: f}
}

// noteImportedFill has a folder that an import has founded count as whole in the groups that it follows.
// A file does not say which groups it covers, and one of which it has nothing may well be empty.
func (n *Node) noteImportedFill() {
	switch following := n.following.Load(); {
	case following.All:
		n.setFill(fill{Whole: wire.Everything})
	case following.Partitioned:
		n.setFill(n.peers.fill.completed(following.groups))
	}
}

// reviewFill takes in what the peers have done for the fill. The gate remembers those whose
// links have ended, since the replica may learn of its groups only from what they have brought.
func (n *Node) reviewFill(peers []engine.PeerStatus) {
	w, following := &n.peers, n.following.Load()
	if !following.Partitioned || w.fill.saved.Whole.All {
		return
	}
	var sources []source
	for _, p := range peers {
		sources = append(sources, sourceOf(p))
	}
	if w.gate != nil {
		for _, wait := range w.gate.waits {
			sources = append(sources, wait.source)
		}
	}
	next := w.fill.after(sources, following.groups)
	// A hub that has had every group there is will see the later ones from their beginning.
	isUnfilled := func(group string) bool { return !next.Whole.Has(group) }
	if following.All && n.synced() && !slices.ContainsFunc(following.groups, isUnfilled) {
		next = fill{Whole: wire.Everything}
	}
	n.setFill(next)
}

func (n *Node) setFill(next fill) {
	w := &n.peers.fill
	if !next.Whole.Equal(w.Whole) {
		w.completedAt = n.history.Len()
	}
	w.fill = next
	if n.history.Saved() >= w.completedAt && !w.saved.equal(next) {
		w.saved, n.peers.unsaid = next, true
	}
}

// isPart reports whether the log holds something of a group whose first download has yet to be completed.
func (n *Node) isPart(group string) bool {
	return n.peers.fill.hasBegun(group) && n.replica.Ledger.Log().Holds(group)
}

// stateFill tells the engine of the fill, and reports whether the peers have to be told of a change in it.
func (n *Node) stateFill(canComplete bool) (changed bool) {
	if !n.following.Load().Partitioned {
		return false
	}
	f := n.peers.fill.fill
	parts := slices.DeleteFunc(slices.Clone(f.Begun), func(group string) bool { return !n.isPart(group) })
	begun := f.Whole.Union(wire.Scope{Groups: parts})
	if !canComplete {
		return n.engine.SetFill(begun, wire.Scope{})
	}
	return n.engine.SetFill(begun, f.Whole)
}
