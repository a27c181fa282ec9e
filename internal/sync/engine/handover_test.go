package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAGroupThatWasLeftIsOfferedHoweverEarlyItCameInAnImport(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	net := syncnet.New(t, syncnet.Lossless)
	hub, phone := net.Add(root...), net.Add(root...)
	phone.Follow("north")
	line(net, hub, phone)
	net.Run(5 * time.Second)
	phone.Import(slices.Concat(chainOf(lead.In("south"), 1, root...), chainOf(lead.In("north"), 1100, root...))...)
	net.Until(10*time.Second, "the south is lacked", func() bool { return slices.Contains(phone.Engine.Lacked(), "south") })
}

func TestAnOfferTellsNothingOfWhatThePeerMayNotRead(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	north, south := chainOf(lead.In("north"), 2, root...), chainOf(lead.In("south"), 1, root...)
	ids := []op.ID{north[0].Op().ID, north[1].Op().ID, south[0].Op().ID}
	for _, isRevoked := range []bool{false, true} {
		net := syncnet.New(t, syncnet.Lossless)
		hub, phone := net.Add(slices.Concat(root, south, north)...), net.Add()
		access, want := history.Access{Member: true, Groups: []string{"north"}}, ids[2:]
		if isRevoked {
			access, want = history.Access{Groups: []string{"north"}, Until: hub.Find(ids[0]), Reason: "revoked"}, ids[1:]
		}
		hub.Allow(phone.Author.Key(), access)
		line(net, hub, phone)
		var lacked []op.ID
		phone.Spy = func(_ *replica, m wire.Message) {
			if answer, ok := m.(*wire.Lacking); ok {
				lacked = slices.Clone(answer.IDs)
			}
		}
		phone.Tamper = unchanged
		phone.Inject(hub, &wire.Offer{IDs: ids})
		net.Run(time.Second)
		if !slices.Equal(lacked, want) {
			t.Errorf("if its revocation is %t, the phone is told that %d are lacked, want %d", isRevoked, len(lacked), len(want))
		}
	}
}
