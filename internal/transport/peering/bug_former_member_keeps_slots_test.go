package peering

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A former member can make passes. It calls from an unknown member's own address, under fresh keys.
// Once a second it hangs up each link, takes the free slot, and displaces itself from that, which renews its grace.
func TestBugAFormerMemberKeepsTheStrangersSlots(t *testing.T) {
	knownbug.Expect(t, "former-member-keeps-slots")
	room := Room{Members: Inbound, Strangers: inboundStrangers}
	now := time.Unix(0, 0)
	var links []Peer
	visits := 100 // It has been calling for a while.
	call := func() bool {
		caller := Peer{Insider: true, Since: now, Visits: visits}
		ok, evict := room.Admit(now, links, caller)
		if !ok {
			return false
		}
		if evict >= 0 {
			links = slices.Delete(links, evict, evict+1)
			caller.Contested = true
		}
		links = append(links, caller)
		visits++
		for i := range links {
			links[i].Visits = visits
		}
		return true
	}
	for range 2 * inboundStrangers {
		call()
	}
	for range 60 {
		now = now.Add(time.Second)
		for range inboundStrangers {
			links = links[1:]
			call()
			call()
		}
		if isMemberLetIn := call(); isMemberLetIn {
			return
		}
	}
	t.Error("the member called once a second for a minute, and never had a slot")
}
