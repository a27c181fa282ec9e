package tuning

import (
	"testing"
	"time"
)

func TestGovernorTakesEveryCoreOnlyUnderLoad(t *testing.T) {
	g := governor{width: everyCore}
	for _, phase := range []struct {
		name   string
		cores  float64
		length time.Duration
		width  width
	}{
		{"a storm of writes", 0.6, 2 * time.Second, twoThreads},
		{"one long query", 1.1, 5 * time.Second, twoThreads},
		{"a join", 1.8, lookGap, everyCore},
		{"a pause in it", 0.1, narrowAfter / 2, everyCore},
		{"its serial part", 1, 5 * time.Second, everyCore},
		{"a light load", 0.05, 3 * time.Second, oneThread},
		{"the peak", 0.3, time.Second, oneThread},
		{"a collection under it", 0.6, lookGap, oneThread},
		{"a backlog", 0.8, lookGap, twoThreads},
		{"a lull in it", 0.05, narrowAfter / 2, twoThreads},
		{"idle", 0, 2 * time.Second, oneThread},
		{"the start of a rebuild", 1, lookGap, twoThreads},
		{"a rebuild", 2, lookGap, everyCore},
	} {
		for range phase.length / lookGap {
			g.look(time.Duration(phase.cores*float64(lookGap)), lookGap)
		}
		if g.width != phase.width {
			t.Errorf("after %s, the width is %v, want %v", phase.name, g.width, phase.width)
		}
	}
}

func TestAHubThatGetsHalfACoreTakesEveryThread(t *testing.T) {
	SetHub(true)
	defer SetHub(false)
	g := governor{width: oneThread}
	for range 2 {
		g.look(lookGap/2, lookGap)
	}
	if g.width != everyCore {
		t.Errorf("the width is %v, want %v", g.width, everyCore)
	}
}
