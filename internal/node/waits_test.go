package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

var (
	gateStart = time.Unix(1e9, 0)
	north     = wire.Scope{Groups: []string{"north"}}
	// levelMember has brought all that it had, and has itself caught up.
	levelMember = engine.PeerStatus{Link: 1, Key: op.Key{1}, Member: true, Started: true, CaughtUp: true}
)

func after(seconds int) time.Time { return gateStart.Add(time.Duration(seconds) * time.Second) }

func startRollCall(expected []op.Key) *rollCall {
	return newRollCall(gateStart.Add(limit.StartPatience), expected, nil)
}

// delivering is a member that has total operations, and has brought rate a second for some seconds.
func delivering(seconds, rate, total int) engine.PeerStatus {
	got := min(seconds*rate, total)
	return engine.PeerStatus{Link: 2, Key: op.Key{2}, Member: true, Started: true, CaughtUp: got == total, Behind: total - got, Fetched: uint64(got)}
}

func TestAStartEndsOnceEveryPeerHasAnsweredAndWithinFiveSeconds(t *testing.T) {
	type peers = []engine.PeerStatus
	always := func(p ...engine.PeerStatus) func(int) peers { return func(int) peers { return p } }
	inTurn := func(states ...peers) func(int) peers {
		return func(s int) peers { return states[min(s, len(states)-1)] }
	}
	silent, starting, carrier := engine.PeerStatus{Key: levelMember.Key, Member: true}, levelMember, levelMember
	starting.IsBusy, starting.Absence, carrier.Lists = true, wire.MaxAbsence, north
	levelCarrier := carrier
	levelCarrier.CaughtUpIn = north
	for name, test := range map[string]struct {
		expected  []op.Key
		unreached int
		at        func(second int) peers
		ends      int
	}{
		"no peers":                           {at: always()},
		"an unreachable address":             {unreached: 1, at: always(), ends: 5},
		"a peer of the last run stays away":  {expected: []op.Key{{1}, {2}}, at: always(levelMember), ends: 5},
		"it comes back":                      {expected: []op.Key{{1}}, at: always(levelMember)},
		"a link loses to a crossing dial":    {at: inTurn(peers{silent}, nil, peers{levelMember}), ends: 2},
		"a peer is itself starting":          {at: inTurn(peers{starting}, peers{starting}, peers{levelMember}), ends: 2},
		"a peer never finishes starting":     {at: always(starting), ends: 5},
		"a carrier has yet to bring a group": {at: inTurn(peers{carrier}, peers{carrier}, peers{levelCarrier}), ends: 2},
		"a short backlog":                    {at: func(s int) peers { return peers{levelMember, delivering(s, 1000, 3000)} }, ends: 3},
		"strangers take turns":               {at: func(s int) peers { return peers{{Key: op.Key{byte(s)}, Behind: 9}} }, ends: 5},
		"the only source delivers for ever":  {at: func(s int) peers { return peers{delivering(s, 25, 1e6)} }, ends: 5},
		"the only source of a group does so": {ends: 5, at: func(s int) peers {
			liar := delivering(s, 25, 1e6)
			liar.Lists = north
			return peers{levelMember, liar}
		}},
	} {
		g, second := startRollCall(test.expected), 0
		for ; second < 100; second++ {
			if g.review(after(second), test.at(second), test.unreached, north.Groups); !g.isStarting() {
				break
			}
		}
		if second != test.ends {
			t.Errorf("%s: the start ends after %d s, want %d", name, second, test.ends)
		}
	}
}

func TestAPeerThatDeliversIsGivenAMinuteOnceThereIsAnotherToGoBy(t *testing.T) {
	type peers = []engine.PeerStatus
	const never = 1000
	for name, test := range map[string]struct {
		at   func(second int) peers
		ends int
	}{
		"a long backlog":        {func(s int) peers { return peers{levelMember, delivering(s, 1000, 30_000)} }, 30},
		"few large operations":  {func(s int) peers { return peers{levelMember, delivering(s/4, 1, 10)} }, 40},
		"it stalls":             {func(s int) peers { return peers{levelMember, delivering(min(s, 10), 1000, 30_000)} }, 15},
		"it only claims":        {func(int) peers { return peers{levelMember, delivering(0, 0, 1e6)} }, 5},
		"an endless backlog":    {func(s int) peers { return peers{levelMember, delivering(s, 200, 1e9)} }, 60},
		"it is the only source": {func(s int) peers { return peers{delivering(s, 200, 1e9)} }, never},
		"strangers take turns":  {func(s int) peers { return peers{{Link: engine.LinkID(s), Behind: 9}} }, 0},
		"a member links again and again": {func(s int) peers {
			return peers{levelMember, {Link: engine.LinkID(2 + s), Key: op.Key{2}, Member: true}}
		}, 60},
	} {
		g, second := deliveries{}, 0
		for ; second < never; second++ {
			if g.review(after(second), test.at(second), nil); g.until(after(second)).IsZero() {
				break
			}
		}
		if second != test.ends {
			t.Errorf("%s: it is waited for until %d s, want %d", name, second, test.ends)
		}
	}
}

// Replicas in a line all start at once, and hear of each other a step later. The one at the far end
// may be fetching from a peer of its own. None may finish before that has, and none may wait for longer.
func TestReplicasThatStartTogetherFinishTogether(t *testing.T) {
	const step, length = 50 * time.Millisecond, 8
	for _, fetching := range []time.Duration{0, 3 * time.Second} {
		line, stated := make([]*rollCall, length), make([]rollCall, length)
		for i := range line {
			line[i] = startRollCall(nil)
			stated[i] = *line[i]
		}
		isStarting := func(g *rollCall) bool { return g.isStarting() }
		for elapsed := time.Duration(0); slices.ContainsFunc(line, isStarting); elapsed += step {
			heard := slices.Clone(stated)
			for i, g := range line {
				var peers []engine.PeerStatus
				for _, j := range []int{i - 1, i + 1} {
					if j >= 0 && j < len(line) {
						peers = append(peers, engine.PeerStatus{Key: op.Key{byte(j)}, Member: true, CaughtUp: true, IsBusy: heard[j].isStarting(), Absence: heard[j].absence})
					}
				}
				g.review(gateStart.Add(elapsed), peers, oneIf(i == 0 && elapsed < fetching), nil)
				stated[i] = *g
				if g.phase == givenUp || !g.isStarting() && elapsed < fetching {
					t.Fatalf("with %v of fetching, replica %d finishes after %v", fetching, i, elapsed)
				}
			}
		}
	}
}

func TestTheOwnChainIsKnownOnceEveryAwaitedPeerHasSpoken(t *testing.T) {
	type peers = []engine.PeerStatus
	spoken := delivering(1, 1, 1000)
	hasOwn, starting := spoken, spoken
	hasOwn.HasOwn, starting.IsBusy, starting.Absence = true, true, wire.MaxAbsence
	for name, test := range map[string]struct {
		peers     peers
		unreached int
		isKnown   bool
	}{
		"the expected peer is away":          {peers: peers{levelMember}},
		"it has yet to speak":                {peers: peers{{Key: spoken.Key, Member: true}}},
		"it has a backlog, and none of ours": {peers: peers{spoken}, isKnown: true},
		"it has some of ours":                {peers: peers{levelMember, hasOwn}},
		"an address has not been reached":    {peers: peers{spoken}, unreached: 1},
		"it is itself starting":              {peers: peers{starting}},
		"another member is not":              {peers: peers{levelMember, starting}, isKnown: true},
	} {
		g := startRollCall([]op.Key{spoken.Key})
		if g.review(gateStart, test.peers, test.unreached, nil); g.knowsOwnChain(test.peers, test.unreached) != test.isKnown {
			t.Errorf("%s: the own chain is known: %t", name, !test.isKnown)
		}
	}
}
