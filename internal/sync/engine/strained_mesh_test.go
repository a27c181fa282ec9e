package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/simnet"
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

func TestAMeshCarriesEveryWriteThoughHubsFalterUnderLoad(t *testing.T) {
	t.Parallel()
	for name, falter := range map[string]func(*meshNet, *replica){
		"leaves":       func(_ *meshNet, hub *replica) { hub.Engine.SetLeaf(true) },
		"slow":         func(_ *meshNet, hub *replica) { hub.StepTakes = 200 * time.Millisecond },
		"narrow lines": func(_ *meshNet, hub *replica) { hub.Line = simnet.PhoneLine },
		"saturated": func(_ *meshNet, hub *replica) {
			hub.Engine.SetStrain(engine.Behind)
			hub.Engine.SetSaturated(true)
		},
		"paused": func(n *meshNet, hub *replica) {
			hub.Pause()
			n.After(2*time.Second, hub.Resume)
		},
		"cut off": func(_ *meshNet, hub *replica) {
			for _, l := range hub.Links() {
				l.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newMeshNet(t, meshHubs/2)
			faltering, sound := []*replica{n.hubs[0], n.hubs[meshHubs/2]}, slices.Concat(n.hubs[1:meshHubs/2], n.hubs[meshHubs/2+1:])
			n.After(time.Second, func() {
				for _, hub := range faltering {
					falter(n, hub)
				}
			})
			delays := load(n.Net, 2*limit.LeafBusyRate, 4*time.Second, n.phones, sound)
			atMost(t, "the worst delay at the other hubs", slices.Max(delays), time.Second)
			n.Until(30*time.Second, "the faltering hubs catch up", func() bool {
				return faltering[0].Len() == sound[0].Len() && faltering[1].Len() == sound[0].Len()
			})
		})
	}
}
