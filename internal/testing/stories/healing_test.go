package stories

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// convergence is the time in which linked replicas are promised to agree.
const convergence = 30 * time.Second

// heal links all honest devices, and judges whether they recover. The liar leaves for good. Or else everyone is back:
// the liar, who lies no more, and the members who had no part in the story.
func (w *world) heal(isEveryoneBack bool) {
	w.narrate("== the faults are over")
	honest := slices.DeleteFunc(slices.Clone(w.cast), func(d *device) bool { return d.id == liar && !isEveryoneBack })
	w.stop(&w.devices[liar])
	w.network.liar.stopLying()
	w.cast = honest
	for i := range w.devices {
		if d := &w.devices[i]; isEveryoneBack && !slices.Contains(honest, d) {
			d.id, d.folder = i, folder{w.beginning.joined[i].Kill(), everything, truth{}}
			w.cast = append(w.cast, d)
			w.start(d, node.Config{})
		}
	}
	honest = w.cast
	for _, d := range honest {
		if d.setRoom(roomForAll); d.run != nil {
			d.fuse.Store(0)
		}
		w.narrow(d, everything)
	}
	w.reviveCrashed()
	for i, d := range honest {
		for _, other := range honest[:i] {
			w.link(d, other, 0)
			d.given |= 1 << other.id
		}
	}
	w.checkClients()
	if !w.awaitRecovery(convergence) {
		w.checkWaits(isEveryoneBack)
		w.giveUpWhereStuck()
	}
	w.checkConvergence()
}

func (w *world) heldByAll() (held set) {
	for _, d := range w.cast {
		if d.isUp() {
			held |= d.view.held
		}
	}
	return held
}

func (w *world) members() []*device {
	return slices.DeleteFunc(slices.Clone(w.cast), func(d *device) bool {
		return !d.isUp() || !w.heldByAll().has(grantOf[d.id]) || w.isRevoked(w.heldByAll(), d.id)
	})
}

// shared is the partitions that a device follows, and that some other member does too.
func (w *world) shared(d *device) (some set) {
	for _, other := range w.members() {
		if other != d {
			some |= other.view.followed & d.view.followed
		}
	}
	return some
}

func (w *world) isStuck(d *device) bool { return !d.view.answers || w.shared(d)&^d.view.synced != 0 }

// await lets time pass until a condition holds, and reports whether that was within some time.
func (w *world) await(patience time.Duration, holds func() bool) bool {
	deadline := time.Now().Add(patience)
	for gap := 100 * time.Millisecond; !holds() && time.Now().Before(deadline); gap += gap / 2 {
		time.Sleep(min(gap, time.Until(deadline)))
		w.observe()
	}
	return holds()
}

func (w *world) awaitRecovery(patience time.Duration) bool {
	return w.await(patience, func() bool { return !slices.ContainsFunc(w.members(), w.isStuck) })
}

// checkWaits judges the members that have not recovered in time. Only an owner can end a wait for what is lost, or for a peer that has left.
// A story in which nothing is lost, and yet a member waits, is played again with everyone back. Every member must then answer, whatever lies were told.
func (w *world) checkWaits(isEveryoneBack bool) {
	members := w.members()
	var held, whole set
	working := 0
	for _, d := range members {
		held, whole = held|d.view.held, whole|w.inspect(d).whole
		if d.view.synced.has(root) {
			working++
		}
	}
	isAnythingLost := held.count() < len(w.ids)
	isAnyoneAway := w.devices[liar].id == liar && !isEveryoneBack || len(members) < len(w.cast)
	// Only a whole follower can fill a partition, or end a loss that has no name. A lie keeps a device from being synced until the liar is revoked.
	isUnserved := func(d *device) bool { return d.view.followed&^whole != 0 }
	isMisled := (w.hasLied || w.hasLostName) && slices.ContainsFunc(members, isUnserved) || w.hasLied && slices.Contains(members, &w.devices[ben])
	var rooted, kept set // The second has the partitions that some member has had on one disk throughout.
	for _, d := range members {
		if rooted |= d.view.followed &^ d.truth.unrooted; w.epochs[d.id] == 0 {
			kept |= d.view.followed &^ d.truth.unrooted
		}
	}
	// The other excuses each hold for one device. A device cannot be synced through one that rightly waits.
	isAnyWaiting := slices.ContainsFunc(members, func(d *device) bool { return w.awaitsAbsentPeer(d, members) })
	mayWait := func(d *device) bool {
		hasLostDisk := w.epochs[d.id] > 0
		return !d.view.answers && (w.awaitsAbsentPeer(d, members) || hasLostDisk && (isAnyWaiting || w.shared(d)&^kept != 0) || w.shared(d)&^rooted != 0)
	}
	isExcused := func(d *device) bool {
		var served set
		for _, other := range members {
			if other != d && !mayWait(other) {
				served |= other.view.followed & whole
			}
		}
		doubtsWaitingMember := d.view.answers && w.hasLostName && isAnyWaiting
		return mayWait(d) || w.doubtsLiar(d) || doubtsWaitingMember || d.view.answers && d.view.followed&served&^d.view.synced == 0
	}
	mustRecover := func(d *device) bool {
		return w.isStuck(d) && !isAnythingLost && !isMisled && (working > 1 || len(members) > 1 && !isAnyoneAway)
	}
	late := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return !mustRecover(d) })
	// The key for which the east is opened has no device, and a folder that has lost its list of keepers may ask every member.
	mayAwaitEast := w.tallies["opens the east"] > 0 && w.epochs != [devices]int{}
	late = slices.DeleteFunc(late, func(d *device) bool {
		return mayAwaitEast && w.asksEveryMember(d, members) && strings.Contains(d.view.reason, op.NewSigner([32]byte{devices}).Key().Short())
	})
	if !isEveryoneBack {
		w.hasExcusedWait = w.tally("waits, though nothing is lost", !isAnythingLost)
		late = slices.DeleteFunc(late, isExcused)
	}
	if len(late) > 0 {
		w.tally("waits for an absent peer to be forgotten", true)
		w.await(3*limit.PeerMemory, func() bool { return !slices.ContainsFunc(late, w.isStuck) })
	}
	for _, d := range late {
		if w.isStuck(d) {
			w.find(neverRecovers, d, root)
		} else if working > 1 {
			w.find(waitsLong, d, root)
		}
	}
	for _, d := range members {
		switch {
		case d.view.answers:
		case isEveryoneBack && !isAnythingLost && !mayAwaitEast:
			w.find(neverAnswers, d, root)
		case d.view.held != 0 && !strings.Contains(d.view.reason, "--accept-old-disk"):
			w.find(namesNoWayOut, d, root)
		}
	}
}

// awaitsAbsentPeer reports whether a device that has had another disk refuses to answer, and names a peer that it may have met and that has left.
// The story alone says who those peers are. The reason can only take the excuse away, as in doubtsLiar.
func (w *world) awaitsAbsentPeer(d *device, members []*device) bool {
	needed := w.met[d.id] | d.given
	if w.asksEveryMember(d, members) {
		needed = 1<<devices - 1
	}
	return w.epochs[d.id] > 0 && !d.view.answers && slices.ContainsFunc(slices.Collect(needed.all()), func(peer int) bool {
		isNamed := strings.Contains(d.view.reason, signers[peer].Key().Short()) || d.given.has(peer) && strings.Contains(d.view.reason, "an address")
		return isNamed && !slices.Contains(members, &w.devices[peer]) && !w.isRevoked(d.view.held, peer)
	})
}

// asksEveryMember reports whether a device has lost its list of past peers, and either has no address or may meet nobody who has that list.
func (w *world) asksEveryMember(d *device, members []*device) bool {
	hasList := func(m *device) bool { return w.lists[d.id].has(m.id) && w.epochs[m.id] == 0 }
	return d.facts.knowsNoPeer || d.truth.hasLostPeers && !slices.ContainsFunc(members, hasList)
}

// doubtsLiar reports whether a device answers, and is unsynced on word that may be the liar's.
func (w *world) doubtsLiar(d *device) bool {
	return w.hasLied && !w.isRevoked(d.view.held, liar) && d.view.answers && strings.Contains(d.view.reason, "that have not come")
}

func (w *world) giveUpWhereStuck() {
	for _, d := range w.members() {
		if w.tally("needs its owner", w.isStuck(d)) {
			w.narrate("== %s gives up", deviceNames[d.id])
			wasAskedOnce := strings.Contains(d.view.reason, "--give-up-lost-work once")
			w.accept(d, true)
			w.awaitRecovery(convergence)
			// A group may prove to have no whole follower only once the first word has ended another wait. The status then asks anew.
			if w.tally("asks its owner for a second word", !wasAskedOnce && strings.Contains(d.view.reason, "--give-up-lost-work once")) {
				w.accept(d, true)
				w.awaitRecovery(convergence)
			}
			w.restart(d) // The way out must outlast the run that was accepted.
			w.awaitRecovery(convergence)
		}
	}
	for _, d := range w.members() {
		if w.isStuck(d) {
			w.find(noWayOut, d, root)
		}
	}
}

// checkConvergence holds that the members come to have the same hashes, and show every saved write that one of them still has.
func (w *world) checkConvergence() {
	members := slices.DeleteFunc(w.members(), w.isStuck)
	differs := func(d *device) bool {
		return slices.ContainsFunc(members, func(other *device) bool {
			isApart := func(p int) bool {
				return d.view.hashes[p] != other.view.hashes[p] || w.lacks(d, p, other.view.held) != 0
			}
			return slices.ContainsFunc(slices.Collect((d.view.followed & other.view.followed).all()), isApart)
		})
	}
	w.await(convergence, func() bool { return !slices.ContainsFunc(members, differs) })
	for i, d := range members {
		if differs(d) || i == len(members)-1 && !w.showsItsRows(d) {
			w.find(diverges, d, root)
		}
	}
}

func (w *world) showsItsRows(d *device) bool {
	shown, err := d.node.Query(context.Background(), node.Query{Statement: sandbox.Statement{SQL: `SELECT id FROM notes UNION ALL SELECT id FROM tasks`}})
	return err == nil && !slices.ContainsFunc(w.rows, func(r row) bool {
		isShown := slices.ContainsFunc(shown.Rows, func(values []op.Value) bool { return values[0].Int() == int64(r.id) })
		written := w.setOf(r.op)
		return written&w.doubtful == 0 && isShown != (written&d.view.held != 0)
	})
}
