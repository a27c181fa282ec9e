package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A gate has the two waits that only time ends. It reads no clock, and knows nothing of what the log lacks: the floor does.
//
// The start is over once every peer has answered, and at the latest after limit.StartPatience. A disk that was
// rolled back unnoticed learns that from its peers in that time. A peer that is itself starting may yet
// fetch more, so it has not answered, unless another member has vouched. Replicas that start together would then
// wait for each other. They find that out as in Szymanski, Shy and Prywes's detection of termination: one that
// is still fetching states wire.MaxRounds, and one that waits only for others states one less than the greatest
// that they do. So the count reaches zero only if nobody within so many links is fetching.
//
// A peer that is delivering a backlog is not outweighed by another, and keeps the replica from being synced.
// Back-dated operations look like any backlog, so that ends limit.CatchUpOvertime after there was something else to go by.
type gate struct {
	// deadline is when the start ends at the latest.
	deadline time.Time
	// expected has the members of this run and the last that have yet to answer.
	expected map[op.Key]bool
	phase    startPhase
	// rounds is how far the start is from its end.
	rounds int

	// backlogs has the linked peers with which the replica is not level.
	backlogs map[engine.LinkID]backlog
	// overtimeEnds is zero until beginOvertime is called.
	overtimeEnds time.Time
}

type startPhase uint8

const (
	starting startPhase = iota
	answered            // Every peer has answered.
	givenUp             // The deadline came first.
)

// A backlog is how a peer's list stood when it last delivered, or when its link was first seen.
type backlog struct {
	fetched uint64
	until   time.Time // It counts as delivering until then.
}

func newGate(now time.Time, patience time.Duration, expected []op.Key) *gate {
	g := &gate{deadline: now.Add(patience), expected: map[op.Key]bool{}, rounds: wire.MaxRounds}
	for _, k := range expected {
		g.expected[k] = true
	}
	return g
}

func (g *gate) isOver() bool { return g.phase != starting }

// review takes in the peers' states, the number of addresses not reached yet, and the followed groups.
func (g *gate) review(now time.Time, peers []engine.PeerStatus, unreached int, groups []string) {
	g.trackBacklogs(now, peers, groups)
	if g.isOver() {
		return
	}
	isVouchedFor := slices.ContainsFunc(peers, isCaughtUp)
	isFetching, greatest := unreached > 0, 0
	for _, p := range peers {
		// One that refuses may not have heard of this device's grant yet.
		if hasBroughtAll(p, groups) || p.Refusal != "" && isVouchedFor {
			delete(g.expected, p.Key)
		} else if isFetching = true; p.Member && len(g.expected) < limit.AwaitedPeers {
			g.expected[p.Key] = true // Its link may break, and be back.
		}
		isOnlyWord := func(group string) bool { return p.Lists.Has(group) && !isVouchedIn(group, peers) }
		if p.Member && (!isVouchedFor || slices.ContainsFunc(groups, isOnlyWord)) {
			greatest = max(greatest, p.Rounds)
		}
	}
	switch {
	case !isFetching && len(g.expected) == 0 && greatest == 0:
		g.phase, g.rounds = answered, 0
	case !now.Before(g.deadline):
		g.phase, g.rounds = givenUp, 0
	case isFetching || len(g.expected) > 0:
		g.rounds = wire.MaxRounds
	default:
		g.rounds = greatest - 1
	}
}

// hasBroughtAll reports whether the replica has been level with a peer in the root, and in each of some groups that the peer lists.
func hasBroughtAll(p engine.PeerStatus, groups []string) bool {
	return isLevel(p) && !slices.ContainsFunc(groups, func(group string) bool { return p.Lists.Has(group) && !p.CaughtUpIn.Has(group) })
}

func (g *gate) trackBacklogs(now time.Time, peers []engine.PeerStatus, groups []string) {
	before := g.backlogs
	g.backlogs = nil
	for _, p := range peers {
		if hasBroughtAll(p, groups) {
			if p.Member {
				g.beginOvertime(now)
			}
			continue
		}
		b, isKnown := before[p.Link]
		if !isKnown || p.Fetched > b.fetched {
			b = backlog{p.Fetched, now.Add(limit.CatchUpPatience)}
		}
		if p.Fetched > 0 || p.Member && p.Refusal == "" { // Keys are free, so a stranger gets no time until it delivers.
			if g.backlogs == nil {
				g.backlogs = map[engine.LinkID]backlog{}
			}
			g.backlogs[p.Link] = b
		}
	}
}

// beginOvertime notes that the replica has something to go by beside the peers that are delivering. Only the first call counts.
func (g *gate) beginOvertime(now time.Time) {
	if g.overtimeEnds.IsZero() {
		g.overtimeEnds = now.Add(limit.CatchUpOvertime)
	}
}

// deliveringUntil is when the peers that deliver have had their time if they bring no more, or zero if none is waited for.
func (g *gate) deliveringUntil(now time.Time) (until time.Time) {
	for _, b := range g.backlogs {
		if b.until.After(until) {
			until = b.until
		}
	}
	if until = earlierOf(until, g.overtimeEnds); !until.After(now) {
		return time.Time{}
	}
	return until
}

// deliverers counts the peers that have delivered lately and have more, even beyond the overtime.
func (g *gate) deliverers(now time.Time) (count int) {
	for _, b := range g.backlogs {
		count += oneIf(b.until.After(now))
	}
	return count
}

// earlierOf is a time, unless a limit is set and is earlier.
func earlierOf(t, limit time.Time) time.Time {
	if t.IsZero() {
		return t
	}
	return earlier(t, limit)
}

// knowsOwnChain reports whether every peer that is waited for has said that it holds no operation of this device's that the replica lacks.
// What a member says while it is starting may not be all, so that needs the word of one who is not.
func (g *gate) knowsOwnChain(peers []engine.PeerStatus, unreached int) bool {
	unheard, needsWord, isConfirmed := len(g.expected), false, false
	for _, p := range peers {
		if p.HasOwn || !p.Started && !g.isOver() {
			return false
		}
		unheard -= oneIf(g.expected[p.Key])
		needsWord = needsWord || p.Rounds > 0
		isConfirmed = isConfirmed || p.Member && p.Rounds == 0
	}
	return g.isOver() || unreached == 0 && unheard <= 0 && (isConfirmed || !needsWord)
}
