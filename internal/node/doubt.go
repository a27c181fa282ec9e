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
//
// A copy answers only once it is sure. It knows who is likeliest to have its later writes, so it must have
// caught up with all the peers of its last run in any case, or have had two members who are sure for copyPatience.
type doubt struct {
	level      int      // what the replica states; zero for good once it is sure
	remembered []op.Key // the peers of its last run that had acknowledged something
	isCopy     bool

	accompanied time.Time // since when it has had enough company, or zero
}

// copyPatience is how long a copy waits for an absent peer, once two others have vouched.
const copyPatience = 2 * limit.CatchUpPatience

// review takes in the peers' states, the number of addresses not reached, and the groups that the replica follows.
func (d *doubt) review(now time.Time, peers []engine.PeerStatus, unreached int, groups []string) {
	if d.level == 0 {
		return
	}
	var sure []engine.PeerStatus
	var members, company, greatest int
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
		company += oneIf(p.Rounds == 0)
	}
	isUncovered := func(group string) bool {
		return !slices.ContainsFunc(sure, func(p engine.PeerStatus) bool { return p.CaughtUpIn.Has(group) })
	}
	isVouchedFor := len(sure) > 0 && !slices.ContainsFunc(groups, isUncovered)
	missesPeer := members == 0 || unreached > 0 || len(d.missing(peers)) > 0

	hasCompany, patience := company > 0, limit.PeerMemory
	if d.isCopy {
		hasCompany, patience = len(sure) > 1, copyPatience
	}
	if !hasCompany {
		d.accompanied = time.Time{}
	} else if d.accompanied.IsZero() {
		d.accompanied = now
	}

	switch {
	case hasCompany && now.Sub(d.accompanied) > patience, company > 1 && !d.isCopy:
		d.level = 0
	case isVouchedFor && !(d.isCopy && missesPeer):
		d.level = 0
	case missesPeer:
		d.level = wire.MaxDoubt
	default:
		d.level = max(greatest-1, 0)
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
