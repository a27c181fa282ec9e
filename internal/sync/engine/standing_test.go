package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/history"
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

func TestAPeerSpeaksOnlyOfTheDownloadsOfItsOwnGroups(t *testing.T) {
	north, none := wire.Scope{Groups: []string{"north"}}, wire.Scope{}
	for name, test := range map[string]struct {
		access       history.Access
		bringsNorth  bool
		begun, whole wire.Scope
	}{
		"a member":                  {access: history.Access{Member: true, Groups: north.Groups}, begun: north, whole: north},
		"a member of another group": {access: history.Access{Member: true, Groups: []string{"south"}}, begun: none, whole: none},
		"a former member":           {access: history.Access{Until: 1, Groups: north.Groups}, bringsNorth: true, begun: none, whole: none},
		"a stranger":                {begun: none, whole: none},
		"an unknown carrier":        {bringsNorth: true, begun: north, whole: none},
	} {
		t.Run(name, func(t *testing.T) {
			net := syncnet.New(t, syncnet.Lossless)
			ops := weave("member", 1, 3)
			if test.bringsNorth {
				ops = append(ops, syncnet.NewAuthor("clerk").In("north").Next(last(ops)))
			}
			sender, reader := net.Add(ops...), net.Add(ops[:1]...)
			reader.Allow(sender.Author.Key(), test.access)
			stated := wire.Fill{Begun: north, Whole: north}
			sender.Engine.SetFill(stated, stated)
			probe := reader.Engine.Probe()
			net.Link(sender, reader)
			net.Until(time.Minute, "the reader has all", func() bool { return reader.Has(last(ops)) && reader.Peer(sender).CaughtUp })
			settled := net.Now().Add(5 * time.Second)
			net.Until(time.Minute, "the standing has come", func() bool { return reader.Peer(sender).Probed == probe || net.Now().After(settled) })
			want := wire.Fill{Begun: test.begun, Whole: test.whole}
			if p := reader.Peer(sender); !p.Final.Equal(want) || !p.Provisional.Equal(want) {
				t.Errorf("the reader has %+v and %+v, want %+v", p.Final, p.Provisional, want)
			}
		})
	}
}
