package tuning

import "testing"

func TestOnlyABusyProcessWithASmallHeapGathersMoreGarbage(t *testing.T) {
	var c collector
	for i, look := range []struct {
		cores     float64
		megabytes uint64
		percent   int
	}{{0.08, 5, 40}, {0.6, 9, 160}, {0.6, 20, 40}, {0.9, 15, 200}, {0.6, 1, 400}, {3, 90, 40}, {0.4, 20, 40}, {0.08, 9, 160}, {0.02, 9, 40}} {
		if got := c.suitable(look.cores, func() uint64 { return look.megabytes << 20 }); got != look.percent {
			t.Errorf("look %d, %+v, gave %d percent", i, look, got)
		}
	}
}

func TestAPhoneOnACrowdedMachineGathersGarbageUpToTheWorkingHeap(t *testing.T) {
	c := collector{isCrowdedPhone: true}
	for megabytes, want := range map[uint64]int{5: 360, 9: 160, 20: leastGCPercent} {
		if got := c.suitable(0.005, func() uint64 { return megabytes << 20 }); got != want {
			t.Errorf("a live heap of %d MB gave %d percent, want %d", megabytes, got, want)
		}
	}
}
