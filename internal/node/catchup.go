package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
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
	seeker     *seeker

	// knowsPeers is set if the replica remembered a peer, or was given one, at its start.
	knowsPeers bool
	// isAlone is set if it knew of no peer, and had no reason to think that it has any.
	isAlone bool
	// isRestored is unset while an old folder is only an empty one, whose key may never have been used.
	isRestored bool
	// acceptance is how far the owner's word for an old disk has been acted on.
	acceptance acceptance
	// carriersBy is until when the first opening waits for members of the followed groups. It is zero until the floor may open.
	carriersBy time.Time

	// These are as of the last review.
	revision   uint64
	couldSave  bool
	wasExcused bool // It answered though the floor was not open.
}

type acceptance uint8

const (
	notAccepted acceptance = iota
	toBeAccepted
	accepted
)

// newCatchUp sets up the wait for peers, before the first step. The repair is nil if the log needs none.
func newCatchUp(n *Node, r *repair) *catchUp {
	now, k, config := time.Now(), n.floor, &n.config
	last, knowsPeers := n.recallPeers()
	c := &catchUp{node: n, floor: k, seeker: newSeeker(n, r), knowsPeers: knowsPeers, isRestored: !k.wasEmpty || config.Copied}
	n.catchUp = c
	// A copied folder may be older than its first link, so any other member in its log counts as a peer.
	if config.Copied && (knowsPeers || n.history.Logged() == 0 || c.hasFellows()) {
		k.MarkCopied()
	}
	if config.GiveUpLostWork && !config.isRestart {
		k.GiveUp()
	}
	if config.AcceptOldDisk {
		c.acceptance = toBeAccepted
	}
	// Files that bring back an accepted folder's later writes are no reason to wait for peers of which it knows none.
	if config.TrustOldDisk || !knowsPeers && k.WasAccepted() {
		k.excused = append(k.excused, coverage.Old)
	}
	if !knowsPeers {
		k.excused = append(k.excused, coverage.Cut)
	}
	isServed := k.IsOpen() || k.ToOpening(k.excused...).Cause == coverage.None
	c.isAlone = !knowsPeers && (isServed || k.wasEmpty && config.Offline && !k.IsOld())
	patience := limit.StartPatience
	if config.Offline {
		patience = 0
	}
	c.roll = newRollCall(now.Add(patience), last.Keys, last.Keepers)
	c.roll.isAlone = c.isAlone
	if config.AcceptOldDisk && !k.wasEmpty {
		c.deliveries.beginOvertime(now)
	}
	c.tellPeers(false)
	if err := k.save(); err != nil {
		n.logger.Warn("cannot save whether the folder is complete; will try again", "error", err)
		n.isCopyUnsaved.Store(n.isCopyUnsaved.Load() || config.Copied)
	}
	return c
}

// hasFellows reports whether the log shows that the database has had a member other than this device.
func (c *catchUp) hasFellows() bool {
	l, own := c.node.replica.Ledger, c.node.key
	founders, _ := l.Founders()
	isOther := func(k op.Key) bool { return k != own }
	isToOther := func(g ledger.Grant) bool { return isOther(g.Key) }
	return slices.ContainsFunc(founders, isOther) || slices.ContainsFunc(l.Roster().GrantsBy(own), isToOther)
}

// hasNews reports whether something that no link tells of has changed since the last review.
func (c *catchUp) hasNews() bool {
	return c.revision != c.floor.Revision() || c.couldSave != c.canSave()
}

// canSave is false while the replica holds or is offered operations that its disk will not take.
func (c *catchUp) canSave() bool {
	n := c.node
	isBehind := n.history.Len() > n.history.Saved() || n.engine.Orphans() > 0
	return !(n.saves.failing && isBehind) && !c.seeker.awaitsRoom()
}

// hasGivenUp reports whether a replica whose floor had no objection has stopped waiting for its peers only because the time was up.
func (c *catchUp) hasGivenUp() bool {
	return c.roll.phase == givenUp && c.carriersBy.IsZero() && c.acceptance == notAccepted && c.floor.IsOpen()
}

// beforeCommit makes durable what the peers have stated ahead of the operations that are staged. It lets go of the step's lock meanwhile.
func (c *catchUp) beforeCommit() (err error) {
	if c.hear(nil); !c.floor.isSaved() {
		c.node.waitAside(func() { err = c.floor.save() })
	}
	return err
}

// hear tells the floor what the peers have stated, and what some of them have proved.
func (c *catchUp) hear(peers []engine.PeerStatus) {
	n := c.node
	for _, heard := range n.engine.TakeHeard() {
		c.floor.Hear(heard.Source, heard.Parts)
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
	}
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

// waitsAsCopy reports whether absent peers may have what the replica once had, and it does not answer until it is sure of that.
func (c *catchUp) waitsAsCopy() bool {
	k := c.floor
	isOld := k.IsOld() && c.isRestored && !slices.Contains(k.excused, coverage.Old)
	isCut := k.IsCut() && !slices.Contains(k.excused, coverage.Cut)
	return !k.IsOpen() && c.acceptance == notAccepted && (isOld || isCut)
}

// review lets the floor give way as far as the peers allow. It returns how ready the replica then is, and when to review again at the latest, or zero.
func (c *catchUp) review(now time.Time, peers []engine.PeerStatus, was readyState) (next readyState, again time.Time) {
	n, k, roll := c.node, c.floor, c.roll
	c.hear(peers)
	unreached := 0
	if roll.setOld(c.waitsAsCopy()); !roll.isOver() {
		unreached, roll.keepers = n.unreached(), slices.DeleteFunc(roll.keepers, n.isRevoked)
	}
	due := roll.review(now, peers, unreached, k.following.Groups)
	c.deliveries.review(now, peers, k.following.Groups)
	deliveringUntil := c.deliveries.until(now)
	isQuiet, isSure := !roll.isStarting() && deliveringUntil.IsZero(), !roll.holdsBack()
	c.seeker.review(peers, isQuiet, isSure)
	mayGiveWay := isQuiet && isSure && (c.seeker.hasTriedSalvage() || c.seeker.awaitsRoom())

	isPending := c.settle(peers, mayGiveWay && (k.IsOpen() || !k.IsCut() || c.seeker.hasSought))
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
		isCurrent := !n.saves.heard.IsZero() && (following.All || len(following.unsynced) == 0)
		deliveringUntil = earlier(deliveringUntil, n.saves.lag.until(now, peers, c.deliveries.count(now), isCurrent))
	}
	isLagging := !was.caughtUp && !deliveringUntil.IsZero()
	next = c.readiness(peers, isLagging, unreached)
	if c.tellPeers(isLagging) || isPending {
		again = now
	}
	c.revision, c.couldSave = k.Revision(), c.canSave()
	return next, earlier(earlier(again, deliveringUntil), due)
}

// settle takes each member at its word of the partitions in which the log has saved all that it had. A word that would excuse
// something, or end a first download that others may have more of, counts only if mayExcuse is set. It reports whether a save is awaited.
func (c *catchUp) settle(peers []engine.PeerStatus, mayExcuse bool) (isPending bool) {
	n, k := c.node, c.floor
	for _, p := range peers {
		if p.StatedUpTo == 0 || !p.Member || !isLevel(p) || p.IsBusy {
			continue
		}
		if p.StatedUpTo > n.history.Saved() {
			n.history.Hurry(p.StatedUpTo)
			isPending = isPending || !n.saves.failing
			continue
		}
		for _, part := range p.Statement.Parts {
			name := part.Partition
			if !p.CaughtUpIn.Has(name) || k.IsWhole(name) {
				continue
			}
			if mayExcuse || k.IsClear(name) && (k.IsOpen() || k.IsSuperior(p.Key, name)) {
				k.Settle(part)
			}
		}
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
		k.Accept()
		c.acceptance = accepted
	}
	if k.IsOpen() || !k.MayOpen() || n.isRevoked(n.key) || k.IsCut() && slices.Contains(k.excused, coverage.Cut) {
		return time.Time{}
	}
	// An empty replica learns its groups from the root, so the search for their members may begin only now.
	if c.carriersBy.IsZero() {
		c.carriersBy = now.Add(limit.CatchUpPatience)
		c.deliveries.beginOvertime(now)
	}
	if n.mesh != nil && !c.isAlone && now.Before(c.carriersBy) && n.following.Load().lacksCarrier(peers) {
		return c.carriersBy
	}
	if mayGiveWay {
		k.Open()
	}
	return time.Time{}
}

// answers reports whether the floor, the start and a repair all let the replica answer.
func (c *catchUp) answers(peers []engine.PeerStatus) bool {
	n, k, wasExcused := c.node, c.floor, c.wasExcused
	switch c.wasExcused = false; {
	case n.history.Logged() == 0 || c.roll.isStarting() && !c.isToldRevoked(peers):
		return false
	case !c.seeker.hasTriedSalvage() && !c.seeker.awaitsRoom() || c.acceptance == toBeAccepted:
		return false
	case k.IsOpen():
		return true
	case n.isRevoked(n.key): // It will be brought no more. It opens nothing, so it waits again if it is reinstated.
		return n.readiness.get().waited || n.mesh == nil || c.isToldRevoked(peers)
	}
	isExcusedWait := k.IsOld() && slices.Contains(k.excused, coverage.Old) || k.IsCut() && slices.Contains(k.excused, coverage.Cut)
	// The floor may open a while after the last missing operation has come. To lack less must not stop the answers.
	c.wasExcused = (isExcusedWait || wasExcused) && k.ToOpening(k.excused...).Cause == coverage.None && !c.waitsAsCopy()
	return c.wasExcused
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
	s.inTouch = s.waited && !c.waits() && k.IsSynced(schema.Root) && !isLagging && !isMending && slices.ContainsFunc(peers, isCaughtUp)
	s.damaged, s.lacksOwn, s.strandedOwn = c.damage()
	if s.waited {
		s.awaited = c.whyUnsynced()
		if o := k.SureLack(); o.Cause != coverage.None {
			s.sureLack = describe(o)
		}
		return s
	}
	s.refusal, s.awaited = errBehind, c.whyWaiting(peers, unreached)
	switch {
	case !c.seeker.hasTriedSalvage() || !k.IsOpen() && k.IsCut():
		s.refusal = errRepairing
	case !k.IsOpen() && k.IsOld() && c.isRestored && !slices.Contains(k.excused, coverage.Old):
		s.refusal = errCopied
	}
	s.ownChain = n.history.Logged() > 0 && s.refusal == errBehind && c.roll.knowsOwnChain(peers, unreached)
	return s
}

// damage says what a cut of the log has left missing: see readyState.
func (c *catchUp) damage() (damaged, lacksOwn bool, strandedOwn int) {
	k := c.floor
	strandedOwn, isSpoilt := c.seeker.strandedOwn()
	damaged = k.IsCut() || !c.seeker.hasTriedSalvage() || c.seeker.isRepairing() && k.HasAcceptedLoss()
	return damaged, strandedOwn > 0 || isSpoilt || c.seeker.isRepairing() && k.HasLostOwn(), strandedOwn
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
	listen := wire.Listen{IsOn: true, Scope: wire.Everything}
	if k.IsOpen() {
		// To be whole is all that a statement can lead to. Only the owner's word or an arrival ends a loss that is no longer waited for.
		listen.Scope = wire.Scope{Groups: slices.DeleteFunc(slices.Clone(k.following.Groups), func(group string) bool { return !k.IsListening(group) })}
		listen.Scope.Groups = listen.Scope.Groups[:min(len(listen.Scope.Groups), wire.MaxGroups)]
		listen.IsOn = k.IsListening(schema.Root) || !listen.Scope.IsRoot()
	}
	changes := []bool{
		e.SetRollCall(isBusy, absence), e.SetWaiting(c.waits(), waitsIn), e.SetListening(listen),
		e.Restate(2*k.Revision() + uint64(oneIf(c.canSave()))),
	}
	return slices.Contains(changes, true)
}

// whyUnsynced says what a replica that answers is known to lack, or is empty. A hub only names the groups whose members are away.
func (c *catchUp) whyUnsynced() string {
	k := c.floor
	if !k.IsOpen() && c.node.isRevoked(c.node.key) {
		return "its key has been revoked, so no peer will bring it up to date unless that is withdrawn"
	}
	for _, partition := range k.following.Partitions() {
		o := k.ToSyncing(partition)
		isExcused := o.Cause == coverage.Old && !c.knowsPeers && k.WasAccepted()
		if o.Cause != coverage.None && !isExcused && (partition == schema.Root || !k.following.IsHub) {
			return describe(o)
		}
	}
	return ""
}

// whyWaiting says what keeps the replica from answering, for an owner who has to decide whether to go on without it.
func (c *catchUp) whyWaiting(peers []engine.PeerStatus, unreached int) string {
	if c.floor.IsOpen() {
		return ""
	}
	o, awaitsPeers := c.floor.ToOpening(c.floor.excused...), c.roll.isOld && c.roll.absence > 0
	switch missing := c.roll.absent(peers); {
	case o.Cause == coverage.Proved:
		return describe(o) + "; to go on without it, and so fork the key, start with --accept-old-disk"
	case awaitsPeers && len(missing) > 0:
		return "it has yet to catch up with " + someOf(missing)
	case awaitsPeers && unreached > 0:
		return "it has yet to reach an address that it was given"
	case awaitsPeers && len(peers) > 0:
		return fmt.Sprintf("its peers (%s) have yet to catch up with peers of their own, which may have its later writes; "+
			"a peer that is no copy gives up on those after %s", someOf(unheard(peers)), limit.PeerMemory)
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
	var names []string
	for _, k := range keys[:min(len(keys), most)] {
		names = append(names, k.Short())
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
	switch k.ToOpening(k.excused...).Cause {
	case coverage.None:
		return nil
	case coverage.Old, coverage.Proved:
		return errNoBackupOfCopy
	}
	return errNoBackupOfPart
}
