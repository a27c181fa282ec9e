package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAStandingIsBelievedOnlyWithAllThatCameBeforeIt(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	sender, reader := net.Add(), net.Add()
	sender.Engine.SetRollCall(true, wire.MaxAbsence)
	line(net, sender, reader)
	if p := reader.Peer(sender); !p.CaughtUp || !p.IsBusy || p.Absence != wire.MaxAbsence {
		t.Fatalf("the sender is catching up, and the reader has %+v", p)
	}

	fetched := weave("member", 3, 10_000)
	sender.Import(fetched...)
	sender.Engine.SetRollCall(false, 0)
	probe := reader.Engine.Probe()
	reader.Wake()
	net.Until(time.Minute, "the sender has vouched, and has answered the probe", func() bool {
		p := reader.Peer(sender)
		if (!p.IsBusy || p.Probed == probe) && !reader.Has(last(fetched)) {
			t.Fatalf("the reader lacks some of the backlog, and has %+v", p)
		}
		return !p.IsBusy && p.Probed == probe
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

func TestAPeerSpeaksOnlyOfItsOwnGroups(t *testing.T) {
	north := []string{"north"}
	for name, test := range map[string]struct {
		access      history.Access
		bringsNorth bool
		isHeard     bool
	}{
		"a member":                  {access: history.Access{Member: true, Groups: north}, isHeard: true},
		"a member of another group": {access: history.Access{Member: true, Groups: []string{"south"}}},
		"a former member":           {access: history.Access{Until: 1, Groups: north}, bringsNorth: true},
		"a stranger":                {},
		"an unknown carrier":        {bringsNorth: true, isHeard: true},
	} {
		t.Run(name, func(t *testing.T) {
			net := syncnet.New(t, syncnet.Lossless)
			ops := weave("member", 1, 1)
			if test.bringsNorth {
				ops = append(ops, syncnet.NewAuthor("clerk").In("north").Next(last(ops)))
			}
			sender, reader := net.Add(ops...), net.Add(weave("member", 1, 1)...)
			reader.Allow(sender.Author.Key(), test.access)
			sender.Statement = coverage.Statement{Parts: []coverage.Part{{}, {Partition: "north", Lacks: []op.ID{{1}}}}}
			net.Link(sender, reader)
			net.Until(time.Minute, "the reader has all", func() bool { return reader.Has(last(ops)) && reader.Peer(sender).StatedUpTo != 0 })
			isOfNorth := func(h engine.Heard) bool { return len(coverage.Statement{Parts: h.Parts}.Part("north").Lacks) > 0 }
			if isHeard := slices.ContainsFunc(reader.Engine.TakeHeard(), isOfNorth); isHeard != test.isHeard {
				t.Errorf("its word of the north is heard: %t", isHeard)
			}
		})
	}
}

func TestAStatementIsHeardBeforeAnyOperationAndOutlastsItsLink(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	ops := weave("member", 3, 10_000)
	sender, reader := net.Add(ops...), net.Add(ops[:1]...)
	sender.Statement = coverage.Statement{Parts: []coverage.Part{{Heads: []op.ID{{1}}}}}
	net.Link(sender, reader)
	net.Until(time.Minute, "the first operation has come", func() bool { return reader.Has(ops[1]) })
	p := reader.Peer(sender)
	if p.StatedUpTo != 0 {
		t.Error("the reader is level with the statement, though the list has only begun")
	}
	reader.Engine.Disconnect(net.Now(), p.Link)
	if heard := reader.Engine.TakeHeard(); len(heard) != 1 || heard[0].Source != sender.Author.Key() {
		t.Errorf("it has heard %v", heard)
	}
}
