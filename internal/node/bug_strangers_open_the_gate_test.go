package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A replica starts from an old copy of its folder. In the first two seconds, strangers call and hang up. Then
// the peer that it remembers connects, and delivers a minute's backlog at full speed. It must be waited for.
func TestBugStrangersCannotEndTheWaitForAPeerThatDelivers(t *testing.T) {
	knownbug.Expect(t, "strangers-open-the-gate")
	for name, strangers := range map[string]int{"control": 200, "three hundred strangers": 300} {
		t.Run(name, func(t *testing.T) {
			start, held := time.Unix(1e9, 0), holding{ops: 1}
			hub := engine.PeerStatus{Key: op.Key{1}, Member: true, Started: true, HasOwn: true, Behind: 60_000}
			g := newGate(start, limit.CatchUpPatience, held, []op.Key{hub.Key})
			for n := range strangers {
				stranger := engine.PeerStatus{Key: op.Key{2, byte(n), byte(n >> 8)}}
				g.review(start.Add(time.Duration(n)*5*time.Millisecond), []engine.PeerStatus{stranger}, 1, held)
			}
			for now := start.Add(2 * time.Second); hub.Behind > 0; now = now.Add(100 * time.Millisecond) {
				if g.review(now, []engine.PeerStatus{hub}, 0, held).IsZero() {
					t.Fatalf("after %s the replica takes writes, while its peer is delivering %d more operations, its own among them", now.Sub(start), hub.Behind)
				}
				hub.Behind, hub.Fetched = hub.Behind-100, hub.Fetched+100
				held.ops, held.bytes = held.ops+100, held.bytes+30_000
			}
		})
	}
}
