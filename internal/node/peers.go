package node

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/transport"
)

const peersFile = "peers.json"

// lastSyncSaveGap is how far a kill can set back the time at which the replica was last synced.
const lastSyncSaveGap = time.Minute

// reviewGapPerLink keeps a hub's reviews of its peers to about a fiftieth of its time.
// A review takes far longer while the hub is behind thousands of peers, so the gap is also at least reviewRest times the last review.
const reviewGapPerLink, reviewRest = 150 * time.Microsecond, 20

// savedPeers is what a replica remembers of its peers from one run to the next.
type savedPeers struct {
	Keys    []op.Key             `json:"keys"`              // members it had links with, so it waits for them
	Keepers []op.Key             `json:"keepers,omitempty"` // those of them that have acknowledged something
	Addrs   []transport.Addr     `json:"addrs"`             // for discovery to start from
	Added   []transport.Addr     `json:"added,omitempty"`   // given to AddPeer, each with the member who answered there
	Lost    []transport.LostPeer `json:"lost,omitempty"`    // for discovery to look for
	Hubs    [][]byte             `json:"hubs,omitempty"`    // the hubs' signed addresses

	Acks       []ack `json:"acks,omitempty"`
	LastSyncMs int64 `json:"last_sync_ms,omitempty"`

	Dropped   []string          `json:"dropped,omitempty"`    // see peerWatch
	LastWrite *author.LastWrite `json:"last_write,omitempty"` // see peerWatch
}

// peerWatch is the node's view of its peers over time. The step's lock guards it.
type peerWatch struct {
	changed  bool // a link has come or gone
	reviewed time.Time
	took     time.Duration // by the last review

	seen     map[op.Key]time.Time // when each member last had a link
	keepers  map[op.Key]bool      // those of them that have acknowledged something, and so may have what a copy lacks
	addrs    []transport.Addr
	lost     []transport.LostPeer
	hubs     [][]byte
	added    []transport.Addr // given to AddPeer; the key is zero until a member has answered
	answered []op.Key         // see addresses.go
	unsaid   bool             // seen has changed since it was saved
	saving   chan struct{}    // wakes rememberPeers

	join join
	// dropped is the groups that it has dropped, and has not fetched again. Its peers are told of them.
	dropped []string
	// toldOfDrop is the members who have heard of the latest drop that this run has begun.
	toldOfDrop []op.Key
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

// recallPeers takes in the peers of the last run. It returns those to wait for, and whether the replica knows of any peer.
func (n *Node) recallPeers() (last savedPeers, knowsPeers bool) {
	var saved savedPeers
	err := disk.ReadJSON(n.folder, peersFile, &saved)
	saved.Keys = slices.DeleteFunc(saved.Keys, n.isRevoked) // or every start would wait for a thief who has left
	now, knowsPeers := time.Now(), len(saved.Keys)+len(n.config.Peers)+len(n.config.inviter) > 0
	if len(saved.Addrs) == 0 {
		saved.Addrs = n.config.inviter
	}
	n.peers = peerWatch{seen: map[op.Key]time.Time{}, addrs: saved.Addrs, lost: saved.Lost, hubs: saved.Hubs, saving: make(chan struct{}, 1)}
	n.peers.acks, n.peers.lastSyncMs = newAckBook(n.history, n.key, saved.Acks), saved.LastSyncMs
	n.peers.probeBase, n.peers.unanswered = uint64(now.UnixMicro()), unansweredProbes{}
	for _, k := range saved.Keys {
		n.peers.seen[k] = now
	}
	n.peers.keepers = map[op.Key]bool{}
	for _, k := range saved.Keepers {
		n.peers.keepers[k] = true
	}
	n.recallAdded(n.peers.recallAnswered(saved.Added, n.isRevoked))
	if l := n.replica.Ledger; !l.Membership(n.key).Member && !l.Roster().IsFormerMember(n.key) {
		n.recallAdded(n.config.inviter) // the join was cut before the grant had arrived
	}
	isUnread := err != nil && !errors.Is(err, fs.ErrNotExist)
	if isUnread {
		n.logger.Warn("cannot read the peers of the last run; waiting for any", "error", err)
		saved.Keys, knowsPeers = []op.Key{{}}, true
	}
	n.peers.writing, n.peers.dropped, n.peers.lastWrite = new(sync.Mutex), saved.Dropped, saved.LastWrite
	if err != nil {
		n.peers.dropped = n.floor.droppedGroups()
	}
	n.engine.SetDropped(now, n.floor.drops(n.peers.dropped))
	n.replica.Author.RecallLastWrite(saved.LastWrite)
	return saved, knowsPeers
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
	w.noteAnswered()
}

// noteDiscovered takes in the addresses that a mesh has for the next run.
func (w *peerWatch) noteDiscovered(m *transport.Mesh) {
	addrs, lost, hubs := m.Known(), m.Lost(), m.Hubs()
	w.unsaid = w.unsaid || !slices.Equal(addrs, w.addrs) || !reflect.DeepEqual(lost, w.lost) || !reflect.DeepEqual(hubs, w.hubs)
	w.addrs, w.lost, w.hubs = addrs, lost, hubs
}

func (w *peerWatch) toSave() savedPeers {
	saved := savedPeers{
		Keys: slices.SortedFunc(maps.Keys(w.seen), op.Key.Compare), Addrs: w.addrs, Added: w.addedToSave(), Lost: w.lost, Hubs: w.hubs,
		Acks: w.acks.all(), LastSyncMs: w.lastSyncMs, Dropped: slices.Clone(w.dropped),
		LastWrite: w.lastWrite,
	}
	saved.Keepers = slices.DeleteFunc(slices.Clone(saved.Keys), func(k op.Key) bool { return !w.keepers[k] })
	return saved
}

// reviewPeers ends a step. It returns when the next must be at the latest.
func (n *Node) reviewPeers(now time.Time) (again time.Time) {
	w, was := &n.peers, n.readiness.get()
	w.changed = n.engine.TakeNews() || w.changed || n.catchUp.hasNews()
	if due := w.reviewed.Add(time.Second); n.syncing().isLevel() && !w.changed && !w.join.isFetching && now.Before(due) {
		return due
	}
	// A review looks at every link, and among thousands some link always has news.
	gap := max(time.Duration(len(n.links))*reviewGapPerLink, min(reviewRest*w.took, 2*time.Second))
	if due := w.reviewed.Add(gap); len(n.links) > limit.StepLinks && was.waited && now.Before(due) {
		return due
	}
	if n.syncing().everywhere() {
		w.lastSyncMs = now.UnixMilli()
	}
	began := time.Now()
	peers := n.linkedPeers()
	w.changed, w.reviewed = false, now
	n.noteAcks(now, peers)
	n.notePeers(now, peers)
	n.reviewLingering()
	w.unanswered.noteAnswers(peers, w.probeBase)

	next, again := n.catchUp.review(now, peers, was)
	n.sought.Store(new(n.catchUp.roll.sought()))
	// Both go by one position, or the replica could be ready a step before its groups are synced.
	shown := n.shown.Position()
	again = earlier(again, n.groups.lacks.review(now, n, n.catchUp.lacks(), shown))
	n.vouchers.Store(vouchersAmong(peers, n.links))
	groupsShown := n.reviewGroups(peers, shown)
	n.reviewDropped(now)
	if f := n.following.Load(); f.HasPlacesForHubs() {
		n.groups.silence.review(now, f.Groups, n.floor.Holds)
	}
	again = earlier(again, n.reviewJoin(now, peers, shown))
	if !n.changeReadiness(now, was, next, shown) || !groupsShown {
		again = now
	}
	w.changed, w.took = w.changed || !again.IsZero(), time.Since(began)
	return earlier(again, n.catchUp.arrears.due())
}

// linkedPeers is the engine's account of the links, with what the node knows better.
func (n *Node) linkedPeers() []engine.PeerStatus {
	peers := n.engine.Peers()
	n.members.noteOutsiders(peers)
	return n.completed(peers)
}

// completed adds to the engine's account of some links what the node knows better.
func (n *Node) completed(peers []engine.PeerStatus) []engine.PeerStatus {
	for i := range peers {
		p := &peers[i]
		_, member := n.members.group(p.Key) // The engine may learn of a grant a step later.
		p.Member = p.Member || member
		p.ProvedOwn = p.ProvedOwn && n.floor.wantsOwn(p.Proof)
	}
	return peers
}

// wantsOwn reports whether a write that the device has signed belongs in this log. A liar may show one of another database, or of a group
// that the device leaves out. A device that is not narrowed wants any group, since an old folder may not know of the grant that it wrote under.
func (k *floorKeeper) wantsOwn(h op.SignedHeader) bool {
	n := k.node
	isKept := h.Partition == schema.Root || len(n.replica.Ledger.Narrowed()) == 0 || n.history.Keeps(h.Partition)
	return isKept && h.DB == n.replica.Ledger.DB()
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

// isCaughtUp reports whether the replica has had all that a member had, who had itself caught up.
func isCaughtUp(p engine.PeerStatus) bool {
	return p.Member && p.CaughtUp && !p.IsBusy && !p.Waits && p.Refusal == ""
}

// changeReadiness reports false if part of the change must wait. The replica may say that
// it has what a peer had only once the tables show all that was admitted by then.
func (n *Node) changeReadiness(now time.Time, was, next readyState, shown history.Pos) bool {
	w := &n.peers
	improves := next.waited && !was.waited || next.inTouch && !was.inTouch
	done := !improves || w.showing.reached(n, next, shown)
	if done {
		w.showing = milestone{}
	} else {
		// A replica that has given up on its peers need not show what they have brought. With a disk that fails, it cannot.
		next.waited = next.waited && (was.waited || n.catchUp.hasGivenUp() || n.saves.IsFailing)
		next.inTouch = next.inTouch && was.inTouch
	}
	next.caughtUp = was.caughtUp || next.inTouch
	if next != was {
		w.unsaid = w.unsaid || next.inTouch != was.inTouch
		n.readiness.set(next)
	}
	if next.waited && !was.waited {
		n.logger.Info("ready", "position", n.history.Logged(), "synced", n.syncing().everywhere())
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
	state = readyState{waited: state.waited, inTouch: state.inTouch}
	if m.admitted == 0 || m.state != state {
		*m = milestone{state: state, admitted: n.history.Len()}
		n.history.Hurry(m.admitted)
	}
	return m.isShown(n.history, shown)
}

// isShown reports whether the log up to shown has all that was admitted.
func (m *milestone) isShown(h *history.History, shown history.Pos) bool {
	if h.Saved() < m.admitted {
		return false
	}
	m.logged = cmp.Or(m.logged, h.Logged())
	return shown >= m.logged
}

// noteAcks copies the acknowledgements from the links, and has those of own writes saved now and then.
func (n *Node) noteAcks(now time.Time, peers []engine.PeerStatus) {
	w := &n.peers
	for _, r := range n.engine.TakeRetractions() {
		w.unsaid = w.acks.takeBack(r) || w.unsaid
		if r.IsFarewell() {
			hearFarewell(n, r.Peer)
		}
	}
	for _, p := range peers {
		w.newAcks = w.acks.note(p) || w.newAcks
		if p.Member && (p.Acked > 0 || len(p.Statement.Parts) > 0) {
			n.registrar.Meet(p.Key, p.Credentials)
		}
		if _, isSeen := w.seen[p.Key]; isSeen && p.Acked > 0 && !w.keepers[p.Key] {
			w.keepers[p.Key], w.unsaid = true, true
		}
	}
	if w.newAcks && now.Sub(w.savedAt) > limit.AckSaveGap {
		w.unsaid = true
	}
}

func (n *Node) notePeers(now time.Time, peers []engine.PeerStatus) {
	w := &n.peers
	linked := false
	for _, p := range peers {
		n.links[p.Link].SetUseless(p.Useless)
		if p.HasBroughtGroup {
			n.links[p.Link].SetBroughtGroup()
		}
		if p.CaughtUp && p.Acked > 0 {
			n.links[p.Link].SetLevel()
		}
		if !p.Member {
			w.changed = true // it may yet show that it is one
		} else if _, known := w.seen[p.Key]; known || len(w.seen) < limit.AwaitedPeers {
			w.seen[p.Key], w.unsaid, linked = now, w.unsaid || !known, true
		}
	}
	// A replica that is cut off forgets nobody.
	for k, last := range w.seen {
		if linked && now.Sub(last) > limit.PeerMemory && !n.catchUp.roll.awaits(k) {
			n.catchUp.roll.excuse(k)
			delete(w.seen, k)
			delete(w.keepers, k)
			w.unsaid = true
		}
	}
	n.noteAdded()
	if w.unsaid {
		nudge(w.saving)
	}
}

// rememberPeers saves the peers when they change, off the step. It keeps trying: a
// replica that has forgotten them would not wait for them.
func (n *Node) rememberPeers() {
	failures := 0
	for running := true; running; running = sleep(n.life, time.Second<<min(failures, 5)) {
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
		w.noteDiscovered(n.mesh)
	}
	n.noteAdded()
	now := time.Now()
	n.noteAcks(now, n.engine.Peers())
	synced := n.syncing().everywhere()
	if synced {
		w.lastSyncMs = now.UnixMilli()
	}
	unsaid, saved := w.unsaid || w.newAcks || synced, w.toSave()
	w.unsaid, w.newAcks, w.savedAt = false, false, now
	n.mu.Unlock()
	if err := n.floor.save(); err != nil {
		return err
	}
	if !unsaid && !again {
		return nil
	}
	return disk.WriteJSON(n.folder, peersFile, saved)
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
