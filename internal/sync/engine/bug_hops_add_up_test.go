package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// No replica passes on a cancelled ancestor before it has judged the descendant, so each hop waits for the last.
func TestBugFiftyThousandCancelledAncestorsTakeTooLongOverFiveHops(t *testing.T) {
	knownbug.Expect(t, "hops-add-up")
	thieves := syncnet.Authors("thief", 4)
	net := syncnet.New(t, simnet.FieldPath)
	replicas := append([]*replica{net.Add(syncnet.Weave(thieves, 50_000)...)}, add(net, 5)...)
	write := replicas[0].Write()
	for i, r := range replicas {
		for _, thief := range thieves {
			r.Cancel(thief.Key(), true)
		}
		if i > 0 {
			net.Link(replicas[i-1], r)
		}
	}
	atMost(t, "until the last has it", net.Spread(10*time.Minute, write, replicas...), 30*time.Second)
}
