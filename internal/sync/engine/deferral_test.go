package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// unlinkedHubs is so many hubs, and more phones than a hub looks at in each step. Nobody is linked yet.
func unlinkedHubs(t *testing.T, hubs int) *hubNet {
	n := &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.hubs = add(n.Net, hubs)
	for range limit.StepLinks + 12 {
		n.addPhone()
	}
	return n
}

// neverLevel is a Tamper for a hub that nobody can catch up with.
func neverLevel(_ *replica, m wire.Message) []wire.Message {
	if _, is := m.(*wire.Level); is {
		return nil
	}
	return []wire.Message{m}
}

func TestAHubThatComesBackCatchesUpFromAHubAndThenServesItsPhones(t *testing.T) {
	t.Parallel()
	n := unlinkedHubs(t, 2)
	hub, other := n.hubs[0], n.hubs[1]
	other.Line = simnet.Line{Up: simnet.PhoneLine.Down} // Catching up takes some seconds.
	missed := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, 3*limit.LiveEntries)
	for _, r := range append(n.phones, other) {
		r.Import(missed...)
	}
	n.Run(time.Second)
	entries := 0
	for _, r := range append(n.phones, hub) {
		r.Spy = func(from *replica, m wire.Message) {
			if list, is := m.(*wire.Entries); is && from != other {
				entries += len(list.Entries)
			}
		}
	}
	n.Link(hub, append(n.phones, other)...)
	own := n.phones[0].Write()
	n.Spread(10*time.Second, missed[len(missed)-1], hub)
	atMost(t, "what phones have brought", len(missed)-int(hub.Peer(other).Fetched), 0)

	n.Spread(2*time.Second, own, append(n.phones, other)...)
	n.Until(5*time.Second, "the hub and each phone are level", func() bool {
		return !slices.ContainsFunc(n.phones, func(phone *replica) bool {
			return phone.Peer(hub).Acked != phone.Len() || hub.Peer(phone).Acked != hub.Len()
		})
	})
	atMost(t, "the entries on a phone's link", entries/len(n.phones), len(missed)/10)
}

func TestAHubThatCannotCatchUpDefersItsPhonesOnlyOnce(t *testing.T) {
	t.Parallel()
	n := unlinkedHubs(t, 2)
	hub, liar := n.hubs[0], n.hubs[1]
	liar.Tamper = neverLevel
	n.Link(hub, append(n.phones, liar)...)
	n.Spread(limit.MostDeferral+2*time.Second, n.phones[0].Write(), n.phones...)
	for _, l := range liar.Links() {
		l.Close()
	}
	atMost(t, "the worst delay while the liar links again", slices.Max(n.load(10, 5*time.Second)), 500*time.Millisecond)
}

func TestAHubThatHasCaughtUpWithHalfOfTheHubsDefersNoPhone(t *testing.T) {
	t.Parallel()
	n := unlinkedHubs(t, 3)
	n.hubs[1].Tamper = neverLevel
	n.Link(n.hubs[0], slices.Concat(n.hubs[1:], n.phones)...)
	n.Spread(2*time.Second, n.phones[0].Write(), n.phones...)
}
