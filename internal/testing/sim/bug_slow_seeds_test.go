package sim

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Any change to the protocol deals each seed another run, so that it passes or misses the simulator's
// loosened bound by luck. But a seed keeps its slow links and its thieves, and several miss the promised 30 s by far.
func TestBugSlowSeeds(t *testing.T) {
	knownbug.Expect(t, "slow-seeds")
	for _, seed := range []uint64{7002521, 8001021, 8001602, 8002243, 8003402, 8004217, 8008801, 9000102, 9002603, 9002643, 9002823} {
		if out, err := VariantFor(seed).Chaos(seed); err != nil || out.Converged > 30*time.Second {
			t.Fatalf("seed %d converged after %v: %.200v", seed, out.Converged, err)
		}
	}
}
