package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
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
		{name: "a peer that was catching up starts again", opens: 3, synced: true,
			at: func(s int) ([]status, holding) {
				starting := status{Key: a, Member: true, CaughtUp: true, Rounds: wire.MaxRounds}
				return [][]status{{starting}, nil, {{Key: a, Member: true}}, {done}}[min(s, 3)], holding{1, 0}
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
	const never = 1000
	for name, test := range map[string]struct {
		others         int  // members that the replica has caught up with
		rounds         int  // theirs
		writing        bool // and it holds what is being written now
		provedOwn      bool
		opens, inTouch int
	}{
		"outnumbered, while others write":    {others: 2, writing: true, opens: 61, inTouch: 65},
		"nobody writes":                      {others: 2, opens: 61, inTouch: never},
		"one other may be the liar":          {others: 1, writing: true, opens: 61, inTouch: never},
		"the others are as new as we are":    {others: 2, rounds: wire.MaxRounds, opens: never, inTouch: never},
		"it has proved that our disk is old": {others: 2, writing: true, provedOwn: true, opens: never, inTouch: never},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{1, 0}, nil)
		opens, s := never, 0
		for ; s < never; s++ {
			peers := []engine.PeerStatus{{Key: op.Key{9}, Member: true, HasOwn: true, ProvedOwn: test.provedOwn, Behind: 1e6 - 200*s, Fetched: uint64(200 * s)}}
			for i := range test.others {
				peers = append(peers, engine.PeerStatus{Key: op.Key{byte(i)}, Member: true, CaughtUp: true, Rounds: test.rounds})
			}
			g.current = test.writing
			if !g.review(start.Add(time.Duration(s)*time.Second), peers, 0, holding{1 + 200*s, 20_000 * s}).IsZero() {
				continue
			}
			opens = min(opens, s)
			if g.lagsUntil.IsZero() {
				break
			}
		}
		if opens != test.opens || s < test.inTouch-2 || s > test.inTouch {
			t.Errorf("%s: opens after %d s and may be synced after %d, want %d and %d", name, opens, s, test.opens, test.inTouch)
		}
	}
}

// Replicas in a line all start at once, and hear of each other's rounds a step later. The one at the far end
// may be fetching from a peer of its own. None may finish before that has, and none may wait for longer.
func TestReplicasThatStartTogetherFinishTogether(t *testing.T) {
	const step = 50 * time.Millisecond
	for _, fetching := range []time.Duration{0, 3 * time.Second} {
		start := time.Unix(1e9, 0)
		gates, rounds := make([]*gate, wire.MaxRounds), make([]int, wire.MaxRounds)
		for i := range gates {
			gates[i], rounds[i] = newGate(start, 5*time.Second, holding{ops: 1}, nil), wire.MaxRounds
		}
		for elapsed, open := time.Duration(0), 0; open < len(gates); elapsed += step {
			heard := slices.Clone(rounds)
			open = 0
			for i, g := range gates {
				var peers []engine.PeerStatus
				for _, j := range []int{i - 1, i + 1} {
					if j >= 0 && j < len(gates) {
						peers = append(peers, engine.PeerStatus{Key: op.Key{byte(j)}, Member: true, CaughtUp: true, Rounds: heard[j]})
					}
				}
				if g.review(start.Add(elapsed), peers, oneIf(i == 0 && elapsed < fetching), holding{ops: 1}).IsZero() {
					open++
					if elapsed < fetching || !g.synced {
						t.Fatalf("replica %d answers after %s, with synced %t", i, elapsed, g.synced)
					}
				}
				rounds[i] = g.rounds
			}
			if elapsed > fetching+3*wire.MaxRounds*step {
				t.Fatalf("after %s only %d answer", elapsed, open)
			}
		}
	}
}

// The other member of the group has finished first, and has made the group's first writes. Those have come, with
// word that it has begun the group. Until its word that it has the whole is believed, the group is not synced.
func TestAMemberThatHasBegunAGroupIsAwaitedUntilItHasCompletedIt(t *testing.T) {
	const never = 100
	south := wire.Scope{Groups: []string{"south"}}
	for name, test := range map[string]struct {
		begun              wire.Scope
		followsAll         bool
		completesAt, opens int
	}{
		"it completes the group":     {begun: south, completesAt: 2, opens: 2},
		"it never does":              {begun: south, completesAt: never, opens: 5},
		"the part came from another": {completesAt: never},
		"the replica is a hub":       {begun: south, followsAll: true, completesAt: never},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.unsynced, g.parts, g.followsAll = south.Groups, south.Groups, test.followsAll
		peer := engine.PeerStatus{Key: op.Key{1}, Member: true, Started: true, CaughtUp: true, Lists: south, CaughtUpIn: south}
		peer.Provisional.Begun = test.begun
		second := 0
		for ; second < never; second++ {
			if second == test.completesAt {
				g.parts = nil
			}
			again := g.review(start.Add(time.Duration(second)*time.Second), []engine.PeerStatus{peer}, 0, holding{ops: 1})
			if g.rounds != 0 {
				t.Fatalf("%s: after %d s it keeps its peer waiting", name, second)
			}
			if again.IsZero() {
				break
			}
		}
		if second != test.opens {
			t.Errorf("%s: opens after %d s, want %d", name, second, test.opens)
		}
	}
}

// The only peer says for ever that it is catching up.
func TestAPeerThatNeverFinishesIsGivenUpOn(t *testing.T) {
	start := time.Unix(1e9, 0)
	g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
	peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, Started: true, CaughtUp: true, Rounds: wire.MaxRounds}}
	second := 0
	for ; second < 100; second++ {
		now := start.Add(time.Duration(second) * time.Second)
		if g.review(now, peers, 0, holding{ops: 1}).IsZero() {
			break
		}
		if g.holdsOwnChain(now, peers, 0) {
			t.Fatalf("after %d s it would take a write", second)
		}
	}
	if second != 15 || g.synced {
		t.Errorf("opens after %d s, with synced %t", second, g.synced)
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
	return must(h.replica.Log.Op(must(h.replica.Author.Write(h.replica.Signer, t.UnixMilli(), op.Merge{}))))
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

// A replica has just started, and has caught up with its honest peers. A member who lies claims a backlog, and
// delivers 25 back-dated operations of its own a second. The replica must not go on answering
// with catching_up. A volunteer's allowance lasts for about ten minutes at that rate, and a coordinator's for a day.
func TestOneMemberCannotKeepAStartingReplicaFromAnswering(t *testing.T) {
	const rate, most, patience = 25, 3600, 120
	for name, test := range map[string]struct {
		honest  int
		writing bool
	}{
		"control: two honest peers, and others write": {2, true},
		"one honest peer, and others write":           {1, true},
		"twenty honest peers, and nobody writes":      {20, false},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.current = test.writing
		second := 0
		for ; second < most; second++ {
			got := rate * second
			peers := []engine.PeerStatus{{Key: op.Key{0xff}, Member: true, Behind: 1e6 - got, Fetched: uint64(got)}}
			for i := range test.honest {
				peers = append(peers, engine.PeerStatus{Key: op.Key{byte(i)}, Member: true, CaughtUp: true})
			}
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{1 + got, 100 * got}).IsZero() {
				break
			}
		}
		if second > patience {
			t.Errorf("%s: it is still catching up after %d s", name, second)
		}
	}
}

// A replica starts from an old copy of its folder. In the first two seconds, strangers call and hang up. Then
// the peer that it remembers connects, and delivers a minute's backlog at full speed. It must be waited for.
func TestStrangersCannotEndTheWaitForAPeerThatDelivers(t *testing.T) {
	for name, strangers := range map[string]int{"control": 200, "three hundred strangers": 300} {
		t.Run(name, func(t *testing.T) {
			start, held := time.Unix(1e9, 0), holding{ops: 1}
			hub := engine.PeerStatus{Key: op.Key{1}, Member: true, Started: true, HasOwn: true, Behind: 60_000}
			g := newGate(start, limit.CatchUpPatience, held, []op.Key{hub.Key})
			for n := range strangers {
				stranger := engine.PeerStatus{Key: op.Key{2, byte(n), byte(n >> 8)}}
				g.review(start.Add(time.Duration(n)*5*time.Millisecond), []engine.PeerStatus{stranger}, 1, held)
			}
			for now := start.Add(2 * time.Second); hub.Behind > 0; now = now.Add(100 * time.Millisecond) {
				if g.review(now, []engine.PeerStatus{hub}, 0, held).IsZero() {
					t.Fatalf("after %s the replica takes writes, while its peer is delivering %d more operations, its own among them", now.Sub(start), hub.Behind)
				}
				hub.Behind, hub.Fetched = hub.Behind-100, hub.Fetched+100
				held.ops, held.bytes = held.ops+100, held.bytes+30_000
			}
		})
	}
}

// A copy in the north has the root from a member of the south, and cannot reach its hub. Another copy in the north must not take its word.
func TestACopyVouchesForNothingWhileOneOfItsGroupsIsInDoubt(t *testing.T) {
	start := time.Unix(1e9, 0)
	g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
	g.isOld, g.unsynced = true, []string{"north"}
	north := wire.Scope{Groups: g.unsynced}
	peers := []engine.PeerStatus{
		{Key: op.Key{1}, Member: true, CaughtUp: true},
		{Key: op.Key{2}, Member: true, CaughtUp: true, Lists: north, CaughtUpIn: north, Rounds: wire.MaxRounds},
	}
	for second := range 100 {
		if g.review(start.Add(time.Duration(second)*time.Second), peers, 1, holding{ops: 1}).IsZero() || g.rounds == 0 {
			t.Fatalf("after %d s it answers, or says that it has caught up", second)
		}
	}
}

// A hub's copy has caught up with an outsider. The peer that has the north is linked, and delivers nothing.
func TestACopyThatFollowsEveryGroupWaitsForAPeerThatStalls(t *testing.T) {
	north, stalled := wire.Scope{Groups: []string{"north"}}, op.Key{2}
	for name, test := range map[string]struct {
		expected []op.Key
		peer     engine.PeerStatus
		waits    bool
	}{
		"a peer of the last run says nothing":   {[]op.Key{stalled}, engine.PeerStatus{Member: true}, true},
		"a new peer lists the north, and stops": {nil, engine.PeerStatus{Member: true, Started: true, Lists: north, Behind: 1}, true},
		"a new peer says nothing":               {nil, engine.PeerStatus{Member: true}, true},
		"a new peer has nothing of the north":   {nil, engine.PeerStatus{Member: true, Started: true}, false},
		"a peer of the last run is revoked":     {[]op.Key{stalled}, engine.PeerStatus{}, false},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, test.expected)
		g.isOld, g.followsAll, g.unsynced = true, true, north.Groups
		test.peer.Key = stalled
		peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true}, test.peer}
		waits := true
		for second := 0; second < 100 && waits; second++ {
			waits = !g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{ops: 1}).IsZero()
		}
		if waits != test.waits {
			t.Errorf("%s: the copy waits: %v", name, waits)
		}
		peers[1] = engine.PeerStatus{Key: stalled, Member: true, CaughtUp: true, Lists: north, CaughtUpIn: north}
		if !g.review(start.Add(100*time.Second), peers, 0, holding{ops: 1}).IsZero() {
			t.Errorf("%s: the copy still waits when that peer has delivered", name)
		}
	}
}

// A hub's copy has caught up with an outsider. A peer that it did not know dials in, and then its link breaks.
// It may link again, and say nothing.
func TestACopyThatFollowsEveryGroupWaitsForANewPeerWhoseLinkBreaks(t *testing.T) {
	north, departed := wire.Scope{Groups: []string{"north"}}, op.Key{2}
	for name, test := range map[string]struct {
		peer  engine.PeerStatus
		waits bool
	}{
		"it lists the north, and proves a write": {engine.PeerStatus{Member: true, Lists: north, Behind: 1, HasOwn: true, ProvedOwn: true}, true},
		"it lists the north":                     {engine.PeerStatus{Member: true, Lists: north, Behind: 1}, true},
		"it proves a write":                      {engine.PeerStatus{Member: true, Behind: 1, HasOwn: true, ProvedOwn: true}, true},
		"it does neither":                        {engine.PeerStatus{Member: true}, false},
		"it is no member":                        {engine.PeerStatus{Lists: north, Behind: 1}, false},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.isOld, g.followsAll, g.unsynced = true, true, north.Groups
		test.peer.Key, test.peer.Started = departed, true
		peers := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true}, test.peer}
		waits := true
		for second := 0; second < 200 && waits; second++ {
			switch second {
			case 2:
				peers = peers[:1]
			case 100:
				peers = append(peers, engine.PeerStatus{Key: departed, Member: true})
			}
			waits = !g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{ops: 1}).IsZero()
		}
		if waits != test.waits {
			t.Errorf("%s: the copy waits: %v", name, waits)
		}
		peers = append(peers[:1], engine.PeerStatus{Key: departed, Member: true, Started: true, CaughtUp: true, Lists: north, CaughtUpIn: north})
		if !g.review(start.Add(200*time.Second), peers, 0, holding{ops: 1}).IsZero() {
			t.Errorf("%s: the copy still waits when that peer has delivered", name)
		}
	}
}

// A replica has given up on its hub, and answers. The hub comes a minute later, with half a minute's backlog.
func TestAReplicaThatGaveUpVouchesForNothingWhileItFetchesABacklog(t *testing.T) {
	const comes, total = 60, 30_000
	start := time.Unix(1e9, 0)
	g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
	for second := 6; second < 100; second++ {
		got := min(max(second-comes, 0)*1000, total)
		var peers []engine.PeerStatus
		if second >= comes {
			peers = append(peers, engine.PeerStatus{Key: op.Key{1}, Member: true, CaughtUp: got == total, Behind: total - got, Fetched: uint64(got)})
		}
		now := start.Add(time.Duration(second) * time.Second)
		g.review(now, peers, 1-len(peers), holding{1 + got, 100 * got})
		if rounds, _ := g.roundsOnceOpen(now); (rounds > 0) != (0 < got && got < total) {
			t.Fatalf("with %d of %d operations it states %d rounds", got, total, rounds)
		}
	}
}

// A member proves to a hub's copy that it holds a write of the hub's which the copy lacks. Then its link breaks.
func TestACopyWaitsForAWriteThatAMemberHasProved(t *testing.T) {
	north, start := wire.Scope{Groups: []string{"north"}}, time.Unix(1e9, 0)
	for name, test := range map[string]struct {
		unsynced []string
		refusal  string
	}{
		"another member has vouched for every group": {},
		"the member's last word was a refusal":       {north.Groups, "not a member"},
	} {
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.isOld, g.followsAll, g.unsynced = true, true, test.unsynced
		peers := []engine.PeerStatus{
			{Key: op.Key{1}, Member: true, CaughtUp: true},
			{Key: op.Key{2}, Member: true, Started: true, Lists: north, Behind: 1, HasOwn: true, ProvedOwn: true},
		}
		for second := range 100 {
			switch second {
			case 1:
				peers[1].Refusal = test.refusal
			case 2:
				peers = peers[:1]
			}
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{ops: 1}).IsZero() {
				t.Errorf("%s: the copy answers after %d s", name, second)
				break
			}
		}
	}
}

// Nothing else says that the disk is old. The member that has the write goes away for a long time.
func TestAProofKeepsAnyWaryReplicaWaitingUntilItsMemberIsCaughtUpWith(t *testing.T) {
	start, other := time.Unix(1e9, 0), engine.PeerStatus{Key: op.Key{1}, Member: true, Started: true, CaughtUp: true}
	for name, test := range map[string]struct{ isWary, isMember, waits bool }{
		"a member":                           {true, true, true},
		"a stranger":                         {true, false, false},
		"the owner has accepted an old disk": {false, true, false},
	} {
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.isWary = test.isWary
		prover := engine.PeerStatus{Key: op.Key{2}, Member: test.isMember, Started: true, Behind: 1, HasOwn: true, ProvedOwn: true}
		g.review(start, []engine.PeerStatus{other, prover}, 0, holding{ops: 1})
		later, peers := start.Add(time.Hour), []engine.PeerStatus{other}
		waits := !g.review(later, peers, 0, holding{ops: 1}).IsZero()
		if waits != test.waits || g.holdsOwnChain(later, peers, 0) == test.waits || (g.rounds > 0) != test.waits {
			t.Errorf("%s: it waits: %t, with %d rounds", name, waits, g.rounds)
		}
		prover.CaughtUp = true
		if !g.review(later, append(peers, prover), 0, holding{ops: 1}).IsZero() {
			t.Errorf("%s: it waits though the member has no more to give", name)
		}
	}
}

// A liar is the only source of the root or of a group, and delivers 25 back-dated operations a second.
func TestAnOwnerWhoAcceptsAnOldDiskEndsTheWaitForTheOnlySource(t *testing.T) {
	const rate, never = 25, 1000
	honest := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true}}
	for name, test := range map[string]struct {
		others    []engine.PeerStatus
		groups    []string
		provedOwn bool
		opens     int
	}{
		"of the root":                 {opens: 61},
		"of a group":                  {others: honest, groups: []string{"north"}, opens: 61},
		"of a write of this device's": {others: honest, provedOwn: true, opens: never},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.unsynced, g.isHurried = test.groups, true
		second := 0
		for ; second < never; second++ {
			got := rate * second
			liar := engine.PeerStatus{Key: op.Key{0xff}, Member: true, Behind: 1e6 - got, Fetched: uint64(got)}
			liar.Lists, liar.ProvedOwn = wire.Scope{Groups: test.groups}, test.provedOwn
			peers := append([]engine.PeerStatus{liar}, test.others...)
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{1 + got, 100 * got}).IsZero() {
				break
			}
		}
		if second != test.opens || second < never && g.lagsUntil.IsZero() {
			t.Errorf("the only source %s: it answers after %d s, and lags until %v", name, second, g.lagsUntil)
		}
	}
}
