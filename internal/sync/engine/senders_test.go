package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// These tests are of one replica that lacks a backlog, and of the senders among whom it chooses.

// On a full downlink every peer is late.
func TestAPhoneDoesNotAskAllItsPeersForTheSame(t *testing.T) {
	t.Parallel()
	ops := weave("member", 200, 30_000)
	net := syncnet.New(t, syncnet.Lossless)
	phone := net.Add()
	phone.Line.Down = simnet.PhoneLine.Down
	net.Link(phone, add(net, 12, ops...)...)
	net.Spread(time.Minute, last(ops), phone)
	atMost(t, "operations asked for", phone.Metric("pulled"), 2*len(ops))
}

// The liars link first and claim a long backlog. They deliver only writes of their own, enough to look useful.
func TestLiarsWhoWriteCannotKeepAnHonestSenderWaiting(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ops := longBacklog()
	net := syncnet.New(t, syncnet.Lossless)
	reader, liars := net.Add(), add(net, limit.MostSenders)
	for _, liar := range liars {
		liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
			switch m := m.(type) {
			case *wire.Level:
				return nil
			case *wire.Entries:
				m.Backlog = 1 << 20
			}
			return []wire.Message{m}
		}
	}
	net.Link(reader, liars...)
	scribbler := syncnet.NewAuthor("scribbler")
	net.Poisson(10, net.Now().Add(time.Minute), func() {
		some := chainOf(scribbler, 30)
		for _, liar := range liars {
			liar.Import(some...)
		}
	})
	net.Run(time.Second)
	net.Link(reader, net.Add(ops...))
	atMost(t, "the backlog", net.Spread(time.Minute, last(ops), reader), 30*time.Second)
}

func TestListsAreNotChokedWhileTheirSendersAreBehindToo(t *testing.T) {
	t.Parallel()
	const chains, claimed = 10_000, limit.LongBacklog + 1000
	ops := weave("member", chains, chains)
	for _, areBehind := range []bool{false, true} {
		net := syncnet.New(t, syncnet.Lossless)
		reader, peers := net.Add(ops...), add(net, 2*limit.MostSenders, ops[0])
		for _, peer := range peers {
			peer.Tamper = func(_ *replica, m wire.Message) []wire.Message {
				switch m := m.(type) {
				case *wire.Level:
					return nil
				case *wire.Entries:
					m.Backlog = claimed
				case *wire.Credit:
					if areBehind {
						return nil
					}
				}
				return []wire.Message{m}
			}
			if !areBehind {
				peer.Import(ops[1:]...)
			}
		}
		net.Link(reader, peers...)
		net.Run(2 * limit.InterleavedTime)
		if choked := reader.Metric("choked_links"); (choked == 0) != areBehind {
			t.Errorf("the peers are behind: %t; %d lists are choked", areBehind, choked)
		}
	}
}

func TestALongCancelledChainCrossesTwoLosslessHops(t *testing.T) {
	t.Parallel()
	thief := syncnet.NewAuthor("thief")
	net := syncnet.New(t, syncnet.Lossless)
	r := []*replica{net.Add(chainOf(thief, 25_000)...), net.Add(), net.Add()}
	v := r[0].Write()
	for _, each := range r {
		each.Cancel(thief.Key(), true)
		each.Line = simnet.Line{}
	}
	net.Link(r[1], r[0], r[2])
	atMost(t, "time", net.Spread(time.Minute, v, r[2]), 15*time.Second)
}

func TestASenderThatStallsDoesNotHoldUpAnother(t *testing.T) {
	t.Parallel()
	stallAfterEarning(t)
}

// stallAfterEarning has a member earn credit and memory with a backlog, and then withhold an operation that the rest wait for.
// It fails the test if that holds up an honest backlog.
func stallAfterEarning(t *testing.T) (*syncnet.Net, *replica) {
	const earning, backlog = 25_000, 40_000
	net := syncnet.New(t, syncnet.Lossless)
	victim, liar := net.Add(), net.Add(weave("liar", 1, earning+backlog)...)
	answers, stalled := 0, false
	ghost := wire.Name{Prefix: 1 << 60, Length: 3, Seq: 1}
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Full:
			stalled = true
		case *wire.Answer:
			answers++
			var record wire.Record
			if answers == earning && record.Decode(m.Record, 2) == nil {
				record.Far = append(record.Far, ghost)
				m.Record = record.Append(nil, 2)
			}
		}
		if stalled {
			return nil
		}
		return []wire.Message{m}
	}
	net.Link(victim, liar)
	net.Run(3 * time.Second)
	if victim.Engine.Orphans() < backlog/2 {
		t.Fatalf("the attack did not land: %d operations wait", victim.Engine.Orphans())
	}
	ops := weave("honest", 1, backlog)
	net.Link(victim, net.Add(ops...))
	atMost(t, "the honest backlog", net.Spread(time.Minute, last(ops), victim), 6*time.Second)
	return net, victim
}
