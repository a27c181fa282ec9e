package tuning

import (
	"testing"
	"time"
)

func TestGovernorTakesEveryCoreOnlyUnderLoad(t *testing.T) {
	g := governor{wide: true}
	for _, phase := range []struct {
		name   string
		cores  float64
		length time.Duration
		wide   bool
	}{
		{"following", 0.3, 2 * time.Second, false},
		{"one long query", 1.1, 5 * time.Second, false},
		{"a join", 1.8, lookGap, true},
		{"a pause in it", 0.1, narrowAfter / 2, true},
		{"its serial part", 1, 5 * time.Second, true},
		{"idle", 0, 2 * time.Second, false},
	} {
		for range phase.length / lookGap {
			g.look(time.Duration(phase.cores*float64(lookGap)), lookGap)
		}
		if g.wide != phase.wide {
			t.Errorf("after %s, having every core is %v", phase.name, g.wide)
		}
	}
}
