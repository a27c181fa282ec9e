package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A hub's copy has caught up with an outsider. A member that enrolled after the backup dials in, lists
// the north, and proves that it holds a write of the hub's that the copy lacks. Then its link breaks.
func TestBugACopyStopsWaitingForANewPeerWhoseLinkBreaks(t *testing.T) {
	knownbug.Expect(t, "departed-peer-ends-copys-wait")
	north, start := wire.Scope{Groups: []string{"north"}}, time.Unix(1e9, 0)
	g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
	g.isOld, g.followsAll, g.unsynced = true, true, north.Groups
	peers := []engine.PeerStatus{
		{Key: op.Key{1}, Member: true, CaughtUp: true},
		{Key: op.Key{2}, Member: true, Started: true, Lists: north, Behind: 1, HasOwn: true, ProvedOwn: true},
	}
	for second := range 100 {
		if second == 2 {
			peers = peers[:1]
		}
		if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{ops: 1}).IsZero() {
			t.Fatalf("the copy answers after %d s, though it is known to lack a write of its own", second)
		}
	}
}
