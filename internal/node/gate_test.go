package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

func TestGate(t *testing.T) {
	type status = engine.PeerStatus
	a, b := op.Key{1}, op.Key{2}
	done := status{Key: a, Member: true, CaughtUp: true}
	// delivering is a peer that has total operations and brings rate a second.
	delivering := func(k op.Key, s, rate, total int) status {
		got := min(s*rate, total)
		return status{Key: k, Member: true, CaughtUp: got == total, Behind: total - got, Fetched: uint64(got)}
	}
	for _, test := range []struct {
		name      string
		expected  []op.Key
		unreached int
		at        func(second int) ([]status, holding)
		opens     int
		synced    bool
	}{
		{name: "no peers", at: func(int) ([]status, holding) { return nil, holding{1, 0} }},
		{name: "an unreachable address", unreached: 1, opens: 5,
			at: func(int) ([]status, holding) { return nil, holding{1, 0} }},
		{name: "a peer of the last run stays away", expected: []op.Key{a, b}, opens: 5, synced: true,
			at: func(int) ([]status, holding) { return []status{done}, holding{1, 0} }},
		{name: "it comes back", expected: []op.Key{a}, synced: true,
			at: func(int) ([]status, holding) { return []status{done}, holding{1, 0} }},
		{name: "a link loses to a crossing dial before it has said anything", opens: 2, synced: true,
			at: func(s int) ([]status, holding) {
				return [][]status{{{Key: a, Member: true}}, nil, {done}}[min(s, 2)], holding{1, 0}
			}},
		{name: "a stranger is no evidence",
			at: func(int) ([]status, holding) { return []status{{Key: a, CaughtUp: true}}, holding{1, 0} }},
		{name: "a long catch-up outlasts a peer that had nothing", opens: 30, synced: true,
			at: func(s int) ([]status, holding) {
				return []status{done, delivering(b, s, 1000, 30_000)}, holding{1 + s*1000, s * 100_000}
			}},
		{name: "a trickle", opens: 5,
			at: func(s int) ([]status, holding) {
				return []status{delivering(b, s, 10, 30_000)}, holding{1 + s*10, s * 1000}
			}},
		{name: "few large operations", opens: 30, synced: true,
			at: func(s int) ([]status, holding) {
				return []status{delivering(b, s, 1, 30)}, holding{1 + s, s * 200_000}
			}},
		{name: "a liar relays new writes, and never what it claims", opens: 5, synced: true,
			at: func(s int) ([]status, holding) {
				return []status{done, {Key: b, Member: true, Behind: 1e6, Fetched: uint64(s * 2000)}}, holding{1 + s*2000, s * 200_000}
			}},
		{name: "strangers take turns", opens: 9,
			at: func(s int) ([]status, holding) { return []status{{Key: op.Key{byte(s)}, Behind: 9}}, holding{1, 0} }},
		{name: "an empty replica is let in late, and the genesis comes alone", opens: 23, synced: true,
			at: func(s int) ([]status, holding) {
				p := delivering(b, max(s-21, 0), 1000, 2000)
				return []status{p}, holding{min(max(s-19, 0), 1) + int(p.Fetched), 0}
			}},
	} {
		t.Run(test.name, func(t *testing.T) {
			start := time.Unix(1e9, 0)
			_, held := test.at(0)
			g := newGate(start, 5*time.Second, held, test.expected)
			second := 0
			for ; second < 100; second++ {
				peers, held := test.at(second)
				if g.review(start.Add(time.Duration(second)*time.Second), peers, test.unreached, held).IsZero() && held.ops > 0 {
					break
				}
			}
			if second != test.opens || g.synced != test.synced {
				t.Errorf("opens after %d s with synced %v, want %d s and %v", second, g.synced, test.opens, test.synced)
			}
		})
	}
}

// A member signs and delivers 200 back-dated operations a second, for ever. So might an
// honest one with a long backlog, and then only the other peers can tell.
func TestEndlessBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		others  int  // members that the replica has caught up with
		writing bool // and it holds what is being written now
		opens   int
	}{
		"outnumbered, while others write":    {2, true, 65},
		"the others may be as new as we are": {2, false, 1000},
		"one other may be the liar":          {1, true, 1000},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{1, 0}, nil)
		s := 0
		for ; s < 1000; s++ {
			peers := []engine.PeerStatus{{Key: op.Key{9}, Member: true, Behind: 1e6 - 200*s, Fetched: uint64(200 * s)}}
			for i := range test.others {
				peers = append(peers, engine.PeerStatus{Key: op.Key{byte(i)}, Member: true, CaughtUp: true})
			}
			g.current = test.writing
			if g.review(start.Add(time.Duration(s)*time.Second), peers, 0, holding{1 + 200*s, 20_000 * s}).IsZero() {
				break
			}
		}
		if s < test.opens-2 || s > test.opens {
			t.Errorf("%s: opens after %d s, want %d", name, s, test.opens)
		}
	}
}

// A liar's claim shrinks in step with the live traffic, and it delivers nothing else.
func TestLiveTrafficIsNoBacklog(t *testing.T) {
	start := time.Now()
	for name, test := range map[string]struct {
		age   time.Duration
		waits bool
	}{"live": {0, false}, "old": {time.Hour, true}, "our clock is behind": {-time.Hour, true}} {
		h := newDatabase(t)
		h.mu.Lock()
		g := newGate(start, 5*time.Second, h.holding(), nil)
		var again time.Time
		for s := range 7 {
			batch := ledger.Batch{}
			for o := h.mergeAt(time.Now().Add(-test.age)); len(batch.Ops) < 200; {
				batch.Ops = append(batch.Ops, ledger.Applied{Op: o})
			}
			h.noteSave(batch, 0, nil)
			liar := engine.PeerStatus{Key: op.Key{2}, Member: true, Behind: 1e6 - 200*s, Fetched: uint64(200 * s)}
			again = g.review(start.Add(time.Duration(s)*time.Second), []engine.PeerStatus{liar}, 0, h.holding())
		}
		h.mu.Unlock()
		if again.IsZero() == test.waits {
			t.Errorf("%s: waits is %v", name, !test.waits)
		}
	}
}

// mergeAt makes an operation, and saves nothing. The caller holds the step's lock.
func (h *host) mergeAt(t time.Time) *op.Op {
	defer h.replica.Abort()
	return must(h.replica.Log.Op(must(h.replica.Ledger.Write(h.replica.Signer, t.UnixMilli(), op.Merge{}))))
}

func TestTheOwnChainIsKnownOnceEveryAwaitedPeerHasSpoken(t *testing.T) {
	start, a, b := time.Unix(1e9, 0), op.Key{1}, op.Key{2}
	g := newGate(start, 5*time.Second, holding{ops: 1}, []op.Key{a, b})
	want := func(want bool, peers ...engine.PeerStatus) {
		t.Helper()
		waiting := !g.review(start, peers, 0, holding{ops: 1}).IsZero()
		if got := g.holdsOwnChain(start, peers, 0); got != want || !waiting {
			t.Errorf("with %+v it is %v, and waiting is %v", peers, got, waiting)
		}
	}
	started := engine.PeerStatus{Key: a, Started: true, Behind: 50_000}
	want(false, started)
	want(false, started, engine.PeerStatus{Key: b})
	want(false, started, engine.PeerStatus{Key: b, Started: true, HasOwn: true})
	want(false, started) // the one that has some may be back
	want(true, started, engine.PeerStatus{Key: b, Started: true})
}

// The only peer is of another group, and takes longer than the gate's patience to bring the root.
func TestAGroupsCarrierIsAwaitedOnceTheRootHasCome(t *testing.T) {
	const rootAt = 10
	for name, test := range map[string]struct{ carrierAt, opens int }{
		"none comes":                {100, rootAt + 5},
		"one brings a long backlog": {rootAt + 3, rootAt + 3 + 20},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		second := 0
		for ; second < 100; second++ {
			root := min(second, rootAt) * 1000
			group := max(second-test.carrierAt, 0) * 1000
			peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, Started: true, CaughtUp: second >= rootAt, Behind: rootAt*1000 - root}}
			g.lacksCarrier = second < test.carrierAt
			if !g.lacksCarrier {
				isDone := group == 20_000
				peers = append(peers, engine.PeerStatus{Key: op.Key{2}, Member: true, Started: true, HasOwn: !isDone, CaughtUp: isDone, Behind: 20_000 - group})
			}
			now := start.Add(time.Duration(second) * time.Second)
			if g.review(now, peers, 0, holding{1 + root + group, 100 * (root + group)}).IsZero() {
				break
			}
			if g.holdsOwnChain(now, peers, 0) {
				t.Fatalf("%s: after %d s it would take a write", name, second)
			}
		}
		if second != test.opens {
			t.Errorf("%s: opens after %d s, want %d", name, second, test.opens)
		}
	}
}

// The only peer was caught up with while its list covered just the root, or on a link that has since broken.
func TestACarrierIsAwaitedAgainUntilItHasBroughtTheGroup(t *testing.T) {
	const listsAt = 1
	north := wire.Scope{Groups: []string{"north"}}
	for name, test := range map[string]struct{ rate, opens int }{
		"it delivers": {1000, listsAt + 20},
		"it stalls":   {0, listsAt + 5},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.unsynced = north.Groups
		second := 0
		for ; second < 100; second++ {
			got := max(second-listsAt, 0) * test.rate
			peer := engine.PeerStatus{Key: op.Key{1}, Member: true, Started: true, CaughtUp: true}
			g.lacksCarrier = second < listsAt
			if !g.lacksCarrier {
				peer.Lists, peer.HasOwn = north, true
				peer.Behind = 20_000 - got
				peer.CaughtUp = peer.Behind == 0
			}
			if peer.CaughtUp {
				peer.CaughtUpIn = peer.Lists
			}
			now, peers := start.Add(time.Duration(second)*time.Second), []engine.PeerStatus{peer}
			if g.review(now, peers, 0, holding{1 + got, 100 * got}).IsZero() {
				break
			}
			if g.holdsOwnChain(now, peers, 0) {
				t.Fatalf("%s: after %d s it would take a write", name, second)
			}
		}
		if second != test.opens {
			t.Errorf("%s: opens after %d s, want %d", name, second, test.opens)
		}
	}
}
