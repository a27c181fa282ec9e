package pace

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestAReplicaWhoseStepsAllWorkThroughABacklogIsShortUntilItHasRoom(t *testing.T) {
	const gap = 100 * time.Millisecond
	var p Pacer
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		load float64
		want engine.Strain
	}{{0.5, engine.Easy}, {1, engine.Short}, {0.5, engine.Short}, {0.3, engine.Easy}} {
		var strain engine.Strain
		for range 2 * strainMemory / gap {
			now = now.Add(gap)
			began := now.Add(-scale(gap, phase.load))
			p.NoteLoad(began, now)
			p.Skip(began, now)
			strain = p.Strain(now, false)
		}
		if strain != phase.want {
			t.Errorf("after %+v, the strain is %v", phase, strain)
		}
	}
}

func TestAReplicaThatIsShortAgainAtOnceStaysSoForLonger(t *testing.T) {
	const gap = 100 * time.Millisecond
	var p Pacer
	now := time.Unix(1, 0)
	step := func(load float64) engine.Strain {
		now = now.Add(gap)
		p.NoteLoad(now.Add(-scale(gap, load)), now)
		return p.Strain(now, false)
	}
	spell := func() time.Duration {
		for step(1) == engine.Easy {
		}
		began := now
		for step(0) != engine.Easy {
		}
		return now.Sub(began)
	}
	first, second := spell(), spell()
	now = now.Add(time.Minute)
	if later := spell(); second < 3*first || later > 2*first {
		t.Errorf("it was short for %v, then at once for %v, and a minute later for %v", first, second, later)
	}
}
