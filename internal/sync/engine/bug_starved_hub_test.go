package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestBugAHubKeepsAllThatItsDeferredPhonesPush(t *testing.T) {
	knownbug.Expect(t, "starved-hub-holds-pushes")
	n := unlinkedHubs(t, 2)
	hub, other := n.hubs[0], n.hubs[1]
	other.Line = simnet.Line{Up: simnet.PhoneLine.Down} // Catching up takes some seconds.
	n.Link(hub, append(n.phones, other)...)
	n.Run(time.Second)
	hub.Engine.SetSaturated(true)
	other.Import(weave("ahead", 1, limit.LongBacklog)...)
	n.Run(time.Second)
	// All the phones' writes descend from one that is too large to be pushed.
	author := syncnet.NewAuthor("large").In("north")
	author.Padding = 200_000
	large := syncnet.Weave([]*syncnet.Author{author}, 1)
	for _, phone := range n.phones {
		phone.Import(large...)
	}
	hub.Pause()
	for range 50 {
		for _, phone := range n.phones {
			phone.Write()
		}
		n.Run(100 * time.Millisecond)
	}
	hub.Resume()
	n.Run(time.Second)
	atMost(t, "the operations that wait in the hub's memory", hub.Metric("pool_operations"), limit.LiveEntries)
}
