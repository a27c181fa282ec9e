package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// unlinkedHubs is so many hubs, and more phones than a hub looks at in each step. Nobody is linked yet.
func unlinkedHubs(t *testing.T, hubs int) *hubNet { return hubsWithMemory(t, hubs, 0) }

// hubsWithMemory is unlinkedHubs with another bound on the memory of a replica's links.
func hubsWithMemory(t *testing.T, hubs, linkMemory int) *hubNet {
	n := &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.LinkMemory = linkMemory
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

// starvedHub is a hub whose links have long been up, and whose phones and fellow hub have just got far ahead of it.
func starvedHub(t *testing.T) (n *hubNet, missed []op.Verified) {
	n = hubsWithMemory(t, 2, 24<<20)
	hub, other := n.hubs[0], n.hubs[1]
	other.Line = simnet.Line{Up: simnet.PhoneLine.Down} // Catching up takes some seconds.
	n.Link(hub, append(n.phones, other)...)
	n.Run(limit.MostDeferral + time.Second)
	hub.Engine.SetSaturated(true)
	missed = syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, limit.LongBacklog/3)
	other.Import(missed...)
	n.Run(roundTrip)
	for _, phone := range n.phones {
		phone.Import(missed...)
	}
	return n, missed
}

func TestAHubThatFallsBehindCatchesUpFromAHubAndThenServesItsPhones(t *testing.T) {
	t.Parallel()
	n, missed := starvedHub(t)
	hub, other := n.hubs[0], n.hubs[1]
	entries := 0
	for _, r := range append(n.phones, hub) {
		r.Spy = func(from *replica, m wire.Message) {
			if list, is := m.(*wire.Entries); is && from != other {
				entries += len(list.Entries)
			}
		}
	}
	own := n.phones[0].Write()
	n.Spread(time.Minute, missed[len(missed)-limit.LiveEntries-1], hub)
	// A phone lists what its credit allows, and no more, however long the backlog is.
	atMost(t, "the entries on a phone's link", entries/len(n.phones), wire.FirstWindow+limit.LiveEntries/4)
	atMost(t, "what phones have brought", int(hub.Len())-int(hub.Peer(other).Fetched), limit.LiveEntries/10)
	n.Spread(10*time.Second, own, append(n.phones, other)...)
}

// The phones of a group all list the same backlog, which takes the hub's memory only once.
func TestAHubThatFallsBehindClosesNoHonestLink(t *testing.T) {
	t.Parallel()
	n, missed := starvedHub(t)
	n.Spread(time.Minute, last(missed), n.hubs[0])
	atMost(t, "the links that it closed", len(n.hubs[0].Dropped), 0)
}

func TestAClaimOfABacklogDefersNoPhoneOnceTheHubHasTime(t *testing.T) {
	t.Parallel()
	n := unlinkedHubs(t, 2)
	hub, liar := n.hubs[0], n.hubs[1]
	liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if list, is := m.(*wire.Entries); is {
			list.Backlog = limit.LongBacklog
		}
		return neverLevel(nil, m)
	}
	n.Link(hub, append(n.phones, liar)...)
	liar.Write()
	n.Run(limit.MostDeferral + time.Second)
	hub.Engine.SetSaturated(true)
	hub.Wake()
	n.Run(time.Second)
	own := n.phones[0].Write()
	if n.Run(2 * time.Second); n.phones[1].Has(own) {
		t.Fatal("the claim has deferred nobody")
	}
	hub.Engine.SetSaturated(false)
	n.Spread(2*time.Second, own, n.phones...)
	atMost(t, "the worst delay while the claim stands", slices.Max(n.load(10, 5*time.Second)), 500*time.Millisecond)
}

func TestAHubThatIsBehindWaitsInLineWithNoPhone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	n := unlinkedHubs(t, 2)
	source, behind := n.hubs[0], n.hubs[1]
	n.Link(source, n.phones...)
	n.Run(time.Second)
	missed := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, limit.LongBacklog/4)
	source.Import(missed...)
	n.Run(2 * time.Second)
	n.Link(source, behind)
	n.Spread(time.Minute, last(missed), behind)
	served := slices.DeleteFunc(slices.Clone(n.phones), func(phone *replica) bool { return !phone.Has(last(missed)) })
	atMost(t, "the phones that were served before the hub", len(served), len(n.phones)/2)
	n.Spread(time.Minute, last(missed), n.phones...)
}
