package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// An honest replica has built on 50,000 operations before it hears that they are cancelled. Nobody lies, and
// nobody writes any more. Each replica on the way fetches them all backwards before it passes on anything, so the
// hops add up, and three hops are usual among 1,000 replicas. In the control the same operations are live.
func TestBugCancelledAncestorsTakeTooLongOverThreeHops(t *testing.T) {
	knownbug.Expect(t, "cancelled-hops")
	t.Parallel()
	thieves := syncnet.Authors("thief", 4)
	ops := syncnet.Weave(thieves, 50_000)
	for _, cancelled := range []bool{false, true} {
		net := syncnet.New(t, simnet.FieldPath)
		replicas := []*syncnet.Replica{net.Add(ops...), net.Add(), net.Add(), net.Add()}
		write := replicas[0].Write()
		for i, r := range replicas {
			for _, thief := range thieves {
				r.Cancel(thief.Key(), cancelled)
			}
			if i > 0 {
				net.Link(replicas[i-1], r)
			}
		}
		took := net.Spread(10*time.Minute, write, replicas...)
		t.Logf("cancelled %v: %v", cancelled, took)
		if took > 30*time.Second {
			t.Errorf("with the operations cancelled (%v), the replicas converged after %v", cancelled, took)
		}
	}
}
