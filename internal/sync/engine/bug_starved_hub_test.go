package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAHubKeepsAllThatItsDeferredPhonesPush(t *testing.T) {
	knownbug.Expect(t, "starved-hub-holds-pushes")
	n, _ := starvedHub(t)
	hub := n.hubs[0]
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
