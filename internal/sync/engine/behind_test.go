package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAReplicaCatchesUpAfterAStallAtPeak(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, stall := range []time.Duration{time.Second, 8 * time.Second} {
		net := syncnet.New(t, simnet.FieldPath)
		writers, stalled := add(net, 8), net.Add()
		stalled.Cost = 50 * time.Microsecond
		mesh(net, writers, 3)
		net.Link(stalled, writers...)
		net.Run(time.Second)
		net.Poisson(2000, net.Now().Add(stall+4*time.Second), func() { writers[net.Rand.IntN(len(writers))].Write() })
		net.Run(time.Second)
		stalled.Pause()
		net.Run(stall)
		stalled.Resume()
		net.Until(3*time.Second, "it is current again", func() bool { return stalled.Len()+800 > writers[0].Len() })
		atMost(t, "duplicates", stalled.Metric("duplicates"), int(stalled.Len())/2)
	}
}

func TestAReplicaThatIsTooSlowIsCheapAndKnowsIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := syncnet.New(t, simnet.FieldPath)
	writers, slow := add(net, 8), net.Add()
	slow.Cost = 2 * time.Millisecond // a quarter of what it needs
	mesh(net, writers, 3)
	net.Link(slow, writers...)
	net.Run(time.Second)
	var lag time.Duration
	slow.OnAdmit = func(_ *op.Op, how history.Arrival) { lag = how.Lag }
	net.Poisson(2000, net.Now().Add(20*time.Second), func() { writers[net.Rand.IntN(len(writers))].Write() })
	net.Run(15 * time.Second)
	atMost(t, "bytes for each operation that it took", slow.BytesIn/int(slow.Len()), 600)
	atMost(t, "operations that it keeps track of", slow.Metric("missing_operations"), 8000)
	if lag < 5*time.Second || slow.Peer(writers[0]).Behind < 15_000 {
		t.Errorf("its lag is said to be %v, and its status is %+v", lag, slow.Peer(writers[0]))
	}
	atMost(t, "its own write", net.Spread(10*time.Second, slow.Write(), writers...), 5*time.Second)
}

func TestNarrowLinksAreUsedTogether(t *testing.T) {
	long.Test(t)
	t.Parallel()
	path := simnet.FieldPath
	path.Cubic = true
	ops := weave("member", 50, 30_000)
	net := syncnet.New(t, path)
	reader := net.Add()
	net.Link(reader, add(net, 12, ops...)...)
	alone := time.Duration(float64(len(ops)) * 150 / path.StreamRate() * float64(time.Second))
	atMost(t, "twelve links", level(net, alone, len(ops)+1, reader), alone/5)
}

func TestTwoSidesHealThroughOneBridge(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := syncnet.New(t, simnet.FieldPath)
	north, south := add(net, 15, weave("north", 50, 15_000)...), add(net, 15, weave("south", 50, 15_000)...)
	mesh(net, north, 4)
	mesh(net, south, 4)
	net.Link(north[0], south[0])
	atMost(t, "healing", level(net, 30*time.Second, 30_001, slices.Concat(north, south)...), 10*time.Second)
}

// longBacklog is long enough for a reader to choose among its senders.
func longBacklog() []op.Verified { return weave("member", 2000, 100_000) }

// The liars link first, claim the whole backlog, and hand over just enough to stay ahead.
func TestLiarsCannotKeepAnHonestSenderWaiting(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ops := longBacklog()
	net := syncnet.New(t, simnet.FieldPath)
	shared := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	shared.Add(ops...)
	reader := net.Add()
	for i := range 26 {
		liar := net.Start(syncnet.NewAuthor("liar", i), shared)
		liar.Line.Up = 30_000
		if i%3 == 0 {
			liar.Tamper = withhold[*wire.Answer]
		}
		net.Link(reader, liar)
	}
	net.Run(2 * time.Second)
	for i := range 4 {
		net.Link(reader, net.Start(syncnet.NewAuthor("honest", i), shared))
	}
	atMost(t, "the backlog", level(net, time.Minute, len(ops)+1, reader), 25*time.Second)
}

// withhold is a Tamper that drops one kind of message.
func withhold[M wire.Message](_ *replica, m wire.Message) []wire.Message {
	switch m.(type) {
	case M, *wire.Skip, *wire.Push:
		return nil
	}
	return []wire.Message{m}
}

func TestABacklogLeavesAPhoneAboutOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		leeches int
		tamper  func(*replica, wire.Message) []wire.Message
		speed   float64
		live    bool // it is written while the links are up
		within  time.Duration
	}{
		"alone":                       {speed: 1, within: 17 * time.Second},
		"written with the links up":   {speed: 1, live: true, within: 20 * time.Second},
		"at a quarter of the speed":   {speed: 0.25, within: 68 * time.Second}, // one copy takes 44 s
		"past leeches":                {leeches: 4, speed: 1, within: 27 * time.Second},
		"past those with no receipts": {leeches: 4, tamper: withhold[*wire.Pong], speed: 1, within: 27 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ops := weave("volunteer", 1, 5000)
			net := syncnet.New(t, simnet.FieldPath)
			peers, phone := add(net, 20), net.Add()
			mesh(net, peers, 3)
			phone.Line = simnet.Line{Up: c.speed * simnet.PhoneLine.Up, Down: c.speed * simnet.PhoneLine.Down}
			if !c.live {
				phone.Import(ops...)
			}
			for _, leech := range add(net, c.leeches) {
				leech.Tamper = c.tamper
				net.Link(phone, leech)
			}
			net.Run(10 * time.Millisecond)
			net.Link(phone, peers...)
			if c.live {
				net.Run(time.Second)
				for i, chunk := range slices.Collect(slices.Chunk(ops, 50)) {
					net.After(time.Duration(i)*syncnet.Step, func() { phone.Import(chunk...) })
				}
			}
			atMost(t, "until all have it", net.Spread(5*time.Minute, last(ops), peers...), c.within)
		})
	}
}

func TestSlowReadersOfAFastUplinkAreServedTogether(t *testing.T) {
	t.Parallel()
	ops := weave("member", 10, 5000)
	net := syncnet.New(t, simnet.FieldPath)
	hub, phones := net.Add(ops...), add(net, 20)
	for _, phone := range phones {
		phone.Line = simnet.PhoneLine
	}
	net.Link(hub, phones...)
	atMost(t, "until all have it", net.Spread(time.Minute, last(ops), phones...), 12*time.Second)
}

func TestServingABacklogHardlyDelaysLiveWrites(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ops := weave("member", 10, 60_000)
	net := syncnet.New(t, simnet.FieldPath)
	writer, hub, readers := net.Add(ops...), net.Add(ops...), add(net, 3, ops...)
	hub.Line.Up = 10e6 / 8
	net.Link(hub, append(readers, writer)...)
	net.Run(time.Second)
	net.Link(hub, add(net, 3)...)
	atMost(t, "p99", p99(load(net, 100, 8*time.Second, []*replica{writer}, readers)), 1200*time.Millisecond)
}

func TestARejoinFillsALossyLinkBothWays(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const apart = 100_000
	net := syncnet.New(t, simnet.FieldPath)
	a, b := net.Add(weave("ours", 500, apart)...), net.Add(weave("theirs", 500, apart)...)
	net.Link(a, b)
	atMost(t, "time", level(net, time.Minute, 1+2*apart, a, b), 6*time.Second)
}

func TestPullsThatWereFilledElsewhereAreNotAnswered(t *testing.T) {
	heavy := syncnet.NewAuthor("heavy")
	heavy.Padding = 30_000
	ops := chainOf(heavy, 40)
	net := syncnet.New(t, syncnet.Lossless)
	reader, slow, quick := net.Add(), net.Add(), net.Add()
	line(net, slow, reader, quick)
	slow.Import(ops...)
	net.Spread(5*time.Second, ops[9], reader)
	slow.Line.Up = 20_000
	skipped := 0
	reader.Spy = func(_ *replica, m wire.Message) {
		if skip, ok := m.(*wire.Skip); ok {
			skipped += int(skip.Count)
		}
	}
	quick.Import(ops...)
	net.Until(time.Minute, "the slow link skips some", func() bool { return skipped > 0 })
}

func TestAnEmptyReplicaDrawsFromSeveralPeersOnce(t *testing.T) {
	t.Parallel()
	ops := weave("member", 1, 20_000)
	net := syncnet.New(t, syncnet.Lossless)
	joiner, peers := net.Add(), add(net, 6, ops...)
	net.Link(joiner, peers...)
	net.Spread(30*time.Second, last(ops), joiner)
	net.Run(2 * time.Second)
	atMost(t, "duplicates", joiner.Metric("duplicates"), len(ops)/50)
	drawn := 0
	for _, status := range joiner.Engine.Peers() {
		drawn += min(int(status.Fetched), 1)
		if !status.CaughtUp {
			t.Errorf("not caught up: %+v", status)
		}
	}
	if drawn < 3 {
		t.Errorf("it drew from %d peers", drawn)
	}
}

// docs/api.md: "behind estimates how many operations the peers have that it lacks". A sender's log ends with cancelled
// operations, which it does not list. Its last batch of entries claims them as backlog, so the Level that ends the list must
// take that back.
func TestAReaderThatHasEverythingIsNotBehind(t *testing.T) {
	t.Parallel()
	for _, cancelled := range []int{0, 20_000} { // The first is a control.
		net := syncnet.New(t, syncnet.Lossless)
		thief := syncnet.NewAuthor("thief")
		ops := syncnet.Weave(syncnet.Authors("honest", 3), 256)
		if cancelled > 0 {
			ops = append(ops, syncnet.Weave([]*syncnet.Author{thief}, cancelled)...)
		}
		sender, reader := net.Add(ops...), net.Add()
		sender.Cancel(thief.Key(), true)
		reader.Cancel(thief.Key(), true)
		net.Link(sender, reader)
		net.Run(5 * time.Minute)
		if p := reader.Peer(sender); !p.CaughtUp || p.Behind > 0 {
			t.Errorf("after five idle minutes the reader has caught up (%v), and is %d behind", p.CaughtUp, p.Behind)
		}
	}
}
