package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// outageLeafSeeds returns the seeds on which a device with a broad line is a leaf, two seconds
// after all its links have stalled for a while. It is TestOnlyANarrowLineMakesALeaf on more seeds.
func outageLeafSeeds(t *testing.T, outage time.Duration) (leaves []uint64) {
	for seed := range uint64(24) {
		net := syncnet.New(t, simnet.FieldPath)
		net.Network = simnet.New(seed, simnet.FieldPath)
		r, peers := net.Add(), add(net, 8)
		net.Link(r, peers...)
		mesh(net, peers, 2)
		net.Poisson(400, net.Now().Add(6*time.Second), func() { peers[net.Rand.IntN(len(peers))].Write() })
		net.Run(time.Second)
		if outage > 0 {
			for _, l := range r.Links() {
				l.Stall(outage)
			}
		}
		net.Run(5 * time.Second)
		if r.Metric("leaf") != 0 {
			leaves = append(leaves, seed)
		}
	}
	return leaves
}

func TestBugOutageLeafControl(t *testing.T) {
	t.Parallel()
	if leaves := outageLeafSeeds(t, 0); len(leaves) > 0 {
		t.Errorf("with no outage, it is a leaf on the seeds %v", leaves)
	}
}

func TestBugAShortOutageMakesNoLeaf(t *testing.T) {
	knownbug.Expect(t, "outage-leaf")
	t.Parallel()
	if leaves := outageLeafSeeds(t, 3*time.Second); len(leaves) > 0 {
		t.Errorf("an outage of 3 s made it a leaf on the seeds %v of 24", leaves)
	}
}
