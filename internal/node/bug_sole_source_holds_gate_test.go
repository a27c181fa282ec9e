package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A member who lies claims a backlog, and delivers 25 back-dated operations of its own a second.
// The replica must not go on answering with catching_up for as long as the liar's allowance lasts.
func TestBugTheOnlySourceKeepsAStartingReplicaFromAnswering(t *testing.T) {
	knownbug.Expect(t, "sole-source-holds-gate")
	const rate, most, patience = 25, 3600, 120
	honest := []engine.PeerStatus{{Key: op.Key{1}, Member: true, CaughtUp: true}}
	for name, test := range map[string]struct {
		others    []engine.PeerStatus
		groups    []string // that only the liar carries
		provedOwn bool
	}{
		"of the root": {},
		"of a group":  {others: honest, groups: []string{"north"}},
		"of a write of this device's, which it holds back": {others: honest, provedOwn: true},
	} {
		start := time.Unix(1e9, 0)
		g := newGate(start, 5*time.Second, holding{ops: 1}, nil)
		g.unsynced = test.groups
		second := 0
		for ; second < most; second++ {
			got := rate * second
			liar := engine.PeerStatus{Key: op.Key{0xff}, Member: true, Behind: 1e6 - got, Fetched: uint64(got)}
			liar.Lists, liar.ProvedOwn = wire.Scope{Groups: test.groups}, test.provedOwn
			peers := append([]engine.PeerStatus{liar}, test.others...)
			if g.review(start.Add(time.Duration(second)*time.Second), peers, 0, holding{1 + got, 100 * got}).IsZero() {
				break
			}
		}
		if second > patience {
			t.Errorf("the only source %s: it is still catching up after %d s", name, second)
		}
	}
}
