package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A phone calls another hub only in the place of a useless one.
func TestBugAPhoneGivesUpAHubWhenAllItsHubsWithhold(t *testing.T) {
	knownbug.Expect(t, "withholding-hubs-leave-phone-synced")
	n := newHubNet(t, simnet.FieldPath, 1)
	phone := n.phones[0]
	for _, hub := range n.hubs {
		n.withhold(hub)
	}
	n.Poisson(10, n.Now().Add(2*time.Minute), func() { n.hubs[0].Write() })
	n.Run(2 * time.Minute)
	if !slices.ContainsFunc(n.hubs, func(hub *replica) bool { return phone.Peer(hub).Useless }) {
		t.Errorf("the phone has %d operations of %d, and is content with all its hubs", phone.Len(), n.hubs[0].Len())
	}
}
