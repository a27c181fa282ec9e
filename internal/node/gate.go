package node

import (
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A gate decides when a replica that has just started has waited long enough
// for its peers. It cannot tell an old or empty disk from a good one, so it
// waits for every peer that is delivering. It reads no clock.
//
// The gate stays shut while the replica has evidence that it lacks something, and otherwise gives up in time.
// There are three kinds of evidence, each with one judge. A doubt judges what absent peers may have of an
// old disk, a fill whether a first download is complete, and the proofs whether a write of its own is missing.
//
// A peer that is itself catching up vouches for nothing, so the gate also waits for such a peer to
// finish, unless another has vouched. Replicas that start together would then wait for each other.
// They find that out as in Szymanski, Shy and Prywes's detection of termination: one that is still
// fetching states wire.MaxRounds, and one that waits only for others to finish states one less than
// the greatest that they do. So the count reaches zero only if nobody within so many links is fetching.
type gate struct {
	patience time.Duration
	reachBy  time.Time            // when to give up on peers that have not connected
	expected map[op.Key]struct{}  // peers of earlier runs that have not connected yet
	waits    map[op.Key]*peerWait // by key, so that reconnecting buys no time
	held     holding              // at the last review
	synced   bool                 // it has had all that some member had, who had itself caught up
	rounds   int                  // how far it is from having caught up, as of the last review

	// isOld is set while the disk is known to be a copy, or to have lost operations. The gate then
	// stays shut until a member has vouched for the root and for each group. Some groups may have
	// nobody in them, so if followsAll is set it is enough to have reached every peer that it knows of.
	isOld, followsAll bool
	// isInDoubt is set while such a disk may lack what an absent peer has. The gate then stays shut.
	isInDoubt bool
	// isFilling is set while the disk began empty, and has only what peers have brought so far. The
	// gate then stays shut until it has had the whole of the root, and of each group that a peer has begun to bring.
	isFilling bool
	// holds is the followed groups of which such a disk holds something, and fill says how far each has come.
	holds []string
	fill  fill

	// proofs has, by the member who has shown it, an operation of this device's that the replica lacks. That shows
	// the disk to be old, whatever becomes of the link. So if isWary is set, the gate stays shut while there is one.
	proofs map[op.Key]lostWrite
	isWary bool
	// isMoot reports whether a proof is no reason to wait, and isUnsaved whether its write may have come and not be saved.
	isMoot    func(member op.Key, w lostWrite) bool
	isUnsaved func(w lostWrite) bool
	// isHurried is set if the owner has accepted an old disk. Peers that deliver then have a fixed time from startedAt.
	isHurried bool
	startedAt time.Time

	// vouchedAt is when it was first synced, or vouched for if its disk is old. A member who delivers can hold
	// the gate for only so long after that. While one still does, the replica is lagging: it
	// answers, and does not call itself synced.
	vouchedAt time.Time
	lagsUntil time.Time // zero unless it is lagging

	// current is set once it has saved what someone else wrote after its start. A replica
	// writes only when it has caught up, and what it writes descends from all that it has.
	current     bool
	outnumbered time.Time // since when it has been current, and caught up with most members

	// lacksCarrier is set while the replica follows a group that no peer lists. A peer from
	// another group has only the root, so catching up with it says nothing about that group.
	lacksCarrier bool
	// soughtCarrier is set once reachBy has been put off for that reason.
	soughtCarrier bool
	// unsynced is the followed groups that no linked peer has brought up to date.
	unsynced []string
	// parts is the followed groups of which the log holds only a part. Those are not synced, whoever has vouched for them.
	parts []string
}

// A lostWrite is an operation that this device has provably signed.
type lostWrite struct {
	Op        op.ID  `json:"op"`
	Partition string `json:"partition"`
	Seq       uint32 `json:"seq"`
}

// A holding measures the log, but for fresh operations. It is zero only if the log is
// empty, and otherwise only differences mean anything.
type holding struct{ ops, bytes int }

// A span is the claimed times, in milliseconds, from one to another.
type span struct{ from, to int64 }

func (s span) holds(ms int64) bool { return s.from <= ms && ms <= s.to }

// freshSpan is the times of operations that are being written now. Those are no part of
// any backlog, or a liar could pass off the live traffic as its own delivery. The span is
// short, so a wrong clock mistakes at most a few seconds of history for it.
func freshSpan(start, now time.Time) span {
	return span{max(start.UnixMilli(), now.Add(-limit.CatchUpPatience).UnixMilli()), now.Add(limit.CatchUpPatience).UnixMilli()}
}

// A peerWait is how things stood when a peer last made progress.
type peerWait struct {
	until   time.Time
	behind  int
	fetched uint64
	held    holding
	done    bool
	member  bool
	known   bool // it has been a member, in this run or the last
	vouched bool // it had itself caught up when it was done
	refused bool
	lists   wire.Scope
	// hasDelivered is set once an operation has been admitted from it.
	hasDelivered bool
	// hasFilled is set once the replica has had all that it had, while it did not itself hold only a part.
	// That goes for the root, and for the groups in filled.
	hasFilled bool
	filled    wire.Scope
	// source is what it did for the fill when it was last linked.
	source source
	// expected is set if it was a peer in an earlier run.
	expected bool
	// provedOwn is set if it has proved that it holds an operation of this device that the replica lacks.
	provedOwn bool
	// rounds is its own, if the replica has all that it had and needs it to finish catching up. Otherwise it is zero.
	rounds int
	// startedReady is set if it was not catching up when it first spoke of this device's operations.
	started, startedReady bool
	// lacksOwn is set if it has said that it holds no operation of this device that the replica lacks.
	lacksOwn bool
}

func newGate(now time.Time, patience time.Duration, held holding, expected []op.Key) *gate {
	g := &gate{patience: patience, reachBy: now.Add(patience), held: held, expected: map[op.Key]struct{}{}, waits: map[op.Key]*peerWait{}, rounds: wire.MaxRounds}
	g.proofs, g.startedAt = map[op.Key]lostWrite{}, now
	g.isMoot = func(op.Key, lostWrite) bool { return false }
	g.isUnsaved = func(lostWrite) bool { return false }
	for _, k := range expected {
		g.expected[k] = struct{}{}
	}
	return g
}

// review takes in the peers' states and the number of addresses not reached yet.
// It returns when to review again at the latest, or zero if there is nobody left
// to wait for.
func (g *gate) review(now time.Time, peers []engine.PeerStatus, unreached int, held holding) (again time.Time) {
	wait := func(until time.Time) {
		if until.After(now) {
			again = earlier(again, until)
		}
	}
	g.noteProofs(peers)
	for _, p := range peers {
		// One that refuses may not have heard of this device's grant yet.
		if w := g.track(now, p, held); !w.done && (p.Refusal == "" || !g.synced) {
			wait(w.until)
		}
		delete(g.expected, p.Key)
	}
	for _, w := range g.waits {
		// Its link may have broken, or lost to a crossing dial before it said
		// anything, and it may be back.
		if !w.done && (w.behind > 0 || !w.refused) {
			wait(w.until)
		}
	}
	// An empty replica learns its groups from the root, so the search for their members may begin only now.
	if g.lacksCarrier && g.synced && !g.soughtCarrier {
		g.soughtCarrier = true
		g.reachBy = now.Add(g.patience)
	}
	if g.isReaching(unreached) {
		wait(g.reachBy)
	}
	if g.outnumbered.IsZero() && g.current && g.mostAreDone(now) {
		g.outnumbered = now
	}
	g.held = held

	unfed := g.unfed(peers)
	isFetching := !again.IsZero() || held.ops == 0
	missesPeer := unreached > 0 || len(g.expected) > 0 || g.hasUnfinishedPeer(peers, unfed)
	isVouchedFor := g.synced && (len(unfed) == 0 || g.followsAll && !missesPeer)
	mayLackOwn := g.mayLackOwn()
	mustWait := g.isOld && !isVouchedFor || mayLackOwn || g.holdsOnlyPart()
	if g.synced && !mustWait && g.vouchedAt.IsZero() {
		g.vouchedAt = now
	}
	wait(g.awaitVouchers(now, peers, unfed, mustWait))
	for _, p := range peers {
		// The rounds leave this wait out, since the peer may be waiting for this replica.
		if w := g.waits[p.Key]; w != nil && g.mayCompletePart(p) {
			wait(w.until)
		}
	}
	// Absent peers are no reason here. The doubt alone decides for how long a copy waits for those.
	if isFetching || mayLackOwn || g.holdsOnlyPart() {
		g.rounds = wire.MaxRounds
	}
	g.lagsUntil = time.Time{}
	if mustWait {
		wait(now.Add(g.patience))
	} else if g.isOverdue(now, unfed) {
		g.lagsUntil, again = again, time.Time{}
	}
	return again
}

// noteProofs remembers what members have proved. A proof lapses once its member has been caught up
// with in that partition, since the write is then here, or has been cancelled and will not come.
func (g *gate) noteProofs(peers []engine.PeerStatus) {
	for _, p := range peers {
		_, isKnown := g.proofs[p.Key]
		if p.ProvedOwn && p.Member && (isKnown || len(g.proofs) < limit.AwaitedPeers) {
			g.proofs[p.Key] = lostWrite{p.Proof.ID(), p.Proof.Partition, p.Proof.Seq}
		}
		if w, found := g.proofs[p.Key]; found && isLevel(p) && p.CaughtUpIn.Has(w.Partition) && !g.isUnsaved(w) {
			delete(g.proofs, p.Key)
		}
	}
	maps.DeleteFunc(g.proofs, g.isMoot)
}

// lacksProvedWrite reports whether the replica must wait for a write that a member has proved.
func (g *gate) lacksProvedWrite() bool { return (g.isOld || g.isWary) && len(g.proofs) > 0 }

// mayLackOwn reports whether the replica has reason to wait for writes of its own.
func (g *gate) mayLackOwn() bool { return g.isInDoubt || g.lacksProvedWrite() }

// canComplete reports whether a replica that is still waiting may complete a peer's download of a group that is whole here.
// It may while it waits for the rest of another group, since that may be with the same peer.
func (g *gate) canComplete() bool {
	return g.rounds < wire.MaxRounds || g.holdsOnlyPart() && !g.mayLackOwn()
}

// holdsOnlyPart reports whether a disk that began empty must wait for the rest of the database.
func (g *gate) holdsOnlyPart() bool {
	isPart := func(group string) bool { return !g.hasHadAllOf(group) }
	return g.isFilling && (isPart(schema.Root) || slices.ContainsFunc(g.holds, isPart))
}

// hasHadAllOf reports whether some peer has filled a partition. Any will do for a group of which no source is known.
func (g *gate) hasHadAllOf(partition string) bool {
	isLevel := g.isFilledBy(func(filled wire.Scope) bool { return filled.Has(partition) })
	if partition == schema.Root {
		return isLevel
	}
	return g.fill.Final.Whole.Has(partition) || isLevel && !g.fill.hasBegun(partition)
}

// hasHadAll reports whether peers have filled all that the replica follows. One that follows nothing has yet to learn of its grant.
func (g *gate) hasHadAll(f *following) bool {
	switch {
	case !g.hasHadAllOf(schema.Root):
		return false
	case !f.Partitioned:
		return true
	case f.All:
		return !g.fill.hasBegunAny() && g.isFilledBy(func(filled wire.Scope) bool { return filled.All })
	}
	return len(f.groups) > 0 && !slices.ContainsFunc(f.groups, func(group string) bool { return !g.hasHadAllOf(group) })
}

// isFilledBy reports whether a member, or a peer that has brought anything, has filled a scope
// that is enough. A member of another group may not be known as one.
func (g *gate) isFilledBy(isEnough func(filled wire.Scope) bool) bool {
	for _, w := range g.waits {
		if w.hasFilled && (w.known || w.hasDelivered) && isEnough(w.filled) {
			return true
		}
	}
	return false
}

// delivering lists the peers that the gate is waiting for because they deliver.
func (g *gate) delivering(now time.Time) (keys []op.Key) {
	for k, w := range g.waits {
		if !w.done && w.until.After(now) {
			keys = append(keys, k)
		}
	}
	return keys
}

// hasUnfinishedPeer reports whether a peer has come, and has gone again or stalled before it was caught up with.
// Only one counts that was a peer in an earlier run, that may list an unfed group, or that has proved
// that it holds an operation of this device.
func (g *gate) hasUnfinishedPeer(peers []engine.PeerStatus, unfed []string) bool {
	for k, w := range g.waits {
		if w.done || w.refused {
			continue
		}
		isLinked := slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == k })
		mayCarry := isLinked && !w.started || w.provedOwn || slices.ContainsFunc(unfed, w.lists.Has)
		if w.expected && (w.member || !isLinked) || w.member && mayCarry {
			return true
		}
	}
	return false
}

// unfed is the followed groups for which no member has vouched.
func (g *gate) unfed(peers []engine.PeerStatus) []string {
	return slices.DeleteFunc(slices.Clone(g.unsynced), func(group string) bool {
		return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return isCaughtUp(p) && p.CaughtUpIn.Has(group) })
	})
}

// mayCompletePart reports whether a member that has vouched has begun a group of which the replica holds a part. Word that it
// has the whole is believed later than word that it has begun. A replica that follows all groups is synced without it.
func (g *gate) mayCompletePart(p engine.PeerStatus) bool {
	return !g.followsAll && isCaughtUp(p) && slices.ContainsFunc(g.parts, p.Final.Begun.Union(p.Provisional.Begun).Has)
}

// awaitVouchers works out the rounds, as they are if the replica is fetching nothing. It returns
// until when to wait for the members that are catching up, or zero.
func (g *gate) awaitVouchers(now time.Time, peers []engine.PeerStatus, unfed []string, mustWait bool) (until time.Time) {
	least := wire.MaxRounds + 1
	for _, p := range peers {
		w := g.waits[p.Key]
		if w == nil {
			continue
		}
		w.rounds = 0
		if !w.done || !p.Member || g.synced && !slices.ContainsFunc(unfed, p.Lists.Has) {
			continue
		}
		w.rounds = p.Rounds
		if !p.CaughtUp || p.Refusal != "" { // It was done on an earlier link, and has yet to speak on this one.
			w.rounds = wire.MaxRounds
		}
		least = min(least, w.rounds)
	}
	greatest := 0
	for _, w := range g.waits {
		// It needs one patience to reach its own peers, and another to give up on them.
		due := w.until.Add(2 * g.patience)
		if w.rounds > 0 && due.After(now) && (!g.synced || len(unfed) > 0) {
			greatest, until = max(greatest, w.rounds), earlier(until, due)
		}
	}
	if greatest == 0 && mustWait {
		greatest = least // It cannot give up, so it goes by whoever is nearest to finishing.
	}
	g.rounds = max(greatest-1, 0)
	return until
}

// roundsOnceOpen is what a replica that answers states, and until when at most, if that is not zero. One that has
// given up on its peers counts as offline, and vouches for what it has. But it does not while a member brings its backlog after all.
func (g *gate) roundsOnceOpen(now time.Time) (rounds int, until time.Time) {
	if !g.lagsUntil.IsZero() {
		return g.rounds, g.lagsUntil
	}
	for _, w := range g.waits {
		if !g.synced && w.member && !w.done && w.until.After(now) {
			rounds, until = wire.MaxRounds, earlier(until, w.until)
		}
	}
	return rounds, until
}

// isOverdue reports whether the peers that are still delivering have had their time. One that
// has proved that the disk is old is waited for all the same, since a write would fork the key. So is
// one that brings a group for which nobody has vouched, though a hub waits so only for another hub,
// and a replica whose owner has accepted an old disk for none.
func (g *gate) isOverdue(now time.Time, unfed []string) bool {
	since := g.vouchedAt
	if g.isHurried {
		since = g.startedAt
	}
	if since.IsZero() || now.Sub(since) <= limit.CatchUpOvertime {
		return false
	}
	for _, w := range g.waits {
		isOnlySource := !g.isHurried && slices.ContainsFunc(unfed, w.lists.Has) && (w.lists.All || !g.followsAll)
		if (w.provedOwn || isOnlySource) && !w.done && w.until.After(now) {
			return false
		}
	}
	return true
}

// isReaching reports whether there is a peer to wait for that has not connected.
func (g *gate) isReaching(unreached int) bool {
	return unreached > 0 || len(g.expected) > 0 || g.lacksCarrier
}

// holdsOwnChain reports whether the replica has heard from every peer that it waits for,
// and none of them holds an operation of this device's that it lacks.
func (g *gate) holdsOwnChain(now time.Time, peers []engine.PeerStatus, unreached int) bool {
	if g.isReaching(unreached) && now.Before(g.reachBy) {
		return false
	}
	if g.lacksCarrier && !g.soughtCarrier || g.mayLackOwn() {
		return false
	}
	for _, p := range peers {
		if w := g.waits[p.Key]; w != nil {
			w.lacksOwn = p.Started && !p.HasOwn
		}
	}
	// What a member says of this device while it is catching up may not be all.
	needsWord, isConfirmed := g.isOld, false
	for _, w := range g.waits {
		if !w.done && !w.lacksOwn && w.until.After(now) {
			return false
		}
		needsWord = needsWord || w.started && !w.startedReady
		isConfirmed = isConfirmed || w.startedReady && w.lacksOwn && w.member
	}
	return !needsWord || isConfirmed && !g.lacksCarrier
}

// mostAreDone reports whether it has caught up with more members than it is waiting for peers.
func (g *gate) mostAreDone(now time.Time) bool {
	lead := 0
	for _, w := range g.waits {
		if w.done && w.vouched {
			lead++
		} else if !w.done && w.until.After(now) {
			lead--
		}
	}
	return lead > 0
}

// outwaited reports whether it has stopped giving more time to peers that deliver. A
// member can sign back-dated operations without end, and they look like any backlog.
func (g *gate) outwaited(now time.Time) bool {
	return !g.outnumbered.IsZero() && now.Sub(g.outnumbered) > limit.CatchUpOvertime
}

func (g *gate) track(now time.Time, p engine.PeerStatus, held holding) *peerWait {
	w := g.waits[p.Key]
	if w == nil {
		// A latecomer gets no time until it delivers, or strangers could keep the
		// gate shut by taking turns. But an old disk has been waiting for just such a member.
		w = &peerWait{held: held}
		if now.Before(g.reachBy) || g.isOld && p.Member {
			w.until = now.Add(g.patience)
		}
		if g.makeRoom(p) {
			g.waits[p.Key] = w
		}
	}
	if p.Started && !w.started {
		w.started, w.startedReady = true, p.Rounds == 0
	}
	_, isExpected := g.expected[p.Key]
	w.known, w.expected = w.known || p.Member || isExpected, w.expected || isExpected
	w.member, w.hasDelivered = p.Member, w.hasDelivered || p.Fetched > 0
	// What it said on an earlier link stands until it has spoken on this one.
	if p.Started || !w.started {
		w.provedOwn, w.lists = p.ProvedOwn, p.Lists
	}
	// Until the genesis comes there is nothing to serve, so no time is running.
	if g.held.ops == 0 || g.progressed(w, p, held) && (p.ProvedOwn || !g.outwaited(now)) {
		w.until, w.behind, w.fetched, w.held = now.Add(g.patience), p.Behind, p.Fetched, held
	}
	w.behind, w.fetched = max(w.behind, p.Behind), min(w.fetched, p.Fetched)
	w.refused, w.source = p.Refusal != "", sourceOf(p)
	if p.CaughtUp && p.Refusal == "" && held.ops > 0 {
		w.done, w.vouched = true, isCaughtUp(p)
		g.synced = g.synced || w.vouched
		// A peer that holds only a part states MaxRounds. Zero would be too much to ask, since the peer may be waiting for this replica.
		if p.Rounds < wire.MaxRounds {
			w.hasFilled, w.filled = true, levelIn(p)
		}
		// Nobody completes a group without the root.
		w.hasFilled = w.hasFilled || !w.source.final.completes.IsRoot()
	}
	// The peer may have been caught up with before its list covered the group, or on an earlier link.
	if w.done && g.awaitsGroupFrom(p) {
		w.done = false
		if now.Before(g.reachBy) {
			w.until = now.Add(g.patience)
		}
	}
	return w
}

// makeRoom reports whether another peer can be tracked. If need be it forgets the one that has been
// idle for longest, of the strangers, or of all if there is none. A stranger displaces nobody
// until it has delivered something.
func (g *gate) makeRoom(p engine.PeerStatus) bool {
	if len(g.waits) < limit.AwaitedPeers {
		return true
	}
	if _, isExpected := g.expected[p.Key]; !p.Member && !isExpected && p.Fetched == 0 {
		return false
	}
	var idlest op.Key
	var worst *peerWait
	for k, w := range g.waits {
		if worst == nil || worst.known && !w.known || worst.known == w.known && w.until.Before(worst.until) {
			idlest, worst = k, w
		}
	}
	delete(g.waits, idlest)
	return true
}

// awaitsGroupFrom reports whether a peer lists a group that is not synced, and has yet to bring it.
func (g *gate) awaitsGroupFrom(p engine.PeerStatus) bool {
	return slices.ContainsFunc(g.unsynced, func(group string) bool {
		return p.Lists.Has(group) && !(p.CaughtUp && p.CaughtUpIn.Has(group))
	})
}

// progressed tells a peer that delivers from one that stalls or trickles. What
// it had may come from others. Merely relaying new writes stops counting once
// another peer has shown that it is possible to catch up.
func (g *gate) progressed(w *peerWait, p engine.PeerStatus, held holding) bool {
	ops, bytes := held.ops-w.held.ops, held.bytes-w.held.bytes
	enough := limit.CatchUpOps
	if bytes > 0 { // large operations come more slowly
		enough = min(max(int(int64(ops)*limit.CatchUpBytes/int64(bytes)), 1), enough)
	}
	return ops >= enough && (w.behind-p.Behind >= enough || !g.synced && p.Fetched >= w.fetched+uint64(enough))
}
