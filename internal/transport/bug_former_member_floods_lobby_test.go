package transport

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A former member at the same address knocks 2,000 times during each handshake of a member whom the replica does not know yet.
func TestBugAFormerMembersFloodKeepsAnUnknownMemberOut(t *testing.T) {
	knownbug.Expect(t, "former-member-floods-lobby")
	var l lobby
	flood(t, &l, limit.Handshakes, provedInsider)
	for range 10 {
		member, leave := l.enter(t.Context(), sharedAddress)
		if member == nil {
			continue
		}
		l.note(member, provedInsider)
		l.guests[len(l.guests)-1].arrived = time.Now().Add(time.Hour)
		flood(t, &l, 2000, provedInsider)
		if member.Err() == nil {
			return
		}
		leave()
	}
	t.Error("none of the member's handshakes was left to finish")
}
