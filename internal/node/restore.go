package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has how a replica remembers that its folder is old, and so may lack what the device wrote later.
// It learns that from its owner, from an import (noteRestore), or from a peer that brings its own operations.
// It waits as a copy in each run until it has caught up. A run that is narrowed to some groups settles only those.

// isWhollyRestored reports whether the folder is known to be old, and has been brought up to date in no group.
func (w *peerWatch) isWhollyRestored() bool { return w.restored && len(w.vouched) == 0 }

// hasVouched reports whether the replica has caught up in all of some groups since it was restored.
func (w *peerWatch) hasVouched(groups []string) bool {
	return !slices.ContainsFunc(groups, func(group string) bool { return !slices.Contains(w.vouched, group) })
}

// recallRestore takes in what the last run knew, and reports whether this one must wait as a copy.
func (n *Node) recallRestore(saved savedPeers) (isCopy bool) {
	w, only := &n.peers, n.replica.Ledger.Narrowed()
	if n.config.Copied {
		w.restored = saved.Restored || len(only) > 0
		return true
	}
	w.restored, w.vouched = saved.Restored, saved.Vouched
	isSettled := len(only) > 0 && w.hasVouched(only)
	return w.restored && !isSettled
}

// noteRegained makes a copy of a replica that began empty and is still waiting, once a peer has brought it an
// operation of its own. It has been restored from its key. A log that was cut has its own account of what it lacks.
func (n *Node) noteRegained() {
	w := &n.peers
	hasRegained, beganEmpty := n.engine.TakeRegained(), w.wasEmpty || w.filling
	if !hasRegained || !beganEmpty {
		return
	}
	if s := n.readiness.get(); s.waited || !s.wary || s.copied || s.isCut() {
		return
	}
	w.restored, w.vouched, w.unsaid = true, nil, true
	w.doubt.level = wire.MaxDoubt // It may have become sure by the rules for an ordinary replica.
	n.readiness.update(func(s *readyState) { s.copied = true })
}

// noteFilling reports whether the folder began empty, and has only what peers have brought so far.
// A device that knows itself to be revoked will be brought no more.
func (n *Node) noteFilling(peers []engine.PeerStatus) bool {
	w := &n.peers
	hasBrought := func(p engine.PeerStatus) bool { return p.Fetched > 0 }
	if w.wasEmpty && !w.filling && !w.isFilled && slices.ContainsFunc(peers, hasBrought) {
		w.filling, w.unsaid = true, true
	}
	n.reviewFilling()
	return w.filling && !n.isRevoked(n.key)
}

// reviewFilling ends the filling once the log has all that a peer had, even if the gate has yet to open. So it
// has if it holds the grant that a ticket has given in this run, which descends from all that the inviter had.
func (n *Node) reviewFilling() {
	w, saved := &n.peers, n.history.Saved()
	if !w.filling {
		return
	}
	var grant history.Index
	if w.joinedBy != (op.ID{}) {
		grant = n.history.Find(w.joinedBy)
	}
	hasJoined := grant != 0 && grant <= saved
	if hasJoined || w.gate != nil && w.gate.hasHadAll() && saved == n.history.Len() {
		w.filling, w.isFilled, w.unsaid = false, true, true
	}
}

// reviewRestore forgets that the folder was old, as far as this run has made up for that.
func (n *Node) reviewRestore(s readyState) {
	w := &n.peers
	if w.filling && s.waited && (s.wary || n.config.AcceptOldDisk) {
		w.filling, w.unsaid = false, true
	}
	if !w.restored || !s.waited || !s.caughtUp && !n.config.AcceptOldDisk {
		return
	}
	if only := n.replica.Ledger.Narrowed(); len(only) > 0 && !n.config.AcceptOldDisk {
		if !w.hasVouched(only) {
			w.vouched = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.vouched, only))))
			w.unsaid = true
		}
		if granted := n.replica.Ledger.Access(n.key); granted.All || !w.hasVouched(granted.Groups) {
			return
		}
	}
	w.restored, w.vouched, w.unsaid = false, nil, true
}

// A restoreState sums up what decides whether the next run must wait.
type restoreState struct {
	restored, filling bool
	vouched           int
}

func (w *peerWatch) restoreState() restoreState {
	return restoreState{w.restored, w.filling, len(w.vouched)}
}

// saveIfChanged has that saved at once, since rememberPeers may rest for a second, and a crash meanwhile
// would have the next run answer too soon, or wait for no reason. The caller holds the step's lock.
func (n *Node) saveIfChanged(before restoreState) {
	if n.peers.restoreState() == before {
		return
	}
	n.busy.Go(func() {
		if n.savePeers(true) != nil {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.peers.unsaid = true // for rememberPeers, which warns and keeps trying
		}
	})
}

// IsPartlyRestored reports whether the folder is a copy that has caught up only in some of its groups.
func (n *Node) IsPartlyRestored() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.peers.vouched) > 0
}
