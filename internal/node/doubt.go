package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A doubt decides whether a replica may lack what a peer of its last run has. It reads no clock.
//
// An ordinary replica gives up on absent peers, and answers. But it may have an old disk, or have been
// switched off for long, so a copy must not take its word: the copy's later writes may be with just those peers.
// So each replica tells its peers that it is in doubt, from its start until one of these holds, and is sure from then on:
//
//   - It has caught up with members who are sure, in the root and in each of its groups.
//   - It has caught up with all the peers of its last run, and they with theirs, and so on. One that misses a peer
//     states wire.MaxDoubt, and any other one less than the greatest of its peers, as the gate does with its rounds.
//   - It has caught up with two members who have finished waiting, or has had one for company for as long as an
//     absent peer is remembered. Peers do leave for good, and must not keep a whole network in doubt.
//     A copy that misses no peer of its own is such company, since it cannot finish waiting before this replica is sure.
//
// A copy answers only once it is sure. It knows who is likeliest to have its later writes, so it must have
// caught up with all the peers of its last run in any case, or have had two members who are sure for copyPatience.
// Members who have started too, and know only the copy, cannot be sure before it is. So two who miss no peer
// of their own will also do, once they have been there for as long as an absent peer is remembered.
type doubt struct {
	level      int      // what the replica states; zero for good once it is sure
	remembered []op.Key // the peers of its last run that had acknowledged something
	isCopy     bool     // or its log was cut, which comes to the same

	accompanied streak // of having enough company
	seconded    streak // of being level with two members who miss no peer of their own

	// due is when time alone will end the doubt, or zero. A replica whose links are idle has no other reason to review it.
	due time.Time
}

// A streak is since when a condition has held at every review, or zero.
type streak struct{ since time.Time }

// extend notes whether the condition holds now, and returns for how long it has.
func (s *streak) extend(now time.Time, holds bool) time.Duration {
	if !holds {
		s.since = time.Time{}
		return 0
	}
	if s.since.IsZero() {
		s.since = now
	}
	return now.Sub(s.since)
}

// outlasts is when the streak will have lasted for longer than some time, or zero if there is none.
func (s streak) outlasts(d time.Duration) time.Time {
	if s.since.IsZero() {
		return time.Time{}
	}
	return s.since.Add(d + time.Millisecond)
}

// copyPatience is how long a copy waits for an absent peer, once two others have vouched.
const copyPatience = 2 * limit.CatchUpPatience

// review takes in the peers' states, the number of addresses not reached, and the groups that the replica follows.
func (d *doubt) review(now time.Time, peers []engine.PeerStatus, unreached int, groups []string) {
	if d.level == 0 {
		return
	}
	var sure []engine.PeerStatus
	var members, company, seconders, greatest int
	for _, p := range peers {
		if !p.Member {
			continue
		}
		members++
		if !isLevel(p) {
			greatest = wire.MaxDoubt
			continue
		}
		greatest = max(greatest, p.Doubt)
		if p.Doubt == 0 {
			sure = append(sure, p)
		}
		company += oneIf(isCaughtUp(p))
		seconders += oneIf(p.Doubt < wire.MaxDoubt)
	}
	isUncovered := func(group string) bool {
		return !slices.ContainsFunc(sure, func(p engine.PeerStatus) bool { return p.CaughtUpIn.Has(group) })
	}
	isVouchedFor := len(sure) > 0 && !slices.ContainsFunc(groups, isUncovered)
	missesPeer := members == 0 || unreached > 0 || len(d.missing(peers)) > 0

	hasCompany, patience := company+seconders > 0, limit.PeerMemory
	if d.isCopy {
		hasCompany, patience = len(sure) > 1, copyPatience
	}
	isAccompanied := d.accompanied.extend(now, hasCompany) > patience
	isSeconded := d.seconded.extend(now, seconders > 1) > limit.PeerMemory

	switch {
	case isAccompanied, isSeconded, company > 1 && !d.isCopy:
		d.level = 0
	case isVouchedFor && !(d.isCopy && missesPeer):
		d.level = 0
	case missesPeer:
		d.level = wire.MaxDoubt
	default:
		d.level = max(greatest-1, 0)
	}
	d.due = time.Time{}
	if d.level > 0 {
		d.due = earlier(d.accompanied.outlasts(patience), d.seconded.outlasts(limit.PeerMemory))
	}
}

// missing is the peers of the last run that the replica is not level with, while it is in doubt.
func (d *doubt) missing(peers []engine.PeerStatus) (keys []op.Key) {
	for _, k := range d.remembered {
		if d.level > 0 && !slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == k && isLevel(p) }) {
			keys = append(keys, k)
		}
	}
	return keys
}

// awaits reports whether a peer must not be forgotten, or a restart would end the doubt.
func (d *doubt) awaits(k op.Key) bool { return d.level > 0 && slices.Contains(d.remembered, k) }

// isLevel reports whether the replica has had all that a peer had, whether or not that had itself caught up.
func isLevel(p engine.PeerStatus) bool { return p.CaughtUp && p.Refusal == "" }
