package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A replica has just started, and has caught up with its honest peers. A member who lies claims a backlog, and
// delivers 25 back-dated operations of its own a second. Meanwhile the replica answers every plain read and write
// with catching_up. A volunteer's allowance lasts for about ten minutes at that rate, and a coordinator's for a day.
func TestBugOneMemberKeepsAStartingReplicaFromAnswering(t *testing.T) {
	knownbug.Expect(t, "held-gate")
	const rate, most, patience = 25, 3600, 120
	for name, test := range map[string]struct {
		honest  int
		writing bool
	}{
		"control: two honest peers, and others write": {2, true},
		"one honest peer, and others write":           {1, true},
		"twenty honest peers, and nobody writes":      {20, false},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.current = test.writing
		second := 0
		for ; second < most; second++ {
			got := rate * second
			peers := []engine.PeerStatus{{Key: op.Key{0xff}, Member: true, Behind: 1e6 - got, Fetched: uint64(got)}}
			for i := range test.honest {
				peers = append(peers, engine.PeerStatus{Key: op.Key{byte(i)}, Member: true, CaughtUp: true})
			}
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{1 + got, 100 * got}).IsZero() {
				break
			}
		}
		if second > patience {
			t.Errorf("%s: it is still catching up after %d s", name, second)
		}
	}
}
