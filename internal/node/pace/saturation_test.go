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

// spell makes the replica short, and returns how long it stays so while its steps take that part of the time.
func (r *replica) spell(load float64) time.Duration {
	const gap = 100 * time.Millisecond
	step := func(load float64) engine.Strain {
		r.now = r.now.Add(gap)
		r.NoteLoad(r.now.Add(-scale(gap, load)), r.now)
		return r.Strain(r.now, false)
	}
	for step(1) == engine.Easy {
	}
	began := r.now
	for step(load) != engine.Easy {
	}
	return r.now.Sub(began)
}

func TestAReplicaThatHasRoomAgainIsSoonEasyHoweverOftenItWasShort(t *testing.T) {
	r := replica{now: time.Unix(1, 0)}
	for range 4 {
		if took := r.spell(0.2); took > strainMemory {
			t.Fatalf("it was short for %v", took)
		}
	}
}

func TestAReplicaThatIsShortAgainAtOnceStaysSoForLonger(t *testing.T) {
	const relieved = (roomyShare + relievedBelow) / 2
	r := replica{now: time.Unix(1, 0)}
	first, second := r.spell(relieved), r.spell(relieved)
	r.now = r.now.Add(time.Minute)
	if later := r.spell(relieved); second < 3*first || later > 2*first {
		t.Errorf("it was short for %v, then at once for %v, and a minute later for %v", first, second, later)
	}
}
