package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// These tests are of one replica that has a backlog, and of the readers who share its uplink.

// heavyChain is one author's operations of about that size each, and that many bytes in all.
func heavyChain(bytes, each int) []op.Verified {
	const unpadded = 125
	author := syncnet.NewAuthor("heavy")
	author.Padding = each - unpadded
	return chainOf(author, bytes/each)
}

// announceNothing is a Tamper for a reader that passes nothing on.
var announceNothing = withhold[*wire.Entries]

// One copy takes 11 s to leave the phone, and one for each reader would take 220.
func TestAMegabyteLeavesAPhoneAboutOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, each := range []int{200, 8000} {
		ops := heavyChain(1<<20, each)
		net := syncnet.New(t, syncnet.Lossless)
		phone, readers := net.Add(ops...), add(net, 20)
		phone.Line.Up = simnet.PhoneLine.Up
		mesh(net, readers, 2)
		net.Link(phone, readers...)
		atMost(t, fmt.Sprint("in operations of ", each), net.Spread(5*time.Minute, last(ops), readers...), 30*time.Second)
	}
}

func TestReadersThatAnnounceNothingAreServed(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 4} {
		ops := heavyChain(4<<20, 8000)
		net := syncnet.New(t, syncnet.Lossless)
		hub, readers := net.Add(ops...), add(net, count)
		for _, reader := range readers {
			reader.Tamper = announceNothing
		}
		net.Link(hub, readers...)
		atMost(t, "until all have it", net.Spread(5*time.Minute, last(ops), readers...), 30*time.Second)
	}
}

func TestReadersThatStallDoNotHoldUpAnother(t *testing.T) {
	t.Parallel()
	ops := heavyChain(8<<20, 8000)
	net := syncnet.New(t, syncnet.Lossless)
	hub, reader := net.Add(ops...), net.Add()
	for _, idler := range add(net, 10) {
		idler.Spy = func(_ *replica, m wire.Message) {
			if _, isAnswer := m.(*wire.Answer); isAnswer {
				idler.Pause()
			}
		}
		net.Link(hub, idler)
	}
	net.Run(time.Second)
	net.Link(hub, reader)
	atMost(t, "time", net.Spread(5*time.Minute, last(ops), reader), 7*time.Second)
}

// A reader may wait longer for its turn than it would for an answer.
func TestNoReaderGivesUpWhileItWaits(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	hub, readers := net.Add(heavyChain(1<<20, 8000)...), add(net, 29)
	hub.Line.Up = simnet.PhoneLine.Up / 4
	net.Link(hub, readers...)
	net.Run(100 * time.Second)
	for _, r := range append(readers, hub) {
		if len(r.Dropped) > 0 {
			t.Errorf("a link was closed: %v", r.Dropped)
		}
	}
}

func TestServingARejoinDelaysNoLiveTraffic(t *testing.T) {
	t.Parallel()
	ops := weave("member", 200, 20_000)
	net := syncnet.New(t, syncnet.Lossless)
	writer, server, reader := net.Add(ops...), net.Add(ops...), net.Add(ops...)
	server.Line.Up = 0
	line(net, writer, server, reader)
	net.Run(2 * time.Second)
	relay := func() time.Duration { return net.Spread(time.Minute, writer.Write(), reader) }
	calm := slices.Max([]time.Duration{relay(), relay(), relay(), relay()})
	net.Link(net.Add(), server)
	for range 5 {
		atMost(t, "across the server", relay(), calm+50*time.Millisecond)
	}
	if server.Metric("served") < 1000 {
		t.Error("no rejoin was being served")
	}
}

// A copy for each of the thirteen readers would take 33 s to leave.
func TestAFastUplinkThatStaysFull(t *testing.T) {
	t.Parallel()
	ops := heavyChain(3<<20, 8000)
	net := syncnet.New(t, simnet.FieldPath)
	hub, readers := net.Add(ops...), add(net, 13)
	for _, r := range append(readers, hub) {
		r.Line.Up = 10e6 / 8
	}
	line(net, readers...)
	net.Link(hub, readers...)
	atMost(t, "until all have it", net.Spread(5*time.Minute, last(ops), readers...), 30*time.Second)
}

// One copy takes 6.5 s to leave the phone. The four bad readers are there first.
func TestBadReadersCostOthersLittle(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(net *syncnet.Net, bad, good *replica){
		"mute": func(_ *syncnet.Net, bad, _ *replica) { bad.Tamper = announceNothing },
		"slow": func(_ *syncnet.Net, bad, _ *replica) { bad.Line.Down = 5000 },
		"slow, and relaying": func(net *syncnet.Net, bad, good *replica) {
			bad.Line.Down = 10_000
			net.Link(bad, good)
		},
	} {
		ops := heavyChain(600_000, 5000)
		net := syncnet.New(t, syncnet.Lossless)
		phone, good := net.Add(ops...), add(net, 5)
		phone.Line.Up = simnet.PhoneLine.Up
		line(net, good...)
		for i, bad := range add(net, 4) {
			spoil(net, bad, good[i])
			net.Link(phone, bad)
		}
		net.Run(time.Second)
		net.Link(phone, good...)
		atMost(t, name, net.Spread(5*time.Minute, last(ops), good...), 15*time.Second)
	}
}

func TestAnUplinkThatBecomesFastIsSoonUsed(t *testing.T) {
	t.Parallel()
	ops := weave("member", 1, 6000)
	net := syncnet.New(t, syncnet.Lossless)
	hub, readers := net.Add(ops...), add(net, 8)
	hub.Line.Up = simnet.PhoneLine.Up
	net.Link(hub, readers...)
	net.Run(25 * time.Second)
	hub.Line.Up = simnet.FieldLine.Up
	atMost(t, "the rest", net.Spread(5*time.Minute, last(ops), readers...), 4*time.Second)
}

// On a full downlink every peer is late.
func TestAPhoneTakesABacklogFromTwelvePeersIn30Seconds(t *testing.T) {
	t.Parallel()
	ops := weave("member", 200, 30_000)
	net := syncnet.New(t, syncnet.Lossless)
	phone := net.Add()
	phone.Line.Down = simnet.PhoneLine.Down
	net.Link(phone, add(net, 12, ops...)...)
	atMost(t, "time", net.Spread(5*time.Minute, last(ops), phone), 30*time.Second)
	atMost(t, "operations asked for", phone.Metric("pulled"), 2*len(ops))
}

// Every change of turn would cost a second copy of what was on its way.
func TestAReaderThatFeedsAllTheOthersKeepsItsTurn(t *testing.T) {
	t.Parallel()
	ops := heavyChain(3e6, 1000)
	net := syncnet.New(t, syncnet.Lossless)
	phone, readers := net.Add(ops...), add(net, 10)
	phone.Line.Up = simnet.PhoneLine.Up
	mesh(net, readers, 2)
	net.Link(phone, readers...)
	net.Spread(5*time.Minute, last(ops), readers...)
	most := 0
	for _, reader := range readers {
		most = max(most, int(reader.Peer(phone).Fetched))
	}
	atMost(t, "operations that did not go through one reader", len(ops)-most, len(ops)/10)
}

// The slow sender lists all forty at once, and only it has the last.
func TestLargeOperationsAreSkippedOneByOne(t *testing.T) {
	t.Parallel()
	ops := heavyChain(40*16_000, 16_000)
	net := syncnet.New(t, syncnet.Lossless)
	reader, slow := net.Add(), net.Add(ops...)
	net.Link(reader, slow)
	net.Spread(5*time.Second, ops[9], reader)
	slow.Line.Up = 10_000
	slow.Pause()
	net.Link(reader, net.Add(ops[:len(ops)-1]...))
	net.Spread(time.Minute, ops[len(ops)-2], reader)
	skipped := 0
	reader.Spy = func(_ *replica, m wire.Message) {
		if skip, ok := m.(*wire.Skip); ok {
			skipped += int(skip.Count)
		}
	}
	slow.Resume()
	net.Spread(5*time.Minute, last(ops), reader)
	if skipped == 0 {
		t.Error("the slow sender skipped nothing")
	}
}
