package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/op"
)

// A gate decides when a replica that has just started has waited long enough
// for its peers. It cannot tell an old or empty disk from a good one, so it
// waits for every peer that is delivering. It reads no clock.
type gate struct {
	patience time.Duration
	reachBy  time.Time            // when to give up on peers that have not connected
	expected map[op.Key]struct{}  // peers of earlier runs that have not connected yet
	waits    map[op.Key]*peerWait // by key, so that reconnecting buys no time
	synced   bool                 // it has had all that some peer had
}

// A peerWait is where a peer stood when it last made progress.
type peerWait struct {
	until   time.Time
	behind  int
	fetched uint64
	held    int
	done    bool
}

func newGate(now time.Time, patience time.Duration, expected []op.Key) *gate {
	g := &gate{patience: patience, reachBy: now.Add(patience), expected: map[op.Key]struct{}{}, waits: map[op.Key]*peerWait{}}
	for _, k := range expected {
		g.expected[k] = struct{}{}
	}
	return g
}

// review takes in the peers' states, the number of addresses not reached yet
// and the number of operations held. It returns when to review again at the
// latest, or zero if there is nobody left to wait for.
func (g *gate) review(now time.Time, peers []gossip.PeerStatus, unreached, held int) (again time.Time) {
	wait := func(until time.Time) {
		if until.After(now) && (again.IsZero() || until.Before(again)) {
			again = until
		}
	}
	for _, p := range peers {
		delete(g.expected, p.Key)
		w := g.waits[p.Key]
		if w == nil {
			w = &peerWait{until: now.Add(g.patience), held: held}
			if held > 0 && now.After(g.reachBy) {
				w.until = now // or strangers could keep the gate shut by taking turns
			}
			if len(g.waits) < limit.AwaitedPeers {
				g.waits[p.Key] = w
			}
		}
		if g.progressed(w, p, held) {
			*w = peerWait{until: now.Add(g.patience), behind: p.Behind, fetched: p.Fetched, held: held, done: w.done}
		}
		w.behind, w.fetched = max(w.behind, p.Behind), min(w.fetched, p.Fetched)
		if p.CaughtUp && p.Refusal == "" && held > 0 {
			w.done, g.synced = true, true
		}
		if !w.done && p.Refusal == "" {
			wait(w.until)
		}
	}
	for _, w := range g.waits {
		if !w.done && !g.synced && w.fetched+uint64(w.behind) > 0 {
			wait(w.until) // its link may have broken, and it may be back
		}
	}
	if unreached > 0 || len(g.expected) > 0 {
		wait(g.reachBy)
	}
	return again
}

// progressed tells a peer that delivers from one that stalls or trickles. What
// it had may come from others. Merely relaying new writes stops counting once
// another peer has shown that it is possible to catch up.
func (g *gate) progressed(w *peerWait, p gossip.PeerStatus, held int) bool {
	closer := w.behind-p.Behind >= limit.CatchUpProgress && held-w.held >= limit.CatchUpProgress
	return closer || !g.synced && p.Fetched >= w.fetched+limit.CatchUpProgress
}
