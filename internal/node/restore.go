package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has how a replica remembers that its folder is old, and so may lack what the device wrote later.
// It learns that from its owner, from an import (noteRestore), or from a peer that brings its own operations.
// It waits as a copy in each run until it has caught up. A run that is narrowed to some groups settles only those.
// A folder that began empty is remembered in the same way, until peers have filled it.

// isWhollyRestored reports whether the folder is known to be old, and has been brought up to date in no group.
func (w *peerWatch) isWhollyRestored() bool { return w.restored && len(w.vouched) == 0 }

// hasVouched reports whether the replica has caught up in all of some groups since it was restored.
func (w *peerWatch) hasVouched(groups []string) bool {
	return !slices.ContainsFunc(groups, func(group string) bool { return !slices.Contains(w.vouched, group) })
}

// noteVouched records that a narrowed run has settled its groups.
func (w *peerWatch) noteVouched(groups []string) {
	if !w.hasVouched(groups) {
		w.vouched = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.vouched, groups))))
		w.unsaid = true
	}
}

// recallRestore takes in what the last run knew, and reports whether this one must wait as a copy.
func (n *Node) recallRestore(saved restoreState) (isCopy bool) {
	w, only := &n.peers, n.replica.Ledger.Narrowed()
	if n.config.Copied {
		w.restored, w.isFilling = saved.Restored || len(only) > 0, w.filling
		return true
	}
	w.restored, w.vouched = saved.Restored, saved.Vouched
	isSettled := len(only) > 0 && w.hasVouched(only)
	w.isFilling = w.filling && !isSettled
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

// hasUnusedKey reports whether the device cannot have written anywhere. A copy of a new folder says nothing of the original.
func (n *Node) hasUnusedKey() bool { return n.peers.hasNewKey && !n.config.Copied }

// noteFilledByFile makes a restore of a first download that a file is about to end, if the key may have been used
// before. A peer would have brought the device's own writes, and the file may be older than those.
func (n *Node) noteFilledByFile(file *importedFile) {
	w, only := &n.peers, n.replica.Ledger.Narrowed()
	isSettled := !w.filling || len(only) > 0 && w.hasVouched(only)
	if isSettled || w.fill.IsFirstJoin && file.notes.BackupOf != string(n.key[:]) {
		return
	}
	w.restored = true
	if s := n.readiness.get(); s.wary && !s.waited && !s.copied {
		w.doubt.level = wire.MaxDoubt // It may have become sure by the rules for an ordinary replica.
		n.readiness.update(func(s *readyState) { s.copied = true })
	}
}

// noteKeyInUse has the folder stop saying that its key is new, once the log shows a grant to it.
// The caller holds the mutex writing, and not the step's lock.
func (n *Node) noteKeyInUse() error {
	n.mu.Lock()
	isDue := n.peers.hasNewKey && n.history.Logged() > 0
	if isDue {
		own := n.history.Access(n.key, limit.Rules, nil)
		isDue = own.Member || own.Until != 0
	}
	n.mu.Unlock()
	if !isDue {
		return nil
	}
	if err := replica.ForgetNewKey(n.folder); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.peers.hasNewKey = false
	return nil
}

// beginFilling comes before each save of what peers or a file have brought. If that will be the first in the log, it
// saves that the folder is being filled, or a crash would leave a part of the database that passes for the whole.
func (n *Node) beginFilling(byImport bool) error {
	n.mu.Lock()
	w, isFirst := &n.peers, n.history.Logged() == 0 && n.peers.wasEmpty
	if isFirst && (n.readiness.get().wary || byImport && !n.config.AcceptOldDisk) {
		w.filling, w.isFilling = true, true
		next := w.fill.fill
		next.IsImporting, next.IsFirstJoin = next.IsImporting || byImport, n.hasUnusedKey()
		n.setFill(next)
	}
	n.mu.Unlock()
	if !isFirst {
		return nil
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	return n.writeRestoreState()
}

// awaitsImport reports whether this run holds only a part because the folder's first import has not ended well.
// A run that follows only groups which peers have since completed does not.
func (w *peerWatch) awaitsImport() bool { return w.fill.IsImporting && (w.isFilling || w.wasEmpty) }

// isHalfFilled reports whether the replica is waiting for the rest of its first download.
func (n *Node) isHalfFilled() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := &n.peers
	isWaiting := w.isFilling && n.readiness.get().wary
	return w.filling && (isWaiting || w.awaitsImport()) && !n.isRevoked(n.key)
}

// reviewFilling ends the filling once the log has all that it follows, even if the gate has yet to open.
// It begins again if the replica then learns of another group of its own.
func (n *Node) reviewFilling() {
	w := &n.peers
	if !w.isFilling || w.gate == nil || !w.gate.isFilling || len(n.replica.Ledger.Narrowed()) > 0 {
		return
	}
	isUnsaved := n.history.Saved() < n.history.Len()
	filling := !w.gate.hasHadAll(n.following.Load()) || w.filling && isUnsaved
	if filling == w.filling {
		return
	}
	w.filling, w.unsaid = filling, true
	if !w.restored {
		w.vouched = nil
	}
}

// reviewRestore forgets that the folder was old or empty, as far as this run has made up for that.
func (n *Node) reviewRestore(s readyState) {
	w := &n.peers
	if !s.waited {
		return
	}
	w.isFilling = false
	w.accepted = w.accepted || n.config.AcceptOldDisk && (w.restored || n.config.Copied)
	hasMadeUp := w.restored && s.caughtUp || !w.restored && s.wary || n.config.AcceptOldDisk
	if !w.restored && !w.filling || !hasMadeUp {
		return
	}
	if only := n.replica.Ledger.Narrowed(); len(only) > 0 && !n.config.AcceptOldDisk {
		w.noteVouched(only)
		if granted := n.replica.Ledger.Membership(n.key); granted.All || !w.hasVouched(granted.Groups) {
			return
		}
	}
	w.restored, w.filling, w.vouched, w.unsaid = false, false, nil, true
}

// noteNarrowedRepair has a log that was cut count as a copy in the groups that this run leaves out,
// since catching up has brought back nothing of those. That must be saved before the repair ends.
func (n *Node) noteNarrowedRepair() error {
	n.mu.Lock()
	only := n.replica.Ledger.Narrowed()
	if len(only) > 0 {
		n.peers.restored, n.peers.vouched = true, slices.Sorted(slices.Values(only))
	}
	n.mu.Unlock()
	if len(only) == 0 {
		return nil
	}
	return n.savePeers(true)
}

// restoreFile has the restoreState. It is apart from the list of peers, which the owner may remove.
const restoreFile = "catching-up.json"

// A restoreState is what decides whether the next run must wait. See peerWatch for its fields.
type restoreState struct {
	Restored bool     `json:"restored,omitempty"`
	Filling  bool     `json:"filling,omitempty"`
	Vouched  []string `json:"vouched,omitempty"`
	Fill     fill     `json:"fill"`
	// Unfetched is in the list of peers too, so that the loss of either file does not lose it.
	Unfetched []string `json:"unfetched,omitempty"`
	Accepted  bool     `json:"accepted,omitempty"`
}

func (w *peerWatch) restoreState() restoreState {
	return restoreState{w.restored, w.filling, w.vouched, w.fill.saved, w.unfetched, w.accepted}
}

func (s restoreState) equal(other restoreState) bool {
	return s.Restored == other.Restored && s.Filling == other.Filling && slices.Equal(s.Vouched, other.Vouched) &&
		s.Fill.equal(other.Fill) && slices.Equal(s.Unfetched, other.Unfetched) && s.Accepted == other.Accepted
}

// readRestoreState takes a folder with no such file for the founder's, and one that cannot be read for half filled.
func readRestoreState(folder disk.FS) (s restoreState, err error) {
	text, err := disk.ReadFile(folder, restoreFile)
	if errors.Is(err, fs.ErrNotExist) {
		return restoreState{Fill: foundersFill}, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return restoreState{Filling: true}, err
	}
	return s, nil
}

// writeRestoreState saves that if it has changed. The caller holds the mutex writing, and not the step's lock.
func (n *Node) writeRestoreState() error {
	n.mu.Lock()
	s := n.peers.restoreState()
	n.mu.Unlock()
	if s.equal(n.peers.written) {
		return nil
	}
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := disk.WriteFile(n.folder, restoreFile, text); err != nil {
		return err
	}
	n.peers.written = s
	return nil
}

// NoteFounding forgets what a folder had noted while it was empty, now that a database has been founded in it.
func NoteFounding(folder disk.FS) error {
	return errors.Join(folder.Remove(restoreFile), replica.ForgetNewKey(folder))
}

// NarrowingOfPart is the groups to which a folder was narrowed in its last run, if it holds a part of another.
// It can answer only if it is narrowed so again.
func NarrowingOfPart(folder disk.FS) []string {
	s, _ := readRestoreState(folder) // The replica reports a failure when it starts.
	if !s.Filling {
		return nil
	}
	return s.Fill.Narrowing
}

// saveIfChanged has that saved at once, since rememberPeers may rest for a second, and a crash meanwhile
// would have the next run answer too soon, or wait for no reason. The caller holds the step's lock.
func (n *Node) saveIfChanged(before restoreState) {
	if n.peers.restoreState().equal(before) {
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

// SaveCopied saves what follows from Config.Copied, if the start has failed to.
func (n *Node) SaveCopied() error {
	if n.life.Err() != nil {
		return context.Cause(n.life)
	}
	if !n.isCopyUnsaved.Load() {
		return nil
	}
	n.networkMu.Lock()
	hasLatestTickets := n.config.HasLatestTickets
	n.networkMu.Unlock()
	if !hasLatestTickets {
		if err := n.invites.NoteRestore(); err != nil {
			return err
		}
	}
	n.peers.writing.Lock()
	defer n.peers.writing.Unlock()
	if err := n.writeRestoreState(); err != nil {
		return err
	}
	n.isCopyUnsaved.Store(false)
	return nil
}

// IsPartlyRestored reports whether the folder may lack writes of this device that its peers have, since it has
// yet to catch up with them in all its groups after it was copied or restored, or after it began empty.
func (n *Node) IsPartlyRestored() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := &n.peers
	hasProof := w.gate != nil && len(w.gate.proofs) > 0
	s := n.readiness.get()
	isUncheckedCopy := n.config.Copied && !n.config.AcceptOldDisk && !(s.waited && s.caughtUp) && (w.knewPeers || n.hasFellows())
	mayLackOwn := w.filling || w.restored && (w.knewPeers || !w.accepted) || isUncheckedCopy || len(w.vouched) > 0 || hasProof
	return mayLackOwn && !n.isRevoked(n.key)
}

// hasFellows reports whether the log shows that the database has had a member other than this device.
func (n *Node) hasFellows() bool {
	if n.history.Logged() == 0 {
		return false
	}
	l := n.replica.Ledger
	founders, _ := l.Founders()
	isOther := func(k op.Key) bool { return k != n.key }
	isToOther := func(g ledger.Grant) bool { return isOther(g.Key) }
	return slices.ContainsFunc(founders, isOther) || slices.ContainsFunc(l.Roster().GrantsBy(n.key), isToOther)
}
