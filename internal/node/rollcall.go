package node

import (
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A rollCall finds out whether the replica has heard from all who may know that it lacks something. It reads no
// clock, and knows nothing of what is lacking: the floor does.
//
// A replica that misses one of its peers states an absence of wire.MaxAbsence. Any other states one less than the greatest
// that its members do. So replicas that start together count down to zero, and none does while another within so many links
// misses a peer. A start waits for that among the busy members, for limit.StartPatience at most. An old folder waits however long it takes.
//
// Peers do leave for good, so others can take their place. For an ordinary replica, those are working members who state zero
// and cover its groups, or any two working members. An old folder must not go by a single liar, so it needs two, for oldPatience.
// Nobody takes the place of a peer that an old folder needs.
type rollCall struct {
	phase    startPhase
	deadline time.Time // when the start ends at the latest
	// expected has the members of this run and the last for which the start is still waiting.
	expected map[op.Key]bool
	// keepers has the peers of the last run that had acknowledged something, and so may have the device's later writes.
	keepers []op.Key
	// needed has the peers that an old folder has yet to ask. The zero key stands for any that cannot be named.
	needed []op.Key
	// hasHeardAll is set if no member is left from which a peer that waits could get anything back.
	hasHeardAll bool
	// isAlone is set if the replica has no reason to think that it has any peer.
	isAlone bool

	// absence is what the replica states. After the start it stays at zero once it is there, unless the folder turns out to be old.
	absence int
	isOld   bool
	// secondedSince is since when enough members have been there who are working or miss no peer themselves, or zero.
	secondedSince time.Time
}

type startPhase uint8

const (
	starting startPhase = iota
	answered            // Every peer has answered.
	givenUp             // The deadline came first.
)

// oldPatience is how long an old folder waits for an absent peer beside two working members.
const oldPatience = 2 * limit.CatchUpPatience

func newRollCall(deadline time.Time, expected, keepers []op.Key) *rollCall {
	r := &rollCall{deadline: deadline, expected: map[op.Key]bool{}, keepers: keepers, absence: wire.MaxAbsence}
	for _, k := range expected {
		r.expected[k] = true
	}
	return r
}

func (r *rollCall) isStarting() bool { return r.phase == starting }
func (r *rollCall) isOver() bool     { return !r.isStarting() && r.absence == 0 }

// holdsBack reports whether the floor may not yet give way to a peer's word.
func (r *rollCall) holdsBack() bool { return r.isStarting() || r.isOld && r.absence > 0 }

// setOld says whether the folder is old, or its log has been cut. To become so begins the call anew.
func (r *rollCall) setOld(isOld bool) {
	if isOld && !r.isOld {
		r.absence, r.isAlone, r.secondedSince = wire.MaxAbsence, false, time.Time{}
	}
	r.isOld = isOld
}

// excuse stops waiting for a peer.
func (r *rollCall) excuse(k op.Key) {
	delete(r.expected, k)
	r.keepers = slices.DeleteFunc(r.keepers, func(keeper op.Key) bool { return keeper == k })
}

// review takes in the peers' states, the number of addresses not reached yet, and the followed groups.
// It returns when time alone will change something, or zero.
func (r *rollCall) review(now time.Time, peers []engine.PeerStatus, unreached int, groups []string) (due time.Time) {
	if r.isOver() {
		return time.Time{}
	}
	working := slices.DeleteFunc(slices.Clone(peers), func(p engine.PeerStatus) bool { return !isCaughtUp(p) })
	sure := slices.DeleteFunc(slices.Clone(working), func(p engine.PeerStatus) bool { return p.Absence > 0 })
	greatest, _, isCovered := absencesAmong(peers, sure, groups)
	if r.isOld && r.hasHeardAll && len(sure) > 0 {
		greatest = 0
	}
	neededAbsence := r.absenceOfNeeded(peers)
	greatest = max(greatest, neededAbsence)
	hasMember := slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Member })
	missesPeer := unreached > 0 || len(r.absent(peers)) > 0 || !hasMember && !r.isAlone
	if r.absence = max(greatest-1, 0); missesPeer && (r.isOld || !isCovered) {
		r.absence = wire.MaxAbsence
	}
	if r.isStarting() {
		_, greatestBusy, _ := absencesAmong(peers, working, groups)
		isFetching := !r.noteAnswers(peers, groups) || unreached > 0
		switch {
		case !isFetching && greatestBusy == 0:
			r.phase = answered
		case !now.Before(r.deadline):
			r.phase = givenUp
		case isFetching:
			r.absence = wire.MaxAbsence
		}
	}
	if due = r.givesUpAt(now, peers); r.isStarting() {
		return r.deadline
	}
	if r.isOld && (neededAbsence > 0 || len(r.absent(peers)) > 0) {
		return time.Time{}
	}
	if r.absence == 0 || !due.IsZero() && !now.Before(due) {
		r.absence, due = 0, time.Time{}
	}
	return due
}

// absencesAmong is the greatest absence of the members whose word is needed beside that of some vouchers, and the greatest of those who are busy.
// It also reports whether the vouchers cover the root and all the groups.
func absencesAmong(peers, vouchers []engine.PeerStatus, groups []string) (greatest, greatestBusy int, isCovered bool) {
	unvouched := slices.DeleteFunc(slices.Clone(groups), func(group string) bool { return isVouchedIn(group, vouchers) })
	for _, p := range peers {
		mayCarryUnvouched := slices.ContainsFunc(unvouched, func(group string) bool { return p.Lists.Has(group) || !isLevel(p) })
		if !p.Member || len(vouchers) > 0 && !mayCarryUnvouched {
			continue
		}
		if greatest = max(greatest, p.Absence); !isLevel(p) {
			greatest = wire.MaxAbsence
		}
		if p.IsBusy {
			greatestBusy = max(greatestBusy, p.Absence)
		}
	}
	return greatest, greatestBusy, len(vouchers) > 0 && len(unvouched) == 0
}

// noteAnswers reports whether every peer for which the start waits has brought all that it has.
func (r *rollCall) noteAnswers(peers []engine.PeerStatus, groups []string) bool {
	hasAll, isVouchedFor := true, slices.ContainsFunc(peers, isCaughtUp)
	for _, p := range peers {
		// A peer that refuses may not have heard of this device's grant yet.
		if hasBroughtAll(p, groups) || p.Refusal != "" && isVouchedFor {
			delete(r.expected, p.Key)
		} else if hasAll = false; p.Member && len(r.expected) < limit.AwaitedPeers {
			r.expected[p.Key] = true // Its link may break, and be back.
		}
	}
	return hasAll && len(r.expected) == 0
}

// givesUpAt is when the members who are there take the place of those who are not, or zero. Members who are waiting
// themselves may be waiting for this replica. So they count too, after as long as an absent peer is remembered.
func (r *rollCall) givesUpAt(now time.Time, peers []engine.PeerStatus) time.Time {
	working, seconding := 0, 0
	for _, p := range peers {
		working += oneIf(isCaughtUp(p))
		seconding += oneIf(isCaughtUp(p) || p.Member && isLevel(p) && p.Absence < wire.MaxAbsence)
	}
	if seconding < 1+oneIf(r.isOld) {
		r.secondedSince = time.Time{}
		return time.Time{}
	}
	switch r.secondedSince = earlier(r.secondedSince, now); {
	case working < 2:
		return r.secondedSince.Add(limit.PeerMemory)
	case r.isOld:
		return r.secondedSince.Add(oldPatience)
	}
	return now
}

// absent is the peers that the replica misses. A linked peer that is no member has nothing for it.
func (r *rollCall) absent(peers []engine.PeerStatus) []op.Key {
	expected := r.keepers
	if r.isOld {
		expected = r.needed
	}
	return slices.DeleteFunc(slices.Clone(expected), func(k op.Key) bool {
		return slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == k && (isLevel(p) || r.isOld && !p.Member) })
	})
}

// absenceOfNeeded is the greatest absence of the needed peers that wait themselves. Such a peer may have lost this device's write, and have left it with another.
func (r *rollCall) absenceOfNeeded(peers []engine.PeerStatus) (greatest int) {
	for _, p := range peers {
		if r.isOld && !r.hasHeardAll && p.Member && p.Waits && slices.Contains(r.needed, p.Key) {
			greatest = max(greatest, p.Absence)
		}
	}
	return greatest
}

// awaits reports whether a peer must not be forgotten, or a restart would end the wait for it.
func (r *rollCall) awaits(k op.Key) bool { return !r.isOver() && slices.Contains(r.keepers, k) }

// knowsOwnChain reports whether every peer that is waited for has said that it holds no operation of this device's that the replica lacks.
// What a member says while it is busy may not be all, so that needs the word of one who is not.
func (r *rollCall) knowsOwnChain(peers []engine.PeerStatus, unreached int) bool {
	unheard, needsWord, isConfirmed := len(r.expected), false, false
	for _, p := range peers {
		if p.HasOwn || !p.Started && r.isStarting() {
			return false
		}
		unheard -= oneIf(r.expected[p.Key])
		needsWord = needsWord || p.IsBusy
		isConfirmed = isConfirmed || p.Member && !p.IsBusy
	}
	return !r.isStarting() || unreached == 0 && unheard <= 0 && (isConfirmed || !needsWord)
}

// isLevel reports whether the replica has had all that a peer had, whether or not the peer had itself caught up.
func isLevel(p engine.PeerStatus) bool { return p.CaughtUp && p.Refusal == "" }

// sought is the peers that discovery should dial: those that an old folder must ask before it answers, and those for which the start waits.
func (r *rollCall) sought() (s soughtPeers) {
	if r.isOld && !r.isOver() {
		s.needed = slices.Clone(r.needed)
	}
	if r.isStarting() {
		s.expected = slices.Collect(maps.Keys(r.expected))
	}
	return s
}

type soughtPeers struct{ needed, expected []op.Key }
