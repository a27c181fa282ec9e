package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAWriteCrossesEachLinkInOneTrip(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author, relay, reader := net.Add(), net.Add(), net.Add()
	line(net, author, relay, reader)
	v := author.Write()
	atMost(t, "the author's push", net.Spread(time.Second, v, relay), roundTrip/2+syncnet.Step)
	atMost(t, "the relay's", net.Spread(time.Second, v, reader), roundTrip/2+syncnet.Step)
}

// Eight relays list each write a hop sooner than the other four, and withhold their pushes.
func TestStripesCoverEveryOperationThoughSomeLinksNeverPush(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author, detour, reader, mute, honest := net.Add(), net.Add(), net.Add(), add(net, 8), add(net, 4)
	for _, relay := range mute {
		relay.Tamper = withhold[*wire.Push]
	}
	net.Link(author, append(mute, detour)...)
	net.Link(detour, honest...)
	net.Link(reader, append(mute, honest...)...)
	net.Run(time.Second)
	load(net, 200, 4*time.Second, []*replica{author}, []*replica{reader})
	before := reader.Metric("pulled")
	if before == 0 {
		t.Fatal("the first stripes had no gap, so this proves nothing")
	}
	load(net, 200, 3*time.Second, []*replica{author}, []*replica{reader})
	atMost(t, "pulls", reader.Metric("pulled")-before, 0)
}

func TestALeafGetsOneCopy(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author, leaf, relays := net.Add(), net.Add(), add(net, 6)
	leaf.Engine.SetLeaf(true)
	net.Link(author, relays...)
	net.Link(leaf, relays...)
	net.Run(time.Second)
	load(net, 100, 3*time.Second, []*replica{author}, []*replica{leaf})
	atMost(t, "second copies", leaf.Metric("duplicates"), 0)
}

func TestASmallNetworkSendsOneCopy(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	r := add(net, 5)
	for n, replica := range r {
		net.Link(replica, r[n+1:]...)
	}
	load(net, 100, 2*time.Second, r, r)
	before := r[0].Metric("duplicates")
	load(net, 100, 2*time.Second, r, r)
	atMost(t, "second copies", r[0].Metric("duplicates")-before, 0)
}

func TestALineWithRoomForOneCopyKeepsUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const rate, bytesEach = 1000, 400
	for _, line := range []simnet.Line{{Down: rate * bytesEach}, {Up: rate * bytesEach}} {
		net := syncnet.New(t, syncnet.Lossless)
		author, device, relays := net.Add(), net.Add(), add(net, 8)
		device.Line = line
		net.Link(author, relays[:4]...)
		net.Link(device, relays...)
		for n, relay := range relays[4:] {
			net.Link(relay, relays[n], relays[(n+1)%4])
		}
		net.Run(time.Second)
		net.Poisson(rate, net.Now().Add(12*time.Second), func() { author.Write() })
		net.Run(9 * time.Second)
		var took []time.Duration
		timeWrites(net, 20, 2*time.Second, []*replica{author}, []*replica{device}, &took)
		timeWrites(net, 20, 2*time.Second, []*replica{device}, []*replica{author}, &took)
		net.Run(10 * time.Second)
		atMost(t, "p99", p99(took), 6*roundTrip)
	}
}

// askNoPushes is a Tamper for a reader that wants only what its peers push of their own accord.
func askNoPushes(_ *replica, m wire.Message) []wire.Message {
	if credit, ok := m.(*wire.Credit); ok {
		credit.Pushes = wire.Pushes{}
	}
	return []wire.Message{m}
}

func TestABusyReaderGetsTrueHintsThoughItsRelayGotFalseOnes(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author, relay, reader := net.Add(), net.Add(), net.Add()
	author.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if given, is := m.(*wire.Hint); is {
			given.Hint[0]++
		}
		return []wire.Message{m}
	}
	var hint op.Hint
	hinted := 0
	relay.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Hint:
			hint = m.Hint
		case *wire.Push:
			if hint.Fits(op.LastSignature(m.Record)) {
				hinted++
			} else if hint != (op.Hint{}) {
				t.Error("a false hint was passed on")
			}
			hint = op.Hint{}
		}
		return []wire.Message{m}
	}
	line(net, author, relay, reader)
	load(net, 100, time.Second, []*replica{author}, []*replica{reader})
	atMost(t, "hints in light traffic", hinted, 0)
	load(net, 1500, 3*time.Second, []*replica{author}, []*replica{reader})
	if hinted < 1000 {
		t.Errorf("only %d records had hints", hinted)
	}
}
