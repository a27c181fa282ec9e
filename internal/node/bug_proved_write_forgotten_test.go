package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A member proves to a hub's copy that it holds a write of the hub's which the copy lacks. Then its link breaks.
func TestBugACopyAnswersThoughItIsKnownToLackItsOwnWrite(t *testing.T) {
	knownbug.Expect(t, "proved-write-forgotten")
	north, start := wire.Scope{Groups: []string{"north"}}, time.Unix(1e9, 0)
	for name, test := range map[string]struct {
		unsynced []string
		refusal  string
	}{
		"another member has vouched for every group": {},
		"the member's last word was a refusal":       {north.Groups, "not a member"},
	} {
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.isOld, g.followsAll, g.unsynced = true, true, test.unsynced
		peers := []engine.PeerStatus{
			{Key: op.Key{1}, Member: true, CaughtUp: true},
			{Key: op.Key{2}, Member: true, Started: true, Lists: north, Behind: 1, HasOwn: true, ProvedOwn: true},
		}
		for second := range 100 {
			switch second {
			case 1:
				peers[1].Refusal = test.refusal
			case 2:
				peers = peers[:1]
			}
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{ops: 1}).IsZero() {
				t.Errorf("%s: the copy answers after %d s", name, second)
				break
			}
		}
	}
}
