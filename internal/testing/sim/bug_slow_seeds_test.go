package sim

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// These seeds miss even the simulator's loosened bound on convergence. Any change to the protocol deals
// each seed a different run, so their passing proves little: search fresh seeds as well.
func TestBugSlowSeeds(t *testing.T) {
	knownbug.Expect(t, "slow-seeds")
	t.Parallel()
	for _, seed := range []uint64{7002521, 8001021, 8001602, 8002243, 8003402, 8004217, 8008801, 9000102, 9002603, 9002643, 9002823} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := VariantFor(seed).Chaos(seed); err != nil {
				t.Errorf("%.200s", err)
			}
		})
	}
}
