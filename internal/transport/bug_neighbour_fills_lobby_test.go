package transport

import (
	"net/netip"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A stranger at a member's own address holds every place in the lobby with handshakes that it
// never finishes, and renews each before its grace is over. The member calls between the renewals.
func TestBugAStrangerAtAMembersAddressFillsTheLobby(t *testing.T) {
	knownbug.Expect(t, "neighbour-fills-lobby")
	var l lobby
	shared := netip.MustParseAddr("192.0.2.1")
	hangUps := make([]func(), limit.Handshakes)
	const calls = 100
	for range calls {
		for i, hangUp := range hangUps {
			if hangUp != nil {
				hangUp()
			}
			_, hangUps[i] = l.enter(t.Context(), shared)
		}
		for _, g := range l.guests {
			g.arrived = g.arrived.Add(10 * handshakeTime) // so that a pause of this process ends no grace
		}
		if ctx, _ := l.enter(t.Context(), shared); ctx != nil {
			return
		}
	}
	t.Errorf("the member was turned away %d times of %d", calls, calls)
}
