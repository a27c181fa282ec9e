package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A catchUp joins the floor to the links and the clock. The step's lock guards it.
//
// The floor alone says what the replica lacks. The roll call and the deliveries only put off the two steps by which the floor
// gives way: to settle with a follower whose word excuses something, and to open.
type catchUp struct {
	node       *Node
	floor      *floorKeeper
	roll       *rollCall
	deliveries deliveries
	arrears    arrears
	unsaved    unsavedBacklogs
	seeker     *seeker

	// isAlone is set if the replica knew of no peer, and had no reason to think that it has any.
	isAlone bool
	// isRestored is unset while an old folder is only an empty one, whose key may never have been used.
	isRestored bool
	// wasOld is set once the folder has waited as an old one in this run.
	wasOld bool
	// acceptance is how far the owner's word for an old disk has been acted on.
	acceptance acceptance
	// words is those of the start's options that count, and staleWords those that an earlier event has spent.
	words, staleWords coverage.Words
	// asked has the peers from which this run has had all that they have, since the floor last closed.
	asked map[op.Key]bool
	// carriersBy is until when the first opening waits for members of the followed groups. It is zero until the floor may open.
	carriersBy time.Time

	// imports counts the files that are being read.
	imports int

	// These are as of the last review.
	// listening has the partitions in which a statement could make the replica wait, ascending.
	listening []string
	wasOpen   bool
	fence     replica.Fence
	revision  uint64
	couldSave bool
}

// newCatchUp sets up the wait for peers, before the first step. The repair is nil if the log needs none.
func newCatchUp(n *Node, r *repair) *catchUp {
	now, k, config := time.Now(), n.floor, &n.config
	last, knowsPeers := n.recallPeers()
	c := &catchUp{node: n, floor: k, arrears: arrears{lists: n.engine}, seeker: newSeeker(n, r), isRestored: !k.wasEmpty || config.Copied}
	n.catchUp = c
	// An intact folder has lost nothing so far, and gives nothing more to a peer that its log does not show as a member.
	isOut := func(peer op.Key) bool { return k.IsOpen() && !config.Copied && !k.IsMember(peer) }
	k.InheritKeepers(slices.DeleteFunc(slices.Clone(last.Keepers), isOut))
	if config.Copied {
		k.MarkCopied()
	}
	c.takeWords()
	c.wasOld = !k.IsOpen() && k.IsOld()
	config.pulse.begin(k, n.replica.Log)
	isServed := k.IsOpen() || k.MayOpen()
	c.isAlone = !knowsPeers && (isServed || k.wasEmpty && config.Offline && !k.IsOld())
	patience := limit.StartPatience
	if config.Offline {
		patience = 0
	}
	c.roll = newRollCall(now.Add(patience), last.Keys, last.Keepers)
	c.roll.isAlone = c.isAlone
	if c.acceptance == toBeAccepted && !k.wasEmpty {
		c.deliveries.beginOvertime(now)
	}
	c.tellPeers(false)
	if err := k.save(); err != nil {
		n.logger.Warn("cannot save whether the folder is complete; will try again", "error", err)
		n.isCopyUnsaved.Store(n.isCopyUnsaved.Load() || config.Copied)
	}
	return c
}

// hasNews reports whether something that no link tells of has changed since the last review.
func (c *catchUp) hasNews() bool {
	return c.revision != c.floor.Revision() || c.couldSave != c.canSave()
}

// canSave is false while the replica holds or is offered operations that its disk will not take.
func (c *catchUp) canSave() bool {
	n := c.node
	isBehind := n.history.Len() > n.history.Saved() || n.engine.Orphans() > 0
	return !(n.saves.IsFailing && isBehind) && !c.seeker.awaitsRoom()
}

// hasGivenUp reports whether a replica whose floor had no objection has stopped waiting for its peers only because the time was up.
func (c *catchUp) hasGivenUp() bool {
	return c.roll.phase == givenUp && c.carriersBy.IsZero() && c.acceptance == notAccepted && c.floor.IsOpen()
}

// beforeCommit makes durable what the peers have stated ahead of the operations that are staged. It lets go of the step's lock meanwhile.
func (c *catchUp) beforeCommit() (err error) {
	if c.hear(nil); !c.floor.isSaved() {
		c.node.saver.Aside(func() { err = c.floor.save() })
	}
	return err
}

// hear tells the floor what the peers have stated, and what some of them have proved.
func (c *catchUp) hear(peers []engine.PeerStatus) {
	n := c.node
	for _, heard := range n.engine.TakeHeard() {
		if c.floor.IsOpen() {
			heard.Parts = slices.DeleteFunc(heard.Parts, func(p coverage.Part) bool { return !c.floor.following.Has(p.Partition) })
		}
		c.floor.Hear(heard.Source, heard.Parts)
	}
	n.notary.checkEarly()
	if n.registrar.recall() {
		c.noteRestored()
	}
	// Later on, what comes of the device's own key is the work of a copy that is in use beside this one.
	for _, partition := range n.engine.TakeRegained() {
		if !n.readiness.get().waited {
			c.noteOwnWrite(partition)
		}
	}
	for _, p := range peers {
		if p.ProvedOwn && p.Member && c.acceptance != accepted && !n.isRevoked(n.key) {
			c.floor.Prove(p.Key, p.Proof.Partition, p.Proof.ID())
		}
		c.hearOfDroppedWrites(p)
	}
}

// hearBacklogs has the floor remember what members have told of and have not brought, since their links may break first.
// A member's word counts only in the partitions that the member may read.
func (c *catchUp) hearBacklogs(backlogs []engine.Heard) {
	for _, backlog := range backlogs {
		membership := c.node.replica.Ledger.Membership(backlog.Source)
		var parts []coverage.Part
		for _, part := range backlog.Parts {
			if part.Partition == schema.Root || membership.Has(part.Partition) {
				parts = append(parts, part)
			}
		}
		if len(parts) > 0 {
			c.floor.HearBacklog(backlog.Source, parts, func(id op.ID) bool { return c.arrears.lists.Find(id) != 0 })
		}
	}
}

// close has the floor remember what is still on its way, and saves the floor.
func (c *catchUp) close() error {
	n := c.node
	n.mu.Lock()
	c.hearBacklogs(c.arrears.all(n.engine.Peers()))
	n.mu.Unlock()
	return c.floor.close()
}

// noteOwnWrite takes in that a link or a file has brought an operation of the device's own that the log lacked.
func (c *catchUp) noteOwnWrite(partition string) {
	if !c.seeker.isRepairing() { // A log that was cut has its own account of what it lacks.
		c.floor.NoteOwnWrite(partition)
	}
	c.noteRestored()
}

// noteRestored takes in that an empty folder, if it is old, is being restored, and is not merely new.
func (c *catchUp) noteRestored() { c.isRestored = true }

// voidTicketsIfOld has a folder that proves old in this run honour none of the tickets that it began with. Their uses may be with no linked peer.
// Its positions may have been used before, too.
func (c *catchUp) voidTicketsIfOld() {
	n := c.node
	if c.wasOld || c.floor.IsOpen() || !c.floor.IsOld() {
		return
	}
	c.wasOld = true
	n.replica.Log.Journal().NoteRestored()
	n.Inviter.NoteRollback()
	n.busy.Go(func() {
		for n.Inviter.NoteRestore() != nil && sleep(n.life, time.Second) {
		}
	})
}

// waitsAsCopy reports whether absent peers may have what the replica once had, and it does not answer until it is sure of that.
// An empty folder whose key may be new waits so only for the addresses that it was given.
func (c *catchUp) waitsAsCopy(missesAddress bool) bool {
	k := c.floor
	isOld := k.IsOld() && (c.isRestored || missesAddress)
	return !k.IsOpen() && c.acceptance == notAccepted && (isOld || k.IsCut())
}

// callRoll tells the roll call whom the replica needs. It returns the number of other addresses that are not reached yet.
func (c *catchUp) callRoll(peers []engine.PeerStatus) (unreached int) {
	n, roll := c.node, c.roll
	var given []op.Key
	unreachedGiven := 0
	if c.floor.IsOpen() {
		c.asked = nil
	} else if n.mesh != nil {
		given, unreachedGiven = n.mesh.GivenKeys()
		c.floor.SetOnlyCalled(c.isRestored && len(given)+len(n.config.inviter) == 0)
		given = slices.DeleteFunc(given, func(k op.Key) bool { return c.asked[k] || n.isRevoked(k) })
	}
	if roll.setOld(c.waitsAsCopy(unreachedGiven > 0 && len(given) > 0)); roll.isOver() {
		return 0
	}
	roll.keepers, roll.needed = slices.DeleteFunc(roll.keepers, n.isRevoked), append(c.floor.Unasked(), given...)
	roll.hasHeardAll = (roll.isOld || len(roll.needed) > 0) && c.hasHeardEveryReader(schema.Root, peers)
	if !c.floor.IsOld() && c.floor.MayOpen() { // A hub whose log was cut knows what it lacks, and in which groups.
		roll.needed = nil
	} else if roll.isOld {
		return max(n.unreached()-unreachedGiven, 0)
	}
	return n.unreached()
}

// hasHeardEveryReader reports whether every other member who may read a partition has been asked, or has brought all that it has.
func (c *catchUp) hasHeardEveryReader(partition string, peers []engine.PeerStatus) bool {
	for member := range c.floor.Readers(partition) {
		isHere := func(p engine.PeerStatus) bool { return p.Key == member && hasBroughtAll(p, c.floor.following.Groups) }
		if !c.floor.HasAsked(member) && !slices.ContainsFunc(peers, isHere) {
			return false
		}
	}
	return true
}

// noteAsked takes in the peers from which the log has saved all that they have. A peer that waits may have lost
// something that it will get back, so it counts only once nobody within reach misses a peer.
// A peer that will not let this device read, though a working member does, has none of its writes. But one that is to hear of the
// device's grant may have lost the writes together with that, and lets the device read once it has the grant again.
func (c *catchUp) noteAsked(peers []engine.PeerStatus) {
	k, isVouchedFor := c.floor, slices.ContainsFunc(peers, isCaughtUp)
	for _, p := range peers {
		isSaved := p.StatedUpTo != 0 && p.StatedUpTo <= c.node.history.Saved()
		hasGivenAll := isSaved && hasBroughtAll(p, k.following.Groups) && (!p.Waits || c.roll.absence == 0 || c.roll.hasHeardAll)
		hasGivenAll = hasGivenAll && c.unexplainedDrop(p) == "" && !p.OffersMore && !c.expectsBack(p, peers)
		hasNothing := p.Refusal != "" && !p.Started && isVouchedFor && !c.willHearOfGrant(p)
		if !hasGivenAll && !hasNothing {
			continue
		}
		k.NoteAsked(p.Key)
		if c.asked == nil {
			c.asked = map[op.Key]bool{}
		}
		if slices.Contains(c.roll.needed, p.Key) {
			c.asked[p.Key] = true
		}
	}
}

// willHearOfGrant reports whether a peer is a member whose log is to have this device's grant. A grant that was made in a group reaches only that group's readers.
func (c *catchUp) willHearOfGrant(p engine.PeerStatus) bool {
	following := c.floor.following
	mayRead := func(group string) bool { return c.floor.MayRead(p.Key, group) }
	return p.Member && (following.AreGrantsInRoot || following.IsHub || slices.ContainsFunc(following.Groups, mayRead))
}

// expectsBack reports whether a peer that answers has lost operations of a followed group, which an old folder lacks too and an absent member may have.
// A hub does not wait for such a loss, so its roll call says nothing of that.
func (c *catchUp) expectsBack(p engine.PeerStatus, peers []engine.PeerStatus) bool {
	k := c.floor
	if p.Waits || k.IsOpen() || !k.IsOld() {
		return false
	}
	isLacked := func(id op.ID) bool { return !k.Has(id) && !k.IsGivenUp(id) }
	return slices.ContainsFunc(p.Statement.Parts, func(part coverage.Part) bool {
		hasLoss := !part.IsWhole && k.following.Has(part.Partition) && slices.ContainsFunc(part.Lacks, isLacked)
		return hasLoss && !c.hasHeardEveryReader(part.Partition, peers)
	})
}

// review lets the floor give way as far as the peers allow. It returns how ready the replica then is, and when to review again at the latest, or zero.
func (c *catchUp) review(now time.Time, peers []engine.PeerStatus, was readyState) (next readyState, again time.Time) {
	n, k, roll := c.node, c.floor, c.roll
	c.hear(peers)
	c.hearBacklogs(c.arrears.review(now, peers))
	c.unsaved.review(c.arrears.delivering, n.history.Len(), n.history.Saved())
	c.voidTicketsIfOld()
	k.SetBehind(c.membersAhead())
	unreached := c.callRoll(peers)
	due := roll.review(now, peers, unreached, k.following.Groups)
	c.noteAsked(peers)
	c.deliveries.review(now, peers, k.following.Groups)
	deliveringUntil := c.deliveries.until(now)
	isQuiet, isSure := !roll.isStarting() && deliveringUntil.IsZero(), !roll.holdsBack()
	c.seeker.review(peers, c.arrears.delivering, isQuiet, isSure)
	mayGiveWay := isQuiet && isSure && (c.seeker.hasTriedSalvage() || c.seeker.awaitsRoom())

	isPending := c.settle(peers, mayGiveWay)
	if c.imports == 0 && n.engine.ReviewLeads() {
		isPending = true
	}
	again = c.open(now, peers, mayGiveWay)
	if c.revision != k.Revision() {
		k.refresh()
		k.noteLackedGroups()
	}
	k.saveSoon()

	// Until it has first been synced, a replica that is being brought a backlog is not, and vouches for nobody.
	if !was.caughtUp {
		// What others have written in the root is no sign that the replica has its own groups.
		following := n.following.Load()
		isCurrent := !n.saves.Heard.IsZero() && (following.All || len(following.unsynced) == 0)
		deliveringUntil = earlier(deliveringUntil, n.lag.until(now, peers, c.deliveries.count(now), isCurrent))
	}
	isLagging := !was.caughtUp && !deliveringUntil.IsZero()
	next = c.readiness(peers, isLagging, unreached)
	next.answersInPart = c.moveFence(next)
	if c.tellPeers(isLagging) || isPending {
		again = now
	}
	c.revision, c.couldSave = k.Revision(), c.canSave()
	return next, earlier(earlier(again, deliveringUntil), due)
}

// membersAhead is the sources of doubts that the replica is really behind, ascending: those that are delivering, and the hubs.
func (c *catchUp) membersAhead() (members []op.Key) {
	for _, doubt := range c.floor.Doubts() {
		if doubt.Cause == coverage.Doubted && (c.unsaved.has(doubt.Source) || c.isHub(doubt.Source)) {
			members = append(members, doubt.Source)
		}
	}
	slices.SortFunc(members, op.Key.Compare)
	return slices.Compact(members)
}

// isHub reports whether a member may read every group of a database that has groups.
func (c *catchUp) isHub(member op.Key) bool {
	return c.node.following.Load().Partitioned && c.node.replica.Ledger.Membership(member).All
}

// settle takes each member at its word of the partitions in which the log has saved all that it had. A word that would excuse
// something, or end a first download that others may have more of, counts only if mayExcuse is set. It reports whether a save is awaited.
func (c *catchUp) settle(peers []engine.PeerStatus, mayExcuse bool) (isPending bool) {
	n, k := c.node, c.floor
	// A member can make a doubt at will, so no doubt hurries a save.
	isAwaited := func(part coverage.Part) bool {
		return !k.IsOpen() || k.following.Has(part.Partition) && k.IsListening(part.Partition)
	}
	isLinked := func(member op.Key) bool {
		return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == member })
	}
	for _, p := range peers {
		if p.StatedUpTo == 0 || !p.Member || !isLevel(p) {
			continue
		}
		if p.StatedUpTo > n.history.Saved() {
			if !p.IsBusy && slices.ContainsFunc(p.Statement.Parts, isAwaited) {
				n.history.Hurry(p.StatedUpTo)
				isPending = isPending || !n.saves.IsFailing
			}
			continue
		}
		isOwing := c.arrears.links[p.Link].isOverdue || c.unsaved.has(p.Key)
		for _, part := range p.Statement.Parts {
			name := part.Partition
			if !p.CaughtUpIn.Has(name) || k.IsWhole(name) && !k.IsDoubted(name) {
				continue
			}
			if isOwing && k.IsWhole(name) { // The doubts may be of operations that the member has listed since its statement.
				continue
			}
			k.NoteLevel(p.Key, part)
			if part.IsWhole && !p.IsBusy && !isOwing {
				k.ForgetListed(p.Key, name)
				if p.CaughtUpIn.All {
					k.EndRelayed(part, isLinked)
				}
			}
			if !p.IsBusy && (mayExcuse || k.IsClear(name) && (k.IsOpen() || k.IsSuperior(p.Key, name))) {
				k.Settle(p.Key, part)
			}
		}
	}
	if mayExcuse {
		k.SettleDeserted()
	}
	return isPending
}

// open opens the floor if it may be opened, or if the owner has said so. It returns until when that waits for carriers, or zero.
func (c *catchUp) open(now time.Time, peers []engine.PeerStatus, mayGiveWay bool) (until time.Time) {
	n, k := c.node, c.floor
	if n.history.Logged() == 0 {
		return time.Time{}
	}
	if mayGiveWay && (c.acceptance == toBeAccepted || c.acceptance == accepted && !k.IsOpen()) {
		c.accept()
	}
	if k.IsOpen() || !k.MayOpen() || n.isRevoked(n.key) {
		return time.Time{}
	}
	// An empty replica learns its groups from the root, so the search for their members may begin only now.
	if c.carriersBy.IsZero() {
		c.carriersBy = now.Add(limit.CatchUpPatience)
		c.deliveries.beginOvertime(now)
	}
	lacksCarrier := n.mesh != nil && !c.isAlone && n.following.Load().lacksCarrier(peers)
	if now.Before(c.carriersBy) && (lacksCarrier || c.awaitsBacking(peers)) {
		return c.carriersBy
	}
	if mayGiveWay {
		k.Open()
	}
	return time.Time{}
}

// awaitsBacking reports whether a level member would fill the root, and has yet to back its statement. A busy member takes a few seconds
// for that (engine.Reckoning), and a device that stopped as soon as it answered would otherwise stay unfilled.
func (c *catchUp) awaitsBacking(peers []engine.PeerStatus) bool {
	return !c.floor.IsWhole(schema.Root) && slices.ContainsFunc(peers, func(p engine.PeerStatus) bool {
		return isCaughtUp(p) && p.StatedUpTo == 0 && p.Statement.Part(schema.Root).IsWhole
	})
}

// answers reports whether the floor, the start and a repair all let the replica answer.
func (c *catchUp) answers(peers []engine.PeerStatus) bool {
	n, k := c.node, c.floor
	switch {
	case n.history.Logged() == 0 || c.roll.isStarting() && !c.isToldRevoked(peers):
		return false
	case !c.seeker.hasTriedSalvage() && !c.seeker.awaitsRoom() || c.acceptance == toBeAccepted:
		return false
	case k.IsOpen():
		return true
	case n.isRevoked(n.key): // It will be brought no more. It opens nothing, so it waits again if it is reinstated.
		return n.readiness.get().waited || n.mesh == nil || c.isToldRevoked(peers)
	}
	return false
}

// isToldRevoked reports whether a folder that is not open has read a peer's list up to the device's revocation.
func (c *catchUp) isToldRevoked(peers []engine.PeerStatus) bool {
	hasEnded := func(p engine.PeerStatus) bool { return p.Started && p.CaughtUp && p.Refusal != "" }
	return !c.floor.IsOpen() && slices.ContainsFunc(peers, hasEnded) && c.node.isRevoked(c.node.key)
}

func (c *catchUp) readiness(peers []engine.PeerStatus, isLagging bool, unreached int) (s readyState) {
	n, k := c.node, c.floor
	s.waited = c.answers(peers)
	isMending := c.seeker.isRepairing() && !c.seeker.hasSought // What a list has brought may free what is stranded.
	s.inTouch = s.waited && !c.waits() && k.IsWhole(schema.Root) && !isLagging && !isMending && slices.ContainsFunc(upgraded(peers), isCaughtUp)
	s.damaged, s.lacksOwn, s.strandedOwn = c.damage()
	if s.waited {
		s.awaited = c.whyUnsynced(peers)
		if o := k.SureLack(); o.Cause != coverage.None {
			s.sureLack = describe(o)
		}
		s.doubt = c.stuckDoubt()
		return s
	}
	s.refusal, s.awaited = errBehind, c.whyWaiting(peers)+c.whyWordIsStale()
	switch {
	case !c.seeker.hasTriedSalvage() || !k.IsOpen() && k.IsCut():
		s.refusal = errRepairing
	case !k.IsOpen() && k.IsOld() && c.isRestored:
		s.refusal = errCopied
	case s.awaited != "" && !strings.Contains(s.awaited, "--accept-old-disk"): // Those two refusals name the way out themselves.
		s.awaited += "; if what it waits for is gone for good, give --accept-old-disk once"
	}
	s.ownChain = n.history.Logged() > 0 && s.refusal == errBehind && c.roll.knowsOwnChain(peers, unreached)
	return s
}

// stuckDoubt is the first doubt that is not of a backlog which is arriving or waits for its save, or zero.
func (c *catchUp) stuckDoubt() coverage.Obstacle {
	doubts := c.floor.Doubts()
	if len(doubts) == 0 {
		return coverage.Obstacle{}
	}
	arriving := c.unsaved.members()
	for _, doubt := range doubts {
		if !doubt.IsArriving(arriving) {
			return doubt
		}
	}
	return coverage.Obstacle{}
}

// upgraded leaves out the peers that a raise has cut off. Those hear of no more writes, so to be level with one is not to be synced.
func upgraded(peers []engine.PeerStatus) []engine.PeerStatus {
	needsUpgrade := func(p engine.PeerStatus) bool { return p.NeedsUpgrade }
	if !slices.ContainsFunc(peers, needsUpgrade) {
		return peers
	}
	return slices.DeleteFunc(slices.Clone(peers), needsUpgrade)
}

// damage says what a cut of the log has left missing: see readyState.
func (c *catchUp) damage() (damaged, lacksOwn bool, strandedOwn int) {
	k := c.floor
	strandedOwn, isSpoilt := c.seeker.strandedOwn()
	damaged = k.IsCut() || !c.seeker.hasTriedSalvage() || c.seeker.isRepairing() && k.HasAcceptedLoss()
	isInSalvage := (strandedOwn > 0 || isSpoilt) && !k.HasGivenUp()
	return damaged, isInSalvage || c.seeker.isRepairing() && k.HasLostOwn(), strandedOwn
}

// waits reports whether the replica is not synced whoever it is level with, and so vouches for nobody.
func (c *catchUp) waits() bool {
	return !c.floor.IsOpen() || c.floor.ToSyncing(schema.Root).Cause != coverage.None || !c.canSave()
}

// tellPeers gives the engine what the replica says of itself, and reports whether any of that has changed.
func (c *catchUp) tellPeers(isLagging bool) (changed bool) {
	e, k := c.node.engine, c.floor
	isBusy, absence := c.roll.isStarting(), c.roll.absence
	if !isBusy && isLagging || !c.canSave() {
		isBusy, absence = true, wire.MaxAbsence
	}
	waitsIn := slices.DeleteFunc(slices.Clone(k.following.Groups), func(group string) bool { return k.ToSyncing(group).Cause == coverage.None })
	changes := []bool{
		e.SetRollCall(isBusy, absence), e.SetWaiting(c.waits(), waitsIn), c.listen(),
		e.Restate(2*k.Revision() + uint64(oneIf(c.canSave()))), e.SetReckoning(c.arrears.reckoning),
	}
	return slices.Contains(changes, true)
}

// listen asks every peer for a new statement when an open floor closes, or begins to listen in a partition, since the floor has made no
// entries of the earlier statements there. A closed floor has heard every part, and needs those statements to settle before it opens.
// It reports whether it has asked.
func (c *catchUp) listen() (hasAsked bool) {
	k, was := c.floor, c.listening
	c.listening = slices.DeleteFunc(k.following.Partitions(), func(partition string) bool { return !k.IsListening(partition) })
	isNew := func(partition string) bool {
		_, found := slices.BinarySearch(was, partition)
		return !found
	}
	hasAsked = c.wasOpen && (!k.IsOpen() || slices.ContainsFunc(c.listening, isNew))
	if c.wasOpen = k.IsOpen(); hasAsked {
		c.node.engine.AskForStatements()
	}
	return hasAsked
}

// whyUnsynced says what a replica that answers is known to lack, or is empty. A hub only names the groups whose members are away.
func (c *catchUp) whyUnsynced(peers []engine.PeerStatus) string {
	k := c.floor
	if !k.IsOpen() && c.node.isRevoked(c.node.key) {
		return "its key has been revoked, so no peer will bring it up to date unless that is withdrawn"
	}
	for _, partition := range k.following.Partitions() {
		o := k.ToSyncing(partition)
		if o.Cause != coverage.None && (partition == schema.Root || !k.following.IsHub) {
			return describe(o)
		}
		if !k.IsSynced(partition) && hasOnlyPartialFollowers(peers, partition) {
			return c.whyStalled(partition)
		}
	}
	switch stuck, doubts := c.stuckDoubt(), k.Doubts(); {
	case stuck.Cause != coverage.None:
		return describe(stuck)
	case len(doubts) > 0:
		return doubts[0].Source.Short() + " is still delivering a backlog"
	case len(c.node.engine.Leads()) > 0:
		return describeLead(c.node.engine.Leads()[0])
	}
	return ""
}

// whyStalled is for a partition that no follower can fill. On a hub the owner's word covers that only if nothing else is missing: see coverage.Floor.GiveUp.
func (c *catchUp) whyStalled(partition string) string {
	why := fmt.Sprintf("it has met no member who is known to have all of %s; if none is left, give --give-up-lost-work", ledger.DescribePartition(partition))
	if other := cmp.Or(c.floor.SureLack(), c.stuckDoubt()); other.Cause != coverage.None && c.floor.following.IsHub {
		return why + " twice, since the first covers only that " + describe(other)
	}
	return why + " once"
}

// hasOnlyPartialFollowers reports whether some peers follow a partition, and none of those is whole there.
func hasOnlyPartialFollowers(peers []engine.PeerStatus, partition string) bool {
	follows := func(p engine.PeerStatus) bool { return p.Statement.Part(partition).Follows }
	isWhole := func(p engine.PeerStatus) bool { return p.Statement.Part(partition).IsWhole }
	return slices.ContainsFunc(peers, follows) && !slices.ContainsFunc(peers, isWhole)
}

// whyWaiting says what keeps the replica from answering, for an owner who has to decide whether to go on without it.
func (c *catchUp) whyWaiting(peers []engine.PeerStatus) string {
	if c.floor.IsOpen() {
		return ""
	}
	o, awaitsPeers := c.floor.ToOpening(), c.roll.isOld && c.roll.absence > 0
	unasked, absent := c.floor.Unasked(), c.roll.absent(peers)
	named := slices.DeleteFunc(slices.Clone(absent), func(k op.Key) bool { return k == op.Key{} })
	switch ofDrop := c.whyDropHolds(o, peers); {
	case ofDrop != "" && (o.Cause == coverage.Proved || !awaitsPeers || len(named) == 0):
		return ofDrop
	case o.Cause == coverage.Proved:
		return describe(o) + "; to go on without it, and so fork the key, start with --accept-old-disk"
	case awaitsPeers && len(named) > 0 && len(peers) == 0:
		return "it has yet to catch up with " + someOf(named) + ", and has no link; --peer names an address"
	case awaitsPeers && len(named) > 0:
		return "it has yet to catch up with " + someOf(named)
	case awaitsPeers && len(absent) > 0:
		return "it has yet to reach an address that it was given; if nobody is there any more, leave the address out, or give --accept-old-disk"
	case awaitsPeers && len(peers) > 0:
		return fmt.Sprintf("its peers (%s) have yet to catch up with peers of their own, which may have its later writes; "+
			"a peer that is no copy gives up on those after %s", someOf(unheard(peers)), limit.PeerMemory)
	case o.Cause == coverage.Old && len(unasked) > 0:
		return "it has yet to catch up with " + someOf(unasked)
	case o.Cause == coverage.Partial:
		return describe(o) + "; to go on with that, start with --accept-old-disk"
	case awaitsPeers:
		return "it knows of no peer; name one with --peer"
	case o.Cause != coverage.None:
		return describe(o)
	}
	return ""
}

// someOf names the first few of some keys.
func someOf(keys []op.Key) string {
	const most = 4
	slices.SortFunc(keys, op.Key.Compare)
	keys = slices.Compact(keys)
	var names []string
	for _, k := range keys[:min(len(keys), most)] {
		names = append(names, k.Short())
	}
	if len(keys) > most {
		names = append(names, fmt.Sprintf("and %d more", len(keys)-most))
	}
	return strings.Join(names, ", ")
}

// unheard lists the peers whose roll call is not known to be over.
func unheard(peers []engine.PeerStatus) (keys []op.Key) {
	for _, p := range peers {
		if p.Absence > 0 || !isLevel(p) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// checkBackup refuses to export everything from a folder that is known to lack something, since that file might replace the backup which has it.
func (c *catchUp) checkBackup() error {
	k := c.floor
	if damaged, lacksOwn, _ := c.damage(); damaged || lacksOwn {
		return errNoBackup
	}
	if k.IsOpen() || c.node.isRevoked(c.node.key) {
		return nil
	}
	var excused []coverage.Cause
	if c.node.config.AsTool {
		excused = append(excused, coverage.Old)
	}
	switch k.ToOpening(excused...).Cause {
	case coverage.None:
		return nil
	case coverage.Old, coverage.Proved:
		return errNoBackupOfCopy
	}
	return errNoBackupOfPart
}
