package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// lostGroups is a hub that has revoked a phone in three of its four groups, one after another. Each of those has gone on since.
type lostGroups struct {
	net                  *syncnet.Net
	hub, phone           *replica
	revocations, secrets []op.Verified
}

func newLostGroups(t *testing.T) *lostGroups {
	net := syncnet.New(t, syncnet.Lossless)
	g := &lostGroups{net: net, hub: net.Add(), phone: net.Add()}
	lost := map[string]dag.Index{}
	for _, group := range []string{"east", "north", "south"} {
		ops := chainOf(syncnet.NewAuthor("lead").In(group), 60)
		g.hub.Import(ops...)
		g.revocations, g.secrets = append(g.revocations, ops[19]), append(g.secrets, ops[20:]...)
		lost[group] = g.hub.Find(ops[19].Op().ID)
	}
	g.hub.Allow(g.phone.Author.Key(), history.Access{Member: true, Groups: []string{"west"}, Lost: lost})
	g.phone.Allow(g.phone.Author.Key(), history.Access{Member: true, Groups: []string{"east", "north", "south", "west"}})
	return g
}

func (g *lostGroups) awaitRevocations() {
	g.net.Link(g.phone, g.hub)
	g.net.Until(30*time.Second, "the phone has every revocation", func() bool { return g.phone.Has(g.revocations...) })
}

func TestAnInquiryOpensEachLostGroupOnlyUpToItsRevocation(t *testing.T) {
	g := newLostGroups(t)
	watchFor(t, g.phone, g.secrets...)
	g.awaitRevocations()

	var ids []op.ID
	for _, v := range g.secrets {
		ids = append(ids, v.Op().ID)
	}
	var answers []wire.Message
	// From here on the phone's engine is out of the conversation.
	g.phone.Tamper = func(*replica, wire.Message) []wire.Message { return nil }
	g.net.Run(time.Second)
	g.hub.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m := m.(type) {
		case *wire.Ping:
			g.phone.Inject(g.hub, &wire.Pong{Nonce: m.Nonce})
		case *wire.Lacking:
			answers = append(answers, m)
			if !slices.Equal(m.IDs, ids) {
				t.Errorf("the hub admits to %d later operations", len(ids)-len(m.IDs))
			}
			return nil
		case *wire.Ancestors, *wire.Lost, *wire.Checkpoints, *wire.Start:
			answers = append(answers, m)
		}
		g.phone.Spy(g.hub, m)
		return nil
	}
	inquiry := &wire.Inquiry{Scope: wire.Scope{Groups: []string{"east", "north", "south"}}}
	requests := []wire.Message{
		&wire.Locate{}, &wire.Open{}, &wire.Tips{Last: true}, &wire.WantAncestors{IDs: ids}, &wire.WantLost{IDs: ids}, &wire.Offer{IDs: ids},
	}
	for _, request := range requests {
		g.phone.Inject(g.hub, inquiry, request)
		g.net.Run(time.Second)
	}
	if len(answers) != len(requests) {
		t.Errorf("%d of %d requests were answered", len(answers), len(requests))
	}
}

func TestAnInquiryBringsEveryRevocationThoughItsListStartsTooLate(t *testing.T) {
	g := newLostGroups(t)
	hasInquired, hasGuessed := false, false
	g.phone.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if _, ok := m.(*wire.Inquiry); ok {
			hasInquired = true
		}
		if _, ok := m.(*wire.Tips); ok && hasInquired && !hasGuessed {
			hasGuessed, m = true, &wire.Open{Position: uint64(g.hub.Len())}
		}
		return []wire.Message{m}
	}
	g.phone.Import(chainOf(syncnet.NewAuthor("lead").In("south"), 20)...)
	g.awaitRevocations()
	if !hasGuessed {
		t.Error("no inquiry was made")
	}
}
