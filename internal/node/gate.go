package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A gate decides when a replica that has just started has waited long enough
// for its peers. It cannot tell an old or empty disk from a good one, so it
// waits for every peer that is delivering. It reads no clock.
type gate struct {
	patience time.Duration
	reachBy  time.Time            // when to give up on peers that have not connected
	expected map[op.Key]struct{}  // peers of earlier runs that have not connected yet
	waits    map[op.Key]*peerWait // by key, so that reconnecting buys no time
	held     holding              // at the last review
	synced   bool                 // it has had all that some member had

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
	refused bool
	// lacksOwn is set if it has said that it holds no operation of this device that the replica lacks.
	lacksOwn bool
}

func newGate(now time.Time, patience time.Duration, held holding, expected []op.Key) *gate {
	g := &gate{patience: patience, reachBy: now.Add(patience), held: held, expected: map[op.Key]struct{}{}, waits: map[op.Key]*peerWait{}}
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
	for _, p := range peers {
		delete(g.expected, p.Key)
		// One that refuses may not have heard of this device's grant yet.
		if w := g.track(now, p, held); !w.done && (p.Refusal == "" || !g.synced) {
			wait(w.until)
		}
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
	return again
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
	if g.lacksCarrier && !g.soughtCarrier {
		return false
	}
	for _, p := range peers {
		if w := g.waits[p.Key]; w != nil {
			w.lacksOwn = p.Started && !p.HasOwn
		}
	}
	for _, w := range g.waits {
		if !w.done && !w.lacksOwn && w.until.After(now) {
			return false
		}
	}
	return true
}

// mostAreDone reports whether it has caught up with more members than it is waiting for peers.
func (g *gate) mostAreDone(now time.Time) bool {
	lead := 0
	for _, w := range g.waits {
		if w.done && w.member {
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
		// gate shut by taking turns.
		w = &peerWait{held: held}
		if now.Before(g.reachBy) {
			w.until = now.Add(g.patience)
		}
		if len(g.waits) < limit.AwaitedPeers {
			g.waits[p.Key] = w
		}
	}
	// Until the genesis comes there is nothing to serve, so no time is running.
	if g.held.ops == 0 || g.progressed(w, p, held) && !g.outwaited(now) {
		w.until, w.behind, w.fetched, w.held = now.Add(g.patience), p.Behind, p.Fetched, held
	}
	w.behind, w.fetched = max(w.behind, p.Behind), min(w.fetched, p.Fetched)
	w.refused = p.Refusal != ""
	if p.CaughtUp && p.Refusal == "" && held.ops > 0 {
		w.done, w.member, g.synced = true, p.Member, g.synced || p.Member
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
