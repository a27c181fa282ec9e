package tuning

import "testing"

func TestOnlyABusyProcessWithASmallHeapGathersMoreGarbage(t *testing.T) {
	var c collector
	for i, look := range []struct {
		cores     float64
		megabytes uint64
		percent   int
	}{{0.6, 5, 40}, {0.9, 5, 280}, {0.6, 1, 400}, {3, 15, 80}, {3, 60, 40}, {0.4, 5, 40}, {0.6, 5, 40}} {
		if got := c.suitable(look.cores, func() uint64 { return look.megabytes << 20 }); got != look.percent {
			t.Errorf("look %d, %+v, gave %d percent", i, look, got)
		}
	}
}
