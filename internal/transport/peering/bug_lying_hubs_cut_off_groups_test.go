package peering

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// This is the bound of TestLiarsCutOffFewDevices, on the sum of several networks, so that no one seed decides.
func TestBugLiarsCutOffManyDevicesOfSmallGroups(t *testing.T) {
	knownbug.Expect(t, "lying-hubs-cut-off-groups")
	const liars, seeds = 0.3, 10
	var all census
	for seed := range uint64(seeds) {
		n := newSeededNetwork(1+seed, *devices, liars)
		n.run(time.Minute)
		for size, row := range n.census() {
			all[size].members += row.members
			all[size].cutOff += row.cutOff
		}
	}
	for size, row := range all {
		if float64(row.cutOff) > liars*liars*float64(row.members) {
			t.Errorf("in groups of 4^%d, %d of %d are cut off", size, row.cutOff, row.members)
		}
	}
}
