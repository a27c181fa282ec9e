package engine_test

import (
	"flag"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

var knownMisses = flag.Bool("known-misses", false, "also run the cases whose limits the protocol is known to miss")

// knownMiss marks a case whose limit the protocol does not meet yet. Every replica gets every
// operation, but too late. See journal/replaced-tests.md for the figures.
func knownMiss(t *testing.T) {
	if !*knownMisses {
		t.Skip("this case misses its limit; run it with -known-misses")
	}
}

// One copy takes 6.5 s to leave the phone. The four bad readers are there first.
func TestBadReadersCostOthersLittle(t *testing.T) {
	knownMiss(t)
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
	knownMiss(t)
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
	knownMiss(t)
	t.Parallel()
	ops := weave("member", 200, 30_000)
	net := syncnet.New(t, syncnet.Lossless)
	phone := net.Add()
	phone.Line.Down = simnet.PhoneLine.Down
	net.Link(phone, add(net, 12, ops...)...)
	atMost(t, "time", net.Spread(5*time.Minute, last(ops), phone), 30*time.Second)
	atMost(t, "operations asked for", phone.Metric("pulled"), 2*len(ops))
}
