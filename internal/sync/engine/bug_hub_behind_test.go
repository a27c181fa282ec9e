package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// This is TestAHubThatComesBackCatchesUpFromAHubAndThenServesItsPhones, for a hub whose links have stayed up.
func TestBugAHubThatFallsBehindTradesItsBacklogWithEveryPhone(t *testing.T) {
	knownbug.Expect(t, "hub-trades-short-backlog")
	n := unlinkedHubs(t, 2)
	hub, other := n.hubs[0], n.hubs[1]
	other.Line = simnet.Line{Up: simnet.PhoneLine.Down} // Catching up takes some seconds.
	n.Link(hub, append(n.phones, other)...)
	n.Run(limit.MostDeferral + time.Second)
	entries := 0
	for _, r := range append(n.phones, hub) {
		r.Spy = func(from *replica, m wire.Message) {
			if list, is := m.(*wire.Entries); is && from != other {
				entries += len(list.Entries)
			}
		}
	}
	missed := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, 3*limit.LiveEntries)
	for _, r := range append(n.phones, other) {
		r.Import(missed...)
	}
	n.Spread(time.Minute, missed[len(missed)-1], hub)
	atMost(t, "the entries on a phone's link", entries/len(n.phones), len(missed)/10)
}
