package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestAMeshCarriesEveryWriteThoughItsHubsAreStrained(t *testing.T) {
	t.Parallel()
	for _, strain := range []engine.Strain{engine.Short, engine.Behind} {
		for _, strained := range []int{1, meshHubs} {
			t.Run(fmt.Sprintf("strain %d on %d hubs", strain, strained), func(t *testing.T) {
				t.Parallel()
				n := newMeshNet(t, meshHubs/2)
				for _, hub := range n.hubs[:strained] {
					hub.Engine.SetStrain(strain)
				}
				delays := load(n.Net, 2*limit.LeafBusyRate, 3*time.Second, n.phones, n.hubs)
				atMost(t, "the worst delay", slices.Max(delays), 2*time.Second)
			})
		}
	}
}
