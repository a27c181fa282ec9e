package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
)

const peersFile = "peers.json"

// lastSyncSaveGap is how far a kill can set back the time at which the replica was last synced.
const lastSyncSaveGap = time.Minute

// savedPeers is what a replica remembers of its peers from one run to the next.
type savedPeers struct {
	Keys    []op.Key             `json:"keys"`              // members it had links with, so it waits for them
	Keepers []op.Key             `json:"keepers,omitempty"` // those of them that have acknowledged something
	Addrs   []transport.Addr     `json:"addrs"`             // for discovery to start from
	Added   []transport.Addr     `json:"added,omitempty"`   // given to AddPeer, each with the member who answered there
	Lost    []transport.LostPeer `json:"lost,omitempty"`    // for discovery to look for

	Acks       []ack `json:"acks,omitempty"`
	LastSyncMs int64 `json:"last_sync_ms,omitempty"`

	Proofs     map[op.Key]lostWrite            `json:"proofs,omitempty"`        // see gate
	Dropped    []string                        `json:"dropped,omitempty"`       // see peerWatch
	OwnDropped map[string]uint32               `json:"own_dropped,omitempty"`   // see peerWatch
	Unfetched  []string                        `json:"unfetched,omitempty"`     // see peerWatch
	DroppedAt  map[string][]ledger.DroppedHead `json:"dropped_heads,omitempty"` // see peerWatch
	LastWrite  *author.LastWrite               `json:"last_write,omitempty"`    // see peerWatch
}

// peerWatch is the node's view of its peers over time. The step's lock guards it.
type peerWatch struct {
	gate     *gate // nil once it has nothing more to decide
	doubt    doubt
	changed  bool // a link has come or gone
	reviewed time.Time

	seen    map[op.Key]time.Time // when each member last had a link
	keepers map[op.Key]bool      // those of them that have acknowledged something, and so may have what a copy lacks
	addrs   []transport.Addr
	lost    []transport.LostPeer
	added   []transport.Addr // given to AddPeer; the key is zero until a member has answered
	unsaid  bool             // seen has changed since it was saved
	saving  chan struct{}    // wakes rememberPeers

	knewPeers bool // when it started
	// hasNewKey is set while the folder says that its key was made there, and has never been used.
	hasNewKey bool
	// restored is set from when the folder is known to be old, until the replica has caught up in all its groups: see restore.go.
	restored bool
	// accepted is set once the owner has gone on from this folder though it was old. Files
	// that then bring back its later writes are no reason to wait for peers of which it knows none.
	accepted bool
	// vouched is the groups in which it has caught up while it was restored or filling, in runs that followed only those.
	vouched []string
	// filling is set from when peers begin to fill a folder that wasEmpty at the start, until they have filled all its groups.
	// A run that isFilling has to see to that before its gate opens, for the groups that it follows.
	filling, wasEmpty, isFilling bool
	// fill has how far the first download of each group has come. It outlasts the filling.
	fill fillWatch
	// written is what the folder has of all that, in its restoreFile. The mutex writing guards it.
	written restoreState
	join    join
	// dropped is the groups that it has dropped, and has not fetched again. Its peers are told of them.
	dropped []string
	// ownDropped has the length that the device's own chain had in each of those. It may not write there until that is back.
	ownDropped map[string]uint32
	// unfetched is the groups that it has left out with Config.Follow, or dropped, and has not caught up with since, ascending.
	unfetched []string
	// droppedAt has the heads that each of those had when it was dropped. It is not synced while one is owed: see isOwed.
	droppedAt map[string][]ledger.DroppedHead
	// lastWrite is the device's latest operation when it last dropped a group, or nil.
	lastWrite *author.LastWrite
	// writing is held while the file is written, so that the last to be made is the one that stays.
	writing *sync.Mutex

	// Showing is what must be visible before readiness changes as the last review found that it should.
	showing milestone

	// probes is the number of the engine's latest Probe. CheckSync adds probeBase, which differs in each run.
	probes, probeBase uint64
	unanswered        unansweredProbes

	acks       *ackBook
	lastSyncMs int64     // when the replica was last seen to be synced, or 0
	newAcks    bool      // acks has changed since it was saved
	savedAt    time.Time // when all this was last saved
}

// watchPeers sets up the wait for peers, before the first step.
func (n *Node) watchPeers(damaged bool) {
	var saved savedPeers
	text, err := disk.ReadFile(n.folder, peersFile)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	saved.Keys = slices.DeleteFunc(saved.Keys, n.isRevoked) // or every start would wait for a thief who has left
	now, knowsPeers := time.Now(), len(saved.Keys)+len(n.config.Peers)+len(n.config.inviter) > 0
	if len(saved.Addrs) == 0 {
		saved.Addrs = n.config.inviter
	}
	n.peers = peerWatch{seen: map[op.Key]time.Time{}, addrs: saved.Addrs, lost: saved.Lost, saving: make(chan struct{}, 1)}
	n.peers.acks, n.peers.lastSyncMs = newAckBook(n.history, n.key, saved.Acks), saved.LastSyncMs
	n.peers.probeBase, n.peers.unanswered = uint64(now.UnixMicro()), unansweredProbes{}
	for _, k := range saved.Keys {
		n.peers.seen[k] = now
	}
	n.peers.keepers = map[op.Key]bool{}
	for _, k := range saved.Keepers {
		n.peers.keepers[k] = true
	}
	n.recallAdded(saved.Added)
	if l := n.replica.Ledger; !l.Membership(n.key).Member && !l.Roster().IsFormerMember(n.key) {
		n.recallAdded(n.config.inviter) // the join was cut before the grant had arrived
	}
	isUnread := err != nil && !errors.Is(err, fs.ErrNotExist)
	if isUnread {
		n.logger.Warn("cannot read the peers of the last run; waiting for any", "error", err)
		saved.Keys, knowsPeers = []op.Key{{}}, true
	}
	isLost := err != nil && n.following.Load().Partitioned
	if isLost {
		n.recallSetAside(&saved)
	}
	n.peers.knewPeers, n.peers.writing = knowsPeers, new(sync.Mutex)
	n.peers.wasEmpty = n.replica.Log.Len() == 0 && !damaged
	n.peers.hasNewKey = replica.IsNewKey(n.folder, n.key)
	last, err := readRestoreState(n.folder)
	if err != nil {
		n.logger.Warn("cannot read whether the folder is complete; waiting for a peer", "error", err)
	}
	n.peers.written, n.peers.filling = last, last.Filling && !n.peers.wasEmpty
	n.peers.accepted = last.Accepted && !n.peers.wasEmpty && !n.config.Copied
	isCopy := n.recallRestore(last)
	n.recallFill(last.Fill, saved.Dropped)
	// An empty folder has yet to meet whoever has the database.
	// One whose first download was cut off has nothing to answer from, however it is started.
	isPart := n.peers.filling && (len(last.Vouched) == 0 || slices.ContainsFunc(n.following.Load().groups, n.isPart))
	// An export names no peers, and may be older than the first grant. A copied folder
	// may be older than its first link, so any other member in its log counts as a peer.
	mayHavePeers := knowsPeers || isCopy && !n.config.Offline && !n.peers.accepted && (last.Restored || n.hasFellows())
	alone := !mayHavePeers && !isPart && (n.replica.Log.Len() > 0 || n.config.Offline)
	isWary := !alone && (!n.config.Offline || isPart) && !n.config.AcceptOldDisk
	patience := limit.CatchUpPatience
	if n.config.Offline && !isWary {
		patience = 0
	}
	n.peers.gate = newGate(now, patience, n.holding(), saved.Keys)
	maps.Copy(n.peers.gate.proofs, saved.Proofs)
	n.peers.gate.isMoot, n.peers.gate.isUnsaved = n.isMoot, n.isUnsaved
	n.peers.gate.isHurried = n.config.AcceptOldDisk && n.replica.Log.Len() > 0
	if !alone {
		n.peers.doubt = doubt{level: wire.MaxDoubt, remembered: saved.Keepers}
	}
	n.readiness.update(func(s *readyState) {
		s.damaged, s.alone, s.wary, s.copied = damaged, alone, isWary, isCopy
		s.skippedWait = !alone && n.config.Offline && !n.config.AcceptOldDisk
	})
	n.engine.SetRounds(n.peers.gate.rounds)
	n.engine.SetDoubt(n.peers.doubt.level)
	n.stateFill(false)
	n.peers.dropped = saved.Dropped
	n.engine.SetDropped(now, saved.Dropped)
	n.peers.ownDropped = map[string]uint32{}
	maps.Copy(n.peers.ownDropped, saved.OwnDropped)
	n.awaitOwnDropped()
	n.setUnfetched(slices.Concat(saved.Unfetched, last.Unfetched, saved.Dropped))
	n.peers.droppedAt = map[string][]ledger.DroppedHead{}
	maps.Copy(n.peers.droppedAt, saved.DroppedAt)
	n.noteLeftOut()
	if isLost {
		n.noteUnheld()
		n.peers.unsaid = true // A new database has no such file yet, and must have one before it has groups.
	}
	n.peers.lastWrite = saved.LastWrite
	n.replica.Author.RecallLastWrite(saved.LastWrite)
	if n.config.Copied && n.peers.restored { // The owner stops saying so once this run has caught up.
		if err := n.savePeers(true); err != nil {
			n.peers.unsaid = true
			n.isCopyUnsaved.Store(true)
		}
	}
	n.busy.Go(n.rememberPeers)
}

// isRevoked reports whether the log shows that a key has lost its last grant.
func (n *Node) isRevoked(k op.Key) bool {
	return n.replica.Ledger.Roster().IsFormerMember(k)
}

// recallAdded dials again the addresses that were added in earlier runs. One that is
// also given now is left as it is given, since another device may have it by now.
func (n *Node) recallAdded(added []transport.Addr) {
	for _, a := range added {
		if _, err := transport.ParsePeer(a.String()); err != nil {
			n.logger.Warn("forgetting a peer that cannot be dialled", "error", err)
			continue
		}
		n.peers.added = append(slices.DeleteFunc(n.peers.added, a.SamePlace), a)
		if !slices.ContainsFunc(n.config.Peers, func(text string) bool {
			given, _ := transport.ParseAddr(text)
			return given.SamePlace(a)
		}) {
			n.config.Peers = append(slices.Clip(n.config.Peers), a.String())
		}
	}
}

// noteAdded learns which members have answered at the addresses that were added.
func (n *Node) noteAdded() {
	w := &n.peers
	for i, a := range w.added {
		if a.Key != (op.Key{}) || n.mesh == nil {
			continue
		}
		if k := n.mesh.KeyAt(a); !w.seen[k].IsZero() {
			w.added[i].Key, w.unsaid = k, true
		}
	}
}

// toSave keeps an added address for as long as its member is waited for. So one that
// was mistyped, or whose owner has gone for good, does not slow every start.
func (w *peerWatch) toSave() savedPeers {
	added := slices.DeleteFunc(slices.Clone(w.added), func(a transport.Addr) bool { return w.seen[a.Key].IsZero() })
	saved := savedPeers{
		Keys: slices.SortedFunc(maps.Keys(w.seen), op.Key.Compare), Addrs: w.addrs, Added: added, Lost: w.lost,
		Acks: w.acks.all(), LastSyncMs: w.lastSyncMs, Dropped: slices.Clone(w.dropped),
		OwnDropped: maps.Clone(w.ownDropped), Unfetched: w.unfetched, DroppedAt: maps.Clone(w.droppedAt), LastWrite: w.lastWrite,
	}
	saved.Keepers = slices.DeleteFunc(slices.Clone(saved.Keys), func(k op.Key) bool { return !w.keepers[k] })
	if w.gate != nil {
		saved.Proofs = maps.Clone(w.gate.proofs)
	}
	return saved
}

// reviewPeers ends a step. It returns when the next must be at the latest.
func (n *Node) reviewPeers(now time.Time) (again time.Time) {
	defer n.saveIfChanged(n.peers.restoreState())
	n.noteRegained()
	w, was := &n.peers, n.readiness.get()
	w.changed = n.engine.TakeNews() || w.changed
	if due := w.reviewed.Add(time.Second); w.gate == nil && n.synced() && !w.changed && !w.join.isFetching && now.Before(due) {
		return due
	}
	peers := n.linkedPeers()
	w.changed, w.reviewed = false, now
	n.noteAcks(now, peers)
	n.notePeers(now, peers)
	n.reviewLingering()
	w.unanswered.noteAnswers(peers, w.probeBase)

	next := was
	next.inTouch = slices.ContainsFunc(peers, isCaughtUp)
	hasNewDoubt := n.reviewDoubt(now, peers, was)
	n.reviewFill(peers)
	n.noteRefetched(peers)
	if w.gate != nil {
		again = n.reviewGate(now, peers, &next)
	}
	again = earlier(again, w.doubt.due)
	hasNewFill := n.stateFill(next.waited || w.gate == nil || w.gate.canComplete())
	if hasNewDoubt || hasNewFill {
		again = now
	}
	// Both go by one position, or the replica could be ready a step before its groups are synced.
	shown := n.shown.position()
	groupsShown := n.reviewGroups(peers, shown)
	w.changed = w.changed || !groupsShown
	again = earlier(again, n.groups.graceEnds)
	n.reviewDropped(now)
	n.reviewUnfetched()
	again = earlier(again, n.reviewJoin(now, peers, shown))
	if !n.changeReadiness(now, was, next, shown) || !groupsShown {
		return now
	}
	n.reviewRestore(next)
	if next.waited && next.caughtUp {
		w.gate = nil
	}
	return again
}

// linkedPeers is the engine's account of the links, with what the node knows better.
func (n *Node) linkedPeers() []engine.PeerStatus {
	peers := n.engine.Peers()
	n.members.noteOutsiders(peers)
	for i := range peers {
		p := &peers[i]
		_, member := n.members.group(p.Key) // The engine may learn of a grant a step later.
		p.Member = p.Member || member
		// A liar may show what the device has signed in another database, or in a group that it does not want.
		p.ProvedOwn = p.ProvedOwn && p.Proof.DB == n.replica.Ledger.DB() && n.follows(p.Proof.Partition)
	}
	return peers
}

func (n *Node) follows(partition string) bool {
	return partition == schema.Root || n.history.Keeps(partition)
}

// reviewDoubt reports whether the peers have to be told of a change in it.
func (n *Node) reviewDoubt(now time.Time, peers []engine.PeerStatus, s readyState) (changed bool) {
	d := &n.peers.doubt
	if d.level == 0 {
		return false
	}
	d.isCopy = s.waitsAsOld()
	d.remembered = slices.DeleteFunc(d.remembered, n.isRevoked)
	d.review(now, peers, n.unreached(), n.following.Load().groups)
	return n.engine.SetDoubt(d.level)
}

// unreached counts the addresses that the replica is trying to reach.
func (n *Node) unreached() int {
	if n.mesh == nil {
		return 0
	}
	// The mesh counts a link as reached while news of it is still in the inbox.
	// Links come and go meanwhile, so look on both sides of asking.
	return n.unheardLinks() + n.mesh.Unreached() + n.unheardLinks()
}

// reviewProofs has the gate take in what members have proved, and has that saved.
func (n *Node) reviewProofs(peers []engine.PeerStatus) {
	g := n.peers.gate
	before := maps.Clone(g.proofs)
	g.noteProofs(peers)
	n.peers.unsaid = n.peers.unsaid || !maps.Equal(before, g.proofs)
}

// isMoot reports whether a write that a member has proved is no reason to wait.
func (n *Node) isMoot(member op.Key, w lostWrite) bool {
	// If the chain is as long here, the write has come, or the key has forked already.
	chain, found := n.history.AuthorIn(n.key, w.Partition)
	isPassed := found && n.history.Top(chain) >= w.Seq && !n.isUnsaved(w)
	return isPassed || !n.follows(w.Partition) || n.isRevoked(member) || n.isRevoked(n.key)
}

// isUnsaved reports whether a write is admitted and not saved, or may have been lost again with a save that failed.
func (n *Node) isUnsaved(w lostWrite) bool {
	i := n.history.Find(w.Op)
	return i > n.history.Saved() || i == 0 && n.saves.failing
}

// whyWaiting names the peers that keep the gate shut, for an owner who has to decide whether to go on without them.
func (n *Node) whyWaiting(now time.Time, peers []engine.PeerStatus) string {
	const most = 4
	list := func(keys []op.Key) string {
		slices.SortFunc(keys, op.Key.Compare)
		var names []string
		for _, k := range keys[:min(len(keys), most)] {
			names = append(names, k.Short())
		}
		return strings.Join(names, ", ")
	}
	g := n.peers.gate
	switch missing := n.peers.doubt.missing(peers); {
	case g.lacksProvedWrite():
		return fmt.Sprintf("%s has shown a write of this device that this folder lacks; to go on without it, and so fork the key, "+
			"start with --accept-old-disk", list(slices.Collect(maps.Keys(g.proofs))))
	case g.isOld && n.isRevoked(n.key):
		return "its key has been revoked, so no peer will bring it up to date unless that is withdrawn"
	case g.isInDoubt && len(missing) > 0:
		return "it has yet to catch up with " + list(missing)
	case g.isInDoubt && n.unreached() > 0:
		return "it has yet to reach an address that it was given"
	case g.isInDoubt && len(peers) > 0:
		return fmt.Sprintf("its peers (%s) have yet to catch up with peers of their own, which may have its later writes; "+
			"a peer that is no copy gives up on those after %s", list(inDoubt(peers)), limit.PeerMemory)
	case g.isInDoubt && len(peers) == 0 && !g.holdsOnlyPart():
		return "it knows of no peer; name one with --peer"
	case g.holdsOnlyPart() && len(g.delivering(now)) == 0:
		return "it has only a part of the database, and no peer is bringing the rest; to go on with that, start with --accept-old-disk"
	case now.Sub(g.startedAt) > limit.CatchUpOvertime && len(g.delivering(now)) > 0:
		return list(g.delivering(now)) + " is still delivering; if that is not to be trusted, start with --accept-old-disk"
	case g.isOld && g.synced && len(g.unfed(peers)) > 0:
		unfed := g.unfed(peers)
		return fmt.Sprintf("it has yet to catch up with a member of %q who has itself caught up", unfed[:min(len(unfed), most)])
	}
	return ""
}

// inDoubt lists the peers that are not sure.
func inDoubt(peers []engine.PeerStatus) (keys []op.Key) {
	for _, p := range peers {
		if p.Doubt > 0 || !isLevel(p) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// isCaughtUp reports whether the replica has had all that a member had, who had itself caught up.
func isCaughtUp(p engine.PeerStatus) bool {
	return p.Member && p.CaughtUp && p.Rounds == 0 && p.Refusal == ""
}

// reviewGate sets what the gate decides. It returns when it must review again, or zero.
func (n *Node) reviewGate(now time.Time, peers []engine.PeerStatus, s *readyState) (again time.Time) {
	g, held, unreached := n.peers.gate, n.holding(), n.unreached()
	following := n.following.Load()
	// What others have written in the root is no sign that the replica has its own groups.
	g.current = !n.saves.heard.IsZero() && (following.All || len(following.unsynced) == 0)
	g.lacksCarrier = !s.alone && following.lacksCarrier(peers)
	g.unsynced, g.followsAll = following.unsynced, following.All
	g.parts = only(following.groups, n.isPart)
	g.isWary = !s.waited && s.wary
	g.isOld = s.waitsAsOld()
	g.isInDoubt = g.isOld && n.peers.doubt.level > 0
	// A device that knows itself to be revoked will be brought no more.
	g.isFilling = g.isWary && n.peers.isFilling && !n.isRevoked(n.key)
	if g.isFilling {
		g.fill = n.peers.fill.fill
		g.holds = only(following.groups, n.holds)
	}
	n.reviewProofs(peers)
	again = g.review(now, peers, unreached, held)
	n.reviewFilling()
	s.awaited = n.whyWaiting(now, peers)
	s.waited = s.waited || again.IsZero() && held.ops > 0
	isLagging := !g.lagsUntil.IsZero()
	s.caughtUp, s.inTouch = g.synced && !isLagging, s.inTouch && !isLagging
	s.ownChain = held.ops > 0 && g.holdsOwnChain(now, peers, unreached)

	rounds := g.rounds
	if s.waited {
		rounds, again = g.roundsOnceOpen(now)
	}
	if n.engine.SetRounds(rounds) {
		return now
	}
	return again
}

// changeReadiness reports false if part of the change must wait. The replica may say that
// it has what a peer had only once the tables show all that was admitted by then.
func (n *Node) changeReadiness(now time.Time, was, next readyState, shown history.Pos) bool {
	w := &n.peers
	if n.synced() {
		w.lastSyncMs = now.UnixMilli()
	}
	improves := next.waited != was.waited || next.caughtUp != was.caughtUp || next.inTouch && !was.inTouch
	done := !improves || w.showing.reached(n, next, shown)
	if done {
		w.showing = milestone{}
	} else {
		// With a disk that fails, reads go on all the same.
		next.waited = was.waited || next.waited && n.saves.failing
		next.caughtUp, next.inTouch = was.caughtUp, was.inTouch && next.inTouch
	}
	if next != was {
		w.unsaid = w.unsaid || next.inTouch != was.inTouch
		n.readiness.update(func(s *readyState) {
			s.waited, s.caughtUp, s.inTouch, s.ownChain = next.waited, next.caughtUp, next.inTouch, next.ownChain
			s.awaited = next.awaited
		})
	}
	if next.waited && !was.waited {
		n.logger.Info("ready", "position", n.history.Logged(), "synced", n.synced())
	}
	return done
}

// A milestone is all that had been admitted when the replica was found to be in some state.
type milestone struct {
	state    readyState
	admitted history.Index
	logged   history.Pos // the length of the log once all that was saved, or zero until then
}

// reached reports whether the log up to shown has all that was admitted when it was first asked about this state.
func (m *milestone) reached(n *Node, state readyState, shown history.Pos) bool {
	state = readyState{waited: state.waited, caughtUp: state.caughtUp, inTouch: state.inTouch}
	if m.admitted == 0 || m.state != state {
		*m = milestone{state: state, admitted: n.history.Len()}
		n.history.Hurry(m.admitted)
	}
	if n.history.Saved() < m.admitted {
		return false
	}
	m.logged = cmp.Or(m.logged, n.history.Logged())
	return shown >= m.logged
}

// noteAcks copies the acknowledgements from the links, and has those of own writes saved now and then.
func (n *Node) noteAcks(now time.Time, peers []engine.PeerStatus) {
	w := &n.peers
	for _, r := range n.engine.TakeRetractions() {
		w.unsaid = w.acks.takeBack(r) || w.unsaid
	}
	for _, p := range peers {
		w.newAcks = w.acks.note(p) || w.newAcks
		if _, isSeen := w.seen[p.Key]; isSeen && p.Acked > 0 && !w.keepers[p.Key] {
			w.keepers[p.Key], w.unsaid = true, true
		}
	}
	if w.newAcks && now.Sub(w.savedAt) > limit.AckSaveGap {
		w.unsaid = true
	}
}

func (n *Node) holding() holding {
	if n.history.Logged() == 0 {
		return holding{}
	}
	return holding{1 + n.saves.backlog.ops, n.saves.backlog.bytes}
}

func (n *Node) notePeers(now time.Time, peers []engine.PeerStatus) {
	w := &n.peers
	linked := false
	for _, p := range peers {
		n.links[p.Link].SetUseless(p.Useless)
		if !p.Member {
			w.changed = true // it may yet show that it is one
		} else if _, known := w.seen[p.Key]; known || len(w.seen) < limit.AwaitedPeers {
			w.seen[p.Key], w.unsaid, linked = now, w.unsaid || !known, true
		}
	}
	// A replica that is cut off forgets nobody.
	for k, last := range w.seen {
		if linked && now.Sub(last) > limit.PeerMemory && !w.doubt.awaits(k) {
			delete(w.seen, k)
			delete(w.keepers, k)
			w.unsaid = true
		}
	}
	n.noteAdded()
	if w.unsaid {
		select {
		case w.saving <- struct{}{}:
		default:
		}
	}
}

// rememberPeers saves the peers when they change, off the step. It keeps trying: a
// replica that has forgotten them would not wait for them.
func (n *Node) rememberPeers() {
	failures := 0
	for running := true; running; running = n.sleep(time.Second << min(failures, 5)) {
		if failures == 0 {
			select {
			case <-n.peers.saving:
			case <-time.After(cmp.Or(n.config.syncSaveGap, lastSyncSaveGap)): // Nothing is written unless it is synced.
			case <-n.life.Done():
			}
		}
		err := n.savePeers(failures > 0)
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if failures == 1 {
			n.logger.Warn("cannot save the list of peers; will try again", "error", err)
		}
	}
	_ = n.savePeers(failures > 0) // nothing more can be done
}

func (n *Node) savePeers(again bool) error {
	n.peers.writing.Lock()
	defer n.peers.writing.Unlock()
	n.mu.Lock()
	w := &n.peers
	if n.mesh != nil {
		addrs, lost := n.mesh.Known(), n.mesh.Lost()
		w.unsaid = w.unsaid || !slices.Equal(addrs, w.addrs) || !reflect.DeepEqual(lost, w.lost)
		w.addrs, w.lost = addrs, lost
	}
	n.noteAdded()
	n.reviewFill(nil)
	n.reviewFilling()
	now := time.Now()
	n.noteAcks(now, n.engine.Peers())
	synced := n.synced()
	if synced {
		w.lastSyncMs = now.UnixMilli()
	}
	unsaid, saved := w.unsaid || w.newAcks || synced, w.toSave()
	w.unsaid, w.newAcks, w.savedAt = false, false, now
	n.mu.Unlock()
	if err := errors.Join(n.writeRestoreState(), n.noteKeyInUse()); err != nil {
		return err
	}
	if !unsaid && !again {
		return nil
	}
	text, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return disk.WriteFile(n.folder, peersFile, text)
}

// unheardLinks counts the mesh's links that the engine has not been told of yet.
func (n *Node) unheardLinks() (count int) {
	for _, l := range n.mesh.Links() {
		if n.links[engine.LinkID(l.ID())] == nil {
			count++
		}
	}
	return count
}
