package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAStandingIsBelievedOnlyWithAllThatCameBeforeIt(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader := net.Add(), net.Add()
	sender.Engine.SetRounds(wire.MaxRounds)
	line(net, sender, reader)
	if p := reader.Peer(sender); !p.CaughtUp || p.Rounds != wire.MaxRounds {
		t.Fatalf("the sender is catching up, and the reader has %+v", p)
	}

	fetched := weave("member", 3, 10_000)
	sender.Import(fetched...)
	sender.Engine.SetRounds(0)
	probe := reader.Engine.Probe()
	reader.Wake()
	net.Until(time.Minute, "the sender has vouched, and has answered the probe", func() bool {
		p := reader.Peer(sender)
		if (p.Rounds == 0 || p.Probed == probe) && !reader.Has(last(fetched)) {
			t.Fatalf("the reader lacks some of the backlog, and has %+v", p)
		}
		return p.Rounds == 0 && p.Probed == probe
	})
}

func TestAPeerProvesThatADeviceHasLostItsOwnWrite(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author := syncnet.NewAuthor("restored")
	backlog := weave("member", 3, 10_000)
	own := author.Next(last(backlog))
	sender, reader := net.Add(append(backlog, own)...), net.Start(author, syncnet.NewHistory(syncnet.DB))
	net.Link(sender, reader)
	net.Until(time.Minute, "the sender has proved it", func() bool { return reader.Peer(sender).ProvedOwn })
	net.Spread(time.Minute, own, reader)
	if reader.Peer(sender).ProvedOwn {
		t.Error("the proof outlasts the loss")
	}
}
